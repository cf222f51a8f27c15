//! The operator's record of a cluster, and which of its actions follow a backup.
//!
//! An action's position is its incarnation and its index in that ledger's action log. An incarnation is identified by
//! the version that its restore or its study started from, which is 0 for the first. Positions never depend on the order
//! in which responses arrived. A restore copies actions into the next log, so one action can have several positions.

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
}

impl ActionLogCopy {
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
    /// The action was in the log, whoever sent it, and a rollback of the nodes' disks has removed it.
    #[serde(default)]
    pub is_rolled_back: bool,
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
enum LogPosition {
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
    incarnation: Version,
    position: LogPosition,
    /// See [`SentAction::min_action_index`]. It is 0 for other actions.
    min_action_index: u64,
}

impl KnownAction<'_> {
    /// Returns whether this action is known to precede `unconfirmed`, whatever their timestamps are.
    fn precedes_action(&self, unconfirmed: &Self) -> bool {
        let min_position = LogPosition::Copied { action_index: unconfirmed.min_action_index };
        match unconfirmed.incarnation {
            // A complete copy after the attempt would have resolved it.
            UNKNOWN_INCARNATION => matches!(self.position, LogPosition::Copied { .. }),
            incarnation => (self.incarnation, self.position) < (incarnation, min_position),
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

    fn iterate_restores(&self) -> impl Iterator<Item = (usize, Version)> {
        self.entries.iter().enumerate().filter_map(|(entry_index, entry)| match entry {
            HistoryEntry::Restore(version) => Some((entry_index, *version)),
            _ => None,
        })
    }

    /// Returns every position of every action, in order. An unpositioned action counts as one of the study of `backup`,
    /// unless a later study's start precedes it.
    fn list_positions(&self, backup: Option<&Backup>) -> Vec<KnownAction<'_>> {
        let (mut actions, mut copied_ids) = (Vec::new(), BTreeSet::new());
        for (&incarnation, log) in &self.logs {
            for (&action_index, record) in &log.records {
                let (first_version, position) = (log.first_version, LogPosition::Copied { action_index });
                actions.push(KnownAction {
                    record,
                    is_confirmed: true,
                    first_version,
                    incarnation,
                    position,
                    min_action_index: 0,
                });
                copied_ids.insert((incarnation, record.request_id));
            }
        }
        let (mut first_version, mut latest_version) =
            backup.map(|it| (it.first_version, it.version)).unwrap_or_default();
        let restores = Vec::from_iter(self.iterate_restores());
        for (entry_index, entry) in self.entries.iter().enumerate() {
            let action = match entry {
                HistoryEntry::Sent(sent)
                    if !self.is_resolved_by_copy(sent) && !self.is_superseded_after_rollback(sent) =>
                {
                    KnownAction {
                        record: &sent.record,
                        is_confirmed: sent.deadline_ms.is_none(),
                        first_version: sent.first_version,
                        incarnation: sent.incarnation,
                        position: LogPosition::Following { time_ms: sent.record.time_ms },
                        min_action_index: sent.min_action_index,
                    }
                }
                HistoryEntry::Unpositioned(record) => {
                    let copies = self.logs.iter().map(|(incarnation, log)| (log.entry_count, *incarnation));
                    let bounds = copies.chain(restores.iter().copied()).filter(|(count, _)| *count > entry_index);
                    let incarnation = bounds.map(|(_, incarnation)| incarnation).min().unwrap_or(Version(u64::MAX));
                    let position = LogPosition::Preceding { entry_index };
                    KnownAction {
                        record,
                        is_confirmed: true,
                        first_version,
                        incarnation,
                        position,
                        min_action_index: 0,
                    }
                }
                HistoryEntry::Restore(version) => {
                    // The releases that wrote unpositioned actions began every study at this version.
                    if *version == round_up_study_version(latest_version) {
                        first_version = *version;
                    }
                    latest_version = latest_version.max(*version);
                    continue;
                }
                HistoryEntry::Sent(_) | HistoryEntry::Empty => continue,
            };
            if !copied_ids.contains(&(action.incarnation, action.record.request_id)) {
                actions.push(action);
            }
        }
        actions.sort_by_key(|action| (action.incarnation, action.position));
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

    /// A rolled-back action is repeated after those of the log, so it would undo a later one on the same subject.
    fn is_superseded_after_rollback(&self, sent: &SentAction) -> bool {
        let log = self.logs.get(&sent.incarnation).filter(|_| sent.is_rolled_back);
        let mut records = log.into_iter().flat_map(|log| log.records.range(sent.min_action_index..));
        records.any(|(_, record)| match (&sent.record.action, &record.action) {
            // Only a rotation ends a revocation. A rolled-back one would then reset the later state to `Active`.
            (
                AdminAction::SetAccountState { name, state: AccountState::Revoked },
                AdminAction::SetAccountState { name: other, state: AccountState::Active | AccountState::Suspended },
            ) => name == other && self.has_rolled_back_rotation(name, sent.record.time_ms),
            (rolled_back, later) => has_same_subject(later, rolled_back),
        })
    }

    /// Returns whether a rollback has removed a token rotation of account `name` that followed `after_time_ms`.
    fn has_rolled_back_rotation(&self, name: &str, after_time_ms: u64) -> bool {
        self.entries.iter().any(|entry| {
            let HistoryEntry::Sent(SentAction { record, is_rolled_back: true, .. }) = entry else { return false };
            record.time_ms > after_time_ms
                && matches!(&record.action, AdminAction::RotateToken { name: other, .. } if other == name)
        })
    }

    /// Returns each action once, oldest first.
    pub(super) fn list_actions(&self, backup: Option<&Backup>) -> Vec<KnownAction<'_>> {
        let (mut actions, mut ids) = (self.list_positions(backup), BTreeSet::new());
        actions.retain(|action| ids.insert(get_action_id(action.record)));
        actions
    }

    /// Returns the actions that follow `backup`, oldest first. `is_saved` recognizes the records that it has not lost.
    pub(super) fn list_later_actions(
        &self,
        backup: &Backup,
        is_saved: impl Fn(&ActionRecord) -> bool,
    ) -> Vec<KnownAction<'_>> {
        let backup_end = (get_incarnation(&backup.restores), LogPosition::Copied { action_index: backup.action_count });
        let (mut earlier_ids, mut earlier_sequences) = (BTreeSet::new(), BTreeSet::new());
        for KnownAction { record, incarnation, position, .. } in self.list_positions(Some(backup)).into_iter().rev() {
            // Whatever precedes an earlier action in one log, or among the unpositioned actions, is earlier too.
            let sequence = match position {
                LogPosition::Preceding { .. } => Some(None),
                LogPosition::Copied { .. } => Some(Some(incarnation)),
                LogPosition::Following { .. } => None,
            };
            if (incarnation, position) < backup_end
                || is_saved(record)
                || record.version.is_some_and(|version| version < backup.first_version)
                || sequence.is_some_and(|sequence| earlier_sequences.contains(&sequence))
            {
                earlier_ids.insert(get_action_id(record));
                earlier_sequences.extend(sequence);
            }
        }
        let mut actions = self.list_actions(Some(backup));
        actions.retain(|action| !earlier_ids.contains(&get_action_id(action.record)));
        actions
    }

