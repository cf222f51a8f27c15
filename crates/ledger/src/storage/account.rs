//! The disk space of the weights and chunks that the ledger retains, by replica set.
//!
//! Admission reads only the sums of the replica sets. The sizes by stripe exist so that the sums stay exact when a stripe
//! moves, without a pass over the manifests.

use std::collections::{BTreeMap, BTreeSet};

use moefed_protocol::limits::get_record_bytes;
use moefed_protocol::{FeatureLevel, Hash, ManifestSummary, NodeId, StripePlacement, Version};
use serde::{Deserialize, Serialize};

use super::release::{Release, ReleaseCounts, ReleaseScope};
use crate::{Ledger, Outcome, Response};

/// Chunks that leave the ledger together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum ChunkClass {
    Round(Version),
    Pending { base_version: Version, has_lease: bool },
}

/// The size of one replica of some records.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Tally {
    by_stripe: Vec<u64>,
    pub by_set: Vec<u64>,
}

/// What the replica sets and the tallies of weights were computed from.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Basis {
    placement_epoch: u64,
    versions: Vec<Version>,
    closing_round: Option<Version>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct StorageAccount {
    basis: Basis,
    /// The distinct placements of the stripes, with sorted replicas and without epochs.
    pub(super) sets: Vec<StripePlacement>,
    /// Each stripe's index in `sets`.
    set_indexes: Vec<usize>,
    pub(super) chunks: BTreeMap<ChunkClass, Tally>,
    /// The rounds whose manifests were archived before feature level 5, until `RecordRoundBytes` brings their sizes.
    uncounted_rounds: BTreeSet<Version>,
    /// The distinct weights of all retained versions.
    weights: Tally,
    /// The weights that the closing round will publish.
    pub(super) closing_weights: Tally,
    /// One version, which is reserved for the next publication.
    pub(super) version: Tally,
    pub(super) release_counts: ReleaseCounts,
}

/// The disk space of one replica of a stripe, or the sum over some stripes. The first three include the reserved version.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct StripeBytes {
    pub current: u64,
    /// After every release that a move can cause.
    pub unreleasable: u64,
    /// The weights among `unreleasable`.
    pub protected: u64,
    /// The chunks of the largest retained round. It is 0 in a finished study.
    pub round: u64,
    /// The size of a lossless chunk. It is 0 in a finished study.
    pub submission: u64,
}

fn iterate_record_bytes(manifest: &ManifestSummary) -> impl Iterator<Item = (usize, u64)> {
    manifest.iterate_chunks().map(|chunk| (chunk.stripe.to_usize(), get_record_bytes(chunk.max_length as usize) as u64))
}

/// Adds the disk space of the chunks of `manifest` to `stripe_bytes`, which has an element for each stripe.
pub fn count_stripe_bytes(manifest: &ManifestSummary, stripe_bytes: &mut [u64]) {
    iterate_record_bytes(manifest).for_each(|(stripe, byte_count)| stripe_bytes[stripe] += byte_count);
}

pub(super) fn add_bytes(totals: &mut [u64], byte_counts: &[u64]) {
    totals.iter_mut().zip(byte_counts).for_each(|(total, byte_count)| *total += byte_count);
}

impl StorageAccount {
    fn create_tally(&self, by_stripe: Vec<u64>) -> Tally {
        let mut by_set = vec![0; self.sets.len()];
        self.set_indexes.iter().zip(&by_stripe).for_each(|(set, byte_count)| by_set[*set] += byte_count);
        Tally { by_stripe, by_set }
    }

    /// Returns the disk space of the chunks of `manifest` in each replica set.
    pub(super) fn count_set_bytes(&self, manifest: &ManifestSummary) -> Vec<u64> {
        let mut by_set = vec![0; self.sets.len()];
        iterate_record_bytes(manifest).for_each(|(stripe, byte_count)| by_set[self.set_indexes[stripe]] += byte_count);
        by_set
    }

    pub fn add_chunks(&mut self, class: ChunkClass, manifest: &ManifestSummary) {
        self.update_chunks(class, manifest, u64::checked_add);
    }

    pub fn remove_chunks(&mut self, class: ChunkClass, manifest: &ManifestSummary) {
        self.update_chunks(class, manifest, u64::checked_sub);
    }

    fn update_chunks(&mut self, class: ChunkClass, manifest: &ManifestSummary, update: fn(u64, u64) -> Option<u64>) {
        let create_empty = || Tally { by_stripe: vec![0; self.set_indexes.len()], by_set: vec![0; self.sets.len()] };
        let tally = self.chunks.entry(class).or_insert_with(create_empty);
        for (stripe, byte_count) in iterate_record_bytes(manifest) {
            for total in [&mut tally.by_stripe[stripe], &mut tally.by_set[self.set_indexes[stripe]]] {
                *total = update(*total, byte_count).expect("a tally contains the chunks of its class");
            }
        }
    }

