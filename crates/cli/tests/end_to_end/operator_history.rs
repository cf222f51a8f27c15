//! The state that the operator's directory carries across a restore, a next study and a repeated `cluster init`.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, Once};

use moefed_client::{Admin, ClientOptions, Event, Observer};
use moefed_protocol::admin::{AccountState, AdminAction, Role};
use moefed_provision::{Deployment, NodeProcess, connect_admin};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::deployment::{provision_nodes, reserve_ports, start_three_nodes};
use crate::restore::replace_disks;
use crate::support::{BINARY, Moefed, TestCluster, wait_until};

const INIT: &str = "cluster init --model model.safetensors";
const START_STUDY: &str = "study start --after backup --model model.safetensors";

/// Calls a function when the response to an action has arrived, before the client handles it.
struct ResponseObserver<F>(F);

impl<F: Fn() + Send + Sync> Observer for ResponseObserver<F> {
    fn observe(&self, event: &Event<'_>) {
        if let Event::RequestEnded { request: "POST /v1/actions", outcome: Ok(200), .. } = event {
            self.0();
        }
    }
}

fn connect_with_observer(cluster: &TestCluster, observe: impl Fn() + Send + Sync + 'static) -> Admin {
    let options = ClientOptions { observer: Some(Arc::new(ResponseObserver(observe))), ..ClientOptions::default() };
    connect_admin(&cluster.get_path("admin.toml"), options).unwrap()
}

/// Executes `action` in a client that crashes when the response arrives.
fn execute_without_response(cluster: &TestCluster, action: AdminAction) {
    Runtime::new().unwrap().block_on(async {
        let admin = connect_with_observer(cluster, || panic!("simulated crash of the client"));
        assert!(tokio::spawn(async move { admin.execute(action).await }).await.unwrap_err().is_panic());
    });
}

fn create_state_action(name: &str, state: AccountState) -> AdminAction {
    AdminAction::SetAccountState { name: name.into(), state }
}

/// `working_directory` is relative to the deployment directory.
fn build_command(cluster: &TestCluster, working_directory: &str, arguments: &str) -> Moefed {
    let mut command = Moefed::new(arguments);
    command.0.current_dir(cluster.get_path(working_directory));
    command
}

/// Returns the output of the last command.
#[track_caller]
fn run_commands(cluster: &TestCluster, working_directory: &str, commands: &[&str]) -> Value {
    commands
        .iter()
        .fold(Value::Null, |_, arguments| build_command(cluster, working_directory, arguments).expect_json(0))
}

/// Copies the operator's files to the subdirectory `copy`, whose `backup` is that of the original.
fn copy_directory(cluster: &TestCluster) {
    fs::create_dir_all(cluster.get_path("accounts")).unwrap();
    fs::create_dir(cluster.get_path("copy")).unwrap();
    let mut command = std::process::Command::new("cp");
    command.args(["-r", "admin.toml", "ca.pem", "authority", "accounts", "model.safetensors", "copy"]);
    assert!(command.current_dir(cluster.get_path("")).status().unwrap().success());
    std::os::unix::fs::symlink("../backup", cluster.get_path("copy/backup")).unwrap();
}

fn get_account_state(cluster: &TestCluster, name: &str) -> Value {
    let accounts = cluster.run_admin_command("account list")["accounts"].take();
    accounts.as_array().unwrap().iter().find(|account| account["name"] == name).unwrap()["state"].clone()
}

/// Runs `command` on emptied nodes, and returns its output.
#[track_caller]
fn run_on_empty_nodes(cluster: &TestCluster, working_directory: &str, command: &str) -> Value {
    replace_disks(cluster, &format!("data-{}", rand::random::<u64>()));
    run_commands(cluster, working_directory, &[command])
}

#[test]
fn restore_repeats_a_revocation_without_a_response_and_names_a_resumption_without_one() {
    let (cluster, _) = start_three_nodes("");
    run_commands(&cluster, "", &["account suspend north", "backup create backup"]);
    execute_without_response(&cluster, create_state_action("south", AccountState::Revoked));
    run_on_empty_nodes(&cluster, "", "backup restore backup");
    assert_eq!(get_account_state(&cluster, "south"), "revoked");
    execute_without_response(&cluster, create_state_action("north", AccountState::Active));
    let report = run_on_empty_nodes(&cluster, "", "backup restore backup");
    assert_eq!(report["unconfirmed_actions"], json!(["set account north to active"]));
    assert_eq!(report["repeated_actions"], json!(["set account south to revoked"]));
}

