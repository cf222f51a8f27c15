//! Whether sites are expected to submit, and what a round's record keeps of the sites that it does not count, from feature level 2 on.

use std::collections::{BTreeMap, BTreeSet};

use moefed_protocol::FeatureLevel;
use moefed_protocol::admin::AccountState;
use moefed_protocol::round::Refusal;

use crate::{Ledger, Round};

/// A round keeps this many of a site's refusals, the latest ones.
pub const MAX_REFUSALS_PER_ROUND: usize = 8;

impl Ledger {
    /// Returns false while rounds are paused or finished, and once every site that has submitted has ended its campaign.
    pub fn expects_submissions(&self) -> bool {
        let mut sites = self.get_site_privacy().keys().filter(|site| self.check_site(site).is_ok()).peekable();
        let has_work = sites.peek().is_none() || sites.any(|site| !self.is_between_campaigns(site));
        self.is_open() && !self.is_paused && !self.is_finished() && has_work
    }

    /// Moves the refusals of the entry that was just applied into the open round.
    pub(crate) fn record_new_refusals(&mut self, time_ms: u64) {
        let receipts = std::mem::take(&mut self.new_refusals);
        let Some(round) = self.rounds.get_mut(&self.open_round).filter(|_| self.feature_level >= FeatureLevel::V2)
        else {
            return;
        };
        for receipt in receipts {
            let refusals = round.refusals.entry(receipt.site).or_default();
            if refusals.iter().any(|refusal| refusal.submission_id == receipt.submission_id) {
                continue;
            }
            if refusals.len() == MAX_REFUSALS_PER_ROUND {
                refusals.remove(0);
            }
            refusals.push(Refusal {
                submission_id: receipt.submission_id,
                base_version: receipt.base_version,
                reason: receipt.reason.expect("a refusal has a reason"),
                refused_at_ms: time_ms,
            });
        }
    }

    /// Returns the current state of each site that has no submission in `round`, whose manifests must be in the state.
    pub(crate) fn list_uncounted_sites(&self, round: &Round) -> BTreeMap<String, AccountState> {
        if self.feature_level < FeatureLevel::V2 {
            return BTreeMap::new();
        }
        let counted_sites = BTreeSet::from_iter(round.submissions.iter().map(|id| &self.submissions[id].manifest.site));
        self.iterate_sites()
            .filter(|account| !counted_sites.contains(&account.spec.name))
            .map(|account| (account.spec.name.clone(), account.state))
            .collect()
    }
}
