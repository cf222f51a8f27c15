//! The ids of the study's timelines, and the confirmation of a restore.
//!
//! Only the operator who restored a cluster can use it until that operator confirms it. A token that was revoked after
//! the backup, without the restore knowing of it, therefore works at no time before the operator can revoke it again.

use std::collections::BTreeMap;

use moefed_protocol::admin::{Account, Role};
use moefed_protocol::timeline::UnconfirmedRestore;
use moefed_protocol::{Ancestry, ApiError, ErrorCode, FeatureLevel, TimelineId, Version};
use serde::{Deserialize, Serialize};

use crate::Ledger;
use crate::state::create_conflict;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Timelines {
    /// By initial version. A timeline that began below feature level 5 has no entry.
    pub random_ids: BTreeMap<Version, TimelineId>,
    pub unconfirmed_restore: Option<UnconfirmedRestore>,
}

impl Ledger {
    pub fn get_ancestry(&self) -> Ancestry {
        Ancestry::new(self.first_version, &self.restores, &self.timelines.random_ids)
    }

    /// Returns the timeline that a new receipt names.
    pub fn get_receipt_timeline(&self) -> Option<TimelineId> {
        (self.feature_level >= FeatureLevel::V5).then(|| self.get_ancestry().current.id)
    }

    pub fn get_unconfirmed_restore(&self) -> Option<&UnconfirmedRestore> {
        self.timelines.unconfirmed_restore.as_ref()
    }

    /// A site gets an error that it retries, so a running site continues after the confirmation.
    pub(crate) fn check_restore_confirmed(&self, account: &Account) -> Result<(), ApiError> {
        match self.get_unconfirmed_restore() {
            Some(UnconfirmedRestore { operator, .. }) if *operator != account.spec.name => Err(ApiError::new(
                if account.spec.role == Role::Site { ErrorCode::Unavailable } else { ErrorCode::Forbidden },
                format!("the cluster was restored, and account {operator} has yet to run `moefed backup confirm`"),
            )),
            _ => Ok(()),
        }
    }

    /// Fails if `name` is the only account that can confirm the restore.
    pub(crate) fn check_state_changeable(&self, name: &str) -> Result<(), ApiError> {
        if self.get_unconfirmed_restore().is_some_and(|restore| restore.operator == name) {
            return Err(create_conflict(format!("account {name} must run `moefed backup confirm` first")));
        }
        Ok(())
    }

    /// Gives the sites a whole period for the open round.
    pub(crate) fn confirm_restore(&mut self, time_ms: u64) {
        if self.timelines.unconfirmed_restore.take().is_some() && !self.is_paused {
            self.restart_period(time_ms);
        }
    }
}
