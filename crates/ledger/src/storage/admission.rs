//! Decides whether a submission, a publication or a move has disk space, and which release provides it.

use std::collections::{BTreeMap, BTreeSet};

use moefed_protocol::limits::PUBLICATION_RESERVE_DIVISOR;
use moefed_protocol::{ApiError, ErrorCode, ManifestSummary, NodeId, StripePlacement, SubmissionId};

use super::account::add_bytes;
use super::release::{Release, ReleaseScope};
use super::{NodeStorage, StorageAccount};
use crate::{Ledger, NodeRecord, SubmissionRecord};

const RETRY_AFTER_MS: u64 = 500;

/// The nodes that lack space for something.
type FullNodes = BTreeSet<NodeId>;

impl Ledger {
    pub(super) fn is_node_available(&self, node: NodeId) -> bool {
        let record = &self.nodes[&node];
        !record.is_failed && record.storage.is_none_or(|storage| storage.is_available)
    }

    /// A node for which `get_storage` returns `None` has unlimited space.
    fn list_full_nodes(
        &self,
        node_bytes: BTreeMap<NodeId, u64>,
        get_storage: impl Fn(&NodeRecord) -> Option<NodeStorage>,
    ) -> FullNodes {
        let is_full = |(node, byte_count): &(NodeId, u64)| {
            get_storage(&self.nodes[node]).is_some_and(|storage| storage.count_free_bytes(*byte_count) < 0)
        };
        node_bytes.into_iter().filter(is_full).map(|(node, _)| node).collect()
    }

    /// Returns the nodes that lack space for the next publication and for `added_bytes` in each set, after `release`.
    fn list_full_nodes_after(&self, account: &StorageAccount, release: &Release, added_bytes: &[u64]) -> FullNodes {
        let mut set_bytes = self.count_stored_bytes(account, release);
        add_bytes(&mut set_bytes, &account.version.by_set);
        add_bytes(&mut set_bytes, added_bytes);
        self.list_full_nodes(account.count_node_bytes(&set_bytes), |record| self.get_study_storage(record))
    }

    /// Returns whether a majority has space in each set for which `set_bytes` is not 0. Unavailable nodes count only in
    /// a set that must wait for them anyway.
    fn have_majorities(&self, account: &StorageAccount, set_bytes: &[u64], full_nodes: &FullNodes) -> bool {
        let has_space = |set: &StripePlacement| {
            let is_waiting = !set.has_majority(|node| self.is_node_available(node));
            set.has_majority(|node| !full_nodes.contains(&node) && (is_waiting || self.is_node_available(node)))
        };
        full_nodes.is_empty() || account.sets.iter().zip(set_bytes).all(|(set, bytes)| *bytes == 0 || has_space(set))
    }

    /// Returns the release that admits `manifest`, which must be valid.
    fn plan_admission(&self, manifest: &ManifestSummary) -> Result<Release, ApiError> {
        let Some(account) = &self.storage else { return Ok(Release::default()) };
        let set_bytes = account.count_set_bytes(manifest);
        let is_sufficient = |release: &Release| {
            self.have_majorities(account, &set_bytes, &self.list_full_nodes_after(account, release, &set_bytes))
        };
        let release = if is_sufficient(&Release::default()) {
            Some(Release::default())
        } else if self.has_lease(&manifest.site) {
            None
        } else {
            let is_unpublished = |record: &SubmissionRecord| {
                record.round.map_or(!record.lacks_lease, |round| round > self.latest_version)
            };
            let will_publish = self.submissions.values().any(is_unpublished);
            let scope = if will_publish { ReleaseScope::History } else { ReleaseScope::RecentVersions };
            self.find_release(scope, Some(manifest.base_version), is_sufficient)
        };
        release.ok_or_else(|| self.create_refusal_error(account, manifest, &set_bytes))
    }

