//! Acknowledged submissions survive the loss of processes and disks.

use std::fs;
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Command;

use crate::support::{Moefed, TestCluster, wait_until};

#[test]
fn round_survives_the_kill_of_a_shard_leader_of_the_ledger_leader_and_of_all_nodes() {
    let mut cluster = TestCluster::start();
    for pointer in ["/experts/0/stripes/0/leader", "/ledger_leader"] {
        cluster.submit_accepted("site-000", &[(0, 5), (9, 2)]);
        let name = cluster.run_admin_command("status").pointer(pointer).unwrap().as_str().unwrap().to_owned();
        cluster.nodes.kill_node(&name).unwrap();
        cluster.submit_accepted("site-001", &[(0, 8)]);
        cluster.close_round();
        cluster.nodes.start_node(&name).unwrap();
        cluster.wait_until_ready();
    }
    cluster.submit_accepted("site-000", &[(0, 5), (4, 1)]);
    cluster.nodes.stop().unwrap();
    cluster.build_admin_command("status --timeout 500ms").expect_json(4);
    for name in cluster.nodes.list_node_names() {
        cluster.nodes.start_node(&name).unwrap();
    }
    cluster.submit_accepted("site-001", &[(0, 8)]);
    cluster.close_round();
    cluster.sync_site("site-007");
}

#[test]
fn round_survives_every_node_in_turn_returning_with_an_empty_or_old_disk() {
    let mut cluster = TestCluster::start();
    let names = cluster.nodes.list_node_names();
    cluster.nodes.stop().unwrap();
    for name in &names {
        let mut copy = Command::new("cp");
        copy.arg("-R").arg(cluster.nodes.get_node_data_directory(name)).arg(cluster.get_path(name));
        assert!(copy.status().unwrap().success());
        cluster.nodes.start_node(name).unwrap();
    }
    cluster.wait_until_ready();
    cluster.submit_accepted("site-000", &[(0, 1), (5, 2), (10, 3)]);
    cluster.close_round();
    for (index, name) in names.iter().enumerate() {
        cluster.submit_accepted(&format!("site-00{index}"), &[(0, 4), (5, 5), (index as u32 + 11, 6)]);
        cluster.nodes.kill_node(name).unwrap();
        let data_directory = cluster.nodes.get_node_data_directory(name);
        fs::remove_dir_all(&data_directory).unwrap();
        if index % 2 == 1 {
            fs::rename(cluster.get_path(name), data_directory).unwrap();
        }
        cluster.nodes.start_node(name).unwrap();
        cluster.wait_until_ready();
    }
    cluster.close_round();
}

#[test]
fn operator_resumes_on_a_majority_when_a_voter_does_not_return() {
    let mut cluster = TestCluster::start();
    cluster.submit_accepted("site-000", &[(1, 1), (2, 2)]);
    let config = std::fs::read_to_string(cluster.directory.path().join("nodes/node-0/node.toml")).unwrap();
    let cluster_id = config.lines().find(|line| line.starts_with("cluster_id")).unwrap().split('"').nth(1).unwrap();
    cluster.nodes.stop().unwrap();
    // A power loss also removes the boot records.
    let directories = std::fs::read_dir("/dev/shm").unwrap().flatten();
    let directories = directories.filter(|entry| entry.file_name().to_string_lossy().starts_with("moefed-"));
    for entry in directories.flat_map(|entry| std::fs::read_dir(entry.path())).flatten().flatten() {
        if entry.file_name().to_string_lossy().contains(cluster_id) {
            std::fs::remove_file(entry.path()).unwrap();
        }
    }
    for name in ["node-0", "node-1", "node-2"] {
        cluster.nodes.start_node(name).unwrap();
    }
    wait_until("status to name the missing voters", || {
        let status = cluster.run_admin_command("status");
        let names_remedy = |problem: &serde_json::Value| {
            ["node-3", "node-4", "moefed cluster resume"].iter().all(|text| problem.as_str().unwrap().contains(text))
        };
        status["ledger_leader"].is_null() && status["problems"].as_array().unwrap().iter().any(names_remedy)
    });
    cluster.build_admin_command("cluster resume").expect_error(2, "--no-disk-was-restored");
    cluster.run_admin_command("cluster resume --no-disk-was-restored");
    wait_until("a ledger leader", || cluster.run_admin_command("status")["ledger_leader"].is_string());
    cluster.nodes.start_node("node-3").unwrap();
    cluster.submit_accepted("site-001", &[(1, 3)]);
    cluster.close_round();
}

#[test]
fn nodes_publish_rounds_and_exit_although_their_log_fails_or_blocks() {
    let mut cluster = TestCluster::start();
    cluster.nodes.stop().unwrap();
    let (_reader, mut full_socket) = UnixStream::pair().unwrap();
    full_socket.set_nonblocking(true).unwrap();
    while full_socket.write(b"\n").is_ok() {}
    full_socket.set_nonblocking(false).unwrap();
    let (_, closed_pipe) = std::io::pipe().unwrap();
    for log in [OwnedFd::from(closed_pipe), full_socket.into()] {
        let nodes = Vec::from_iter(cluster.nodes.list_node_names().iter().map(|name| {
            let mut node =
                Moefed::new("node").with_option("--config", cluster.get_path(&format!("nodes/{name}/node.toml")));
            node.0.stderr(log.try_clone().unwrap());
            node.spawn()
        }));
        cluster.wait_until_ready();
        cluster.submit_accepted("site-000", &[(0, 5)]);
        cluster.close_round();
        nodes.into_iter().for_each(|mut node| assert_eq!(node.terminate(), Some(0)));
        let mut failing_node = Moefed::new("node").with_option("--config", cluster.get_path("missing.toml"));
        let mut child = failing_node.0.stderr(log).spawn().unwrap();
        wait_until("a failed start to exit", || child.try_wait().unwrap().is_some());
        assert_eq!(child.wait().unwrap().code(), Some(2));
    }
}
