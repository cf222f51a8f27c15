//! Commands that follow an interruption, a failure or an edit do what they report, or name the obstacle.

use std::fs;
use std::path::Path;
use std::process::Command;

use moefed_platform::load_config;
use moefed_protocol::config::{AdminConfig, SiteConfig};
use moefed_protocol::privacy::PrivacyMode;

use crate::deployment::{provision_nodes, reserve_ports, start_three_nodes};
use crate::support::{EXPERT_COUNT, Moefed, TestCluster, wait_until};

const EXTERNAL_CERTIFICATE: &str =
    "[api_certificate]\ncertificate_file = 'own.pem'\nkey_file = 'own.pem'\nca = 'system'";

/// Returns a new certificate and its private key, as PEM.
fn generate_identity() -> Vec<u8> {
    let directory = tempfile::tempdir().unwrap();
    provision_nodes(directory.path(), "", 0, &reserve_ports(3).1);
    ["api.pem", "api.key"].map(|name| fs::read(directory.path().join("nodes/node-0").join(name)).unwrap()).concat()
}

fn load_kit(directory: &Path) -> SiteConfig {
    load_config(directory.join("sites/north.toml")).unwrap()
}

fn build_renewal(directory: &Path) -> Moefed {
    Moefed::new("cluster renew-certificates").with_option("--config", directory.join("admin.toml"))
}

#[test]
fn operator_resumes_the_rotation_that_invalidated_its_own_token() {
    let (cluster, _) = start_three_nodes("");
    let path = cluster.get_path("admin.toml");
    let previous_config = fs::read(&path).unwrap();
    cluster.run_admin_command("account rotate-token operator");
    // A lost response leaves the previous configuration and the pending token.
    let token = load_config::<AdminConfig>(&path).unwrap().operator_token.unwrap();
    fs::write(cluster.get_path("authority/rotations/operator"), token.0).unwrap();
    fs::write(&path, previous_config).unwrap();
    cluster.run_admin_command("account rotate-token operator");
    assert_eq!(cluster.run_admin_command("round pause")["operator"], "operator");
}

#[test]
fn rotation_replaces_a_pending_token_that_was_revoked() {
    let (mut cluster, _) = start_three_nodes("");
    cluster.run_admin_command("account rotate-token north");
    let revoked_token = load_kit(cluster.directory.path()).token;
    fs::write(cluster.get_path("authority/rotations/north"), &revoked_token.0).unwrap();
    cluster.run_admin_command("account revoke north");
    cluster.run_admin_command("account rotate-token north");
    assert_ne!(load_kit(cluster.directory.path()).token, revoked_token);
    cluster.submit_accepted("north", &[(1, 1)]);
}

#[test]
fn rotation_invalidates_a_pending_token_that_is_in_use() {
    let (cluster, _) = start_three_nodes("");
    let (path, leaked_path) = (cluster.get_path("admin.toml"), cluster.get_path("leaked.toml"));
    cluster.run_admin_command("account rotate-token operator");
    fs::copy(&path, &leaked_path).unwrap();
    let operator_token = load_config::<AdminConfig>(&path).unwrap().operator_token.unwrap();
    let site_token = load_kit(cluster.directory.path()).token;
    for (name, token) in [("operator", &operator_token), ("north", &site_token)] {
        fs::write(cluster.get_path(&format!("authority/rotations/{name}")), &token.0).unwrap();
        cluster.run_admin_command(&format!("account rotate-token {name}"));
    }
    assert_ne!(load_kit(cluster.directory.path()).token, site_token);
    Moefed::new("round pause").with_option("--config", leaked_path).expect_json(3);
    cluster.run_admin_command("round pause");
}

#[test]
fn rotation_is_not_sent_if_an_input_of_the_kit_is_unreadable() {
    let (mut cluster, addresses) = start_three_nodes("");
    let ca_path = cluster.get_path("proxy.pem");
    fs::copy(cluster.get_path("ca.pem"), &ca_path).unwrap();
    let address = &load_kit(cluster.directory.path()).connection.addresses[0];
    let header = format!("public_address = '{address}'\npublic_ca = 'proxy.pem'");
    provision_nodes(cluster.directory.path(), &header, 0, &addresses);
    fs::remove_file(ca_path).unwrap();
    cluster.build_admin_command("account rotate-token north").expect_error(2, "proxy.pem");
    cluster.submit_accepted("north", &[(1, 1)]);
}

