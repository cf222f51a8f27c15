use std::path::{Path, PathBuf};
use std::time::Duration;

use moefed_consensus::{ConsensusConfig, ConsensusError};
use moefed_platform::FileSystem;
use moefed_platform::simulation::ProcessExit;
use moefed_record::encode_record;
use tokio::time::sleep;

use crate::run_seeds;
use crate::workload::{Cluster, Command, DIRECTORY, LATER_FORMAT_VALUE, create_archive_value, wait_until};

pub fn list_files(cluster: &Cluster, node_id: usize, subdirectory: &str) -> Vec<PathBuf> {
    let directory = Path::new(DIRECTORY).join(subdirectory);
    cluster.disks[node_id].list_directory(&directory).unwrap().iter().map(|name| directory.join(name)).collect()
}

pub fn edit_file(cluster: &Cluster, node_id: usize, path: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut contents = cluster.disks[node_id].read_file(path).unwrap();
    edit(&mut contents);
    cluster.disks[node_id].write_file_atomically(path, &contents).unwrap();
}

pub fn has_second_generation(cluster: &Cluster, node_id: usize) -> bool {
    list_files(cluster, node_id, "").iter().any(|path| path.ends_with("raft-1"))
}

#[test]
fn the_log_levels_off() {
    run_seeds(1, async |simulation| {
        let mut cluster = Cluster::new(simulation, 3).create(3).await;
        cluster.padding_bytes = 2000;
        cluster.add_values(0, 1500).await;
        sleep(Duration::from_secs(2)).await;
        for node_id in 0..3 {
            let files = list_files(&cluster, node_id, "raft-0");
            let file_bytes: usize =
                files.iter().map(|path| cluster.disks[node_id].read_file(path).unwrap().len()).sum();
            assert!(file_bytes < 100 * cluster.padding_bytes, "{file_bytes}");
            assert!((1..file_bytes as u64).contains(&cluster.get_status(node_id).log_bytes));
        }
        cluster.cut_power(0..3);
        cluster.start_stopped_nodes().await;
        cluster.check_running_nodes().await;
    });
}

#[test]
fn a_node_that_is_sent_a_snapshot_of_a_later_format_stops_and_says_why() {
    run_seeds(1, async |simulation| {
        let cluster = Cluster::new(simulation, 3).create(3).await;
        cluster.crash_node(2);
        let command = Command::Add { value: LATER_FORMAT_VALUE, padding: Default::default() };
        cluster.add_values(0, 1).await;
        cluster.call_node(0, |node| async move { node.propose(command).await }).await.unwrap().unwrap();
        cluster.add_values(0, 200).await;
        cluster.start_node(2).await;
        let process = cluster.get_running_node(2).unwrap().process;
        wait_until("the node to stop", || !process.is_alive()).await;
        let exit = process.wait_for_exit().await;
        assert!(matches!(&exit, ProcessExit::Aborted(reason) if reason.contains("upgrade moefed")), "{exit:?}");
    });
}

#[test]
fn a_single_node_keeps_what_it_acknowledged_through_power_loss_at_any_step() {
    run_seeds(3, async |simulation| {
        let cluster = Cluster::new(simulation, 1).create(1).await;
        for step_count in 0..150 {
            cluster.get_running_node(0).unwrap().process.crash_after_steps(Some(step_count));
            while cluster.try_add_value(0).await {}
            cluster.cut_power([0]);
            cluster.start_node(0).await;
            assert!(cluster.try_check_node(0).await);
        }
        cluster.check_running_nodes().await;
        assert!(!has_second_generation(&cluster, 0), "a torn write was taken for corruption");
    });
}

#[test]
fn the_log_is_not_purged_ahead_of_a_backlog_of_archive_records() {
    run_seeds(3, async |simulation| {
        let cluster = Cluster::new(simulation, 1).create(1).await;
        cluster.get_running_node(0).unwrap().process.set_max_blocking_delay(Duration::from_millis(200));
        futures::future::join_all((0..500).map(|_| cluster.add_values(0, 6))).await;
        cluster.cut_power([0]);
        cluster.start_node(0).await;
        cluster.check_running_nodes().await;
    });
}