#[test]
fn action_is_not_sent_if_the_history_cannot_be_written() {
    let (cluster, _) = start_three_nodes("");
    fs::create_dir_all(cluster.get_path("authority/history")).unwrap();
    fs::write(cluster.get_path("authority/history/sent"), "not a directory").unwrap();
    cluster.build_admin_command("account revoke south").expect_error(1, "authority/history");
    assert_eq!(get_account_state(&cluster, "south"), "active");
}

#[test]
fn restore_repeats_overlapping_actions_in_the_order_of_the_ledger() {
    let (cluster, _) = start_three_nodes("");
    run_commands(&cluster, "", &["backup create backup"]);
    let (config_path, once) = (cluster.get_path("admin.toml"), Once::new());
    let suspend_account = move || {
        once.call_once(|| {
            drop(Moefed::new("account suspend south").with_option("--config", &config_path).expect_json(0))
        });
    };
    let action = create_state_action("south", AccountState::Active);
    let resume_account = async { connect_with_observer(&cluster, suspend_account).execute(action).await };
    Runtime::new().unwrap().block_on(resume_account).unwrap();
    run_on_empty_nodes(&cluster, "", "backup restore backup");
    assert_eq!(get_account_state(&cluster, "south"), "suspended");
}

#[test]
fn restore_repeats_actions_from_another_directory_and_from_the_accounts_directory() {
    let (cluster, _) = start_three_nodes("");
    run_commands(&cluster, "", &["account add alice --role operator", "backup create backup"]);
    copy_directory(&cluster);
    run_commands(&cluster, "copy", &["account revoke north"]);
    run_commands(&cluster, "accounts", &["account revoke south --config alice.toml"]);
    run_on_empty_nodes(&cluster, "", "backup restore backup");
    assert_eq!(["north", "south"].map(|name| get_account_state(&cluster, name)), ["revoked"; 2]);
}

#[test]
fn read_only_command_copies_the_actions_of_another_directory() {
    let (cluster, _) = start_three_nodes("");
    run_commands(&cluster, "", &["backup create backup"]);
    copy_directory(&cluster);
    run_commands(&cluster, "copy", &["account revoke north"]);
    wait_until("`moefed status` to copy the action log", || {
        cluster.run_admin_command("status");
        fs::read_to_string(cluster.get_path("authority/history/logs/0.json")).is_ok_and(|log| log.contains("revoked"))
    });
    run_on_empty_nodes(&cluster, "", "backup restore backup");
    assert_eq!(get_account_state(&cluster, "north"), "revoked");
}

#[test]
fn root_copies_actions_into_files_that_the_directorys_owner_can_read() {
    const OWNER_ID: u32 = 65534;
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: the test needs root");
    }
    let (cluster, _) = start_three_nodes("");
    copy_directory(&cluster);
    fs::remove_dir_all(cluster.get_path("authority/history")).ok();
    for path in ["authority", "nodes/node-0"] {
        std::os::unix::fs::chown(cluster.get_path(path), Some(OWNER_ID), None).unwrap();
    }
    run_commands(&cluster, "copy", &["account revoke north"]);
    wait_until("`moefed status` to copy the action log", || {
        cluster.run_admin_command("status");
        fs::read_to_string(cluster.get_path("authority/history/logs/0.json")).is_ok_and(|log| log.contains("revoked"))
    });
    cluster.run_admin_command("account rotate-token operator");
    for path in
        ["authority/history", "authority/history/logs/0.json", "authority/history/sent", "nodes/node-0/node.toml"]
    {
        assert_eq!(fs::metadata(cluster.get_path(path)).unwrap().uid(), OWNER_ID, "{path}");
    }
}

#[test]
fn restore_repeats_no_action_of_an_abandoned_incarnation() {
    let (cluster, _) = start_three_nodes("");
    run_commands(&cluster, "", &["backup create backup"]);
    copy_directory(&cluster);
    run_commands(&cluster, "", &["account rotate-token north"]);
    run_on_empty_nodes(&cluster, "copy", "backup restore backup");
    run_commands(&cluster, "copy", &["account revoke north", "backup create ../latest"]);
    assert_eq!(run_on_empty_nodes(&cluster, "", "backup restore latest")["repeated_actions"], json!([]));
    assert_eq!(get_account_state(&cluster, "north"), "revoked");
}

