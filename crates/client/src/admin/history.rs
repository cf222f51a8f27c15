//! The operator's record of a cluster, and the order of its actions.
//!
//! An action's position is its incarnation and its index in that ledger's action log. An incarnation is identified by
//! the version that its restore or its study started from, which is 0 for the first. Positions never depend on the order
//! in which responses arrived. A restore copies actions into the next log, so one action can have several positions.
//!
//! A rollback of the nodes' disks makes the ledger reuse positions. The history therefore counts epochs, and begins the
//! next one whenever positions may repeat. Actions are ordered by epoch first, and by position within an epoch.

use std::collections::{BTreeMap, BTreeSet};

use moefed_protocol::admin::{
    Account, AccountInfo, AccountSpec, AccountState, ActionRecord, AdminAction, round_up_study_version,
};
use moefed_protocol::backup::Backup;
use moefed_protocol::{Hash, NodeSpec, Version};
use serde::{Deserialize, Serialize};

/// A copy of a prefix of one incarnation's action log, whoever sent those actions.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ActionLogCopy {
    /// Identifies the study.
    pub first_version: Version,
    pub latest_version: Version,
    pub restores: BTreeMap<Version, Version>,
    /// See [`Backup::earlier_first_versions`].
    #[serde(default)]
    pub earlier_first_versions: BTreeSet<Version>,
    /// The length of the prefix.
    pub action_count: u64,
    /// Identifies the prefix's last action, unless its record is lost.
    pub last_action_id: Option<(u64, u64)>,
    /// By index. Lost records and those of `CloseRound` are absent.
    pub records: BTreeMap<u64, ActionRecord>,
    /// The operator's Unix time when the prefix was last the whole log.
    pub completed_at_ms: Option<u64>,
    /// The length of [`OperatorHistory::entries`] at that time.
    pub entry_count: usize,
    /// The accounts at some index of the prefix. No action records the states and tokens that an incarnation inherits.
    #[serde(default)]
    pub accounts: Vec<AccountInfo>,
    /// The inventory's accounts when `accounts` was stored.
    #[serde(default)]
    pub provisioned_accounts: Vec<AccountSpec>,
    /// The cluster's random id, or 0 if an earlier release created it without one. Nodes before 0.3.1 report neither.
    #[serde(default)]
    pub incarnation_id: Option<u64>,
    #[serde(default)]
    pub has_lost_record: bool,
    /// The epochs of the first update, of the last one that found a rollback, and of the last one.
    #[serde(default)]
    pub first_epoch: u64,
    #[serde(default)]
    pub rollback_epoch: u64,
    #[serde(default)]
    pub epoch: u64,
    /// By epoch, the index of the first action of any later epoch.
    #[serde(default)]
    pub epoch_end_indexes: Vec<u64>,
    /// The copied actions that rollbacks have removed from the log.
    #[serde(default)]
    pub rolled_back_actions: Vec<RolledBackAction>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RolledBackAction {
    record: ActionRecord,
    epoch: u64,
    action_index: u64,
}

impl ActionLogCopy {
    /// Returns false if a concurrent command has stored a newer copy.
    pub fn can_replace(&self, stored: &Self) -> bool {
        let get_rank = |log: &Self| (log.rollback_epoch, log.action_count, log.epoch);
        get_rank(self) >= get_rank(stored)
    }

    fn get_epoch(&self, action_index: u64) -> u64 {
        self.epoch_end_indexes.partition_point(|end_index| *end_index <= action_index) as u64
    }

    /// Appends `record`, which is `None` if it is lost. No earlier record keeps an epoch above `epoch`.
    pub(super) fn append_record(&mut self, record: Option<ActionRecord>, epoch: u64) {
        self.epoch_end_indexes.resize(epoch as usize, self.action_count);
        self.last_action_id = record.as_ref().map(get_action_id);
        self.has_lost_record |= record.is_none();
        // An operator may close every round, and a restore has no use for those records.
        let record = record.filter(|record| !matches!(record.action, AdminAction::CloseRound { .. }));
        self.records.extend(record.map(|record| (self.action_count, record)));
        self.action_count += 1;
    }

