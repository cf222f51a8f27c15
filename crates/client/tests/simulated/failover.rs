//! The link stays busy, a failed node costs little, and a slow link is not taken for a failure.

use std::time::Duration;

use moefed_client::SubmissionInput;
use moefed_protocol::admin::AdminAction;
use moefed_protocol::{ApiError, Encoding, ErrorCode, Version};
use moefed_test_cluster::{Fault, TestCluster, TestSite};
use tokio::time::{Instant, sleep};

use crate::workload::{EXPERT_COUNT, NODE_COUNT, STRIPES_PER_EXPERT, create_input, publish_round, run_with_cluster};

pub const CHUNK_COUNT: usize = EXPERT_COUNT as usize * STRIPES_PER_EXPERT + 1;

/// Submits every expert while `fault` runs, and returns the simulated seconds beyond the link time.
pub async fn measure_overhead(
    cluster: &TestCluster,
    site: &TestSite,
    uplink_mbps: f64,
    round_trip_ms: u64,
    fault: impl Future<Output = ()>,
) -> f64 {
    let client = site.open().await;
    client.sync(None).await.unwrap();
    site.link.set_shape(uplink_mbps, round_trip_ms);
    let prepared = client.prepare(create_input(0, 0..EXPERT_COUNT, 1)).await.unwrap();
    let link_seconds = prepared.get_encoded_bytes() as f64 / (uplink_mbps * 125e3);
    let started_at = Instant::now();
    let upload = async { (client.upload_and_commit(prepared).await.unwrap(), started_at.elapsed()) };
    let ((receipt, elapsed), ()) = tokio::join!(upload, fault);
    cluster.close_and_verify_round(&[receipt]).await;
    elapsed.as_secs_f64() - link_seconds
}

#[test]
fn upload_costs_two_round_trips_and_no_resent_chunk_on_any_link() {
    for (uplink_mbps, round_trip_ms) in [(0.2, 30), (0.5, 300), (20.0, 30), (20.0, 300)] {
        run_with_cluster(async |cluster| {
            let north = cluster.create_site("north");
            let overhead = measure_overhead(&cluster, &north, uplink_mbps, round_trip_ms, async {}).await;
            assert!(
                overhead < 0.1 + 2.0 * round_trip_ms as f64 / 1e3,
                "{overhead} s at {uplink_mbps} Mbps, {round_trip_ms} ms"
            );
            assert_eq!(north.link.take_request_count("PUT"), CHUNK_COUNT);
        });
    }
}

#[test]
fn small_chunks_share_requests_and_survive_the_loss_of_any_node() {
    for crashed_index in (0..NODE_COUNT as u32).map(Some).chain([None]) {
        run_with_cluster(async |cluster| {
            let north = cluster.create_site("north");
            let site = north.open().await;
            site.sync(None).await.unwrap();
            crashed_index.inspect(|index| cluster.get_node(*index).process.crash());
            let input = SubmissionInput { encoding: Encoding::Quantized, ..create_input(0, 0..EXPERT_COUNT, 1) };
            let receipt = site.submit(input).await.unwrap();
            assert!(crashed_index.is_some() || north.link.take_request_count("PUT") == 2 * NODE_COUNT);
            cluster.close_and_verify_round(&[receipt]).await;
        });
    }
}

#[test]
fn any_node_paused_or_killed_during_an_upload_costs_less_than_the_target() {
    for (index, is_paused) in (0..NODE_COUNT).flat_map(|index| [(index, true), (index, false)]) {
        run_with_cluster(async |cluster| {
            let fault = async {
                sleep(Duration::from_millis(600)).await;
                if is_paused {
                    cluster.get_node(index as u32).process.pause()
                } else {
                    cluster.get_node(index as u32).process.crash()
                }
            };
            let overhead = measure_overhead(&cluster, &cluster.create_site("north"), 20.0, 30, fault).await;
            assert!(overhead < 2.5, "{overhead} s with node {index}, is_paused {is_paused}");
        });
    }
}

#[test]
fn node_that_falls_silent_at_any_moment_costs_an_upload_less_than_a_second() {
    for (index, delay_ms) in (0..NODE_COUNT).flat_map(|index| [0, 300, 600, 900].map(|delay_ms| (index, delay_ms))) {
        run_with_cluster(async |cluster| {
            let fault = async {
                sleep(Duration::from_millis(delay_ms)).await;
                cluster.network.partition_hosts("north", &format!("node-{index}"));
            };
            let overhead = measure_overhead(&cluster, &cluster.create_site("north"), 20.0, 30, fault).await;
            assert!(overhead < 1.0, "{overhead} s with node {index} after {delay_ms} ms");
        });
    }
}

