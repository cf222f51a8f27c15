//! The union of an operator's accounts and a backup's, for every pair of times in a random sequence of actions.

use std::collections::BTreeSet;
use std::path::Path;

use moefed_client::{Admin, KnownAccounts};
use moefed_protocol::Hash;
use moefed_protocol::admin::{Account, AccountSpec, AccountState, AdminAction, Role};

use crate::workload::run_with_cluster;

const STEP_COUNT: u32 = 60;

async fn list_accounts(admin: &Admin) -> Vec<Account> {
    let accounts = admin.list_accounts().await.unwrap().into_iter().map(|info| Account {
        spec: AccountSpec { name: info.name, role: info.role, token_hash: info.token_hash.unwrap() },
        state: info.state,
    });
    accounts.collect()
}

fn collect_valid_tokens(accounts: &[Account]) -> BTreeSet<Hash> {
    accounts
        .iter()
        .filter(|account| account.state != AccountState::Revoked)
        .map(|account| account.spec.token_hash)
        .collect()
}

#[test]
fn union_has_no_token_that_was_invalid_at_the_later_time_and_all_valid_ones_if_the_directory_is_later() {
    run_with_cluster(async |cluster| {
        let (admin, simulation) = (&cluster.admin, &cluster.simulation);
        let (mut known, mut steps) = (KnownAccounts::default(), Vec::new());
        for step in 0..STEP_COUNT {
            let (name, token_hash) =
                (format!("added-{}", simulation.choose_index(3)), Hash::compute(&step.to_le_bytes()));
            let action = match simulation.choose_index(6) {
                0 => AdminAction::AddAccounts { accounts: vec![AccountSpec { name, role: Role::Site, token_hash }] },
                1 => AdminAction::SetAccountState { name, state: AccountState::Revoked },
                2 => AdminAction::SetAccountState { name, state: AccountState::Suspended },
                3 => AdminAction::SetAccountState { name, state: AccountState::Active },
                _ => AdminAction::RotateToken { name, token_hash },
            };
            if admin.execute(action).await.is_err() {
                continue;
            }
            let accounts = list_accounts(admin).await;
            // The directory misses the other steps.
            let is_copied = simulation.choose_bool(0.4);
            if is_copied {
                accounts.iter().cloned().for_each(|account| known.record_account(account));
                known.revoke_tokens(admin.list_revoked_tokens().await.unwrap());
            }
            let backup = admin.create_backup(Path::new("/backup"), simulation.create_disk()).await.unwrap();
            let saved = (backup.get_ledger().clone(), backup.read_actions().await.unwrap());
            steps.push((collect_valid_tokens(&accounts), is_copied.then(|| known.clone()), saved));
        }
        assert!(known.get_revoked_token_hashes().len() >= 5, "{known:?}");
        for (known_index, (_, known, _)) in steps.iter().enumerate() {
            let Some(known) = known else { continue };
            for (backup_index, (_, _, (backup, actions))) in steps.iter().enumerate() {
                let tokens = collect_valid_tokens(&known.merge_backup(backup, actions).list_accounts());
                let valid_tokens = &steps[known_index.max(backup_index)].0;
                assert!(tokens.is_subset(valid_tokens), "directory {known_index}, backup {backup_index}");
                assert!(
                    known_index < backup_index || tokens == *valid_tokens,
                    "directory {known_index}, backup {backup_index}"
                );
            }
        }
    });
}