    /// Copies the actions from index `common_count` on to `rolled_back_actions`.
    pub(super) fn save_rolled_back_actions(&mut self, common_count: u64) {
        let records = self.records.range(common_count..).filter(|(_, record)| record.action.outlasts_restore());
        let actions = Vec::from_iter(records.map(|(&action_index, record)| RolledBackAction {
            record: record.clone(),
            epoch: self.get_epoch(action_index),
            action_index,
        }));
        self.rolled_back_actions.extend(actions);
    }

    /// `action_count` is 0 or follows the index of one of `records`.
    pub(super) fn truncate_records(&mut self, action_count: u64) {
        self.records.split_off(&action_count);
        self.epoch_end_indexes.retain(|end_index| *end_index < action_count);
        (self.action_count, self.last_action_id) = (action_count, self.records.values().next_back().map(get_action_id));
    }

    /// Updates `accounts`, which result from the earlier incarnations. A revoked token stays revoked.
    fn apply_accounts(&self, accounts: &mut BTreeMap<String, Account>, provisioned: &BTreeMap<String, Hash>) {
        // A token that the inventory has received since is newer. Release 0.1.0 records a rotation nowhere else.
        let rotated_hashes: BTreeMap<_, _> = (self.provisioned_accounts.iter())
            .filter_map(|spec| provisioned.get_key_value(&spec.name).filter(|(_, hash)| **hash != spec.token_hash))
            .collect();
        for AccountInfo { name, role, state, token_hash } in self.accounts.iter().cloned() {
            let token_hash = rotated_hashes.get(&name).map(|hash| **hash).or(token_hash);
            let known = accounts.get(&name).map(|account| (account.spec.token_hash, account.state));
            if let Some(token_hash) = token_hash.or(known.map(|(known_hash, _)| known_hash))
                && known != Some((token_hash, AccountState::Revoked))
            {
                accounts.insert(name.clone(), Account { spec: AccountSpec { name, role, token_hash }, state });
            }
        }
    }
}

/// The incarnation of an action whose command got no response before it could send the action. It follows all others.
pub(super) const UNKNOWN_INCARNATION: Version = Version(u64::MAX);

/// An action that this operator has sent, or has attempted to send if `incarnation` is `UNKNOWN_INCARNATION`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SentAction {
    pub record: ActionRecord,
    pub incarnation: Version,
    pub first_version: Version,
    /// Set until the cluster's response arrives: the operator's Unix time at which the command stops waiting for it.
    pub deadline_ms: Option<u64>,
    /// The log of `incarnation` had at least this length before the action was sent.
    #[serde(default)]
    pub min_action_index: u64,
    #[serde(default)]
    pub epoch: u64,
}

#[derive(Clone, Debug)]
pub enum HistoryEntry {
    Sent(SentAction),
    /// Releases before 0.3.1 recorded neither the incarnation nor the study.
    Unpositioned(ActionRecord),
    /// A restore or a study began with this version.
    Restore(Version),
    /// The cluster refused the action.
    Empty,
}

#[derive(Clone, Default)]
pub struct OperatorHistory {
    /// In the order in which they were written.
    pub entries: Vec<HistoryEntry>,
    /// By incarnation.
    pub logs: BTreeMap<Version, ActionLogCopy>,
    /// Every node that the cluster has had.
    pub nodes: Vec<NodeSpec>,
}

/// An action's position relative to the copy of an incarnation's log.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum LogPosition {
    /// An unpositioned action, which is no later than this.
    Preceding {
        entry_index: usize,
    },
    Copied {
        action_index: u64,
    },
    Following {
        time_ms: u64,
    },
}

#[derive(Clone, Copy)]
pub(super) struct KnownAction<'a> {
    pub record: &'a ActionRecord,
    /// If false, the action was sent, and may or may not have taken effect.
    pub is_confirmed: bool,
    /// The first version of its study.
    pub first_version: Version,
    pub epoch: u64,
    pub incarnation: Version,
    pub position: LogPosition,
    pub is_rolled_back: bool,
    /// See [`SentAction::min_action_index`]. It is 0 for other actions.
    min_action_index: u64,
    /// Set for an action of this operator that no copy of its incarnation's log has.
    entry_index: Option<usize>,
}

