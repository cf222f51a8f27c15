//! A restored cluster beside a former majority that it cannot reach.

use std::path::PathBuf;
use std::time::Duration;

use moefed_client::{Admin, BackupDirectory, ClientOptions};
use moefed_platform::FileSystem;
use moefed_platform::simulation::DiskSnapshot;
use moefed_protocol::api::RoundInfo;
use moefed_protocol::config::ConnectionConfig;
use moefed_protocol::status::ClusterStatus;
use moefed_protocol::{NodeId, NodeSpec, Version};
use moefed_test_cluster::{
    ClusterOptions, OPERATOR, TestCluster, build_admin_config, build_connection_config, build_node_config, format_host,
    run_with_cluster, wait_until_ready,
};
use tokio::time::sleep;

use crate::backup::create_backup;

#[test]
fn member_that_moved_its_data_aside_does_not_rejoin_the_former_majority() {
    assert_member_rejects_former_majority(OldLedger::MovedAside);
}

#[test]
fn member_whose_old_ledger_was_moved_back_rejects_the_former_majority_after_the_next_notice() {
    assert_member_rejects_former_majority(OldLedger::MovedBack);
}

#[test]
fn member_with_the_disk_of_a_third_incarnation_does_not_serve_with_the_former_majority() {
    assert_member_rejects_former_majority(OldLedger::OfThirdIncarnation);
}

#[derive(Clone, Copy, PartialEq)]
enum OldLedger {
    MovedAside,
    MovedBack,
    OfThirdIncarnation,
}

fn create_options() -> ClusterOptions {
    ClusterOptions { node_count: 6, ..Default::default() }
}

fn partition_nodes(cluster: &TestCluster, first_indexes: &[u32], second_indexes: &[u32]) {
    cluster.network.heal_partitions();
    for (first, second) in first_indexes.iter().flat_map(|it| second_indexes.iter().map(move |other| (it, other))) {
        cluster.network.partition_hosts(&format_host(first), &format_host(second));
    }
}

fn list_members(cluster: &TestCluster) -> Vec<NodeSpec> {
    cluster.options.list_node_specs().split_off(3)
}

async fn start_member(cluster: &TestCluster, index: u32) {
    cluster.start_configured_node(index, list_members(cluster), None).await;
}

async fn read_version(cluster: &TestCluster) -> Option<Version> {
    let round = cluster.get_node(3).call_json::<RoundInfo>(OPERATOR, "GET /v1/round", ()).await;
    round.ok().map(|round| round.version)
}

fn get_data_path(cluster: &TestCluster, name: &str) -> PathBuf {
    build_node_config(NodeId(3), list_members(cluster)).data_directory.join(name)
}

/// Gives node 3 the state that it would have if its old ledger had been of neither running cluster.
fn reject_third_incarnation(cluster: &TestCluster) {
    let path = get_data_path(cluster, "rejected-incarnations");
    cluster.disks[3].write_file_atomically(&path, &moefed_record::encode_message(&vec![1u64])).unwrap();
}

/// Empties `members` and restores `backup` onto them.
async fn restore_onto(cluster: &TestCluster, backup: &BackupDirectory, members: Vec<NodeSpec>) -> (Admin, Version) {
    for node in &members {
        cluster.disks[node.id.0 as usize].wipe();
        cluster.start_configured_node(node.id.0, members.clone(), None).await;
    }
    let addresses = members.iter().map(|node| node.api_address.clone()).collect();
    let config = build_admin_config(ConnectionConfig { addresses, ..build_connection_config(0) });
    let admin = Admin::open(config, ClientOptions::default(), cluster.network.create_transport(OPERATOR)).unwrap();
    let (restore, damage) =
        admin.plan_restore(backup, members, &moefed_test_cluster::read_predecessor(backup).await).await.unwrap();
    let restored_version = admin.begin_restore(&restore, &damage).await.unwrap();
    admin.complete_restore(backup, &damage).await.unwrap();
    admin.execute(moefed_protocol::admin::AdminAction::ConfirmRestore).await.unwrap();
    (admin, restored_version)
}

/// Restores onto nodes 3 to 5, and runs node 3 with its old disk until a notice stops it. Also returns the old disks.
async fn supersede_member(cluster: &TestCluster) -> (Admin, Version, Vec<DiskSnapshot>) {
    let (_, backup) = create_backup(cluster).await;
    partition_nodes(cluster, &[0, 1, 2], &[3, 4, 5]);
    (0..3).for_each(|index| cluster.network.partition_hosts(OPERATOR, &format_host(index)));
    cluster.cut_power(3..6);
    let old_disks = Vec::from_iter(cluster.disks.iter().map(|disk| disk.take_snapshot()));
    let (admin, restored_version) = restore_onto(cluster, &backup, list_members(cluster)).await;
    return_old_disk(cluster, 3, &old_disks).await;
    cluster.get_node(3).process.wait_for_exit().await;
    (admin, restored_version, old_disks)
}

