//! Selects the actions of the operator's history that a backup lacks.
//!
//! After a rollback of the disks, a backup can contain an action and lack an earlier one. Repeating the earlier one must
//! not undo the later one.

use std::collections::{BTreeMap, BTreeSet};

use moefed_protocol::admin::{AccountSpec, AccountState, ActionRecord, AdminAction};
use moefed_protocol::backup::Backup;

use super::backup::compute_action_hash;
use super::history::{KnownAction, LogPosition, get_action_id, get_changed_account, get_incarnation, is_revocation};
use super::{BackupDirectory, OperatorHistory};
use crate::Result;

pub(super) struct LaterAction<'a> {
    pub known: KnownAction<'a>,
    /// What a restore repeats. It differs from the recorded action only after a rollback.
    pub repeated_action: AdminAction,
}

impl BackupDirectory {
    /// Returns the actions that this backup lacks and has not superseded, oldest first.
    pub(super) async fn list_later_actions<'a>(&self, history: &'a OperatorHistory) -> Result<Vec<LaterAction<'a>>> {
        let (backup, saved_records) = (self.get_ledger(), self.read_actions().await?);
        let (incarnation, actions) = (get_incarnation(&backup.restores), history.list_actions(Some(backup)));
        let earlier_ids = self.collect_earlier_ids(history, &saved_records);
        let (earlier_actions, later_actions): (Vec<KnownAction>, Vec<_>) =
            actions.iter().partition(|action| earlier_ids.contains(&get_action_id(action.record)));
        let ordered_ids: BTreeSet<_> = (history.list_positions(Some(backup)).iter())
            .filter(|it| it.incarnation <= incarnation && !matches!(it.position, LogPosition::Preceding { .. }))
            .map(|action| get_action_id(action.record))
            .collect();
        let unordered_records =
            Vec::from_iter(saved_records.iter().filter(|record| !ordered_ids.contains(&get_action_id(record))));
        let has_later_epoch = actions.iter().any(|action| action.is_confirmed && action.epoch > 0);
        let mut selected_actions = Vec::new();
        for known in later_actions {
            let mut repeated_action = known.record.action.clone();
            if !known.is_confirmed {
                selected_actions.push(LaterAction { known, repeated_action });
                continue;
            }
            // Only timestamps order the saved actions that the history did not copy before they were rolled back.
            let has_diverged = known.incarnation == incarnation && matches!(known.position, LogPosition::Copied { .. });
            let unordered_successors = (unordered_records.iter())
                .filter(|it| it.time_ms > known.record.time_ms && (has_diverged || is_revocation(&it.action)));
            let saved_successors: Vec<_> = (earlier_actions.iter().filter(|saved| saved.epoch > known.epoch))
                .map(|saved| &saved.record.action)
                .chain(unordered_successors.map(|record| &record.action))
                .collect();
            let is_repeated = match &mut repeated_action {
                AdminAction::AddAccounts { accounts } if has_later_epoch => {
                    remove_replaced_accounts(accounts, known.epoch, &actions, backup);
                    !accounts.is_empty()
                }
                // A rolled-back ledger reuses versions, so the later revert's target does not descend from this one's.
                AdminAction::RevertModel { .. } if known.is_rolled_back => !actions.iter().any(|other| {
                    (other.is_confirmed && other.incarnation == known.incarnation && other.epoch > known.epoch)
                        && matches!(other.record.action, AdminAction::RevertModel { .. })
                }),
                action => {
                    !saved_successors.iter().any(|saved| is_superseded_by(action, saved))
                        && (saved_successors.is_empty() || !precedes_saved_readmission(&known, &actions, &earlier_ids))
                }
            };
            selected_actions.extend(is_repeated.then_some(LaterAction { known, repeated_action }));
        }
        Ok(selected_actions)
    }

    /// Returns the ids of the actions that this backup contains, or that precede its incarnation.
    fn collect_earlier_ids(&self, history: &OperatorHistory, saved_records: &[ActionRecord]) -> BTreeSet<(u64, u64)> {
        let (backup, saved_hashes) = (self.get_ledger(), self.collect_action_hashes());
        let (backup_incarnation, positions) = (get_incarnation(&backup.restores), history.list_positions(Some(backup)));
        let first_epoch = history.logs.get(&backup_incarnation).map(|log| log.first_epoch);
        let saved_ids: BTreeSet<_> = saved_records.iter().map(get_action_id).collect();
        let has_all_actions = saved_records.len() as u64 == backup.action_count;
        let epochs: BTreeMap<_, _> = positions.iter().rev().map(|it| (get_action_id(it.record), it.epoch)).collect();
        let (mut earlier_ids, mut earlier_sequences) = (BTreeSet::new(), BTreeSet::new());
        for KnownAction { record, epoch: copy_epoch, incarnation, position, is_confirmed, .. } in
            positions.into_iter().rev()
        {
            let epoch = epochs[&get_action_id(record)];
            let precedes_backup = || match position {
                // A rollback can undo a restore, after which the earlier incarnation has further actions.
                _ if incarnation < backup_incarnation => match first_epoch {
                    Some(first_epoch) => epoch <= first_epoch,
                    None => !(is_confirmed && is_revocation(&record.action) && record.time_ms > backup.created_at_ms),
                },
                _ if incarnation > backup_incarnation => false,
                LogPosition::Preceding { .. } => true,
                // A rolled-back ledger reuses indexes, so an index decides only if the backup's record may be unknown.
                LogPosition::Copied { action_index } => {
                    action_index < backup.action_count
                        && !has_all_actions
                        && (epoch == 0 || !self.has_action_hash(action_index))
                }
                LogPosition::Following { .. } => false,
            };
            // Whatever precedes an earlier action in one epoch of a log, or among the unpositioned actions, is earlier too.
            let sequence = match position {
                LogPosition::Preceding { .. } => Some(None),
                LogPosition::Copied { .. } => Some(Some((incarnation, copy_epoch, epoch))),
                LogPosition::Following { .. } => None,
            };
            if saved_ids.contains(&get_action_id(record))
                || saved_hashes.contains(&compute_action_hash(record))
                || precedes_backup()
                || record.version.is_some_and(|version| version < backup.first_version)
                || sequence.is_some_and(|sequence| earlier_sequences.contains(&sequence))
            {
                earlier_ids.insert(get_action_id(record));
                earlier_sequences.extend(sequence);
            }
        }
        earlier_ids
    }
}

