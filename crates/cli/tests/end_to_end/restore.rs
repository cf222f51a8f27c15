//! `moefed backup restore`, and what the operator's directory adds to a backup.

use std::fs;

use moefed_provision::NodeProcess;
use serde_json::{Value, json};

use crate::deployment::{provision_nodes, reserve_ports, start_three_nodes};
use crate::support::{BINARY, Moefed, TestCluster, wait_until};

fn build_backup_command(cluster: &TestCluster, arguments: &str) -> Moefed {
    let mut command = Moefed::new(&format!("backup {arguments} backup"));
    command.0.current_dir(cluster.directory.path());
    command
}

/// Restarts every node on an empty directory, and keeps its previous one under `old_name`.
pub fn replace_disks(cluster: &TestCluster, old_name: &str) {
    cluster.nodes.stop().unwrap();
    for name in cluster.nodes.list_node_names() {
        let path = cluster.nodes.get_node_data_directory(&name);
        fs::rename(&path, path.with_file_name(old_name)).unwrap();
        cluster.nodes.start_node(&name).unwrap();
    }
}

fn list_accounts_with(cluster: &TestCluster, config: &str, expected_status: i32) -> Value {
    Moefed::new("account list").with_option("--config", cluster.get_path(config)).expect_json(expected_status)
}

#[test]
fn backup_is_restored_onto_new_nodes_and_sites_move_forward() {
    let (mut cluster, _) = start_three_nodes("");
    let receipt = cluster.submit_accepted("north", &[(1, 1), (2, 2)]);
    cluster.close_round();
    build_backup_command(&cluster, "verify").expect_error(2, "not a complete backup");
    assert_eq!(build_backup_command(&cluster, "create").expect_json(0)["version"], 1);
    build_backup_command(&cluster, "verify").expect_json(0);
    let discarded = cluster.prepare_submission("south", &[(1, 4)]);
    cluster.submit(&discarded, "accepted");
    cluster.close_round();
    cluster.sync_site("south");
    fs::copy(cluster.get_path("sites/north.toml"), cluster.get_path("sites/old-north.toml")).unwrap();

    let (_ports, addresses) = reserve_ports(3);
    provision_nodes(cluster.directory.path(), "", 3, &addresses);
    let new_nodes =
        [3, 4, 5].map(|index| NodeProcess::new(BINARY.into(), cluster.get_path(&format!("nodes/node-{index}"))));
    new_nodes.iter().for_each(|node| node.start().unwrap());
    build_backup_command(&cluster, "restore").expect_error(3, "old node node-0");
    cluster.nodes.stop().unwrap();
    let version = build_backup_command(&cluster, "restore").expect_json(0)["version"].as_u64().unwrap();
    assert!(version > 2);
    cluster.run_admin_command("backup confirm");
    assert_eq!(cluster.submit(&discarded, "refused")["reason"], "stale_base");
    let stored = &cluster.build_site_command("south", "site receipts").expect_json(0)["receipts"];
    assert_eq!([&stored[0]["status"], &stored[1]["status"]], ["accepted", "refused"]);
    assert_eq!(stored[0]["is_in_model"], false);
    assert_eq!(cluster.build_sync_command("south").expect_json(0)["version"], version);
    cluster.versions[1].assert_equals_file(&cluster.get_path("sync.safetensors"));
    assert_eq!(cluster.run_admin_command("receipts north")["receipts"][0]["submission_id"], receipt["submission_id"]);
    let mut submission = cluster.prepare_submission("south", &[(3, 1)]);
    cluster.submit(&submission, "refused");
    submission.base_version = version;
    cluster.submit(&submission, "accepted");
    assert_eq!(cluster.run_admin_command("round close")["version"], version + 1);
    build_backup_command(&cluster, "restore").expect_error(3, "already exists on these nodes");
    for audited_version in [version, version + 1] {
        assert_eq!(cluster.run_admin_command(&format!("audit --version {audited_version}"))["matches"], true);
    }

    cluster.nodes.list_node_names().iter().for_each(|name| cluster.nodes.start_node(name).unwrap());
    wait_until("every old node to refuse sites", || {
        let output = cluster.build_site_command("old-north", "site check --timeout 1s").run();
        String::from_utf8_lossy(&output.stdout).matches("restored on other nodes").count() == 3
    });
}

#[test]
fn restore_keeps_later_accounts_lists_the_other_commands_and_a_node_with_its_old_disk_catches_up() {
    let (mut cluster, addresses) = start_three_nodes("");
    cluster.run_admin_command("model pin --version 0");
    cluster.submit_accepted("north", &[(1, 1)]);
    cluster.close_round();
    build_backup_command(&cluster, "create").expect_json(0);
    let commands = [
        "account revoke south",
        "account add alice --role operator",
        "account rotate-token north",
        "settings set --site-token-cap 77",
        "model revert --version 0",
        "model pin --version 2",
        "account suspend operator",
    ];
    commands.iter().for_each(|command| drop(cluster.run_admin_command(command)));
    provision_nodes(cluster.directory.path(), "", 0, &addresses);
    replace_disks(&cluster, "old-data");
    let report = build_backup_command(&cluster, "restore --config accounts/alice.toml").expect_json(0);
    let logged =
        Vec::from_iter(report["commands"].as_array().unwrap().iter().map(|entry| entry["command"].to_string()));
    assert!(
        logged.len() == commands.len() && logged.iter().zip(commands).all(|(line, text)| line.contains(text)),
        "{report}"
    );
    Moefed::new("backup confirm").with_option("--config", cluster.get_path("accounts/alice.toml")).expect_json(0);
    list_accounts_with(&cluster, "admin.toml", 3);
    Moefed::new("account resume operator")
        .with_option("--config", cluster.get_path("accounts/alice.toml"))
        .expect_json(0);
    cluster.build_sync_command("south").expect_error(3, "revoked");
    assert_eq!(cluster.build_sync_command("north").expect_json(0)["version"], report["version"]);
    cluster.versions[1].assert_equals_file(&cluster.get_path("sync.safetensors"));
    assert_eq!(cluster.run_admin_command("status")["settings"]["policy"]["site_token_cap"], Value::Null);

    cluster.wait_until_ready();
    cluster.nodes.kill_node("node-1").unwrap();
    let data_directory = cluster.nodes.get_node_data_directory("node-1");
    fs::remove_dir_all(&data_directory).unwrap();
    fs::rename(data_directory.with_file_name("old-data"), &data_directory).unwrap();
    cluster.nodes.start_node("node-1").unwrap();
    cluster.wait_until_ready();
    assert!(fs::read_dir(&data_directory).unwrap().any(|entry| entry.unwrap().path().join("ledger").exists()));
    cluster.nodes.kill_node("node-0").unwrap();
    assert_eq!(cluster.build_sync_command("north").expect_json(0)["version"], report["version"]);
}