#[test]
fn restore_repeats_the_finish_and_the_resumption_of_a_study() {
    let (cluster, _) = start_three_nodes("");
    run_commands(&cluster, "", &["backup create backup", "study finish"]);
    let report = run_on_empty_nodes(&cluster, "", "backup restore backup");
    assert_eq!(cluster.run_admin_command("status")["final_version"], report["version"]);
    run_commands(&cluster, "", &["backup create finished", "round resume"]);
    run_on_empty_nodes(&cluster, "", "backup restore finished");
    assert_eq!(cluster.run_admin_command("status")["final_version"], Value::Null);
}

#[test]
fn restore_of_a_finished_study_takes_only_account_actions_from_the_next() {
    let (cluster, _) = start_three_nodes("");
    run_commands(&cluster, "", &["settings set --best-metric min:loss", "study finish", "backup create backup"]);
    let expected_settings = cluster.run_admin_command("settings show");
    run_on_empty_nodes(&cluster, "", START_STUDY);
    run_commands(&cluster, "", &["settings set --round-duration 10m", "account revoke south", "round resume"]);
    let report = run_on_empty_nodes(&cluster, "", "backup restore backup");
    assert_eq!(report["repeated_actions"], json!(["set account south to revoked"]));
    assert_eq!(cluster.run_admin_command("settings show"), expected_settings);
}

#[test]
fn audit_of_the_first_version_of_a_next_study_names_the_imported_model() {
    let (cluster, _) = start_three_nodes("");
    run_commands(&cluster, "", &["study finish", "backup create backup"]);
    run_on_empty_nodes(&cluster, "", START_STUDY);
    cluster.build_admin_command("audit").expect_error(2, "is the imported model");
}

#[test]
fn restore_with_an_unknown_token_does_not_reinstate_the_revoked_first_operator() {
    let (cluster, addresses) = start_three_nodes("");
    run_commands(&cluster, "", &["account add alice --role operator", "account revoke operator"]);
    copy_directory(&cluster);
    for arguments in ["account rotate-token alice", "backup create ../backup"] {
        run_commands(&cluster, "copy", &[&format!("{arguments} --config accounts/alice.toml")]);
    }
    cluster.nodes.stop().unwrap();
    fs::remove_dir_all(cluster.get_path("nodes")).unwrap();
    provision_nodes(cluster.directory.path(), "", 0, &addresses);
    cluster.nodes.list_node_names().iter().for_each(|name| cluster.nodes.start_node(name).unwrap());
    for arguments in ["backup restore backup", "account list"] {
        run_commands(&cluster, "", &[&format!("{arguments} --config accounts/alice.toml")]);
    }
    cluster.build_admin_command("account list").expect_error(3, "revoked");
}

#[test]
fn emptied_nodes_refuse_a_rotated_token_although_their_configuration_names_it() {
    let (cluster, _) = start_three_nodes("");
    run_commands(&cluster, "", &["backup create backup"]);
    copy_directory(&cluster);
    let paths = [0, 1, 2].map(|index| cluster.get_path(&format!("nodes/node-{index}/node.toml")));
    let old_configs = paths.map(|path| (fs::read(&path).unwrap(), path));
    cluster.run_admin_command("account rotate-token operator");
    for (old_config, path) in old_configs {
        assert_ne!(fs::read(&path).unwrap(), old_config);
        fs::write(&path, old_config).unwrap();
        wait_until("the node to record the rotation", || path.with_file_name("bootstrap-tokens.json").exists());
    }
    replace_disks(&cluster, "old-data");
    cluster.run_admin_command("status");
    build_command(&cluster, "copy", "backup restore backup --timeout 3s").expect_json(4);
    run_commands(&cluster, "", &["backup restore backup"]);
}

#[test]
fn init_on_emptied_nodes_keeps_account_states_and_raises_the_version() {
    let (mut cluster, _) = start_three_nodes("");
    assert_eq!(run_commands(&cluster, "", &[INIT, "status"])["version"], 0);
    cluster.submit_accepted("north", &[(1, 1)]);
    cluster.close_round();
    cluster.sync_site("north");
    run_commands(&cluster, "", &["account revoke south", "account suspend north"]);
    let report = run_on_empty_nodes(&cluster, "", INIT);
    assert_eq!(["north", "south"].map(|name| get_account_state(&cluster, name)), ["suspended", "revoked"]);
    assert_eq!(run_commands(&cluster, "", &[INIT]), report);
    cluster.run_admin_command("account resume north");
    assert_eq!(cluster.build_sync_command("north").expect_json(0)["version"], report["version"]);
    cluster.versions[0].assert_equals_file(&cluster.get_path("sync.safetensors"));
    let receipts = cluster.build_site_command("north", "site receipts").expect_json(0);
    assert_eq!(receipts["receipts"][0]["status"], "accepted");
}