/// Asserts that a sync is correct and takes less than a second, whichever node `inject_fault` is given.
pub fn check_sync_with_each_faulty_node(inject_fault: fn(&TestCluster, &str)) {
    for index in 0..NODE_COUNT {
        run_with_cluster(async |cluster| {
            let north = cluster.create_site("north");
            north.link.set_shape(20.0, 30);
            let site = north.open().await;
            site.get_layout().await.unwrap();
            inject_fault(&cluster, &format!("node-{index}"));
            let started_at = Instant::now();
            site.sync(None).await.unwrap();
            assert!(started_at.elapsed() < Duration::from_secs(1), "{:?} with node {index}", started_at.elapsed());
            cluster.verify_weights(&site, 0, None).await;
        });
    }
}

#[test]
fn silent_node_costs_a_sync_less_than_a_second() {
    check_sync_with_each_faulty_node(|cluster, node| cluster.network.partition_hosts("north", node));
}

#[test]
fn node_that_only_this_site_cannot_reach_is_left() {
    run_with_cluster(async |cluster| {
        let fault = async { cluster.network.block_route("north", "node-2") };
        let overhead = measure_overhead(&cluster, &cluster.create_site("north"), 20.0, 30, fault).await;
        assert!(overhead < 2.5, "{overhead} s");
    });
}

#[test]
fn several_silent_nodes_are_left_together_whichever_they_are() {
    for reachable_index in 0..NODE_COUNT {
        run_with_cluster(async |cluster| {
            let north = cluster.create_site("north");
            let reachable_host = format!("node-{reachable_index}:");
            north.link.set_shape(20.0, 300);
            north.link.set_faults(move |request| (!request.contains(&reachable_host)).then_some(Fault::Hang));
            let (site, started_at) = (north.open().await, Instant::now());
            site.get_round().await.unwrap();
            let elapsed = started_at.elapsed();
            assert!(elapsed < Duration::from_secs(4), "{elapsed:?} when only node {reachable_index} answers");
        });
    }
}

#[test]
fn request_returns_to_a_node_that_was_unreachable_while_all_others_answer_but_serve_nothing() {
    run_with_cluster(async |cluster| {
        let north = cluster.create_site("north");
        let site = north.open().await;
        let error = serde_json::to_string(&ApiError::new(ErrorCode::Unavailable, "no quorum")).unwrap();
        let reachable_at = Instant::now() + Duration::from_secs(5);
        north.link.set_faults(move |request| match request.contains("//node-2:") {
            true => (Instant::now() < reachable_at).then_some(Fault::Refuse),
            false => (!request.contains("/liveness")).then(|| Fault::Respond(503, error.clone())),
        });
        assert_eq!(site.get_round().await.unwrap().version, Version(0));
    });
}

#[test]
fn request_that_hangs_behind_a_single_address_is_hedged() {
    for pattern in ["POST https://node-0:1/v1/submissions", "PUT", "/commit"] {
        run_with_cluster(async |cluster| {
            let mut north = cluster.create_site("north");
            north.config.connection.addresses.truncate(1);
            north.config.connection.connect_to_nodes = false;
            north.link.set_single_fault(pattern, Fault::Hang);
            let overhead = measure_overhead(&cluster, &north, 20.0, 30, async {}).await;
            assert!(overhead < 2.5, "{overhead} s for {pattern}");
            assert!(north.link.take_requests().iter().all(|request| request.contains("//node-0:1/")));
        });
    }
}

#[test]
fn long_poll_on_a_paused_node_moves_to_another() {
    run_with_cluster(async |cluster| {
        let north = cluster.create_site("north");
        let site = north.open().await;
        let publish = async {
            sleep(Duration::from_millis(100)).await;
            let request = north.link.take_requests().pop().unwrap();
            let index = (0..NODE_COUNT).find(|index| request.contains(&format!("node-{index}:"))).unwrap();
            cluster.get_node(index as u32).process.pause();
            sleep(Duration::from_secs(2)).await;
            assert!(north.link.take_request_count("min_version=1") > 0);
            publish_round(&cluster, [0]).await;
        };
        assert_eq!(tokio::join!(site.wait_for_version(Version(1)), publish).0.unwrap().version, Version(1));
    });
}

#[test]
fn retry_hint_is_honoured_and_a_proxy_error_is_retried() {
    run_with_cluster(async |cluster| {
        let north = cluster.create_site("north");
        let site = north.open().await;
        let error = ApiError::new(ErrorCode::Overloaded, "busy").with_retry_after_ms(4000);
        north.link.set_single_fault("/v1/round", Fault::Respond(429, serde_json::to_string(&error).unwrap()));
        let started_at = Instant::now();
        site.get_round().await.unwrap();
        assert!((4.0..6.1).contains(&started_at.elapsed().as_secs_f64()));
        north.link.set_single_fault("/v1/round", Fault::Respond(502, "<html>Bad Gateway</html>".into()));
        site.get_round().await.unwrap();
        assert_eq!(north.link.take_request_count("/v1/round"), 4);
    });
}

