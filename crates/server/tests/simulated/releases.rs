//! What keeps different releases from giving different answers: the state digest, and what each client is sent.

use std::path::Path;
use std::time::Duration;

use futures::future::join_all;
use moefed_client::ClientError;
use moefed_platform::FileSystem;
use moefed_protocol::admin::AdminAction;
use moefed_protocol::{ErrorCode, NodeId, Settings, Version};
use moefed_server::Node;
use moefed_test_cluster::{ClusterOptions, build_node_config, run_with_cluster};
use serde_json::{Value, json};

use crate::requests::{RawSubmission, assert_error};

/// Changes `retained_rounds` from 2 to 3 and corrects the checksum, as if the node had misapplied an entry.
fn alter_snapshot(disk: &dyn FileSystem, path: &Path) {
    let (mut record, field) = (disk.read_file(path).unwrap(), b"retained_rounds\x02");
    let offset = record.windows(field.len()).position(|window| window == field).unwrap();
    record[offset + field.len() - 1] = 3;
    let checksum = moefed_protocol::Hash::compute(&record[32..]);
    record[..32].copy_from_slice(&checksum.0);
    disk.write_file_atomically(path, &record).unwrap();
}

#[test]
fn diverged_node_stops_raises_the_alarm_and_starts_only_without_its_ledger() {
    let mut options = ClusterOptions { node_count: 3, ..ClusterOptions::default() };
    options.tuning.consensus.snapshot_entry_count = 4;
    run_with_cluster(options, async |cluster| {
        cluster.run_round().await;
        tokio::time::sleep(Duration::from_secs(3)).await;
        let (node, config) = (cluster.get_node(1), build_node_config(NodeId(1), cluster.options.list_node_specs()));
        let ledger_directory = config.data_directory.join("ledger");
        node.process.crash();
        alter_snapshot(&*node.disk, &ledger_directory.join("raft-0/snapshot"));
        cluster.start_node(1).await;
        cluster.run_round().await;
        assert!(format!("{:?}", cluster.get_node(1).process.wait_for_exit().await).contains("ledger diverged"));
        cluster.wait_for_problem("The ledger of node-1 has diverged").await;
        let metrics = cluster.get_node(0).call("operator", "GET /metrics", ()).await.unwrap();
        assert!(String::from_utf8_lossy(&metrics).contains("moefed_diverged_nodes 1"));
        let restart = Node::start(config, node.disk.clone(), cluster.network.create_transport("node-1"));
        let error = cluster.simulation.start_process("node-1").run(restart).await.unwrap().err().unwrap();
        assert!(error.to_string().contains("ledger diverged"), "{error}");
        cluster.run_round().await;

        node.disk.remove_directory(&ledger_directory).unwrap();
        cluster.start_node(1).await;
        cluster.wait_for_status("node-1 to be ready", |status| status.nodes[1].ready).await;
        cluster.run_round().await;
        cluster.wait_until_ready().await;
    });
}