#[test]
fn unconfirmed_changes_to_the_first_operator_block_neither_an_init_nor_a_restore() {
    let (cluster, addresses) = start_three_nodes("");
    let replace_machines = || {
        cluster.nodes.stop().unwrap();
        fs::remove_dir_all(cluster.get_path("nodes")).unwrap();
        provision_nodes(cluster.directory.path(), "", 0, &addresses);
        cluster.nodes.list_node_names().iter().for_each(|name| cluster.nodes.start_node(name).unwrap());
    };
    let token_hash = moefed_protocol::Hash::compute(b"pending token");
    execute_without_response(&cluster, AdminAction::RotateToken { name: "operator".into(), token_hash });
    replace_machines();
    run_commands(&cluster, "", &[INIT, "account add alice --role operator", "backup create backup"]);
    execute_without_response(&cluster, create_state_action("operator", AccountState::Revoked));
    replace_machines();
    run_commands(&cluster, "", &["backup restore backup --config accounts/alice.toml"]);
}

#[test]
fn restore_and_init_complete_an_interrupted_rotation_of_the_callers_token() {
    for command in ["backup restore backup", INIT] {
        let (cluster, _) = start_three_nodes("");
        run_commands(&cluster, "", &["account rotate-token operator", "backup create backup"]);
        fs::write(cluster.get_path("authority/rotations/operator"), "pending-token").unwrap();
        let token_hash = moefed_protocol::Hash::compute(b"pending-token");
        execute_without_response(&cluster, AdminAction::RotateToken { name: "operator".into(), token_hash });
        for index in 0..3 {
            let path = cluster.get_path(&format!("nodes/node-{index}/bootstrap-tokens.json"));
            wait_until("the node to record the rotation", || {
                fs::read_to_string(&path).is_ok_and(|content| content.contains(&token_hash.to_string()))
            });
        }
        run_on_empty_nodes(&cluster, "", command);
        assert!(fs::read_to_string(cluster.get_path("admin.toml")).unwrap().contains("pending-token"));
        assert_eq!(cluster.run_admin_command("round pause")["operator"], "operator");
    }
}

#[test]
fn init_keeps_the_account_states_and_tokens_that_a_study_inherited() {
    let (cluster, _) = start_three_nodes("");
    copy_directory(&cluster);
    run_commands(&cluster, "copy", &["account add east", "account suspend east", "account revoke south"]);
    run_commands(&cluster, "copy", &["account rotate-token north", "study finish", "backup create ../backup"]);
    run_on_empty_nodes(&cluster, "copy", START_STUDY);
    run_commands(&cluster, "", &["account resume east"]);
    let report = run_on_empty_nodes(&cluster, "", INIT);
    assert_eq!(["south", "east"].map(|name| get_account_state(&cluster, name)), ["revoked", "active"]);
    cluster.build_sync_command("north").expect_json(3);
    assert_eq!(run_commands(&cluster, "", &[INIT]), report);
}

#[test]
fn init_after_a_restore_keeps_a_rotation_that_only_the_inventory_records() {
    let (cluster, _) = start_three_nodes("");
    run_commands(&cluster, "", &["backup create backup"]);
    run_on_empty_nodes(&cluster, "", "backup restore backup");
    let config_path = cluster.get_path("admin.toml");
    Runtime::new().unwrap().block_on(async {
        connect_admin(&config_path, ClientOptions::default()).unwrap().update_history().await.unwrap();
        // Like release 0.1.0, this client has no history.
        let admin = Admin::connect(&config_path, ClientOptions::default()).unwrap();
        let mut deployment = Deployment::open_beside(&config_path).unwrap().lock().unwrap();
        deployment.rotate_token(&admin, "north", Role::Site).await.unwrap();
    });
    run_on_empty_nodes(&cluster, "", INIT);
    cluster.build_sync_command("north").expect_json(0);
}

