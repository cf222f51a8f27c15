//! A rolling upgrade under load of a cluster that the previous release provisioned and created, and its rollback.
//!
//! `MOEFED_PREVIOUS_BINARY` replaces the result of scripts/build-previous-releases, and `MOEFED_UPGRADE_BINARY` replaces the
//! binary under test on the nodes. tests/system/upgrade opens the stored data of every release.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicU64, Ordering};

use futures::{StreamExt, stream};
use moefed_client::Admin;
use moefed_platform::{HttpsOptions, load_config};
use moefed_protocol::admin::AdminAction;
use moefed_protocol::config::AdminConfig;
use moefed_protocol::{ErrorCode, FeatureLevel, Version};
use moefed_provision::{LocalCluster, LocalClusterOptions, NodeProcess};
use moefed_server::NodeTuning;
use serde_json::{Value, json};

use crate::support::{BINARY, EXPERT_COUNT, Moefed, TestCluster, send_request, wait_until};

const PREVIOUS_RELEASE: &str = "0.3.1";
const PREVIOUS_LEVEL: FeatureLevel = FeatureLevel::V4;
const NODE_COUNT: usize = 5;
const SITE_COUNT: u32 = 4;

fn get_previous_binary() -> PathBuf {
    let build_binary = || {
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/build-previous-releases");
        let output = Command::new(script).stderr(Stdio::inherit()).output().unwrap();
        assert!(output.status.success(), "{script} failed");
        format!("{}/moefed-{PREVIOUS_RELEASE}", String::from_utf8(output.stdout).unwrap().trim_end()).into()
    };
    std::env::var_os("MOEFED_PREVIOUS_BINARY").unwrap_or_else(build_binary).into()
}

