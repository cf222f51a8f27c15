//! What holds between any two entries. The check reads every manifest, so only tests and the simulation run it.

use std::collections::BTreeSet;

use moefed_protocol::admin::{AccountState, Role};

use crate::Ledger;

impl Ledger {
    /// Panics if the state contradicts itself.
    pub fn check_invariants(&self) {
        if self.is_open() {
            self.check_rounds();
            self.check_submissions();
            self.check_placement();
            self.check_account();
            self.check_tokens();
        }
        for study in self.studies.by_index.values() {
            assert!(study.accounts.is_copy_of(&self.accounts), "study {} has old accounts", study.get_study_name());
            assert!(study.nodes.is_copy_of(&self.nodes), "study {} has old nodes", study.get_study_name());
            study.check_placement();
            study.check_invariants();
        }
    }

    fn check_tokens(&self) {
        for account in self.get_revoked_token_hashes().iter().filter_map(|hash| self.find_account_by_token(hash)) {
            assert_eq!(account.state, AccountState::Revoked, "account {} has a revoked token", account.spec.name);
        }
        if let Some(restore) = self.get_unconfirmed_restore() {
            assert_eq!(self.accounts.check_role(&restore.operator, Role::Operator), Ok(()), "the restore's operator");
        }
    }

    fn check_rounds(&self) {
        let (open_round, latest_version) = (self.open_round, self.latest_version);
        assert_eq!(self.rounds.keys().next_back(), Some(&open_round), "the open round is the last");
        assert!((1..=2).contains(&(open_round.0 - latest_version.0)), "at most one round is closing");
        assert_eq!(self.versions.keys().next_back(), Some(&latest_version), "the latest version is retained");
        for (round, state) in &self.rounds {
            assert_eq!(state.closed_at_ms.is_some(), *round < open_round, "close of round {round}");
            assert_eq!(state.published_at_ms.is_some(), *round <= latest_version, "publication of round {round}");
        }
        let round_versions = self.rounds.keys().flat_map(|round| round.get_previous().into_iter().chain([*round]));
        let bases = self.submissions.values().map(|record| record.manifest.base_version);
        let required_versions = (round_versions.filter(|version| *version <= latest_version))
            .chain(bases)
            .chain(self.archived_submissions.values().map(|record| record.base_version))
            .chain(self.pinned_versions.iter().copied())
            .chain(self.revert.map(|revert| revert.target));
        for version in required_versions {
            assert!(self.versions.contains_key(&version), "version {version} is required, but not retained");
        }
    }

    fn check_submissions(&self) {
        let mut listed = Vec::new();
        for (round, state) in &self.rounds {
            listed.extend(state.submissions.iter().map(|id| (*id, Some(*round))));
        }
        for history in self.histories.values().flat_map(|histories| histories.values()) {
            assert!(history.acknowledged.is_none() || history.pending.is_empty(), "a decided base has pending ids");
            listed.extend(history.pending.iter().map(|id| (*id, None)));
        }
        let mut retained = Vec::from_iter(self.submissions.iter().map(|(id, record)| (*id, record.round)));
        retained.extend(self.iterate_archived_submissions().map(|(id, round)| (id, Some(round))));
        listed.sort_unstable();
        retained.sort_unstable();
        assert_eq!(listed, retained, "each retained submission is in one round, or pending in one history");
        let mut committed = self.submissions.values().filter(|record| record.round.is_some());
        assert!(committed.all(|record| !record.lacks_lease), "an acknowledged submission can be evicted");
    }

    fn check_placement(&self) {
        for (index, stripe) in self.placement.iterate_stripes() {
            let holders = BTreeSet::from_iter(stripe.iterate_holders());
            assert_eq!(holders.len(), stripe.iterate_holders().count(), "stripe {index} is twice on one node");
            assert!(holders.iter().all(|node| self.nodes.contains_key(node)), "stripe {index} is on a removed node");
            assert!(stripe.epoch <= self.placement.epoch, "stripe {index} is newer than the placement");
        }
    }
}
