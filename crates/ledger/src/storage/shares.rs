//! The division of each node's disk among the studies.
//!
//! Half of the space is divided equally, and half in proportion to the models' sizes. An unfinished study claims its share
//! or what it uses, whichever is more, and a finished one what it uses. Each study has the space that the others do not
//! claim, so no study's submissions can take another's share. If the claims exceed the disk, the studies that are above
//! their shares release history.

use std::collections::BTreeMap;

use moefed_protocol::limits::get_record_bytes;
use moefed_protocol::{ApiError, ErrorCode, NodeId, StudyIndex};

use super::account::add_bytes;
use super::release::{Release, ReleaseScope};
use super::{NodeStorage, StorageAccount};
use crate::{Ledger, NodeRecord};

type NodeBytes = BTreeMap<NodeId, u64>;

/// One study's part of one node's disk.
#[derive(Clone, Copy, Default)]
struct Allocation {
    share_bytes: u64,
    used_bytes: u64,
    /// The claims of the other studies.
    withheld_bytes: u64,
    /// The study releases history above this.
    max_bytes: u64,
}

fn get_bytes(node_bytes: &NodeBytes, node: &NodeId) -> u64 {
    node_bytes.get(node).copied().unwrap_or(0)
}

impl Ledger {
    /// Returns the node's storage without the claims of the other studies.
    pub(crate) fn get_study_storage(&self, record: &NodeRecord) -> Option<NodeStorage> {
        let (storage, withheld_bytes) = (record.storage?, get_bytes(&self.withheld_bytes, &record.spec.id));
        Some(NodeStorage { storage_bytes: storage.storage_bytes.saturating_sub(withheld_bytes), ..storage })
    }

    fn iterate_version_bytes(&self) -> impl Iterator<Item = u64> {
        let layout = self.layout.as_ref().expect("a study has a layout");
        layout.iterate_stripes().map(|stripe| get_record_bytes(layout.get_stripe(stripe).get_f32_bytes()) as u64)
    }

    fn count_holder_bytes(&self, stripe_bytes: impl Iterator<Item = u64>) -> NodeBytes {
        let mut node_bytes = NodeBytes::new();
        for (stripe, byte_count) in self.placement.stripes.iter().zip(stripe_bytes) {
            stripe.iterate_holders().for_each(|node| *node_bytes.entry(node).or_default() += byte_count);
        }
        node_bytes
    }

    fn count_used_bytes(&self, account: &StorageAccount, release: &Release) -> NodeBytes {
        let mut set_bytes = self.count_stored_bytes(account, release);
        add_bytes(&mut set_bytes, &account.version.by_set);
        account.count_node_bytes(&set_bytes)
    }

    /// Returns the disk space of one replica of one version. It is 0 below feature level 5.
    pub fn get_version_bytes(&self) -> u64 {
        self.storage.as_ref().map_or(self.import_bytes.0, |account| account.version.by_set.iter().sum())
    }

    /// Returns the size of one version, and each node's use. A study that is importing has no account yet.
    fn measure_study(&self) -> (u64, NodeBytes) {
        let used_bytes = self.storage.as_ref().map(|account| self.count_used_bytes(account, &Release::default()));
        (self.get_version_bytes(), used_bytes.unwrap_or_else(|| self.import_bytes.1.clone()))
    }

    /// Returns the sum of [`Self::count_accounted_bytes`] over the studies.
    pub fn count_all_accounted_bytes(&self) -> Option<NodeBytes> {
        let mut total_bytes = self.count_accounted_bytes()?;
        for study in self.studies.by_index.values() {
            let node_bytes = study.count_accounted_bytes().unwrap_or_else(|| study.import_bytes.1.clone());
            node_bytes.into_iter().for_each(|(node, byte_count)| *total_bytes.entry(node).or_default() += byte_count);
        }
        Some(total_bytes)
    }

    /// Returns the allocation of each of `studies` on each node that has declared its storage.
    fn divide_storage(&self, studies: &[&Self]) -> Vec<BTreeMap<NodeId, Allocation>> {
        let sizes = Vec::from_iter(studies.iter().map(|study| study.measure_study()));
        let total_model_bytes = sizes.iter().map(|(model_bytes, _)| u128::from(*model_bytes)).sum::<u128>().max(1);
        let mut allocations = vec![BTreeMap::new(); studies.len()];
        for (node, storage) in self.nodes.iter().filter_map(|(node, record)| Some((node, record.storage?))) {
            let space_bytes = storage.storage_bytes.saturating_sub(storage.reserved_bytes);
            let create_claim = |(study, (model_bytes, node_bytes)): (&&Self, &(u64, NodeBytes))| {
                let model_share_bytes = u128::from(space_bytes / 2) * u128::from(*model_bytes) / total_model_bytes;
                let share_bytes = space_bytes / 2 / studies.len() as u64 + model_share_bytes as u64;
                let used_bytes = get_bytes(node_bytes, node);
                let claimed_bytes =
                    if study.get_final_version().is_some() { used_bytes } else { used_bytes.max(share_bytes) };
                (Allocation { share_bytes, used_bytes, ..Allocation::default() }, claimed_bytes)
            };
            let claims = Vec::from_iter(studies.iter().zip(&sizes).map(create_claim));
            let total_bytes = claims.iter().map(|(_, claimed_bytes)| u128::from(*claimed_bytes)).sum::<u128>();
            for ((allocation, claimed_bytes), by_node) in claims.into_iter().zip(&mut allocations) {
                let withheld_bytes = (total_bytes - u128::from(claimed_bytes)).try_into().unwrap_or(u64::MAX);
                let max_bytes = space_bytes.saturating_sub(withheld_bytes).max(allocation.share_bytes);
                by_node.insert(*node, Allocation { withheld_bytes, max_bytes, ..allocation });
            }
        }
        allocations
    }

