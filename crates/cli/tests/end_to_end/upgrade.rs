//! A rolling upgrade of the nodes under load, from `MOEFED_PREVIOUS_BINARY` to `MOEFED_UPGRADE_BINARY`. The binary under
//! test is the default of both, and runs every site and operator command.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};

use moefed_provision::NodeProcess;

use crate::support::{BINARY, EXPERT_COUNT, Moefed, TestCluster, wait_until};

const SITE_COUNT: u32 = 4;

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
}

#[test]
fn every_round_is_exact_while_each_node_in_turn_restarts_with_the_new_binary() {
    let [old_binary, new_binary] = ["MOEFED_PREVIOUS_BINARY", "MOEFED_UPGRADE_BINARY"]
        .map(|variable| PathBuf::from(std::env::var_os(variable).unwrap_or(BINARY.into())));
    let mut cluster = TestCluster::start_with(|options| options.binary = old_binary.clone());
    let admin_config_path = cluster.nodes.get_admin_config_path();
    let names = cluster.nodes.list_node_names();
    let directories: Vec<_> = names.iter().map(|name| cluster.get_path(&format!("nodes/{name}"))).collect();
    // The upgrading thread must own the processes, because the other thread borrows `cluster` mutably.
    cluster.nodes.stop().unwrap();
    let mut nodes: Vec<_> = directories.iter().map(|path| NodeProcess::new(old_binary.clone(), path.clone())).collect();
    nodes.iter().for_each(|node| node.start().unwrap());
    cluster.wait_until_ready();

    let verified_version = AtomicU64::new(0);
    let upgrade_nodes = || {
        for (node, directory) in nodes.iter_mut().zip(directories) {
            node.terminate().unwrap();
            wait_until("the node to exit", || node.reap().inspect(|status| assert!(status.success())).is_some());
            let version = verified_version.load(Ordering::Relaxed);
            wait_until("a round to end without the node", || verified_version.load(Ordering::Relaxed) > version);
            *node = NodeProcess::new(new_binary.clone(), directory);
            node.start().unwrap();
            wait_until("every node to be ready", || {
                let status = Moefed::new("status").with_option("--config", &admin_config_path).expect_json(0);
                status["nodes"].as_array().unwrap().iter().all(|node| node["ready"] == true)
            });
        }
    };
    std::thread::scope(|scope| {
        let upgrade = scope.spawn(upgrade_nodes);
        while !upgrade.is_finished() {
            run_round(&mut cluster);
            verified_version.store(cluster.get_version(), Ordering::Relaxed);
        }
    });
    run_round(&mut cluster);
    cluster.sync_site("site-007");
}