/// Returns whether `later` leaves nothing of the effect of `earlier`.
fn is_superseded_by(earlier: &AdminAction, later: &AdminAction) -> bool {
    use AccountState::Revoked;
    use AdminAction::*;
    match (earlier, later) {
        // Only a rotation ends a revocation, and it is independent of a suspension.
        (SetAccountState { name, state: Revoked } | RotateToken { name, .. }, _) => {
            get_changed_account(later) == Some(name) && (is_revocation(later) || matches!(later, RotateToken { .. }))
        }
        (SetAccountState { name, .. }, SetAccountState { name: other, .. }) => name == other,
        (
            PinVersion { version } | UnpinVersion { version },
            PinVersion { version: other } | UnpinVersion { version: other },
        ) => version == other,
        // An action carries all settings, and does not record which of them its command named.
        (UpdateSettings { .. }, UpdateSettings { .. }) => true,
        (FinishStudy | ResumeRounds, FinishStudy | ResumeRounds) => true,
        _ => false,
    }
}

/// Returns whether a revocation and a rotation have reset the state that `known` sets, and the backup contains that
/// rotation or a later change of the account.
fn precedes_saved_readmission(
    known: &KnownAction,
    actions: &[KnownAction],
    earlier_ids: &BTreeSet<(u64, u64)>,
) -> bool {
    let AdminAction::SetAccountState { name, .. } = &known.record.action else { return false };
    let mut records = (actions.iter().filter(|action| action.is_confirmed).map(|action| action.record))
        .skip_while(|record| get_action_id(record) != get_action_id(known.record))
        .filter(|record| get_changed_account(&record.action) == Some(name) || adds_account(&record.action, name))
        .skip_while(|record| !is_revocation(&record.action))
        .skip_while(|record| !matches!(record.action, AdminAction::RotateToken { .. }));
    records.any(|record| earlier_ids.contains(&get_action_id(record)))
}

fn adds_account(action: &AdminAction, name: &str) -> bool {
    matches!(action, AdminAction::AddAccounts { accounts } if accounts.iter().any(|spec| spec.name == name))
}

/// Removes those of `specs` that were added again after `epoch`, with a new token or before `backup`. The ledger would
/// refuse one of the two additions, with all of its accounts.
fn remove_replaced_accounts(specs: &mut Vec<AccountSpec>, epoch: u64, actions: &[KnownAction], backup: &Backup) {
    let saved_names: BTreeSet<_> = backup.accounts.iter().map(|account| &account.spec.name).collect();
    let mut token_hashes: BTreeSet<_> = specs.iter().map(|spec| spec.token_hash).collect();
    let mut replaced_names = BTreeSet::new();
    for action in actions.iter().filter(|action| action.is_confirmed) {
        match &action.record.action {
            AdminAction::RotateToken { token_hash, .. } => token_hashes.extend([*token_hash]),
            AdminAction::AddAccounts { accounts } if action.epoch > epoch => replaced_names.extend(
                (accounts.iter())
                    .filter(|spec| saved_names.contains(&spec.name) || !token_hashes.contains(&spec.token_hash))
                    .map(|spec| &spec.name),
            ),
            _ => {}
        }
    }
    specs.retain(|spec| !replaced_names.contains(&spec.name));
}