#[test]
fn timeout_limits_the_time_without_progress_and_names_the_cause() {
    run_with_cluster(async |cluster| {
        let mut north = cluster.create_site("north");
        north.options.timeout = Duration::from_secs(3);
        north.link.set_shape(0.5, 30);
        let (site, started_at) = (north.open().await, Instant::now());
        site.submit(create_input(0, 0..EXPERT_COUNT, 1)).await.unwrap();
        assert!(started_at.elapsed() > 10 * north.options.timeout);
        north.link.set_faults(|_| Some(Fault::Refuse));
        let error = site.get_round().await.unwrap_err();
        assert!(matches!(error, moefed_client::ClientError::Unavailable { .. }));
        assert!(error.to_string().contains("no progress for 3s: TCP connection failed: the link is down"), "{error}");
    });
}

#[test]
fn status_shows_the_majority_when_the_first_node_asked_is_cut_off() {
    for index in 0..NODE_COUNT {
        run_with_cluster(async |cluster| {
            let isolated_name = format!("node-{index}");
            for other_index in (0..NODE_COUNT).filter(|other_index| *other_index != index) {
                cluster.network.partition_hosts(&isolated_name, &format!("node-{other_index}"));
            }
            sleep(Duration::from_secs(10)).await;
            let status = cluster.admin.get_status().await.unwrap();
            assert!(status.ledger_leader.is_some_and(|leader| leader != isolated_name));
            assert_eq!(status.nodes.iter().filter(|node| node.is_reachable).count(), NODE_COUNT - 1);
        });
    }
}

#[test]
fn transfer_reaches_the_only_node_that_is_not_unavailable() {
    for available_node in 0..NODE_COUNT {
        run_with_cluster(async |cluster| {
            let north = cluster.create_site("north");
            let client = north.open().await;
            let error = serde_json::to_string(&ApiError::unavailable("the node knows no leader")).unwrap();
            north.link.set_faults(move |request| {
                let is_unavailable =
                    request.contains("/weights/") && !request.contains(&format!("node-{available_node}"));
                is_unavailable.then(|| Fault::Respond(503, error.clone()))
            });
            client.sync(Some(&Default::default())).await.expect("one node can serve the gate");
        });
    }
}

#[test]
fn input_is_not_sent_again_after_another_submission_has_removed_its_spool() {
    run_with_cluster(async |cluster| {
        let north = cluster.create_site("north");
        let receipt = north.open().await.submit(create_input(0, [0], 1)).await.unwrap();
        cluster.admin.close_round().await.unwrap();
        // This process sees version 1, but returns it to no caller.
        let input = SubmissionInput { encoding: Encoding::Quantized, ..create_input(1, [0], 2) };
        let site = north.open().await;
        site.submit(input).await.unwrap();
        site.resume_submissions().await.unwrap();
        drop(site);
        sleep(Duration::from_secs(1)).await;
        north.link.take_requests();
        assert_eq!(north.open().await.submit(create_input(0, [0], 1)).await.unwrap(), receipt);
        assert_eq!(north.link.take_request_count("/v1/submissions"), 0);
    });
}

#[test]
fn upload_learns_and_stores_the_nodes_that_replace_all_known_ones() {
    run_with_cluster(async |cluster| {
        let north = cluster.create_site("north");
        let site = north.open().await;
        site.sync(None).await.unwrap();
        north.link.set_shape(0.2, 30);
        let refuse_old_nodes = |request: &str| {
            (0..NODE_COUNT).any(|index| request.contains(&format!("//node-{index}:"))).then_some(Fault::Refuse)
        };
        let replace_nodes = async {
            sleep(Duration::from_secs(5)).await;
            cluster.start_node(NODE_COUNT as u32).await;
            let node = cluster.options.create_node_spec(NODE_COUNT as u32);
            cluster.execute_action(AdminAction::AddNode { node }).await;
            sleep(Duration::from_secs(15)).await;
            north.link.set_faults(refuse_old_nodes);
            Instant::now()
        };
        let upload = async { (site.submit(create_input(0, 0..EXPERT_COUNT, 1)).await, Instant::now()) };
        let ((receipt, uploaded_at), replaced_at) = tokio::join!(upload, replace_nodes);
        assert!(receipt.unwrap().round.is_some() && replaced_at < uploaded_at);
        let site = north.reopen(site).await;
        north.link.set_faults(refuse_old_nodes);
        site.get_round().await.unwrap();
    });
}
