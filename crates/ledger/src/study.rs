//! The end of a study, and the start of the next one in a new ledger.
//!
//! A finished study is paused, has no pending submission, and its open round stays empty. Every acknowledged submission
//! is therefore in the final version. Only a revert or a resume publishes another. Its backup is all that the next study
//! gets, so from that backup on it is read-only for sites.

use std::collections::BTreeSet;

use moefed_protocol::admin::PreviousStudy;
use moefed_protocol::{ApiError, ErrorCode, FeatureLevel, RefusalReason, Version};

use crate::archive::ArchiveRecords;
use crate::restore::MAX_RESTORED_VERSION;
use crate::{Ledger, Outcome, Response};

impl Ledger {
    /// Returns the version of the imported model. Lower ones belong to earlier studies, of which the ledger has no record.
    pub fn get_first_version(&self) -> Version {
        self.first_version
    }

    pub fn get_earlier_first_versions(&self) -> &BTreeSet<Version> {
        &self.earlier_first_versions
    }

    /// Moves a new ledger's model from version 0 to above the previous study's versions. The step counts as a restore
    /// that discards no round, so sites drop their carried progress, and a node with the previous ledger is fenced.
    pub(crate) fn continue_after_study(&mut self, previous: &PreviousStudy) -> Result<(), ApiError> {
        let (version, final_version) = (previous.get_next_first_version(), previous.final_version);
        if version > MAX_RESTORED_VERSION || previous.restores.keys().any(|restored| *restored > final_version) {
            return Err(ApiError::invalid_input(format!(
                "final_version is {final_version}, expected at least that of every restore and below {MAX_RESTORED_VERSION}"
            )));
        }
        if version <= final_version {
            let message = format!("next_first_version is {version}, expected above final_version {final_version}");
            return Err(ApiError::invalid_input(message));
        }
        self.former_nodes = previous.former_nodes.clone();
        previous.account_states.iter().try_for_each(|(name, state)| self.accounts.set_state(name, *state))?;
        self.privacy.sites = previous.site_privacy.clone();
        self.restores = previous.restores.clone();
        // A site of release 0.3.1 takes the rounds above this value for discarded.
        self.restores.insert(version, if previous.is_new_cluster { Version(version.0 - 1) } else { final_version });
        self.accounts.revoke_tokens(&previous.revoked_token_hashes);
        self.expire_invitations()?;
        self.versions = std::mem::take(&mut self.versions).into_values().map(|hashes| (version, hashes)).collect();
        self.first_version = version;
        self.earlier_first_versions = previous.earlier_first_versions.clone();
        self.skip_to_version(version);
        Ok(())
    }

    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    /// Returns the latest version if the study is finished and its last round is published.
    pub fn get_final_version(&self) -> Option<Version> {
        (self.is_finished && self.get_closing_round().is_none()).then_some(self.latest_version)
    }

    pub fn is_read_only(&self) -> bool {
        self.read_only_version.is_some() && self.read_only_version == self.get_final_version()
    }

    /// Returns false if [`crate::Operation::SetStudyReadOnly`] must precede a backup.
    pub fn is_ready_for_backup(&self) -> bool {
        self.feature_level < FeatureLevel::V4 || self.get_final_version().is_none() || self.is_read_only()
    }

    pub(crate) fn set_read_only(&mut self) -> Response {
        self.read_only_version = self.get_final_version();
        Ok(Outcome::Applied)
    }

    pub(crate) fn check_writable(&self) -> Result<(), ApiError> {
        let message = "the study is finished and backed up, so it accepts no more metrics or charges";
        if self.is_read_only() { Err(ApiError::new(ErrorCode::Released, message)) } else { Ok(()) }
    }

    /// Returns the version that will be the final one.
    pub(crate) fn finish_study(&mut self, time_ms: u64, archive: &mut ArchiveRecords) -> Result<Version, ApiError> {
        if self.revert.is_some() {
            return Err(ApiError::unavailable("the study cannot finish before the revert is published"));
        }
        if self.get_acknowledged_count() > 0 {
            self.close_round_manually(self.open_round, time_ms, archive)?;
        }
        (self.is_finished, self.is_paused) = (true, true);
        self.refuse_pending_submissions(self.open_round, RefusalReason::StudyFinished);
        Ok(self.get_closing_round().unwrap_or(self.latest_version))
    }
}