#[test]
fn renewal_without_a_recorded_description_path_ignores_an_unrelated_description() {
    let (directory, other_directory) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (ports, other_ports) = (reserve_ports(3), reserve_ports(3));
    provision_nodes(directory.path(), "public_address = 'old.test:443'", 0, &ports.1);
    provision_nodes(other_directory.path(), "public_address = 'other.test:443'", 0, &other_ports.1);
    fs::remove_file(directory.path().join("authority/description-path")).unwrap();
    let path = directory.path().join("cluster.toml");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("old.test", "new.test")).unwrap();
    build_renewal(directory.path()).expect_error(2, "public_address has changed");
    for content in [fs::read_to_string(other_directory.path().join("cluster.toml")).unwrap(), "invalid".into()] {
        fs::write(&path, content).unwrap();
        build_renewal(directory.path()).expect_json(0);
    }
}

#[test]
fn provisioning_applies_the_privacy_mode_after_a_failed_attempt() {
    let (source, directory) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let certificate_path = source.path().join("own.pem");
    fs::write(&certificate_path, generate_identity()).unwrap();
    provision_nodes(source.path(), EXTERNAL_CERTIFICATE, 0, &reserve_ports(3).1);
    let build_command = || {
        Moefed::new("cluster provision --privacy consortium")
            .with_option("--description", source.path().join("cluster.toml"))
            .with_option("--output-directory", directory.path())
    };
    fs::remove_file(&certificate_path).unwrap();
    build_command().expect_error(2, "own.pem");
    fs::write(&certificate_path, generate_identity()).unwrap();
    assert_eq!(build_command().expect_json(0)["new_sites"], serde_json::json!(["north", "south"]));
    assert_eq!(load_kit(directory.path()).privacy.get_mode(), PrivacyMode::Consortium);
}

#[test]
fn kit_gets_the_public_address_together_with_its_authority() {
    let (directory, (_ports, addresses)) = (tempfile::tempdir().unwrap(), reserve_ports(3));
    provision_nodes(directory.path(), "", 0, &addresses);
    provision_nodes(directory.path(), "public_address = 'proxy.test:443'", 0, &addresses);
    assert_eq!(load_kit(directory.path()).connection.addresses.len(), 3);
    fs::write(directory.path().join("proxy.pem"), "proxy authority").unwrap();
    provision_nodes(directory.path(), "public_address = 'proxy.test:443'\npublic_ca = 'proxy.pem'", 0, &addresses);
    assert_eq!(load_kit(directory.path()).connection.addresses, ["proxy.test:443"]);
    assert_eq!(fs::read(directory.path().join("sites/ca.pem")).unwrap(), b"proxy authority");
}

#[test]
fn renewal_requires_provisioning_after_a_change_of_the_public_address() {
    let directory = tempfile::tempdir().unwrap();
    provision_nodes(directory.path(), "public_address = 'old.test:443'", 0, &reserve_ports(3).1);
    let (path, output_directory) = (directory.path().join("cluster.toml"), directory.path().join("output"));
    let provision_output = || {
        let command = Moefed::new("cluster provision").with_option("--description", &path);
        command.with_option("--output-directory", &output_directory).expect_json(0)
    };
    provision_output();
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("old.test", "new.test")).unwrap();
    build_renewal(&output_directory).expect_error(2, "public_address has changed");
    provision_output();
    build_renewal(&output_directory).expect_json(0);
}