    /// The refusal is permanent if the submission and two versions exceed the size of the nodes' file systems.
    fn create_refusal_error(
        &self,
        account: &StorageAccount,
        manifest: &ManifestSummary,
        set_bytes: &[u64],
    ) -> ApiError {
        let format_shortage = |nodes: &FullNodes| {
            let names = Vec::from_iter(nodes.iter().map(|node| self.nodes[node].spec.name.as_str()));
            format!("no disk space for {} bytes of chunks on {}", manifest.get_encoded_bytes(), names.join(", "))
        };
        let min_bytes = set_bytes.iter().zip(&account.version.by_set).map(|(chunks, version)| chunks + 2 * version);
        let small_nodes = self.list_full_nodes(account.count_node_bytes(&Vec::from_iter(min_bytes)), |record| {
            record.storage.map(|storage| NodeStorage { storage_bytes: storage.disk_bytes, ..storage })
        });
        let can_fit = |(set, byte_count): (&StripePlacement, &u64)| {
            *byte_count == 0 || set.has_majority(|node| !small_nodes.contains(&node))
        };
        if account.sets.iter().all(|set| set.replica_move.is_none()) && !account.sets.iter().zip(set_bytes).all(can_fit)
        {
            let remedy = "send fewer experts or a smaller encoding, or ask the operator for larger disks or more nodes";
            let message = format!("{}, even without any history: {remedy}", format_shortage(&small_nodes));
            return ApiError::new(ErrorCode::TooLarge, message);
        }
        let mut message = format_shortage(&self.list_full_nodes_after(account, &Release::default(), set_bytes));
        match self.list_protected_versions().len() {
            0 => {}
            version_count => message += &format!(", which keep {version_count} pinned or best versions"),
        }
        ApiError::new(ErrorCode::DiskFull, message).with_retry_after_ms(RETRY_AFTER_MS)
    }

    /// Fails like the begin of `manifest` would for lack of disk space. The manifest must be valid.
    pub fn check_disk_space(&self, manifest: &ManifestSummary) -> Result<(), ApiError> {
        self.plan_admission(manifest).map(drop)
    }

    /// Returns whether `manifest` would have disk space if the leases of the other sites ended.
    pub fn has_space_without_leases(&self, manifest: &ManifestSummary) -> bool {
        let Some(account) = self.storage.as_ref().filter(|_| !self.has_lease(&manifest.site)) else { return false };
        let release = self.list_releases(ReleaseScope::History, Some(manifest.base_version)).pop().unwrap_or_default();
        let (mut set_bytes, added_bytes) =
            (self.count_stored_bytes(account, &release), account.count_set_bytes(manifest));
        set_bytes.iter_mut().zip(account.count_leased_bytes()).for_each(|(total, byte_count)| *total -= byte_count);
        add_bytes(&mut set_bytes, &account.version.by_set);
        add_bytes(&mut set_bytes, &added_bytes);
        let full_nodes =
            self.list_full_nodes(account.count_node_bytes(&set_bytes), |record| self.get_study_storage(record));
        self.have_majorities(account, &added_bytes, &full_nodes)
    }

    /// Frees the space that `manifest` needs, or fails without a change.
    pub(crate) fn admit_submission(&mut self, manifest: &ManifestSummary) -> Result<(), ApiError> {
        let release = self.plan_admission(manifest)?;
        self.apply_release(&release);
        Ok(())
    }

    /// Follows every entry. It frees what admitted work lacks after a change of the disks, the nodes or the placement.
    pub(crate) fn settle_storage(&mut self) {
        self.update_account();
        let mut previous_counts = None;
        while previous_counts.replace(self.get_release_counts()) != Some(self.get_release_counts()) {
            for plan_release in [Self::plan_publication_space, Self::plan_upload_space, Self::plan_move_space] {
                if let Some(release) = self.storage.as_ref().and_then(|account| plan_release(self, account)) {
                    self.apply_release(&release);
                }
            }
        }
    }

    /// The weights of the closing round may take most of the reserve.
    fn plan_publication_space(&self, account: &StorageAccount) -> Option<Release> {
        let get_storage = |record: &NodeRecord| {
            let storage = self.get_study_storage(record)?;
            Some(NodeStorage { reserved_bytes: storage.reserved_bytes / PUBLICATION_RESERVE_DIVISOR, ..storage })
        };
        self.get_closing_round()?;
        self.find_release(ReleaseScope::RecentVersions, None, |release| {
            let node_bytes = account.count_node_bytes(&self.count_stored_bytes(account, release));
            self.have_majorities(
                account,
                &account.closing_weights.by_set,
                &self.list_full_nodes(node_bytes, get_storage),
            )
        })
    }

