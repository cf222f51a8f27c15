//! The record of a site's submissions: which id each input got, and its receipt.
//!
//! The id is durable before the commit is sent, so the same input is never counted under a second id. A receipt is
//! durable before it is returned, and never changes.
//!
//! The records of old bases are deleted. A fingerprint of each one's counted input stays in a table of bounded size, by
//! which a repetition of that input recognizes the original receipt in the cluster's `duplicate` refusal. The receipt of a
//! refused input stays too, because the cluster would give its repetition another one.

use std::ops::RangeInclusive;
use std::sync::Arc;

use moefed_platform::{FileSystem, OpenMode};
use moefed_protocol::config::SiteConfig;
use moefed_protocol::timeline::is_in_model;
use moefed_protocol::{Ancestry, Hash, Receipt, SubmissionId, TimelineId, Verdict, Version};
use moefed_record::encode_message;
use serde::{Deserialize, Serialize};

use super::state_directory::{Durability, StateDirectory};
use super::timelines::Studies;
use crate::connection::{Connection, create_transport};
use crate::receipts::fetch_receipt_pages;
use crate::{ClientOptions, ListedReceipt, Result};

const SUBMISSIONS_DIRECTORY: &str = "submissions";
/// The receipts of refused inputs whose bases are pruned.
const REFUSALS_DIRECTORY: &str = "refusals";
/// One day of 15-minute rounds. At least this many bases keep their records.
pub const RETAINED_BASE_COUNT: usize = 96;
/// The bases that are pruned together: enough to share one fsync, and few enough not to delay a round.
const PRUNED_BASE_COUNTS: RangeInclusive<usize> = 16..=512;
/// Format 1: the fingerprint for base `b` is in slot `b % FINGERPRINT_SLOT_COUNT`.
const FINGERPRINTS_FILE: &str = "fingerprints-1";
/// Seven years of 15-minute rounds, in 2 MiB.
const FINGERPRINT_SLOT_COUNT: u64 = 1 << 18;

/// In a base's directory, once it has had several inputs: the hash of the one that the caller submitted last.
const LATEST_INPUT_FILE: &str = "latest.hash";

type Fingerprint = [u8; 8];

/// Identifies the input of a submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct InputKey {
    pub base_version: Version,
    /// Covers the token counts and the raw deltas, but not their encoding.
    pub input_hash: Hash,
}

impl InputKey {
    fn get_file_name(&self, extension: &str) -> String {
        format!("{}/{}.{extension}", get_base_directory(self.base_version), self.input_hash)
    }

    fn get_refusal_file_name(&self) -> String {
        format!("{REFUSALS_DIRECTORY}/{}/{}.receipt", self.base_version, self.input_hash)
    }

    fn compute_fingerprint(&self, id: SubmissionId) -> Fingerprint {
        *Hash::compute(&[self.input_hash.0, id.0.0].concat()).0.first_chunk().expect("a hash has 32 bytes")
    }

    fn get_fingerprint_offset(&self) -> u64 {
        self.base_version.0 % FINGERPRINT_SLOT_COUNT * size_of::<Fingerprint>() as u64
    }
}

