//! Backups of a cluster that runs an earlier release.

use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};

use moefed_client::{Admin, ClientOptions, Event, Observer};
use moefed_platform::OsFileSystem;
use serde_json::json;

use super::{get_previous_binary, start_previous_cluster};
use crate::deployment::start_three_nodes;
use crate::restore::replace_disks;
use crate::support::Moefed;

/// Signals the start of a download, and blocks it until the receiver is dropped.
struct DownloadBarrier(SyncSender<()>);

impl Observer for DownloadBarrier {
    fn observe(&self, event: &Event<'_>) {
        if let Event::DownloadStarted { .. } = event {
            while self.0.send(()).is_ok() {}
        }
    }
}

#[test]
fn backup_outlasts_retention_in_a_cluster_without_holds() {
    let binary = get_previous_binary("0.1.0");
    let mut cluster = start_previous_cluster(&binary);
    cluster.client_binaries.insert("site-000", binary);
    let (config_path, backup_path) = (cluster.get_path("admin.toml"), cluster.get_path("backup"));
    let mut publish_round = || {
        cluster.submit_accepted("site-000", &[(0, 5)]);
        cluster.close_round();
    };
    publish_round();
    let (sender, receiver) = sync_channel(0);
    let options = ClientOptions { observer: Some(Arc::new(DownloadBarrier(sender))), ..ClientOptions::default() };
    let create_backup = async move {
        let backup = Admin::connect(&config_path, options)?.create_backup(&backup_path, Arc::new(OsFileSystem)).await?;
        backup.verify_contents().await
    };
    let thread = std::thread::spawn(|| tokio::runtime::Runtime::new().unwrap().block_on(create_backup));
    receiver.recv().unwrap();
    (0..6).for_each(|_| publish_round());
    drop(receiver);
    thread.join().unwrap().unwrap();
    assert_eq!(
        cluster.run_admin_command(&format!("backup create {}", cluster.get_path("next").display()))["pinned_versions"],
        json!([])
    );
}

#[test]
fn backup_of_a_next_study_by_release_0_2_is_restored() {
    let binary = get_previous_binary("0.3.0");
    let mut cluster = start_previous_cluster(&binary);
    let [finished, backup, model] =
        ["finished", "backup", "model.safetensors"].map(|name| cluster.get_path(name).display().to_string());
    cluster.client_binaries.insert("admin", binary);
    cluster.run_admin_command("study finish");
    cluster.run_admin_command(&format!("backup create {finished}"));
    replace_disks(&cluster, "first-study");
    let study = cluster.run_admin_command(&format!("study start --after {finished} --model {model}"));
    cluster.client_binaries.insert("admin", get_previous_binary("0.2.0"));
    cluster.run_admin_command(&format!("backup create {backup} --full"));
    cluster.client_binaries.remove("admin");
    replace_disks(&cluster, "next-study");
    assert_eq!(cluster.run_admin_command(&format!("backup restore {backup}"))["weights_version"], study["version"]);
}

#[test]
fn backup_by_release_0_3_at_feature_level_4_is_restored_with_its_privacy_records() {
    let (mut cluster, _) = start_three_nodes("");
    cluster.submit_accepted("north", &[(1, 1)]);
    cluster.close_round();
    let (status, backup) = (cluster.run_admin_command("status"), cluster.get_path("backup").display().to_string());
    assert_eq!(status["feature_level"], 4);
    assert_eq!(status["site_privacy"]["north"]["mode"], "consortium");
    cluster.client_binaries.insert("admin", get_previous_binary("0.3.0"));
    cluster.run_admin_command(&format!("backup create {backup}"));
    cluster.client_binaries.remove("admin");
    Moefed::new(&format!("backup verify {backup}")).expect_json(0);
    replace_disks(&cluster, "restored");
    assert_eq!(cluster.run_admin_command(&format!("backup restore {backup}"))["weights_version"], 1);
    assert_eq!(cluster.run_admin_command("status")["site_privacy"], status["site_privacy"]);
}