#[test]
fn damage_before_the_last_frame_or_a_missing_file_is_corruption() {
    run_seeds(1, async |simulation| {
        for damage_index in 0..5 {
            let cluster = Cluster::new(simulation.clone(), 3).create(3).await;
            cluster.add_values(0, 105).await;
            sleep(Duration::from_secs(1)).await;
            cluster.crash_node(2);
            let files = list_files(&cluster, 2, "raft-0");
            let [.., earlier_segment, last_segment, snapshot] = files.as_slice() else { panic!("{files:?}") };
            match damage_index {
                0 => edit_file(&cluster, 2, last_segment, |contents| {
                    // A corrupt length must not hide the frames after it.
                    contents.extend(contents.clone());
                    contents[0] ^= 1;
                }),
                1 => edit_file(&cluster, 2, earlier_segment, |contents| *contents.last_mut().unwrap() ^= 1),
                2 => edit_file(&cluster, 2, snapshot, |contents| contents[40] ^= 1),
                3 => cluster.disks[2].remove_file(snapshot).unwrap(),
                _ => cluster.disks[2].remove_file(earlier_segment).unwrap(),
            }
            cluster.start_node(2).await;
            assert!(has_second_generation(&cluster, 2), "damage {damage_index}");
            cluster.check_running_nodes().await;
            cluster.cut_power(0..3);
        }
    });
}

#[test]
fn an_unsupported_format_or_another_identity_is_an_error_and_changes_nothing() {
    run_seeds(1, async |simulation| {
        let cluster = Cluster::new(simulation, 1).create(1).await;
        cluster.add_values(0, 60).await;
        sleep(Duration::from_secs(1)).await;
        let result = cluster.try_start_node(0, cluster.build_config(0)).await;
        assert!(matches!(result, Err(ConsensusError::Io { path, .. }) if path.ends_with("lock")));
        cluster.crash_node(0);
        let (image, record) = (cluster.disks[0].take_snapshot(), encode_record(2, "a later format"));
        let length = record.len() as u32;
        let frame = [&length.to_le_bytes()[..], &(!length).to_le_bytes(), &record].concat();
        let files = list_files(&cluster, 0, "raft-0");
        for (path, contents) in [(&files[0], frame), (files.last().unwrap(), record)] {
            cluster.disks[0].write_file_atomically(path, &contents).unwrap();
            let error = cluster.try_start_node(0, cluster.build_config(0)).await.unwrap_err();
            assert!(error.to_string().contains("format version 2"), "{error}");
            assert!(!has_second_generation(&cluster, 0));
            cluster.disks[0].restore_snapshot(&image);
        }
        let other_cluster = ConsensusConfig { cluster_id: "other".into(), ..cluster.build_config(0) };
        for config in [other_cluster, cluster.build_config(7)] {
            let error = cluster.try_start_node(0, config).await.unwrap_err();
            assert!(error.to_string().contains("belongs to node 0 of cluster test"), "{error}");
        }
        cluster.start_node(0).await;
        cluster.check_running_nodes().await;
    });
}

#[test]
fn an_fsync_error_stops_the_process() {
    run_seeds(10, async |simulation| {
        let cluster = Cluster::new(simulation.clone(), 3).create(3).await;
        let node_id = simulation.choose_index(3);
        let process = cluster.get_running_node(node_id).unwrap().process;
        cluster.disks[node_id].set_next_sync_failing(true);
        cluster.add_values((node_id + 1) % 3, 5).await;
        assert!(matches!(process.get_exit(), Some(ProcessExit::Aborted(reason)) if reason.contains("cannot write")));
        cluster.start_node(node_id).await;
        cluster.check_running_nodes().await;
    });
}