#[test]
fn restore_never_lowers_the_version() {
    let (mut cluster, _) = start_three_nodes("");
    cluster.submit_accepted("north", &[(1, 1)]);
    cluster.close_round();
    build_backup_command(&cluster, "create").expect_json(0);
    replace_disks(&cluster, "first-data");
    // This version is far ahead of any clock.
    let arguments = format!("restore --version {}", 1u64 << 50);
    build_backup_command(&cluster, &arguments).expect_json(0);
    replace_disks(&cluster, "second-data");
    build_backup_command(&cluster, &arguments).expect_error(2, "expected above the published version");
    let report = build_backup_command(&cluster, "restore").expect_json(0);
    assert!(report["version"].as_u64().unwrap() > 1 << 50, "{report}");
}

#[test]
fn rotated_tokens_stay_invalid_if_only_the_inventory_shows_the_rotations() {
    let (cluster, _) = start_three_nodes("");
    build_backup_command(&cluster, "create").expect_json(0);
    let accounts = list_accounts_with(&cluster, "admin.toml", 0);
    fs::copy(cluster.get_path("admin.toml"), cluster.get_path("old.toml")).unwrap();
    fs::copy(cluster.get_path("sites/north.toml"), cluster.get_path("sites/old-north.toml")).unwrap();
    cluster.run_admin_command("account rotate-token north");
    cluster.run_admin_command("account rotate-token operator");
    // Release 0.1.0 recorded nothing else.
    fs::remove_dir_all(cluster.get_path("authority/record")).unwrap();
    replace_disks(&cluster, "old-data");
    build_backup_command(&cluster, "restore --config old.toml").expect_error(3, "revoked or replaced");
    let report = build_backup_command(&cluster, "restore").expect_json(0);
    assert_eq!((&report["is_caller_token_replaced"], &report["outdated_accounts"]), (&json!(false), &json!([])));
    cluster.run_admin_command("backup confirm");
    assert_eq!(list_accounts_with(&cluster, "admin.toml", 0), accounts);
    list_accounts_with(&cluster, "old.toml", 3);
    cluster.build_sync_command("old-north").expect_error(3, "has been rotated");
    cluster.build_sync_command("north").expect_json(0);
}

#[test]
fn pinned_version_is_restored_from_a_backup_whose_latest_weights_and_archive_are_damaged() {
    let (mut cluster, _) = start_three_nodes("");
    cluster.run_admin_command("model pin --version 0");
    cluster.submit_accepted("north", &[(1, 1)]);
    cluster.close_round();
    build_backup_command(&cluster, "create").expect_json(0);
    for path in ["backup/version-1", "backup/archive"] {
        fs::write(cluster.get_path(path), "truncated").unwrap();
    }
    replace_disks(&cluster, "old");
    build_backup_command(&cluster, "restore").expect_error(2, "intact versions: [0]");
    build_backup_command(&cluster, "restore --weights-version 7").expect_error(2, "versions: 0, 1");
    let report = build_backup_command(&cluster, "restore --weights-version 0").expect_json(0);
    assert_eq!((&report["weights_version"], &report["damaged_versions"]), (&json!(0), &json!([1])));
    assert!(report["damaged_records"].as_array().unwrap().contains(&json!("action-0")));
    cluster.run_admin_command("backup confirm");
    assert_eq!(cluster.build_sync_command("north").expect_json(0)["version"], report["version"]);
    cluster.versions[0].assert_equals_file(&cluster.get_path("sync.safetensors"));
}

#[test]
fn rotated_token_stays_invalid_when_its_record_is_damaged_and_the_inventory_is_outdated() {
    let (cluster, _) = start_three_nodes("");
    let paths = fs::read_dir(cluster.get_path("authority")).unwrap().map(|entry| entry.unwrap().path());
    let old_files = Vec::from_iter(paths.filter(|path| path.is_file()).map(|path| (fs::read(&path).unwrap(), path)));
    cluster.run_admin_command("account rotate-token north");
    // The state of a directory that another operator's rotation has not reached.
    old_files.iter().for_each(|(contents, path)| fs::write(path, contents).unwrap());
    fs::remove_dir_all(cluster.get_path("authority/record")).unwrap();
    build_backup_command(&cluster, "create").expect_json(0);
    fs::remove_file(cluster.get_path("backup/archive")).unwrap();
    replace_disks(&cluster, "old-data");
    assert_eq!(build_backup_command(&cluster, "restore").expect_json(0)["outdated_accounts"], json!(["north"]));
    cluster.run_admin_command("backup confirm");
    cluster.build_sync_command("north").expect_json(0);
}