#[test]
fn node_that_missed_the_end_of_a_suspension_accepts_its_configured_token() {
    let (cluster, _) = start_three_nodes("");
    run_commands(
        &cluster,
        "",
        &["account add alice --role operator", "backup create backup", "account suspend operator"],
    );
    let outdated_files = [0, 1, 2].map(|index| {
        let path = cluster.get_path(&format!("nodes/node-{index}/bootstrap-tokens.json"));
        wait_until("the node to record the suspension", || path.exists());
        (fs::read(&path).unwrap(), path)
    });
    run_commands(&cluster, "", &["account resume operator --config accounts/alice.toml", "account revoke alice"]);
    cluster.nodes.stop().unwrap();
    outdated_files.iter().for_each(|(content, path)| fs::write(path, content).unwrap());
    run_on_empty_nodes(&cluster, "", "backup restore backup");
}

#[test]
fn log_copy_of_another_cluster_with_the_same_first_version_is_replaced() {
    let (cluster, _) = start_three_nodes("");
    copy_directory(&cluster);
    fs::remove_dir_all(cluster.get_path("copy/authority/history")).unwrap();
    fs::remove_file(cluster.get_path("copy/authority/initialized")).unwrap();
    run_commands(&cluster, "", &["round pause", "round resume"]);
    run_on_empty_nodes(&cluster, "copy", INIT);
    run_commands(&cluster, "copy", &["backup create ../backup", "account revoke north"]);
    run_commands(&cluster, "", &["account suspend south"]);
    run_on_empty_nodes(&cluster, "", "backup restore backup");
    assert_eq!(get_account_state(&cluster, "north"), "revoked");
}

#[test]
fn older_copy_of_the_directory_does_not_repeat_the_versions_of_a_study_or_a_restore() {
    for (command, directories) in [(START_STUDY, &["", "copy"][..]), ("backup restore backup", &["", "", "copy"])] {
        let (cluster, _) = start_three_nodes("");
        run_commands(&cluster, "", &["study finish", "backup create backup"]);
        copy_directory(&cluster);
        let get_version = |directory: &&str| run_on_empty_nodes(&cluster, directory, command)["version"].as_u64();
        let versions = Vec::from_iter(directories.iter().map(get_version));
        assert!(versions.is_sorted_by(|earlier, later| earlier < later), "{command}: {versions:?}");
    }
}

#[test]
fn next_study_fences_replaced_nodes_and_they_stay_fenced_after_a_restart() {
    let (cluster, _) = start_three_nodes("");
    run_commands(&cluster, "", &["study finish", "backup create backup"]);
    fs::copy(cluster.get_path("sites/north.toml"), cluster.get_path("sites/old-north.toml")).unwrap();
    cluster.nodes.stop().unwrap();
    let (_ports, addresses) = reserve_ports(3);
    provision_nodes(cluster.directory.path(), "", 3, &addresses);
    let new_nodes =
        [3, 4, 5].map(|index| NodeProcess::new(BINARY.into(), cluster.get_path(&format!("nodes/node-{index}"))));
    new_nodes.iter().for_each(|node| node.start().unwrap());
    run_commands(&cluster, "", &[START_STUDY]);
    let check_old_nodes = || {
        cluster.nodes.list_node_names().iter().for_each(|name| cluster.nodes.start_node(name).unwrap());
        wait_until("every old node to refuse sites", || {
            let output = cluster.build_site_command("old-north", "site check --timeout 1s").run();
            String::from_utf8_lossy(&output.stdout).matches("restored on other nodes").count() == 3
        });
        // A node refuses requests from the notice on, before it has written the marker.
        wait_until("every old node to write its marker", || {
            (0..3).all(|index| cluster.get_path(&format!("nodes/node-{index}/data/ledger/replaced")).exists())
        });
        cluster.nodes.stop().unwrap();
    };
    check_old_nodes();
    new_nodes.iter().for_each(|node| node.kill().unwrap());
    check_old_nodes();
}

#[test]
fn site_with_an_updated_kit_does_not_fall_back_to_replaced_nodes() {
    let (cluster, _) = start_three_nodes("");
    cluster.sync_site("north");
    let (_ports, addresses) = reserve_ports(3);
    provision_nodes(cluster.directory.path(), "", 3, &addresses);
    cluster.build_sync_command("north").with_option("--timeout", "3s").expect_json(4);
}