impl KnownAction<'_> {
    /// Returns whether this action is known to precede `unconfirmed`, whatever their timestamps are.
    fn precedes_action(&self, unconfirmed: &Self) -> bool {
        if self.entry_index.is_some() && self.entry_index < unconfirmed.entry_index {
            return true;
        }
        let min_position = LogPosition::Copied { action_index: unconfirmed.min_action_index };
        match unconfirmed.incarnation {
            // A complete copy after the attempt would have resolved it.
            UNKNOWN_INCARNATION => matches!(self.position, LogPosition::Copied { .. }),
            incarnation => {
                (self.epoch, self.incarnation, self.position) < (unconfirmed.epoch, incarnation, min_position)
            }
        }
    }

    /// An unpositioned action that is older than `backup` may be one of an earlier cluster of the same directory.
    pub fn may_precede(&self, backup: &Backup) -> bool {
        matches!(self.position, LogPosition::Preceding { .. }) && self.record.time_ms < backup.created_at_ms
    }
}

/// Callers of the API choose `request_id`, so it alone does not identify an action.
pub(super) fn get_action_id(record: &ActionRecord) -> (u64, u64) {
    (record.request_id, record.time_ms)
}

pub(super) fn get_incarnation(restores: &BTreeMap<Version, Version>) -> Version {
    restores.keys().next_back().copied().unwrap_or_default()
}

impl OperatorHistory {
    /// Returns the version that the most recent restore or study began with.
    pub fn get_restored_version(&self) -> Version {
        self.iterate_restores().map(|(_, version)| version).chain(self.logs.keys().copied()).max().unwrap_or_default()
    }

    /// Returns the highest version that is known to have been published.
    pub(super) fn get_known_version(&self) -> Version {
        let action_versions = self.list_positions(None).into_iter().filter_map(|action| action.record.version);
        let log_versions = self.logs.values().map(|log| log.latest_version);
        action_versions.chain(log_versions).fold(self.get_restored_version(), Version::max)
    }

    /// Like [`Self::get_known_version`], without the entries that precede a complete copy of the log of `incarnation`.
    /// A higher version in those is one of a cluster that an earlier release's `cluster init` has replaced.
    pub(super) fn find_version_since(&self, incarnation: Version) -> Version {
        let entry_count = self.logs.get(&incarnation).map_or(0, |log| log.entry_count);
        let entries = self.entries.iter().skip(entry_count).cloned().collect();
        Self { entries, logs: self.logs.clone(), nodes: Vec::new() }.get_known_version()
    }

    /// Returns the incarnation that answered last, if a higher one preceded it. Its disks have then undone a restore.
    pub(super) fn find_returned_incarnation(&self) -> Option<Version> {
        let incarnation = self.find_latest_epoch().1;
        let entry_count = self.logs.get(&incarnation)?.entry_count;
        let follows_restores = self.iterate_restores().all(|(entry_index, _)| entry_index < entry_count);
        (follows_restores && incarnation < self.get_restored_version()).then_some(incarnation)
    }

    /// Returns whether `incarnation` has executed an action since `later_log` began, and has a version that it lacks.
    pub(super) fn has_continued_after(&self, incarnation: Version, later_log: &ActionLogCopy) -> bool {
        let next_restore = later_log.restores.range(incarnation.get_next()..).next();
        self.logs.get(&incarnation).zip(next_restore).is_some_and(|(log, (_, final_version))| {
            // The epoch of another directory's action is that of its copy. A study's first version is its Unix time.
            log.get_epoch(log.action_count.saturating_sub(1)) > later_log.first_epoch
                && log.last_action_id.is_none_or(|(_, time_ms)| time_ms >= later_log.first_version.0)
                && log.latest_version > *final_version
        })
    }