fn get_base_directory(base_version: Version) -> String {
    format!("{SUBMISSIONS_DIRECTORY}/{base_version}")
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct InputRecord {
    pub submission_id: SubmissionId,
    pub nonce: u64,
    /// Earlier ids of this input, whose spool was lost and could not be encoded to the same bytes again.
    pub replaced_ids: Vec<SubmissionId>,
}

impl StateDirectory {
    pub(super) fn has_inputs(&self, base_version: Version) -> Result<bool> {
        Ok(!self.list_directory(&get_base_directory(base_version))?.is_empty()
            || !self.list_directory(&format!("{REFUSALS_DIRECTORY}/{base_version}"))?.is_empty())
    }

    pub(super) fn read_input(&self, key: InputKey) -> Result<Option<InputRecord>> {
        self.read_record(&key.get_file_name("input"))
    }

    pub(super) fn create_base_directory(&self, base_version: Version) -> Result<()> {
        self.create_directory(&get_base_directory(base_version))
    }

    pub(super) fn write_input(&self, key: InputKey, record: &InputRecord, durability: Durability) -> Result<()> {
        self.create_base_directory(key.base_version)?;
        self.write_record(&key.get_file_name("input"), record, durability)
    }

    pub(super) fn read_receipt(&self, key: InputKey) -> Result<Option<Receipt>> {
        self.read_record(&key.get_file_name("receipt"))
    }

    /// Returns the record and the receipt of an input. Of a pruned one, only a refusal remains.
    pub(super) fn read_input_with_receipt(&self, key: InputKey) -> Result<(Option<InputRecord>, Option<Receipt>)> {
        match (self.read_input(key)?, self.read_receipt(key)?) {
            (None, None) => Ok((None, self.read_record(&key.get_refusal_file_name())?)),
            records => Ok(records),
        }
    }

    pub(super) fn write_receipt(&self, key: InputKey, receipt: &Receipt) -> Result<()> {
        self.create_base_directory(key.base_version)?;
        self.write_record(&key.get_file_name("receipt"), receipt, Durability::Durable)
    }

    /// Lets input `key` get another receipt. Its `receipt` stays listed, in a file that is named by its contents.
    pub(super) fn retire_receipt(&self, key: InputKey, receipt: &Receipt) -> Result<()> {
        self.write_receipt(InputKey { input_hash: Hash::compute(&encode_message(receipt)), ..key }, receipt)?;
        self.remove_input_file(key, "receipt")
    }

    /// Lets the refused input `key` get a new id.
    pub(super) fn release_input(&self, key: InputKey, refusal: &Receipt) -> Result<()> {
        self.remove_input_file(key, "input")?;
        self.retire_receipt(key, refusal)
    }

    fn remove_input_file(&self, key: InputKey, extension: &str) -> Result<()> {
        let file_name = format!("{}.{extension}", key.input_hash);
        self.remove_files(&get_base_directory(key.base_version), |name| name == file_name)
    }

    pub(super) fn write_latest_input(&self, key: InputKey) -> Result<()> {
        self.create_base_directory(key.base_version)?;
        let name = format!("{}/{LATEST_INPUT_FILE}", get_base_directory(key.base_version));
        self.write_record(&name, &key.input_hash, Durability::Durable)
    }

    /// Returns whether the caller has submitted another input for the base since it last submitted `key`.
    pub(super) fn is_input_replaced(&self, key: InputKey) -> Result<bool> {
        let name = format!("{}/{LATEST_INPUT_FILE}", get_base_directory(key.base_version));
        Ok(self.read_record::<Hash>(&name)?.is_some_and(|latest_hash| latest_hash != key.input_hash))
    }

    /// Returns the base versions that have records, in ascending order.
    pub(super) fn list_bases(&self) -> Result<Vec<Version>> {
        let names = self.list_directory(SUBMISSIONS_DIRECTORY)?;
        let mut base_versions: Vec<Version> = names.iter().filter_map(|name| name.parse().ok()).collect();
        base_versions.sort_unstable();
        Ok(base_versions)
    }

    /// Returns the inputs for `base_version` that have a file whose name ends in `suffix`.
    fn list_keys(&self, base_version: Version, suffix: &str) -> Result<Vec<InputKey>> {
        let names = self.list_directory(&get_base_directory(base_version))?;
        let input_hashes = names.iter().filter_map(|name| name.strip_suffix(suffix)?.parse().ok());
        Ok(input_hashes.map(|input_hash| InputKey { base_version, input_hash }).collect())
    }

    pub(super) fn list_stored_receipts(&self) -> Result<Vec<Receipt>> {
        let mut receipts = Vec::new();
        for base_version in self.list_bases()? {
            for key in self.list_keys(base_version, ".receipt")? {
                receipts.extend(self.read_receipt(key)?);
            }
        }
        Ok(receipts)
    }

    /// Returns the receipts of all studies, each compared with the timeline that the site has seen last.
    pub(super) fn list_receipts(&self) -> Result<Vec<ListedReceipt>> {
        let Studies { position, current, others } = self.read_studies()?;
        let ancestry = position.unwrap_or_default().ancestry;
        let mut receipts = Vec::from_iter(
            current.list_stored_receipts()?.into_iter().map(|receipt| ListedReceipt::new(receipt, &ancestry)),
        );
        for directory in others {
            // Only a random id shows that a receipt of another directory is of this study.
            receipts.extend(directory.list_stored_receipts()?.into_iter().map(|receipt| ListedReceipt {
                is_in_model: receipt.timeline.is_some_and(TimelineId::is_random) && is_in_model(&receipt, &ancestry),
                receipt,
            }));
        }
        receipts.sort_by_key(|ListedReceipt { receipt, .. }| {
            (receipt.base_version, receipt.submission_id, receipt.status == Verdict::Refused, receipt.timeline)
        });
        receipts.dedup();
        Ok(receipts)
    }

    /// Replaces the records of all but the latest [`RETAINED_BASE_COUNT`] bases below `end_version` with fingerprints.
    pub(super) fn prune_submissions(&self, end_version: Version) -> Result<()> {
        let base_versions = self.list_bases()?;
        let excess_count =
            base_versions.partition_point(|base| *base < end_version).saturating_sub(RETAINED_BASE_COUNT);
        if excess_count < *PRUNED_BASE_COUNTS.start() {
            return Ok(());
        }
        let pruned_bases = &base_versions[..excess_count.min(*PRUNED_BASE_COUNTS.end())];
        let has_file = self.list_directory("")?.iter().any(|name| name == FINGERPRINTS_FILE);
        let file = self.open_file(FINGERPRINTS_FILE, if has_file { OpenMode::Existing } else { OpenMode::Create })?;
        for base_version in pruned_bases {
            self.copy_refusals(*base_version)?;
            if let Some((key, id)) = self.find_counted_input(*base_version)? {
                let (fingerprint, offset) = (key.compute_fingerprint(id), key.get_fingerprint_offset());
                self.access_path(FINGERPRINTS_FILE, |_, _| file.write_all_at(&fingerprint, offset))?;
            }
        }
        self.access_path("", |file_system, path| file.sync().and_then(|()| file_system.sync_directory(path)))?;
        pruned_bases.iter().try_for_each(|base_version| self.remove_base(*base_version))
    }

    fn copy_refusals(&self, base_version: Version) -> Result<()> {
        for key in self.list_keys(base_version, ".receipt")? {
            if let Some(refusal) = self.read_receipt(key)?.filter(|receipt| receipt.status == Verdict::Refused) {
                self.create_directory(&format!("{REFUSALS_DIRECTORY}/{base_version}"))?;
                self.write_record(&key.get_refusal_file_name(), &refusal, Durability::Durable)?;
            }
        }
        Ok(())
    }

    /// Removes the records of `base_version`, and their directory unless it holds other files.
    fn remove_base(&self, base_version: Version) -> Result<()> {
        let directory = get_base_directory(base_version);
        let is_record = |name: &String| {
            let name = name.trim_end_matches(".tmp");
            name == LATEST_INPUT_FILE
                || matches!(name.split_once('.'), Some((hash, "input" | "receipt")) if hash.parse::<Hash>().is_ok())
        };
        let (record_names, other_names): (Vec<_>, Vec<_>) =
            self.list_directory(&directory)?.into_iter().partition(is_record);
        if other_names.is_empty() {
            return self.access_path(&directory, |file_system, path| file_system.remove_directory(path));
        }
        record_names.iter().for_each(|name| self.remove_file(&format!("{directory}/{name}")));
        Ok(())
    }

    /// Returns the input that was acknowledged, or else one whose receipt never arrived.
    fn find_counted_input(&self, base_version: Version) -> Result<Option<(InputKey, SubmissionId)>> {
        let mut undecided_input = None;
        for key in self.list_keys(base_version, ".input")? {
            match self.read_receipt(key)? {
                Some(receipt) if receipt.status != Verdict::Refused => return Ok(Some((key, receipt.submission_id))),
                Some(_) => {}
                None => undecided_input = self.read_input(key)?.map(|record| (key, record.submission_id)),
            }
        }
        Ok(undecided_input)
    }

    /// Returns whether the pruned records said that the input `key` was submitted as `id`.
    pub(super) fn has_fingerprint(&self, key: InputKey, id: SubmissionId) -> bool {
        let (file, mut fingerprint) = (self.open_file(FINGERPRINTS_FILE, OpenMode::Existing), Fingerprint::default());
        file.is_ok_and(|file| file.read_exact_at(&mut fingerprint, key.get_fingerprint_offset()).is_ok())
            && fingerprint == key.compute_fingerprint(id)
    }
}

/// Returns the receipts in the site's state directory, by base version. It blocks, and works while another process
/// has the site open.
pub fn read_receipts(config: &SiteConfig, file_system: Arc<dyn FileSystem>) -> Result<Vec<ListedReceipt>> {
    let directory = StateDirectory::new(file_system.clone(), config.get_study_directory());
    directory.check_identity(config)?;
    Ok([directory.list_receipts()?, crate::broker::AgentReceipts::new(config, file_system).list_receipts()?].concat())
}

/// Returns all the site's receipts from the cluster, by base version. It does not use the state directory.
pub async fn fetch_receipts(config: &SiteConfig, options: ClientOptions) -> Result<(Vec<ListedReceipt>, Ancestry)> {
    let transport = create_transport(&config.connection, None)?;
    let connection = Connection::open_for_site(config, options, transport)?;
    let receipts = fetch_receipt_pages(&connection, "/v1/receipts", None, None).await?;
    let ancestry = connection.poll_round(None).await?.get_ancestry();
    Ok((receipts.into_iter().map(|receipt| ListedReceipt::new(receipt, &ancestry)).collect(), ancestry))
}