    /// Removes the chunks of all pending submissions whose base is below `min_base`.
    pub fn remove_stale_chunks(&mut self, min_base: Version) {
        self.chunks
            .retain(|class, _| !matches!(class, ChunkClass::Pending { base_version, .. } if *base_version < min_base));
    }

    /// Takes the size of one replica of each set.
    pub(super) fn count_node_bytes(&self, set_bytes: &[u64]) -> BTreeMap<NodeId, u64> {
        let mut node_bytes = BTreeMap::new();
        for (set, byte_count) in self.sets.iter().zip(set_bytes) {
            set.iterate_holders().for_each(|node| *node_bytes.entry(node).or_default() += byte_count);
        }
        node_bytes
    }

    pub(super) fn count_leased_bytes(&self) -> Vec<u64> {
        self.count_chunk_bytes(|class| matches!(class, ChunkClass::Pending { has_lease: true, .. }))
    }

    /// Returns the size of each replica set's chunks whose class satisfies `is_included`.
    fn count_chunk_bytes(&self, is_included: impl Fn(ChunkClass) -> bool) -> Vec<u64> {
        let mut set_bytes = vec![0; self.sets.len()];
        let tallies = self.chunks.iter().filter(|(class, _)| is_included(**class));
        tallies.for_each(|(_, tally)| add_bytes(&mut set_bytes, &tally.by_set));
        set_bytes
    }
}

impl Ledger {
    fn get_storage_basis(&self) -> Basis {
        let versions = self.versions.keys().copied().collect();
        Basis { placement_epoch: self.placement.epoch, versions, closing_round: self.get_closing_round() }
    }

    /// Returns the size of each stripe's distinct weights in the retained versions other than `released_versions`.
    fn count_weights_bytes(&self, version_bytes: &[u64], released_versions: &BTreeSet<Version>) -> Vec<u64> {
        let versions = Vec::from_iter(self.versions.iter().filter(|(version, _)| !released_versions.contains(version)));
        let mut hashes = Vec::<&Hash>::new();
        let count_bytes = |(stripe, record_bytes): (usize, &u64)| {
            hashes.clear();
            hashes.extend(versions.iter().map(|(_, stripe_hashes)| &stripe_hashes[stripe]));
            hashes.dedup();
            hashes.sort_unstable();
            hashes.dedup();
            hashes.len() as u64 * record_bytes
        };
        version_bytes.iter().enumerate().map(count_bytes).collect()
    }

    /// Recomputes the replica sets, and every tally's sums by set.
    fn regroup_account(&self, account: &mut StorageAccount) {
        let (mut indexes, mut sets) = (BTreeMap::new(), Vec::new());
        let find_set_index = |stripe: &StripePlacement| {
            let mut set = StripePlacement { epoch: 0, ..stripe.clone() };
            set.replicas.sort_unstable();
            *indexes.entry(set).or_insert_with_key(|set| {
                sets.push(set.clone());
                sets.len() - 1
            })
        };
        account.set_indexes = self.placement.stripes.map_stripes(find_set_index).collect();
        account.sets = sets;
        let chunks = std::mem::take(&mut account.chunks).into_iter();
        account.chunks = chunks.map(|(class, tally)| (class, account.create_tally(tally.by_stripe))).collect();
        let layout = self.layout.as_ref().expect("an open cluster has a layout");
        let get_version_bytes = |stripe| get_record_bytes(layout.get_stripe(stripe).get_f32_bytes()) as u64;
        account.version = account.create_tally(layout.iterate_stripes().map(get_version_bytes).collect());
    }

    /// Recomputes what depends on the changed parts of the basis. Each part takes time in the number of stripes.
    fn update_basis(&self, account: &mut StorageAccount) {
        let basis = self.get_storage_basis();
        let is_regrouped = account.sets.is_empty() || account.basis.placement_epoch != basis.placement_epoch;
        if is_regrouped {
            self.regroup_account(account);
        }
        let version_bytes = &account.version.by_stripe;
        if is_regrouped || account.basis.versions != basis.versions {
            account.weights = account.create_tally(self.count_weights_bytes(version_bytes, &BTreeSet::new()));
        }
        let closing_chunks = self.get_closing_round().and_then(|round| account.chunks.get(&ChunkClass::Round(round)));
        let closing_bytes = version_bytes.iter().enumerate().map(|(stripe, record_bytes)| {
            record_bytes * u64::from(closing_chunks.is_some_and(|tally| tally.by_stripe[stripe] > 0))
        });
        account.closing_weights = account.create_tally(closing_bytes.collect());
        account.basis = basis;
    }

    /// Builds the account from the manifests that are in the state.
    fn create_account(&self) -> StorageAccount {
        let uncounted_rounds = BTreeSet::from_iter(self.iterate_archived_submissions().map(|(_, round)| round));
        let mut account = StorageAccount { uncounted_rounds, ..StorageAccount::default() };
        for record in self.submissions.values() {
            if record.round.is_none_or(|round| !account.uncounted_rounds.contains(&round)) {
                let tally = account.chunks.entry(record.get_chunk_class()).or_default();
                tally.by_stripe.resize(self.placement.stripes.len(), 0);
                count_stripe_bytes(&record.manifest, &mut tally.by_stripe);
            }
        }
        self.update_basis(&mut account);
        account
    }