    /// Returns the last time at which the history had every action of the cluster.
    pub fn get_completion_time_ms(&self) -> Option<u64> {
        self.logs.values().filter_map(|log| log.completed_at_ms).max()
    }

    /// Removes what was recorded from the start of `incarnation` on.
    pub fn truncate_at(&mut self, incarnation: Version) {
        let entry_count = self.iterate_restores().find(|(_, version)| *version >= incarnation).map(|(index, _)| index);
        self.entries.truncate(entry_count.unwrap_or(usize::MAX));
        self.logs.retain(|version, _| *version < incarnation);
    }

    /// For uses that need a token which the account's file has. After a rotation without a response, that is the old one.
    pub fn remove_unconfirmed_rotations(&mut self, is_selected: impl Fn(&str, Hash) -> bool) {
        for entry in &mut self.entries {
            if let HistoryEntry::Sent(SentAction { record, deadline_ms: Some(_), .. }) = entry
                && matches!(&record.action, AdminAction::RotateToken { name, token_hash } if is_selected(name, *token_hash))
            {
                *entry = HistoryEntry::Empty;
            }
        }
    }

    /// Removes the changes of an account's state that got no response, and returns the names of those accounts.
    pub fn remove_unconfirmed_state_changes(&mut self) -> BTreeSet<String> {
        let mut names = BTreeSet::new();
        for entry in &mut self.entries {
            if let HistoryEntry::Sent(SentAction { record, deadline_ms: Some(_), .. }) = entry
                && let AdminAction::SetAccountState { name, .. } = &record.action
            {
                names.insert(name.clone());
                *entry = HistoryEntry::Empty;
            }
        }
        names
    }

    /// Returns whether a known action has ever suspended or revoked account `name`.
    pub fn has_deactivation(&self, name: &str) -> bool {
        self.list_positions(None).iter().any(|action| {
            matches!(&action.record.action, AdminAction::SetAccountState { name: other, state }
                if other == name && *state != AccountState::Active)
        })
    }

    /// Removes the actions that were attempted and never sent. Only a restore names and applies those.
    pub fn remove_unsent_actions(&mut self) {
        for entry in &mut self.entries {
            if matches!(entry, HistoryEntry::Sent(sent) if sent.incarnation == UNKNOWN_INCARNATION) {
                *entry = HistoryEntry::Empty;
            }
        }
    }

    /// Returns whether the history has no action, restore or log.
    pub fn is_empty(&self) -> bool {
        self.logs.is_empty() && self.entries.iter().all(|entry| matches!(entry, HistoryEntry::Empty))
    }

    pub(super) fn iterate_restores(&self) -> impl Iterator<Item = (usize, Version)> {
        self.entries.iter().enumerate().filter_map(|(entry_index, entry)| match entry {
            HistoryEntry::Restore(version) => Some((entry_index, *version)),
            _ => None,
        })
    }