#[test]
fn full_disks_cost_only_time() {
    run_seeds(10, async |simulation| {
        let cluster = Cluster::new(simulation.clone(), 3).create(3).await;
        let fill_disk = |node_id: usize| {
            let disk = &cluster.disks[node_id];
            disk.set_capacity_bytes(Some(disk.count_used_bytes() + simulation.choose_index(100) as u64));
        };
        let leader_id = cluster.get_leader();
        fill_disk(leader_id);
        cluster.add_values(0, 60).await;
        (0..3).for_each(fill_disk);
        while cluster.try_add_value(0).await {}
        assert!(cluster.try_check_node(leader_id).await);
        cluster.disks.iter().for_each(|disk| disk.set_capacity_bytes(None));
        assert_eq!(cluster.list_running_nodes().len(), 3);
        cluster.check_running_nodes().await;
        cluster.cut_power(0..3);
        cluster.start_stopped_nodes().await;
        cluster.check_running_nodes().await;
        assert!((0..3).all(|node_id| !has_second_generation(&cluster, node_id)));
    });
}

#[test]
fn a_leader_with_a_full_disk_hands_over_instead_of_buffering_without_limit() {
    run_seeds(1, async |simulation| {
        let mut cluster = Cluster::new(simulation, 3).create(3).await;
        cluster.padding_bytes = 4 << 20;
        let leader_id = cluster.get_leader();
        cluster.disks[leader_id].set_capacity_bytes(Some(0));
        cluster.add_values((leader_id + 1) % 3, 20).await;
        assert_ne!(cluster.get_status((leader_id + 1) % 3).leader, Some(leader_id as u32));
    });
}

#[test]
fn an_emptied_node_receives_an_archive_of_several_pages() {
    run_seeds(1, async |simulation| {
        let cluster = Cluster::new(simulation, 3).create(3).await;
        futures::future::join_all((0..50).map(|_| cluster.add_values(0, 60))).await;
        cluster.crash_node(2);
        cluster.disks[2].wipe();
        cluster.start_node(2).await;
        cluster.wait_for_settled_roles().await;
        assert!(cluster.try_check_node(2).await);
        cluster.isolate_node(2);
        for value in cluster.list_archived_values() {
            assert_eq!(cluster.read_archive(2, value).await.unwrap(), Some(create_archive_value(value)));
        }
        assert_eq!(cluster.read_archive(2, 1).await.unwrap(), None);
    });
}

#[test]
fn a_corrupt_archive_record_is_fetched_again_and_never_reads_as_absent() {
    run_seeds(3, async |simulation| {
        let cluster = Cluster::new(simulation, 3).create(3).await;
        cluster.add_values(0, 60).await;
        sleep(Duration::from_secs(1)).await;
        let (paths, values) = (list_files(&cluster, 2, "archive"), cluster.list_archived_values());
        let read_files = || paths.iter().map(|path| cluster.disks[2].read_file(path).ok()).collect::<Vec<_>>();
        let intact_files = read_files();
        let corrupt_files = || paths.iter().for_each(|path| edit_file(&cluster, 2, path, |contents| contents[50] ^= 1));
        corrupt_files();
        wait_until("the scrub has repaired the files", || read_files() == intact_files).await;
        corrupt_files();
        assert_eq!(cluster.read_archive(2, values[0]).await.unwrap(), Some(create_archive_value(values[0])));
        cluster.isolate_node(2);
        assert!(cluster.read_archive(2, values[1]).await.unwrap_err().is_retryable());
        assert!(cluster.get_status(2).missing_archive_record_count > 0);
        cluster.network.heal_partitions();
        cluster.check_running_nodes().await;
    });
}

#[test]
fn voters_restart_in_turn_beside_a_voter_with_a_full_disk() {
    run_seeds(100, async |simulation| {
        let cluster = Cluster::new(simulation.clone(), 3).create(3).await;
        let choose_below = |limit: u64| simulation.generate_random_u64() % limit;
        let full_id = choose_below(3) as usize;
        cluster.disks[full_id].set_capacity_bytes(Some(0));
        for offset in [1, 2, 1, 2] {
            let delay = Duration::from_millis(choose_below(1500));
            let add_values = async {
                loop {
                    cluster.try_add_value((full_id + offset) % 3).await;
                    sleep(Duration::from_millis(1)).await;
                }
            };
            let _ = tokio::time::timeout(delay, add_values).await;
            cluster.start_node((full_id + offset) % 3).await;
        }
        sleep(Duration::from_secs(10)).await;
        assert!(cluster.try_add_value((full_id + 1) % 3).await);
        cluster.disks[full_id].set_capacity_bytes(None);
        cluster.check_running_nodes().await;
    });
}
