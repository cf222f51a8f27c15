//! Seeded damage to the log segments, the snapshot and the archive records of a node that has no peer to repair it.

use std::collections::BTreeMap;
use std::time::Duration;

use moefed_fuzzing::{assert_both_outcomes, iterate_mutators};
use moefed_platform::simulation::{Simulation, run_simulation};
use tokio::time::sleep;

use crate::storage::{edit_file, has_second_generation, list_files};
use crate::workload::{Cluster, create_archive_value, wait_until};

/// Returns a stopped node with a snapshot, several log segments and archive records, and the values that it holds.
async fn create_stopped_node(simulation: Simulation) -> (Cluster, BTreeMap<u64, u64>) {
    let cluster = Cluster::new(simulation, 1).create(1).await;
    cluster.add_values(0, 65).await;
    sleep(Duration::from_secs(1)).await;
    let indexes = read_indexes(&cluster).await;
    cluster.crash_node(0);
    (cluster, indexes)
}

async fn read_indexes(cluster: &Cluster) -> BTreeMap<u64, u64> {
    wait_until("the node leads", || cluster.get_status(0).is_leader).await;
    let read = cluster.call_node(0, |node| async move {
        node.wait_for_read_barrier().await.unwrap();
        node.read(|list, _| list.indexes.clone())
    });
    read.await.unwrap()
}

#[test]
fn mutated_log_or_snapshot_is_corruption_or_a_torn_tail() {
    run_simulation(0, async |simulation| {
        let (cluster, expected) = create_stopped_node(simulation).await;
        let (image, files) = (cluster.disks[0].take_snapshot(), list_files(&cluster, 0, "raft-0"));
        let [_, .., last_segment, _snapshot] = files.as_slice() else { panic!("{files:?}") };
        let mut outcomes = Vec::new();
        for mut mutator in iterate_mutators(500) {
            let path = &files[mutator.choose_index(files.len())];
            edit_file(&cluster, 0, path, |contents| *contents = mutator.mutate_bytes(contents));
            cluster.start_node(0).await;
            let is_accepted = !has_second_generation(&cluster, 0);
            if is_accepted {
                // A lost end of the last segment cannot be told from a power loss. Peers restore it, as after a rollback.
                let actual = read_indexes(&cluster).await;
                let min_length = if path == last_segment { actual.len() } else { expected.len() };
                assert!(actual.iter().eq(expected.iter().take(min_length)), "{path:?}: {actual:?}");
            }
            outcomes.push(is_accepted);
            cluster.crash_node(0);
            cluster.disks[0].restore_snapshot(&image);
        }
        assert_both_outcomes(outcomes);
    });
}

#[test]
fn mutated_archive_record_is_an_error_and_never_absent_or_wrong() {
    run_simulation(0, async |simulation| {
        let (cluster, expected) = create_stopped_node(simulation).await;
        let (image, files) = (cluster.disks[0].take_snapshot(), list_files(&cluster, 0, "archive"));
        for mut mutator in iterate_mutators(200) {
            let (path, mut is_changed) = (&files[mutator.choose_index(files.len())], false);
            edit_file(&cluster, 0, path, |contents| {
                let mutant = mutator.mutate_bytes(contents);
                is_changed = mutant != *contents;
                *contents = mutant;
            });
            cluster.start_node(0).await;
            assert_eq!(read_indexes(&cluster).await, expected);
            let mut error_count = 0;
            for value in cluster.list_archived_values() {
                match cluster.read_archive(0, value).await {
                    Ok(record) => assert_eq!(record, Some(create_archive_value(value))),
                    Err(_) => error_count += 1,
                }
            }
            assert_eq!(error_count, usize::from(is_changed));
            cluster.crash_node(0);
            cluster.disks[0].restore_snapshot(&image);
        }
    });
}