    /// Returns every position of every action, in order. An unpositioned action counts as one of the study of `backup`,
    /// unless a later study's start precedes it.
    pub(super) fn list_positions(&self, backup: Option<&Backup>) -> Vec<KnownAction<'_>> {
        let (mut actions, mut copied_ids) = (Vec::new(), BTreeSet::new());
        for (&incarnation, log) in &self.logs {
            let current = (log.records.iter()).map(|(&index, record)| (record, log.get_epoch(index), index, false));
            let rolled_back = (log.rolled_back_actions.iter()).map(|it| (&it.record, it.epoch, it.action_index, true));
            for (record, epoch, action_index, is_rolled_back) in current.chain(rolled_back) {
                actions.push(KnownAction {
                    record,
                    is_confirmed: true,
                    first_version: log.first_version,
                    epoch,
                    incarnation,
                    position: LogPosition::Copied { action_index },
                    is_rolled_back,
                    min_action_index: 0,
                    entry_index: None,
                });
                copied_ids.insert((incarnation, record.request_id));
            }
        }
        let (mut first_version, mut latest_version) =
            backup.map(|it| (it.first_version, it.version)).unwrap_or_default();
        let restores = Vec::from_iter(self.iterate_restores());
        // The log of the entry's incarnation, if that follows `backup`.
        let mut later_log: Option<&ActionLogCopy> = None;
        for (entry_index, entry) in self.entries.iter().enumerate() {
            let action = match entry {
                HistoryEntry::Sent(sent) if !self.is_resolved_by_copy(sent) => KnownAction {
                    record: &sent.record,
                    is_confirmed: sent.deadline_ms.is_none(),
                    first_version: sent.first_version,
                    epoch: if sent.incarnation == UNKNOWN_INCARNATION { u64::MAX } else { sent.epoch },
                    incarnation: sent.incarnation,
                    position: LogPosition::Following { time_ms: sent.record.time_ms },
                    is_rolled_back: false,
                    min_action_index: sent.min_action_index,
                    entry_index: Some(entry_index),
                },
                HistoryEntry::Unpositioned(record) => {
                    let copies = self.logs.iter().map(|(incarnation, log)| (log.entry_count, *incarnation));
                    let bounds = copies.chain(restores.iter().copied()).filter(|(count, _)| *count > entry_index);
                    let incarnation = bounds.map(|(_, incarnation)| incarnation).min().unwrap_or(Version(u64::MAX));
                    let position = LogPosition::Preceding { entry_index };
                    // The disks of another incarnation may have returned before this entry.
                    let entry_log = later_log.map(|log| {
                        let logs =
                            self.logs.values().filter(|it| it.epoch > log.epoch && it.entry_count <= entry_index);
                        logs.max_by_key(|it| it.epoch).unwrap_or(log)
                    });
                    KnownAction {
                        record,
                        is_confirmed: true,
                        first_version: entry_log.map_or(first_version, |log| log.first_version),
                        epoch: self.find_first_epoch(incarnation),
                        incarnation,
                        position,
                        is_rolled_back: false,
                        min_action_index: 0,
                        entry_index: None,
                    }
                }
                HistoryEntry::Restore(version) => {
                    // The releases before 0.3.1 began every study at this version.
                    if *version == round_up_study_version(latest_version) {
                        first_version = *version;
                    }
                    later_log = self.logs.get(version).filter(|_| backup.is_some_and(|it| it.version < *version));
                    latest_version = latest_version.max(*version);
                    continue;
                }
                HistoryEntry::Sent(_) | HistoryEntry::Empty => continue,
            };
            if !copied_ids.contains(&(action.incarnation, action.record.request_id)) {
                actions.push(action);
            }
        }
        actions.sort_by_key(|action| (action.epoch, action.incarnation, action.position));
        actions
    }

    /// An action without a response took effect if a log has it, and otherwise not if its log was copied after its deadline.
    fn is_resolved_by_copy(&self, sent: &SentAction) -> bool {
        let (first_incarnation, completed_at_ms) = match sent.incarnation {
            UNKNOWN_INCARNATION => (Version(0), self.get_completion_time_ms()),
            incarnation => (incarnation, self.logs.get(&incarnation).and_then(|log| log.completed_at_ms)),
        };
        let mut records = self.logs.range(first_incarnation..).flat_map(|(_, log)| log.records.values());
        sent.deadline_ms.is_some()
            && (completed_at_ms > sent.deadline_ms || records.any(|record| record.request_id == sent.record.request_id))
    }

    fn iterate_sent_actions(&self) -> impl Iterator<Item = &SentAction> {
        self.entries.iter().filter_map(|entry| match entry {
            HistoryEntry::Sent(sent) if sent.incarnation != UNKNOWN_INCARNATION => Some(sent),
            _ => None,
        })
    }

    /// Returns the latest epoch, and its highest incarnation.
    fn find_latest_epoch(&self) -> (u64, Version) {
        let log_epochs = self.logs.iter().map(|(incarnation, log)| (log.epoch, *incarnation));
        self.iterate_sent_actions()
            .map(|sent| (sent.epoch, sent.incarnation))
            .chain(log_epochs)
            .max()
            .unwrap_or_default()
    }

    fn find_first_epoch(&self, incarnation: Version) -> u64 {
        let first_epochs = self.logs.range(incarnation..).map(|(_, log)| log.first_epoch);
        first_epochs.min().unwrap_or_else(|| self.find_latest_epoch().0)
    }

    /// Returns the epoch of the actions that follow `log`, the copy of `incarnation`. It is a new one if they could
    /// precede a known action by their positions.
    pub(super) fn choose_epoch(&self, incarnation: Version, log: &ActionLogCopy, may_be_rolled_back: bool) -> u64 {
        let (epoch, latest_incarnation) = self.find_latest_epoch();
        let has_returned = incarnation < latest_incarnation
            || (incarnation > latest_incarnation && self.logs.contains_key(&incarnation));
        let copied_ids: BTreeSet<_> = log.records.values().map(get_action_id).collect();
        // A rollback that removes only such an action leaves the copy a prefix of the log.
        let has_uncopied_action = self.iterate_sent_actions().any(|sent| {
            (sent.epoch, sent.incarnation, sent.deadline_ms) == (epoch, incarnation, None)
                && !copied_ids.contains(&get_action_id(&sent.record))
        });
        epoch + u64::from(may_be_rolled_back || has_returned || has_uncopied_action)
    }

    /// Returns the epoch in which this operator sent `record`, unless `action_index` shows a rollback since.
    pub(super) fn find_sent_epoch(
        &self,
        record: &ActionRecord,
        incarnation: Version,
        action_index: u64,
    ) -> Option<u64> {
        let sent = self.iterate_sent_actions().find(|sent| sent.record.request_id == record.request_id)?;
        (sent.incarnation == incarnation && sent.min_action_index <= action_index).then_some(sent.epoch)
    }

    /// Returns whether another directory's `rotation` has preceded `revocation`, although it was copied later.
    fn precedes_revocation(&self, rotation: &KnownAction, revocation: &KnownAction) -> bool {
        if (rotation.epoch, rotation.incarnation) == (revocation.epoch, revocation.incarnation)
            || self.iterate_sent_actions().any(|sent| sent.record.request_id == rotation.record.request_id)
        {
            return false;
        }
        let is_earlier_in_log = self.logs.values().find_map(|log| {
            let find_index = |record| log.records.values().position(|it| get_action_id(it) == get_action_id(record));
            Some(find_index(rotation.record)? < find_index(revocation.record)?)
        });
        is_earlier_in_log
            .unwrap_or(rotation.epoch > revocation.epoch && rotation.record.time_ms < revocation.record.time_ms)
    }

    /// Returns each action once, oldest first. It omits a rotation that would end a revocation which has followed it.
    pub(super) fn list_actions(&self, backup: Option<&Backup>) -> Vec<KnownAction<'_>> {
        let (mut actions, mut ids, mut revocations) = (self.list_positions(backup), BTreeSet::new(), BTreeMap::new());
        actions.retain(|action| ids.insert(get_action_id(action.record)));
        actions.retain(|action| {
            match &action.record.action {
                _ if !action.is_confirmed => {}
                AdminAction::SetAccountState { name, state: AccountState::Revoked } => {
                    revocations.entry(name).or_insert_with(Vec::new).push(*action);
                }
                AdminAction::RotateToken { name, .. } => {
                    if revocations.get(name).into_iter().flatten().any(|it| self.precedes_revocation(action, it)) {
                        return false;
                    }
                    revocations.remove(name);
                }
                _ => {}
            }
            true
        });
        actions
    }

    /// Returns the accounts after every known action, given the `provisioned` ones.
    pub fn list_accounts(&self, provisioned: Vec<AccountSpec>) -> Vec<Account> {
        let create_entry = |spec: AccountSpec| (spec.name.clone(), Account { spec, state: AccountState::Active });
        let provisioned_hashes = provisioned.iter().map(|spec| (spec.name.clone(), spec.token_hash)).collect();
        let mut accounts: BTreeMap<_, _> = provisioned.into_iter().map(create_entry).collect();
        let log_start = LogPosition::Copied { action_index: 0 };
        let logs = self.logs.iter().map(|(incarnation, log)| ((log.first_epoch, *incarnation, log_start), log));
        let (mut logs, mut revocation_epochs) = (BTreeMap::from_iter(logs).into_iter().peekable(), BTreeMap::new());
        for action in select_effective_actions(&self.list_actions(None)) {
            // Repeating the actions that a log's accounts already reflect leads to the same accounts.
            let position = (action.epoch, action.incarnation, action.position);
            while let Some((_, log)) = logs.next_if(|(start, _)| *start <= position) {
                log.apply_accounts(&mut accounts, &provisioned_hashes);
            }
            match &action.record.action {
                AdminAction::AddAccounts { accounts: specs } => {
                    for (name, added) in specs.iter().cloned().map(create_entry) {
                        accounts.entry(name).and_modify(|account| account.spec = added.spec.clone()).or_insert(added);
                    }
                }
                AdminAction::SetAccountState { name, state } => {
                    let Some(account) = accounts.get_mut(name) else { continue };
                    if *state == AccountState::Revoked {
                        revocation_epochs.insert(name, action.epoch);
                    }
                    // A ledger from which a rollback has removed a revocation accepts other states.
                    if account.state != AccountState::Revoked
                        || revocation_epochs.get(name).is_none_or(|epoch| *epoch == action.epoch)
                    {
                        account.state = *state;
                    }
                }
                AdminAction::RotateToken { name, token_hash } => {
                    accounts.entry(name.clone()).and_modify(|account| account.replace_token(*token_hash));
                }
                _ => {}
            }
        }
        logs.for_each(|(_, log)| log.apply_accounts(&mut accounts, &provisioned_hashes));
        accounts.into_values().collect()
    }

    /// Returns the nodes other than `members` that the history or `saved_nodes` name.
    pub(super) fn list_former_nodes(&self, members: &[NodeSpec], saved_nodes: Vec<NodeSpec>) -> Vec<NodeSpec> {
        let added_nodes = self.list_positions(None).into_iter().filter_map(|action| get_added_node(action.record));
        let get_key = |node: &NodeSpec| (node.name.clone(), node.peer_address.clone());
        let mut keys: BTreeSet<_> = members.iter().map(get_key).collect();
        let nodes = self.nodes.iter().cloned().chain(saved_nodes).chain(added_nodes);
        nodes.filter(|node| keys.insert(get_key(node))).collect()
    }
}