/// Known issue N21. The nodes compare digests only after a close, a publication or an action.
#[test]
#[should_panic(expected = "the diverged node answered with retained_rounds 3")]
fn diverged_node_does_not_answer_before_the_next_digest() {
    let mut options = ClusterOptions { node_count: 3, ..ClusterOptions::default() };
    options.tuning.consensus.snapshot_entry_count = 4;
    run_with_cluster(options, async |cluster| {
        cluster.run_round().await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        // The log that follows a later snapshot has no entry with a digest.
        let snapshot_path = Path::new("/data/ledger/raft-0/snapshot");
        let read_snapshot = || cluster.disks[1].read_file(snapshot_path).ok();
        let (previous_snapshot, mut site_indexes) = (read_snapshot(), 0..cluster.options.sites.len());
        while read_snapshot() == previous_snapshot {
            let site_index = site_indexes.next().expect("node-1 has written no further snapshot");
            RawSubmission::new(&cluster, site_index, 1, &[0]).submit(&cluster.get_node(0)).await.unwrap();
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        cluster.crash_node(1);
        alter_snapshot(&*cluster.disks[1], snapshot_path);
        cluster.start_node(1).await;
        tokio::time::sleep(Duration::from_secs(5)).await;
        let node = cluster.get_node(1);
        if node.process.is_alive()
            && let Ok(round) = node.call_json::<Value>("operator", "GET /v1/round", ()).await
        {
            let retained_rounds = &round["settings"]["retained_rounds"];
            assert_eq!(retained_rounds, 2, "the diverged node answered with retained_rounds {retained_rounds}");
        }
    });
}

#[test]
fn client_without_a_feature_level_gets_only_the_settings_of_level_1_and_cannot_reset_the_others() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let settings = Settings { outlier_rms_factor: Some(50.0), ..cluster.options.settings.clone() };
        cluster.execute_action(AdminAction::UpdateSettings { settings: settings.clone() }).await;
        let mut level_1_settings = json!({
            "round_duration": "1day", "policy": {"gate_weighting": "per_row", "site_token_cap": null}, "max_staleness": 1,
            "retained_rounds": 2, "max_token_count": u32::MAX, "max_abs_delta": 1024.0, "replace_node_after": "5m",
        });
        let node = cluster.get_node(0);
        for (path, pointer) in [("round", ""), ("versions/latest", "/round"), ("status", ""), ("actions", "/0/action")]
        {
            let body: Value = node.call_json("operator", &format!("GET /v1/{path}"), ()).await.unwrap();
            assert_eq!(body.pointer(pointer).unwrap()["settings"], level_1_settings, "{path}");
        }
        let update_settings = async |settings: &Value| {
            let request = json!({"request_id": 1, "action": {"action": "update_settings", "settings": settings}});
            node.call("operator", "POST /v1/actions", request.to_string()).await
        };
        level_1_settings["max_staleness"] = json!(3);
        update_settings(&level_1_settings).await.unwrap();
        assert_eq!(cluster.admin.get_round().await.unwrap().settings, Settings { max_staleness: 3, ..settings });

        level_1_settings["policy"]["momentum"] = json!(0.9);
        assert_eq!(serde_json::from_value::<Settings>(level_1_settings.clone()).unwrap().max_staleness, 3);
        assert_error(update_settings(&level_1_settings).await, ErrorCode::InvalidInput, "policy.momentum");
    });
}

#[test]
fn concurrent_changes_of_the_settings_all_take_effect() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let increment = |settings: Settings| {
            Ok::<_, ClientError>(Settings { retained_rounds: settings.retained_rounds + 1, ..settings })
        };
        for result in join_all((0..8).map(|_| cluster.admin.update_settings(increment))).await {
            result.unwrap();
        }
        assert_eq!(cluster.admin.get_round().await.unwrap().settings.retained_rounds, 2 + 8);
    });
}

#[test]
fn chunk_in_an_unknown_encoding_gets_a_retryable_error() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let mut submission = RawSubmission::new(&cluster, 0, 0, &[3]);
        let mut chunk = submission.chunks[1].to_vec();
        chunk[1] = 200;
        submission.set_chunk(1, chunk.into());
        assert_error(submission.submit(&cluster.get_node(0)).await, ErrorCode::Unavailable, "unknown method 200");
        assert_eq!(cluster.run_round().await[0].round, Some(Version(1)));
    });
}

#[test]
fn finish_ends_the_wait_of_a_client_that_does_not_know_final_versions() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let (node, token) = (cluster.get_node(0), "site-0");
        let poll = |min_version| format!("GET /v1/round?min_version={min_version}&wait_ms=60000");
        let (endpoint, started_at) = (poll(1), tokio::time::Instant::now());
        let (reply, version) = tokio::join!(node.call(token, &endpoint, ""), cluster.admin.finish_study());
        assert_eq!((reply.unwrap_err().code, version.unwrap()), (ErrorCode::Conflict, Version(0)));
        assert!(started_at.elapsed() < Duration::from_secs(60), "the finish did not wake the long poll");
        node.call(token, &poll(0), "").await.unwrap();
    });
}
