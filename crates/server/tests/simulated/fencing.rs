//! A restored cluster beside a former majority that it cannot reach.

use std::time::Duration;

use moefed_client::{Admin, ClientOptions, OperatorHistory};
use moefed_platform::FileSystem;
use moefed_protocol::NodeId;
use moefed_protocol::api::RoundInfo;
use moefed_protocol::config::ConnectionConfig;
use moefed_test_cluster::{
    ClusterOptions, OPERATOR, build_admin_config, build_connection_config, build_node_config, format_host,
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

fn assert_member_rejects_former_majority(old_ledger: OldLedger) {
    run_with_cluster(ClusterOptions { node_count: 6, ..Default::default() }, async |cluster| {
        let partition_nodes = |first_indexes: &[u32], second_indexes: &[u32]| {
            cluster.network.heal_partitions();
            for (first, second) in
                first_indexes.iter().flat_map(|it| second_indexes.iter().map(move |other| (it, other)))
            {
                cluster.network.partition_hosts(&format_host(first), &format_host(second));
            }
        };
        let members = cluster.options.list_node_specs().split_off(3);
        let start_member = async |index| cluster.start_configured_node(index, members.clone(), None).await;
        let read_version = async || {
            let round = cluster.get_node(3).call_json::<RoundInfo>(OPERATOR, "GET /v1/round", ()).await;
            round.ok().map(|round| round.version)
        };
        let (_, backup) = create_backup(&cluster).await;
        partition_nodes(&[0, 1, 2], &[3, 4, 5]);
        (0..3).for_each(|index| cluster.network.partition_hosts(OPERATOR, &format_host(index)));
        cluster.cut_power(3..6);
        let old_disk = cluster.disks[3].take_snapshot();
        for index in 3..6 {
            cluster.disks[index as usize].wipe();
            start_member(index).await;
        }
        let addresses = members.iter().map(|node| node.api_address.clone()).collect();
        let config = build_admin_config(ConnectionConfig { addresses, ..build_connection_config(0) });
        let admin = Admin::open(config, ClientOptions::default(), cluster.network.create_transport(OPERATOR)).unwrap();
        let (restore, damage) =
            admin.plan_restore(&backup, members.clone(), &OperatorHistory::default()).await.unwrap();
        let restored_version = admin.begin_restore(&restore, &damage).await.unwrap();
        admin.complete_restore(&backup, &damage).await.unwrap();

        cluster.crash_node(3);
        cluster.disks[3].restore_snapshot(&old_disk);
        start_member(3).await;
        cluster.get_node(3).process.wait_for_exit().await;
        let path = build_node_config(NodeId(3), members.clone()).data_directory.join("rejected-incarnations");
        if old_ledger == OldLedger::OfThirdIncarnation {
            cluster.disks[3].write_file_atomically(&path, &moefed_record::encode_message(&vec![1u64])).unwrap();
        }
        if old_ledger == OldLedger::MovedBack {
            let rejected_incarnations = cluster.disks[3].read_file(&path).unwrap();
            cluster.disks[3].restore_snapshot(&old_disk);
            cluster.disks[3].write_file_atomically(&path, &rejected_incarnations).unwrap();
            start_member(3).await;
            cluster.get_node(3).process.wait_for_exit().await;
        }
        // Messages in transit would otherwise arrive when the partition changes.
        sleep(Duration::from_secs(10)).await;
        partition_nodes(&[0, 1, 2, 3], &[4, 5]);
        for _ in 0..2 {
            cluster.cut_power([3]);
            start_member(3).await;
            sleep(Duration::from_secs(10)).await;
            assert_eq!(read_version().await, None, "P4: restored_version = {restored_version}");
        }
        partition_nodes(&[0, 1, 2], &[4, 5]);
        if old_ledger == OldLedger::OfThirdIncarnation {
            // It has joined the former majority, so the next notice restarts it again.
            cluster.get_node(3).process.wait_for_exit().await;
            start_member(3).await;
        }
        wait_until_ready(&admin).await;
        assert_eq!(read_version().await, Some(restored_version));
    });
}