pub(super) fn is_revocation(action: &AdminAction) -> bool {
    matches!(action, AdminAction::SetAccountState { state: AccountState::Revoked, .. })
}

/// Returns the name of the account whose state or token `action` sets.
pub(super) fn get_changed_account(action: &AdminAction) -> Option<&String> {
    match action {
        AdminAction::SetAccountState { name, .. } | AdminAction::RotateToken { name, .. } => Some(name),
        _ => None,
    }
}

pub(super) fn get_added_node(record: &ActionRecord) -> Option<NodeSpec> {
    match &record.action {
        AdminAction::AddNode { node } => Some(node.clone()),
        _ => None,
    }
}

/// Returns the confirmed `actions`, and each unconfirmed one that invalidates a token, unless a confirmed one has
/// changed that account since.
pub(super) fn select_effective_actions<'a>(actions: &[KnownAction<'a>]) -> Vec<KnownAction<'a>> {
    let get_account = |action: &KnownAction<'a>| match &action.record.action {
        AdminAction::SetAccountState { state: AccountState::Active, .. } if !action.is_confirmed => None,
        action => get_changed_account(action),
    };
    let is_effective = |action: &&KnownAction<'a>| {
        let supersedes_action = |other: &KnownAction<'a>| {
            other.is_confirmed
                && !other.precedes_action(action)
                && other.record.time_ms > action.record.time_ms
                && get_account(other) == get_account(action)
        };
        action.is_confirmed || (get_account(action).is_some() && !actions.iter().any(supersedes_action))
    };
    actions.iter().filter(is_effective).copied().collect()
}