    /// If no release suffices, some uploads fail and lose their leases. Their eviction lets the others complete.
    fn plan_upload_space(&self, account: &StorageAccount) -> Option<Release> {
        let leased_bytes = account.count_leased_bytes();
        let release = self.find_release(ReleaseScope::History, None, |release| {
            let full_nodes = self.list_full_nodes_after(account, release, &[]);
            self.have_majorities(account, &leased_bytes, &full_nodes)
        });
        release.or(Some(Release::EVICTION))
    }

    /// Returns the uploads with a lease that cannot complete beside the others, whatever is released, as after a disk has
    /// shrunk. It is empty if none can complete. Unless all fit, this takes time in their chunks.
    pub(super) fn list_excess_leases(&self) -> Vec<SubmissionId> {
        let Some(account) = &self.storage else { return Vec::new() };
        let release = self.list_releases(ReleaseScope::History, None).pop().unwrap_or_default();
        let leased_bytes = account.count_leased_bytes();
        if self.have_majorities(account, &leased_bytes, &self.list_full_nodes_after(account, &release, &[])) {
            return Vec::new();
        }
        let mut used_bytes = self.count_stored_bytes(account, &release);
        used_bytes.iter_mut().zip(leased_bytes).for_each(|(total, byte_count)| *total -= byte_count);
        add_bytes(&mut used_bytes, &account.version.by_set);
        let (mut excess_ids, mut has_fitting_upload) = (Vec::new(), false);
        for (id, record) in self.submissions.iter().filter(|(_, it)| it.round.is_none() && !it.lacks_lease) {
            let (set_bytes, mut total_bytes) = (account.count_set_bytes(&record.manifest), used_bytes.clone());
            add_bytes(&mut total_bytes, &set_bytes);
            let full_nodes =
                self.list_full_nodes(account.count_node_bytes(&total_bytes), |record| self.get_study_storage(record));
            match self.have_majorities(account, &set_bytes, &full_nodes) {
                true => (used_bytes, has_fitting_upload) = (total_bytes, true),
                false => excess_ids.push(*id),
            }
        }
        if has_fitting_upload { excess_ids } else { Vec::new() }
    }

    /// History yields to a move away from a node that is unavailable or has no space for another version. The planner
    /// aborts any other move that does not fit.
    fn plan_move_space(&self, account: &StorageAccount) -> Option<Release> {
        let mut moves = account.sets.iter().filter_map(|set| set.replica_move).peekable();
        moves.peek()?;
        let short_nodes = self.list_full_nodes_after(account, &Release::default(), &account.version.by_set);
        let required_moves = moves.filter(|replica_move| {
            replica_move.outgoing != replica_move.incoming
                && (!self.is_node_available(replica_move.outgoing) || short_nodes.contains(&replica_move.outgoing))
        });
        let incoming_nodes = FullNodes::from_iter(required_moves.map(|replica_move| replica_move.incoming));
        let list_full_nodes = |release: &Release| &self.list_full_nodes_after(account, release, &[]) & &incoming_nodes;
        if list_full_nodes(&Release::default()).is_empty() {
            return None;
        }
        let small_nodes = list_full_nodes(self.list_releases(ReleaseScope::History, None).last()?);
        self.find_release(ReleaseScope::History, None, |release| list_full_nodes(release) == small_nodes)
    }

    /// Returns false if every node has space for three times all stripes, so that disk space neither causes nor prevents a move.
    pub fn is_storage_limited(&self) -> bool {
        self.storage.as_ref().is_some_and(|account| {
            let stored_bytes = self.count_stored_bytes(account, &Release::default());
            let total_bytes = stored_bytes.iter().chain(&account.version.by_set).sum::<u64>();
            let mut declarations = self.nodes.values().filter_map(|record| self.get_study_storage(record));
            declarations.any(|storage| storage.count_free_bytes(3 * total_bytes) < 0)
        })
    }
}