    /// Returns the least release that brings the study within `allocations`, or else all of its history.
    fn plan_share_release(&self, allocations: &BTreeMap<NodeId, Allocation>) -> Option<Release> {
        let account = self.storage.as_ref().filter(|_| allocations.values().any(|it| it.used_bytes > it.max_bytes))?;
        let is_sufficient = |release: &Release| {
            let used_bytes = self.count_used_bytes(account, release);
            allocations.iter().all(|(node, allocation)| get_bytes(&used_bytes, node) <= allocation.max_bytes)
        };
        let release = self.find_release(ReleaseScope::History, None, is_sufficient);
        release.or_else(|| self.list_releases(ReleaseScope::History, None).pop())
    }

    /// Follows every entry of a cluster with named studies. `outdated_studies` have just received other nodes.
    pub(crate) fn settle_shares(&mut self, mut outdated_studies: Vec<StudyIndex>) {
        if self.studies.by_index.is_empty() {
            return self.withheld_bytes.clear();
        }
        'division: loop {
            let (indexes, studies): (Vec<_>, Vec<_>) = self.iterate_studies().unzip();
            let allocations = self.divide_storage(&studies);
            let releases = Vec::from_iter(studies.iter().zip(&allocations).map(|(it, all)| it.plan_share_release(all)));
            // These releases come first, so that a study within its share gives up nothing for another's excess.
            for (index, release) in indexes.iter().zip(releases).filter_map(|(index, it)| Some((*index, it?))) {
                if self.change_study(index, |study| study.apply_release(&release)) {
                    continue 'division;
                }
            }
            for (index, allocations) in indexes.into_iter().zip(allocations) {
                let withheld_bytes =
                    NodeBytes::from_iter(allocations.iter().map(|(node, it)| (*node, it.withheld_bytes)));
                let is_outdated = outdated_studies.extract_if(.., |outdated| *outdated == index).count() > 0
                    || self.get_study(index).is_some_and(|study| study.withheld_bytes != withheld_bytes);
                let settle_study = |study: &mut Self| {
                    study.withheld_bytes = withheld_bytes;
                    study.settle_storage();
                };
                if is_outdated && self.change_study(index, settle_study) {
                    continue 'division;
                }
            }
            return;
        }
    }

    /// Applies `change` to a study, and returns whether it has released anything.
    fn change_study(&mut self, index: StudyIndex, change: impl FnOnce(&mut Self)) -> bool {
        let study = self.get_study_mut(index).expect("the index is that of an existing study");
        let previous_counts = study.get_release_counts();
        change(study);
        study.get_release_counts() != previous_counts
    }

    /// Reserves space for the versions that a new study imports, and for the next one.
    pub(crate) fn reserve_import_space(&mut self) {
        let version_count = self.versions.len() as u64 + 1;
        let node_bytes = self.count_holder_bytes(self.iterate_version_bytes().map(|bytes| version_count * bytes));
        self.import_bytes = (self.iterate_version_bytes().sum(), node_bytes);
    }

    /// Fails unless the share of every study, beside `new_study`, holds what no release frees and a round like its largest.
    pub(crate) fn check_space_for_study(&self, new_study: &Self) -> Result<(), ApiError> {
        let studies = Vec::from_iter(self.iterate_studies().map(|(_, study)| study).chain([new_study]));
        for (study, allocations) in studies.iter().zip(self.divide_storage(&studies)) {
            let required_bytes = match study.is_open() {
                true => study.count_holder_bytes(
                    study
                        .list_stripe_bytes()
                        .into_iter()
                        .map(|bytes| bytes.unreleasable.max(bytes.protected + bytes.round.max(bytes.submission))),
                ),
                false => study.import_bytes.1.clone(),
            };
            // The last declaration of a node that is down may be that of a disk which was full when it was lost.
            for (node, allocation) in allocations.into_iter().filter(|(node, _)| self.is_node_available(*node)) {
                let (required_bytes, share_bytes) = (get_bytes(&required_bytes, &node), allocation.share_bytes);
                if required_bytes > share_bytes {
                    let (study, node) = (study.get_study_name(), &self.nodes[&node].spec.name);
                    let message = format!(
                        "study {study} needs {required_bytes} bytes on node {node}, but its share would be {share_bytes}: \
                         add disk space or nodes, unpin versions, or delete a study"
                    );
                    return Err(ApiError::new(ErrorCode::Conflict, message));
                }
            }
        }
        Ok(())
    }
}