fn start_previous_cluster(binary: &Path) -> TestCluster {
    let directory = tempfile::tempdir().unwrap();
    TestCluster::save_initial_model(&directory);
    let mut start = Moefed::with_binary(binary, &format!("cluster start --nodes {NODE_COUNT} --round-duration 1h"))
        .with_option("--data-dir", directory.path())
        .with_option("--model", directory.path().join("model.safetensors"))
        .spawn();
    let first_line = BufReader::new(start.0.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
    assert!(first_line.starts_with("ready"), "{first_line}");
    start.terminate();
    TestCluster::new(LocalCluster::start_nodes(LocalClusterOptions::new(binary, directory.path())).unwrap(), directory)
}

/// Publishes and verifies one round, to which all sites submit concurrently.
fn run_round(cluster: &mut TestCluster) {
    let first_expert = cluster.get_version() as u32;
    let submissions: Vec<_> = (0..SITE_COUNT)
        .map(|index| {
            let tokens = [(0, 5), (1 + (first_expert + index) % (EXPERT_COUNT - 1), 1 + i64::from(index))];
            cluster.prepare_submission(&format!("site-00{index}"), &tokens)
        })
        .collect();
    let receipts: Vec<_> = std::thread::scope(|scope| {
        let commands = submissions.iter().map(|submission| cluster.build_submit_command(submission));
        let threads: Vec<_> = commands.map(|command| scope.spawn(|| command.expect_json(0))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    for (submission, receipt) in submissions.iter().zip(receipts) {
        assert_eq!(cluster.submit(submission, "accepted"), receipt);
    }
    cluster.close_round();
    cluster.sync_site(&format!("site-00{}", first_expert % SITE_COUNT));
}

/// Owns the node processes, while another thread runs rounds.
struct Operator<'a> {
    directory: PathBuf,
    admin: Admin,
    runtime: tokio::runtime::Runtime,
    nodes: Vec<NodeProcess>,
    verified_version: &'a AtomicU64,
}

impl Operator<'_> {
    fn get_node_directory(&self, index: usize) -> PathBuf {
        self.directory.join(format!("nodes/node-{index}"))
    }

    fn run_command(&self, arguments: &str) -> Value {
        Moefed::new(arguments).with_option("--config", self.directory.join("admin.toml")).expect_json(0)
    }

    fn start_node(&self, index: usize, binary: &Path) -> NodeProcess {
        let node = NodeProcess::new(binary.into(), self.get_node_directory(index));
        node.start().unwrap();
        node
    }

    fn stop_node(&self, index: usize) {
        self.nodes[index].terminate().unwrap();
        wait_until("the node to exit", || {
            self.nodes[index].reap().inspect(|status| assert!(status.success())).is_some()
        });
        let version = self.verified_version.load(Ordering::Relaxed);
        wait_until("a round to end without the node", || self.verified_version.load(Ordering::Relaxed) > version);
    }

    fn resume_node(&mut self, index: usize, binary: &Path) {
        self.nodes[index] = self.start_node(index, binary);
        self.wait_until_ready();
        self.compare_node_records();
    }

    fn wipe_node(&self, index: usize) {
        std::fs::remove_dir_all(self.get_node_directory(index).join("data")).unwrap();
    }

    fn wait_until_ready(&self) {
        wait_until("every node to be ready", || {
            self.run_command("status")["nodes"].as_array().unwrap().iter().all(|node| node["ready"] == true)
        });
    }

    /// Each node is asked for records that its own ledger wrote, which the state digest does not cover.
    fn compare_node_records(&self) {
        let config: AdminConfig = load_config(self.directory.join("admin.toml")).unwrap();
        let version = self.verified_version.load(Ordering::Relaxed);
        for path in [&format!("rounds/{version}"), "rounds/1", "actions", "sites/site-000/receipts?to_version=0"] {
            let bodies = Vec::from_iter(config.connection.addresses.iter().map(|address| {
                let mut body = Value::Null;
                wait_until(&format!("{address} to answer {path}"), || {
                    let request = http::Request::get(format!("https://{address}/v1/{path}"))
                        .header("authorization", format!("Bearer {}", config.auditor_token.as_ref().unwrap().0));
                    let options =
                        HttpsOptions { ca_file: Some(self.directory.join("ca.pem")), ..HttpsOptions::default() };
                    body = serde_json::from_str(&send_request(request, options).unwrap()).unwrap();
                    body.get("code").is_none()
                });
                // Rounds close between these requests, so the comparison ends with the close of `version`.
                if let ("actions", Some(actions)) = (path, body.as_array_mut()) {
                    actions.truncate(1 + actions.iter().position(|action| action["version"] == version).unwrap());
                }
                body
            }));
            assert_eq!(bodies, vec![bodies[0].clone(); NODE_COUNT], "{path}");
        }
    }

    /// Fills the log with failing actions until every node has replaced its snapshot, which an empty node then needs.
    fn force_snapshots(&self) {
        let read_snapshot =
            |index| std::fs::read(self.get_node_directory(index).join("data/ledger/raft-0/snapshot")).ok();
        let previous_snapshots = Vec::from_iter((0..NODE_COUNT).map(read_snapshot));
        let entries = stream::iter(0..NodeTuning::default().consensus.snapshot_entry_count);
        self.runtime.block_on(entries.for_each_concurrent(32, async |_| {
            let error = self.admin.execute(AdminAction::PinVersion { version: Version(1 << 40) }).await.unwrap_err();
            assert_eq!(error.get_api_code(), Some(ErrorCode::NotFound), "{error}");
        }));
        wait_until("new snapshots", || (0..NODE_COUNT).all(|index| read_snapshot(index) != previous_snapshots[index]));
    }

    fn upgrade_nodes(&mut self, old_binary: &Path, new_binary: &Path) {
        self.force_snapshots();
        let last_index = NODE_COUNT - 1;
        for index in 0..last_index {
            self.stop_node(index);
            if index == 0 {
                // A new node gets the snapshot and the archive from old nodes.
                self.wipe_node(index);
            }
            self.resume_node(index, new_binary);
            self.run_command(&format!("settings set --max-token-count {}", 1_000_000_000 + index));
        }

        self.run_command(&format!("backup create {}", self.directory.join("backup").display()));

        // An old node gets them from new nodes. The level waits for it, also while it is down.
        self.force_snapshots();
        self.stop_node(last_index);
        self.wipe_node(last_index);
        self.resume_node(last_index, old_binary);
        assert_eq!(self.run_command("status")["feature_level"], u32::from(PREVIOUS_LEVEL));

        self.stop_node(last_index);
        self.resume_node(last_index, new_binary);
        let latest_level = u32::from(FeatureLevel::LATEST);
        wait_until("the feature level to rise", || self.run_command("status")["feature_level"] == latest_level);
        self.check_old_release_is_refused(last_index, old_binary, new_binary);
    }

    fn check_old_release_is_refused(&mut self, index: usize, old_binary: &Path, new_binary: &Path) {
        // It stops at the entry that raised the level, and cannot install a snapshot that covers this entry.
        for is_wiped in [false, true] {
            if is_wiped {
                self.force_snapshots();
            }
            self.stop_node(index);
            if is_wiped {
                self.wipe_node(index);
            }
            let old_node = self.start_node(index, old_binary);
            wait_until("the old release to stop", || {
                old_node.reap().inspect(|status| assert!(!status.success())).is_some()
            });
            self.resume_node(index, new_binary);
        }
    }

    /// Provisions the directory again with the release under test, from a description without settings.
    fn provision_again(&self) {
        let inventory: toml::Table = load_config(self.directory.join("authority/inventory.toml")).unwrap();
        let description = json!({"format": 1, "nodes": inventory["description"]["nodes"]});
        let path = self.directory.join("cluster.toml");
        std::fs::write(&path, toml::to_string(&description).unwrap()).unwrap();
        let mut command = Moefed::new("cluster provision").with_option("--description", path);
        command.0.current_dir(&self.directory);
        command.expect_json(0);
    }

    /// Empties every node, and restores the backup of `backup_version` with `binary`. An old site then contributes.
    fn restore_old_backup(&mut self, cluster: &mut TestCluster, backup_version: u64, binary: &Path) {
        self.nodes.iter().for_each(|node| node.kill().unwrap());
        (0..NODE_COUNT).for_each(|index| self.wipe_node(index));
        self.nodes = (0..NODE_COUNT).map(|index| self.start_node(index, binary)).collect();
        cluster.client_binaries.insert("admin", binary.into());
        let report = cluster.run_admin_command(&format!("backup restore {}", cluster.get_path("old-backup").display()));
        if report.get("commands").is_some() {
            cluster.run_admin_command("backup confirm");
        }
        let version = report["version"].as_u64().unwrap();
        assert_eq!(cluster.build_sync_command("site-000").expect_json(0)["version"], version);
        cluster.versions[backup_version as usize].assert_equals_file(&cluster.get_path("sync.safetensors"));
        assert_eq!(cluster.run_admin_command("receipts site-000")["receipts"][0]["round"], backup_version);
        let mut submission = cluster.prepare_submission("site-000", &[(0, 5)]);
        submission.base_version = version;
        cluster.submit(&submission, "accepted");
        assert_eq!(cluster.run_admin_command("round close")["version"], version + 1);
    }
}

/// Every round must be exact, and old clients must work, while each node in turn restarts with the new binary.
#[test]
fn cluster_of_the_previous_release_is_upgraded_under_load_and_rolled_back() {
    let old_binary = get_previous_binary();
    let new_binary = PathBuf::from(std::env::var_os("MOEFED_UPGRADE_BINARY").unwrap_or(BINARY.into()));
    let mut cluster = start_previous_cluster(&old_binary);
    cluster.client_binaries =
        ["admin", "auditor", "site-000", "site-001", "site-002"].map(|name| (name, old_binary.clone())).into();
    run_round(&mut cluster);
    let backup_version = cluster.get_version();
    cluster.run_admin_command(&format!("backup create {}", cluster.get_path("old-backup").display()));
    cluster.nodes.stop().unwrap();
    let (runtime, verified_version) = (tokio::runtime::Runtime::new().unwrap(), &AtomicU64::new(0));
    let admin = runtime.block_on(async { cluster.nodes.connect_admin() }).unwrap();
    let mut operator =
        Operator { directory: cluster.get_path(""), admin, runtime, nodes: Vec::new(), verified_version };
    operator.nodes = (0..NODE_COUNT).map(|index| operator.start_node(index, &old_binary)).collect();
    operator.wait_until_ready();

    std::thread::scope(|scope| {
        let upgrade = scope.spawn(|| operator.upgrade_nodes(&old_binary, &new_binary));
        while !upgrade.is_finished() {
            run_round(&mut cluster);
            verified_version.store(cluster.get_version(), Ordering::Relaxed);
        }
    });
    // An upgraded site keeps its state directory.
    cluster.client_binaries.remove("site-002");
    run_round(&mut cluster);
    for site in ["site-000", "site-002", "site-007"] {
        cluster.sync_site(site);
    }
    cluster.build_site_command("site-000", "site check").expect_json(0);
    wait_until("a status without problems", || cluster.run_admin_command("status")["problems"] == json!([]));
    // The outlier rule needs a fifth acknowledged submission.
    cluster.submit_accepted("site-001", &[(0, 5)]);
    let outlier = cluster.prepare_submission("site-000", &[(0, 500_000_000)]);
    cluster.submit(&outlier, "refused");
    for arguments in ["actions", "receipts site-000"] {
        cluster.run_admin_command(arguments);
    }
    cluster.run_admin_command("settings set --round-duration 2h");
    assert_eq!(operator.run_command("settings show")["round_duration"], "2h");

    operator.run_command("settings set --max-staleness 2");
    operator.provision_again();
    for binary in [&old_binary, &new_binary] {
        operator.restore_old_backup(&mut cluster, backup_version, binary);
    }
}