#[test]
fn renewal_in_a_copy_does_not_install_the_certificate_of_the_original_directory() {
    let (original, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (_ports, addresses) = reserve_ports(3);
    fs::write(original.path().join("own.pem"), generate_identity()).unwrap();
    provision_nodes(original.path(), EXTERNAL_CERTIFICATE, 0, &addresses);
    assert!(Command::new("cp").arg("-a").arg(original.path().join(".")).arg(copy.path()).status().unwrap().success());
    let read_node_file = |name: &str| fs::read(copy.path().join("nodes").join(name)).unwrap();
    let identity = ["node-1/peer.pem", "node-1/peer.key"].map(read_node_file).concat();
    fs::write(copy.path().join("own.pem"), &identity).unwrap();
    build_renewal(copy.path()).expect_error(2, "[api_certificate] has changed");
    provision_nodes(copy.path(), EXTERNAL_CERTIFICATE, 0, &addresses);
    build_renewal(copy.path()).expect_json(0);
    assert_eq!(read_node_file("node-0/api.pem"), identity);

    let mismatched_identity = ["node-1/peer.pem", "node-2/peer.key"].map(read_node_file).concat();
    for invalid_identity in [mismatched_identity, Vec::new()] {
        fs::write(copy.path().join("own.pem"), invalid_identity).unwrap();
        build_renewal(copy.path()).expect_error(2, "expected a PEM certificate");
        assert_eq!(read_node_file("node-0/api.pem"), identity);
    }
}

#[test]
fn status_warns_of_the_certificate_in_use_after_an_incomplete_renewal() {
    let (cluster, _) = start_three_nodes("");
    let has_warning = |name: &str| {
        let problems = cluster.run_admin_command("status")["problems"].to_string();
        problems.contains(&format!("The api certificate of {name} expires"))
    };
    let certificate = fs::read(cluster.get_path("nodes/node-1/api.pem")).unwrap();
    cluster.run_admin_command("cluster renew-certificates --valid-days 2");
    wait_until("both warnings", || has_warning("node-0") && has_warning("node-1"));
    fs::write(cluster.get_path("nodes/node-0/api.pem"), "").unwrap();
    fs::copy(cluster.get_path("nodes/node-2/api.key"), cluster.get_path("nodes/node-1/api.key")).unwrap();
    fs::write(cluster.get_path("nodes/node-1/api.pem"), certificate).unwrap();
    cluster.run_admin_command("cluster renew-certificates node-2");
    wait_until("the renewal of node-2", || !has_warning("node-2"));
    wait_until("the remaining warnings", || has_warning("node-0") && has_warning("node-1"));
}

#[test]
fn revert_exits_at_its_timeout_if_the_open_round_cannot_be_published() {
    // Three voters remain, and half of the stripes have no replica from which a substitute could fetch.
    let mut cluster = TestCluster::start_with(|options| options.node_count = 6);
    cluster.submit_accepted("site-000", &Vec::from_iter((0..EXPERT_COUNT).map(|expert| (expert, 1))));
    ["node-3", "node-4", "node-5"].iter().for_each(|name| cluster.nodes.kill_node(name).unwrap());
    cluster.run_admin_command("model pin --version 0");
    let mut revert = cluster.build_admin_command("model revert --version 0 --timeout 3s").spawn();
    wait_until("the revert to exit", || revert.0.try_wait().unwrap().is_some());
    assert_eq!(revert.0.wait().unwrap().code(), Some(4));
}

#[test]
fn local_cluster_is_not_initialized_without_its_model_hash() {
    let directory = tempfile::tempdir().unwrap();
    let (data_directory, model_path) = (directory.path().join("run"), directory.path().join("first.safetensors"));
    TestCluster::save_initial_model(&directory).0.save(&model_path);
    fs::create_dir_all(data_directory.join("model-hash-1")).unwrap();
    let command = Moefed::new("cluster start --nodes 3 --sites 1").with_option("--data-dir", &data_directory);
    assert!(!command.with_option("--model", model_path).run().status.success());
    assert!(data_directory.join("admin.toml").exists());
    assert!(!data_directory.join("authority/initialized").exists());
}

#[test]
fn run_publishes_a_round_with_outdated_settings_before_its_sites_start() {
    let (directory, (ports, addresses)) = (tempfile::tempdir().unwrap(), reserve_ports(3));
    provision_nodes(directory.path(), "", 0, &addresses);
    let mut cluster = TestCluster::start_provisioned(directory, Vec::new());
    cluster.run_admin_command("account add site-000 --privacy consortium");
    cluster.submit_accepted("site-000", &[(1, 1)]);
    let data_directory = cluster.get_path("");
    cluster.nodes.stop().unwrap();
    drop(ports);
    let mut command = Moefed::new("run --training-config {\"rate\":0.125}").with_option("--data-dir", &data_directory);
    let script = "cd \"$1\" && \"$0\" round show 2 --json > round.json";
    command.0.args(["--", "sh", "-c", script, crate::support::BINARY]).arg(&data_directory);
    let output = command.run();
    let record = fs::read_to_string(data_directory.join("round.json")).unwrap_or_default();
    assert!(record.contains("0.125"), "{record}\n{output:?}");
}
