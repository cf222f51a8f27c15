//! Which weights may be results of the closing round. No version lists those yet, and they must not be deleted.
//!
//! An earlier process of this node may have stored and reported a result. So any weights of a stripe that the round
//! changes count as one until this process has merged that stripe, which needs no disk space.

use std::collections::BTreeSet;
use std::time::Duration;

use moefed_blobs::WritePriority;
use moefed_protocol::plan::RoundPlan;
use moefed_protocol::{Hash, StripeIndex, Version};
use tokio::time::Instant;

/// The ledger releases history within this time if that ends a shortage.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(6);

#[derive(Default)]
pub struct ClosingWeights {
    round: Version,
    /// The stripes that the round changes, in order.
    stripes: Vec<StripeIndex>,
    /// The hashes that this process has computed for them.
    hashes: BTreeSet<(StripeIndex, Hash)>,
    /// The disk space of the results that were not stored after the latest attempt.
    pub(crate) unstored_bytes: u64,
    /// When an attempt first left results unstored.
    pub(crate) blocked_since: Option<Instant>,
    /// Increases whenever [`Self::may_be_result`] changes.
    pub revision: u64,
}

impl ClosingWeights {
    pub fn may_be_result(&self, round: Version, stripe: StripeIndex, hash: Hash) -> bool {
        let is_unmerged =
            || self.stripes.binary_search(&stripe).is_ok() && self.iterate_results(stripe).next().is_none();
        round != self.round || self.hashes.contains(&(stripe, hash)) || is_unmerged()
    }

    /// Returns whether this node has found `hash`, and no other, as the result of `round`.
    pub fn is_result(&self, round: Version, stripe: StripeIndex, hash: Hash) -> bool {
        round == self.round && self.iterate_results(stripe).eq([hash])
    }

    fn iterate_results(&self, stripe: StripeIndex) -> impl Iterator<Item = Hash> {
        self.hashes.range((stripe, Hash([0; 32]))..=(stripe, Hash([u8::MAX; 32]))).map(|(_, hash)| *hash)
    }

    pub fn get_unstored_bytes(&self, round: Version) -> u64 {
        if round == self.round { self.unstored_bytes } else { 0 }
    }

    pub(crate) fn choose_write_priority(&self, available_bytes: u64) -> WritePriority {
        let has_waited = self.blocked_since.is_some_and(|time| time.elapsed() >= RELEASE_TIMEOUT);
        match has_waited && (1..=available_bytes / 2).contains(&self.unstored_bytes) {
            true => WritePriority::BlockedPublication,
            false => WritePriority::Publication,
        }
    }

    pub(crate) fn begin_round(&mut self, plan: &RoundPlan) {
        if self.round != plan.round {
            let stripes = crate::agreement::list_touched_stripes(plan);
            *self = Self { round: plan.round, stripes, revision: self.revision + 1, ..Self::default() };
        }
    }

    pub(crate) fn record_hash(&mut self, stripe: StripeIndex, hash: Hash) {
        self.revision += u64::from(self.hashes.insert((stripe, hash)));
    }

    pub(crate) fn iterate_hashes(&self) -> impl Iterator<Item = (StripeIndex, Hash)> {
        self.hashes.iter().copied()
    }
}