async fn return_old_disk(cluster: &TestCluster, index: usize, old_disks: &[DiskSnapshot]) {
    cluster.crash_node(index);
    cluster.disks[index].restore_snapshot(&old_disks[index]);
    start_member(cluster, index as u32).await;
}

fn assert_member_rejects_former_majority(old_ledger: OldLedger) {
    run_with_cluster(create_options(), async |cluster| {
        let (admin, restored_version, old_disks) = supersede_member(&cluster).await;
        let path = get_data_path(&cluster, "rejected-incarnations");
        if old_ledger == OldLedger::OfThirdIncarnation {
            reject_third_incarnation(&cluster);
        }
        if old_ledger == OldLedger::MovedBack {
            let rejected_incarnations = cluster.disks[3].read_file(&path).unwrap();
            cluster.disks[3].restore_snapshot(&old_disks[3]);
            cluster.disks[3].write_file_atomically(&path, &rejected_incarnations).unwrap();
            start_member(&cluster, 3).await;
            cluster.get_node(3).process.wait_for_exit().await;
        }
        // Messages in transit would otherwise arrive when the partition changes.
        sleep(Duration::from_secs(10)).await;
        partition_nodes(&cluster, &[0, 1, 2, 3], &[4, 5]);
        for _ in 0..2 {
            cluster.cut_power([3]);
            start_member(&cluster, 3).await;
            sleep(Duration::from_secs(10)).await;
            assert_eq!(read_version(&cluster).await, None, "P4: restored_version = {restored_version}");
        }
        partition_nodes(&cluster, &[0, 1, 2], &[4, 5]);
        if old_ledger == OldLedger::OfThirdIncarnation {
            // It has joined the former majority, so the next notice restarts it again.
            cluster.get_node(3).process.wait_for_exit().await;
            start_member(&cluster, 3).await;
        }
        wait_until_ready(&admin).await;
        assert_eq!(read_version(&cluster).await, Some(restored_version));
    });
}

/// Starts the emptied node 3 where it reaches only the former majority, which it has not rejected.
async fn start_beside_former_majority(cluster: &TestCluster) {
    supersede_member(cluster).await;
    reject_third_incarnation(cluster);
    sleep(Duration::from_secs(10)).await;
    partition_nodes(cluster, &[0, 1, 2, 3], &[4, 5]);
    start_member(cluster, 3).await;
}

#[test]
fn request_that_waits_for_the_ledger_is_not_served_from_an_old_one() {
    run_with_cluster(create_options(), async |cluster| {
        start_beside_former_majority(&cluster).await;
        for _ in 0..10 {
            assert_eq!(read_version(&cluster).await, None, "P4");
        }
    });
}

#[test]
fn member_that_refuses_clients_is_not_ready() {
    run_with_cluster(create_options(), async |cluster| {
        start_beside_former_majority(&cluster).await;
        sleep(Duration::from_secs(10)).await;
        let error = cluster.get_node(3).call("", "GET /readyz", ()).await.unwrap_err();
        assert!(error.message.contains("before a restore"), "{error}");
        let status: ClusterStatus = cluster.get_node(0).call_json(OPERATOR, "GET /v1/status", ()).await.unwrap();
        assert!(!status.nodes[3].ready);
        assert!(status.problems.concat().contains("node-3 refuses all clients"), "{:?}", status.problems);
    });
}

/// Known issue SG1b. Node 3 receives the same messages as when it is cut off from a restored cluster that still runs.
#[test]
#[should_panic(expected = "bug SG1b")]
fn emptied_member_rejoins_the_old_cluster_after_the_other_restored_voters_are_stopped() {
    run_with_cluster(create_options(), async |cluster| {
        supersede_member(&cluster).await;
        cluster.cut_power(4..6);
        sleep(Duration::from_secs(10)).await;
        cluster.network.heal_partitions();
        cluster.start_node(3).await;
        sleep(Duration::from_secs(30)).await;
        assert!(read_version(&cluster).await.is_some(), "bug SG1b: node 3 does not serve");
    });
}

#[test]
fn notice_of_an_earlier_restore_does_not_lower_the_minimum_version() {
    run_with_cluster(create_options(), async |cluster| {
        start_beside_former_majority(&cluster).await;
        sleep(Duration::from_secs(10)).await;
        let read_record = || cluster.disks[3].read_file(&get_data_path(&cluster, "min-restored-version")).unwrap();
        let expected_record = read_record();
        let notice =
            moefed_record::encode_message(&serde_json::json!({"incarnation": 2, "version": 1000, "member": 3}));
        let uri = format!("https://{}/peer/restore-notice", cluster.options.create_node_spec(3).peer_address);
        let request = http::Request::post(uri).body(notice.into()).unwrap();
        // The node restarts instead of responding.
        cluster.network.create_transport(&format_host(0)).send(request).await.unwrap_err();
        assert_eq!(read_record(), expected_record);
    });
}