    /// Makes the account reflect the rounds, the versions and the placement.
    pub(super) fn update_account(&mut self) {
        if self.feature_level < FeatureLevel::V5 || !self.is_open() {
            return;
        }
        let mut account = self.storage.take().unwrap_or_else(|| self.create_account());
        account
            .chunks
            .retain(|class, _| !matches!(class, ChunkClass::Round(round) if !self.rounds.contains_key(round)));
        account.uncounted_rounds.retain(|round| self.rounds.contains_key(round));
        if account.basis != self.get_storage_basis() {
            self.update_basis(&mut account);
        }
        self.storage = Some(account);
    }

    /// Returns a round whose sizes [`crate::Operation::RecordRoundBytes`] has yet to bring.
    pub fn find_uncounted_round(&self) -> Option<Version> {
        self.storage.as_ref()?.uncounted_rounds.last().copied()
    }

    pub(crate) fn record_round_bytes(&mut self, round: Version, stripe_bytes: Vec<u64>) -> Response {
        if let Some(account) = &mut self.storage
            && stripe_bytes.len() == account.set_indexes.len()
            && account.uncounted_rounds.remove(&round)
        {
            account.chunks.insert(ChunkClass::Round(round), account.create_tally(stripe_bytes));
        }
        Ok(Outcome::Applied)
    }

    /// Returns the size of each replica set's records after `release`, without the reserved version.
    pub(super) fn count_stored_bytes(&self, account: &StorageAccount, release: &Release) -> Vec<u64> {
        let mut set_bytes = match release.versions.is_empty() {
            true => account.weights.by_set.clone(),
            false => {
                account.create_tally(self.count_weights_bytes(&account.version.by_stripe, &release.versions)).by_set
            }
        };
        add_bytes(&mut set_bytes, &account.closing_weights.by_set);
        add_bytes(&mut set_bytes, &account.count_chunk_bytes(|class| release.retains_chunks(class)));
        set_bytes
    }

    /// Returns the bound on the disk space of each node's weights and chunks. It is `None` below feature level 5, and
    /// while a round is uncounted.
    pub fn count_accounted_bytes(&self) -> Option<BTreeMap<NodeId, u64>> {
        let account = self.storage.as_ref().filter(|account| account.uncounted_rounds.is_empty())?;
        Some(account.count_node_bytes(&self.count_stored_bytes(account, &Release::default())))
    }

    /// Returns what the planner needs to know of each stripe. It is empty below feature level 5.
    pub(crate) fn list_stripe_bytes(&self) -> Vec<StripeBytes> {
        let Some(account) = &self.storage else { return Vec::new() };
        let release = self.list_releases(ReleaseScope::History, None).pop().unwrap_or_default();
        let weights_bytes = self.count_weights_bytes(&account.version.by_stripe, &release.versions);
        let growth_factor = u64::from(self.get_final_version().is_none());
        let build_stripe_bytes = |(stripe, weights_bytes): (usize, u64)| {
            let version_bytes = account.version.by_stripe[stripe];
            let publication_bytes = version_bytes + account.closing_weights.by_stripe[stripe];
            let mut bytes = StripeBytes {
                current: account.weights.by_stripe[stripe] + publication_bytes,
                unreleasable: weights_bytes + publication_bytes,
                protected: weights_bytes + version_bytes,
                round: 0,
                submission: version_bytes * growth_factor,
            };
            for (class, tally) in &account.chunks {
                let chunk_bytes = tally.by_stripe[stripe];
                bytes.current += chunk_bytes;
                bytes.unreleasable += chunk_bytes * u64::from(release.retains_chunks(*class));
                if matches!(class, ChunkClass::Round(_)) {
                    bytes.round = bytes.round.max(chunk_bytes * growth_factor);
                }
            }
            bytes
        };
        weights_bytes.into_iter().enumerate().map(build_stripe_bytes).collect()
    }

    /// Panics unless the account equals one that is built from the manifests, apart from the rounds that lack some.
    pub(crate) fn check_account(&self) {
        assert_eq!(
            self.storage.is_some(),
            self.feature_level >= FeatureLevel::V5,
            "the account exists from level 5 on"
        );
        let Some(mut account) = self.storage.clone() else { return };
        let mut expected = self.create_account();
        account.chunks.retain(|class, tally| {
            !matches!(class, ChunkClass::Round(round) if expected.uncounted_rounds.contains(round))
                && tally.by_stripe.iter().chain(&tally.by_set).any(|byte_count| *byte_count > 0)
        });
        assert!(account.uncounted_rounds.is_subset(&expected.uncounted_rounds), "an uncounted round has no archive");
        (expected.uncounted_rounds, expected.release_counts) =
            (account.uncounted_rounds.clone(), account.release_counts);
        assert_eq!(account, expected, "the account differs from the manifests, the versions or the placement");
    }
}