    /// Returns the accounts after every known action, given the `provisioned` ones.
    pub fn list_accounts(&self, provisioned: Vec<AccountSpec>) -> Vec<Account> {
        let create_entry = |spec: AccountSpec| (spec.name.clone(), Account { spec, state: AccountState::Active });
        let provisioned_hashes = provisioned.iter().map(|spec| (spec.name.clone(), spec.token_hash)).collect();
        let mut accounts: BTreeMap<_, _> = provisioned.into_iter().map(create_entry).collect();
        let (mut logs, log_start) = (self.logs.iter().peekable(), LogPosition::Copied { action_index: 0 });
        for action in select_effective_actions(&self.list_actions(None)) {
            // Repeating the actions that a log's accounts already reflect leads to the same accounts.
            let position = (action.incarnation, action.position);
            while let Some((_, log)) = logs.next_if(|(incarnation, _)| (**incarnation, log_start) <= position) {
                log.apply_accounts(&mut accounts, &provisioned_hashes);
            }
            match &action.record.action {
                AdminAction::AddAccounts { accounts: specs } => {
                    for (name, added) in specs.iter().cloned().map(create_entry) {
                        accounts.entry(name).and_modify(|account| account.spec = added.spec.clone()).or_insert(added);
                    }
                }
                AdminAction::SetAccountState { name, state } => {
                    accounts.entry(name.clone()).and_modify(|account| account.state = *state);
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

fn has_same_subject(first: &AdminAction, second: &AdminAction) -> bool {
    use AdminAction::*;
    match (first, second) {
        (SetAccountState { name, .. }, SetAccountState { name: other, .. }) => name == other,
        // A rotation ends a revocation, but is independent of a suspension.
        (
            SetAccountState { name, state: AccountState::Revoked } | RotateToken { name, .. },
            SetAccountState { name: other, state: AccountState::Revoked } | RotateToken { name: other, .. },
        ) => name == other,
        (
            PinVersion { version } | UnpinVersion { version },
            PinVersion { version: other } | UnpinVersion { version: other },
        ) => version == other,
        (UpdateSettings { .. }, UpdateSettings { .. })
        | (RevertModel { .. }, RevertModel { .. })
        | (FinishStudy | ResumeRounds, FinishStudy | ResumeRounds) => true,
        (AddAccounts { accounts }, AddAccounts { accounts: others }) => {
            others.iter().all(|other| accounts.iter().any(|account| account.name == other.name))
        }
        _ => false,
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
        AdminAction::SetAccountState { name, .. } | AdminAction::RotateToken { name, .. } => Some(name),
        _ => None,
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
