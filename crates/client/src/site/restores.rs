//! The restores that a site knows of, and their effect on its stored receipts.
//!
//! A restore discards the rounds after its backup. The cluster then answers `stale_base` for their submissions, and so
//! does the site, whatever receipt it has stored. A later restore of a newer backup brings such rounds back.

use std::collections::{BTreeMap, BTreeSet};

use moefed_platform::process::run_blocking;
use moefed_protocol::api::{RoundInfo, SubmissionState};
use moefed_protocol::{Receipt, RefusalReason, Version};

use super::state_directory::{Durability, StateDirectory};
use super::study::Origin;
use super::submissions::InputKey;
use super::submitter::Submitter;
use crate::Result;

const RESTORES_FILE: &str = "restores";
/// The cluster's version when all stored receipts were last confirmed.
const CONFIRMED_VERSION_FILE: &str = "confirmed-version";
/// Release 0.1.0 does not report restores. One of them raises the version by far more than this.
const MIN_RESTORE_VERSION_STEP: u64 = 1000;

/// For each restore, the version that it published and the version of its backup.
type Restores = BTreeMap<Version, Version>;

impl StateDirectory {
    pub(super) fn read_restores(&self) -> Result<Restores> {
        Ok(self.read_record(RESTORES_FILE)?.unwrap_or_default())
    }

    /// Stores `restores`, which the study that began with `first_version` reports.
    ///
    /// The start of a study discards no published round, but without a backup the cluster may not know the previous
    /// study's last one. If a study has directly followed this site's incarnation, its entry is raised to
    /// `high_water_mark`, which this site has seen published.
    pub(super) fn write_restores(
        &self,
        mut restores: Restores,
        first_version: Version,
        earlier_first_versions: &BTreeSet<Version>,
        high_water_mark: Version,
    ) -> Result<()> {
        let stored = self.read_restores()?;
        if stored.last_key_value() >= restores.last_key_value() {
            return Ok(());
        }
        // The cluster may descend from a restore that it has no record of. The next entry then continues its versions.
        for (&version, &backup_version) in stored.iter().rev() {
            if restores.range(version..).next().is_some_and(|(_, final_version)| *final_version >= version) {
                restores.entry(version).or_insert(backup_version);
            }
        }
        let next_first_version = earlier_first_versions.iter().copied().chain([first_version]).find(|version| {
            let previous_incarnation = restores.range(..version).next_back().map(|(version, _)| version);
            high_water_mark < *version
                && restores.contains_key(version)
                && stored.keys().next_back() == previous_incarnation
        });
        for (version, final_version) in restores.range_mut(..=first_version) {
            let seen_version = (Some(*version) == next_first_version).then_some(high_water_mark);
            *final_version = seen_version.or(stored.get(version).copied()).unwrap_or_default().max(*final_version);
        }
        self.write_record(RESTORES_FILE, &restores, Durability::Durable)
    }

    /// Replaces the receipts of rounds after `initial_version`, which another incarnation counted, with refusals.
    pub(super) fn discard_receipts(&self, initial_version: Version) -> Result<()> {
        for (key, mut receipt) in self.list_stored_receipts()? {
            if receipt.get_counted_round() > Some(initial_version) {
                receipt.refuse_as_discarded();
                self.write_receipt(key, &receipt)?;
            }
            if key.base_version >= initial_version {
                self.release_input(key, &receipt)?;
            }
        }
        Ok(())
    }

    /// Turns the receipts of discarded rounds into refusals.
    pub(super) fn apply_restores(&self, receipts: &mut [Receipt]) -> Result<()> {
        for (version, backup_version) in self.read_restores()? {
            for receipt in &mut *receipts {
                // The number of a discarded round that was never published can reach or exceed `version`.
                if receipt.base_version < version && receipt.get_counted_round() > Some(backup_version) {
                    receipt.refuse_as_discarded();
                }
            }
        }
        Ok(())
    }
}

impl Submitter {
    /// Returns the stored `receipt` of input `key`, or the verdict that a restore has replaced it with.
    pub(super) async fn confirm_receipt(
        &self,
        key: InputKey,
        stored: Receipt,
        round: Option<&RoundInfo>,
    ) -> Result<Receipt> {
        let (mut receipt, base_version) = (stored.clone(), key.base_version);
        match round.filter(|round| base_version >= round.first_version) {
            Some(round) if round.feature_level.is_none() && stored.get_counted_round().is_some() => {
                let counted_id = stored.original.as_deref().unwrap_or(&stored).submission_id;
                let state = self.look_up_submission(counted_id, base_version).await?;
                if !matches!(state, Some(SubmissionState::Decided { receipt, .. }) if receipt.round.is_some()) {
                    receipt.refuse_as_discarded();
                }
            }
            Some(round)
                if stored.reason == Some(RefusalReason::StaleBase)
                    && (round.feature_level.is_none() || !round.restores.is_empty()) =>
            {
                if let Some(SubmissionState::Decided { receipt: current, .. }) =
                    self.look_up_submission(stored.submission_id, base_version).await?
                    && current.get_counted_round().is_some()
                {
                    receipt = current;
                }
            }
            _ => {}
        }
        let directory = self.directory.clone();
        run_blocking(move || {
            if receipt != stored {
                directory.write_receipt(key, &receipt)?;
            }
            directory.apply_restores(std::slice::from_mut(&mut receipt)).map(|()| receipt)
        })
        .await
    }

    /// Confirms every stored receipt once after each restore, so that listing them needs no request.
    pub(super) async fn confirm_receipts_after_restore(&self, round: &RoundInfo) -> Result<()> {
        let min_version = match round.feature_level {
            None => Version(round.version.0.saturating_sub(MIN_RESTORE_VERSION_STEP)),
            Some(_) => Origin::from_round(round).get_initial_version(),
        };
        if min_version == Version(0) {
            return Ok(());
        }
        let directory = self.directory.clone();
        let list_unconfirmed = move || {
            let is_due = directory.read_record(CONFIRMED_VERSION_FILE)? < Some(min_version);
            is_due.then(|| directory.list_stored_receipts()).transpose()
        };
        let Some(receipts) = run_blocking(list_unconfirmed).await? else { return Ok(()) };
        for (key, receipt) in receipts {
            self.confirm_receipt(key, receipt, Some(round)).await?;
        }
        self.directory.write_record_async(CONFIRMED_VERSION_FILE, round.version, Durability::Recomputable).await
    }
}
