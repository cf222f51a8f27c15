//! The permanent record of a site's submissions: which id each input got, and its receipt.
//!
//! The id is durable before the commit is sent, so the same input is never counted under a second id. A receipt is
//! synced only when its spool is removed: until then, a lost one is fetched again.

use std::sync::Arc;

use moefed_platform::FileSystem;
use moefed_protocol::config::SiteConfig;
use moefed_protocol::{Hash, Receipt, SubmissionId, Version};
use serde::{Deserialize, Serialize};

use super::state_directory::{Durability, StateDirectory};
use crate::Result;

const SUBMISSIONS_DIRECTORY: &str = "submissions";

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
        Ok(!self.list_directory(&get_base_directory(base_version))?.is_empty())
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

    pub(super) fn write_receipt(&self, key: InputKey, receipt: &Receipt, durability: Durability) -> Result<()> {
        self.create_base_directory(key.base_version)?;
        self.write_record(&key.get_file_name("receipt"), receipt, durability)
    }

    pub(super) fn list_receipts(&self) -> Result<Vec<Receipt>> {
        let mut receipts: Vec<Receipt> = Vec::new();
        for base_version in self.list_directory(SUBMISSIONS_DIRECTORY)?.iter().filter_map(|name| name.parse().ok()) {
            let base_directory = get_base_directory(base_version);
            for name in self.list_directory(&base_directory)?.iter().filter(|name| name.ends_with(".receipt")) {
                receipts.extend(self.read_record(&format!("{base_directory}/{name}"))?);
            }
        }
        self.apply_restores(&mut receipts)?;
        receipts.sort_by_key(|receipt| (receipt.base_version, receipt.submission_id));
        Ok(receipts)
    }
}

/// Returns the receipts in the site's state directory, by base version. It blocks, and works while another process
/// has the site open.
pub fn read_receipts(config: &SiteConfig, file_system: Arc<dyn FileSystem>) -> Result<Vec<Receipt>> {
    StateDirectory::new(file_system, config.state_directory.clone()).list_receipts()
}
