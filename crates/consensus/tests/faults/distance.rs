//! Six nodes in three zones, timed by the simulation's clock. `--nocapture` prints each figure.

use std::time::Duration;

use futures::future::join_all;
use moefed_platform::simulation::Simulation;
use moefed_test_cluster::format_host;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::run_seeds;
use crate::workload::Cluster;

const NODE_COUNT: usize = 6;
const ROUND_TRIP: Duration = Duration::from_millis(70);
/// Covers the simulated disks, the random delays and the batches.
const SLACK: Duration = Duration::from_millis(35);

async fn create_cluster(simulation: Simulation, round_trip: Duration) -> Cluster {
    let mut cluster = Cluster::new(simulation, NODE_COUNT);
    cluster.snapshot_entry_count = 2048;
    let cluster = cluster.create(5).await;
    for (first, second) in (0..NODE_COUNT).flat_map(|first| (0..first).map(move |second| (first, second))) {
        if first % 3 != second % 3 {
            cluster.network.set_round_trip(&format_host(first), &format_host(second), round_trip);
        }
    }
    sleep(Duration::from_secs(1) + cluster.simulation.choose_duration(Duration::from_millis(100))).await;
    cluster
}

/// Starts `request_count` requests over `period` on all nodes, and returns the duration of the slowest.
async fn measure_burst(request_count: u32, period: Duration, request: impl AsyncFn(usize) -> bool) -> Duration {
    let durations = (0..request_count).map(async |index| {
        sleep(period * index / request_count).await;
        let started_at = Instant::now();
        assert!(request(index as usize % NODE_COUNT).await);
        started_at.elapsed()
    });
    join_all(durations).await.into_iter().max().unwrap()
}

fn assert_duration(description: &str, duration: Duration, limit: Duration) {
    println!("{description}: {duration:?}");
    assert!(duration <= limit, "{description} takes {duration:?}, expected at most {limit:?}");
}

#[test]
fn proposal_in_a_burst_takes_one_round_trip_and_its_forwarding() {
    run_seeds(3, async |simulation| {
        let mut cluster = create_cluster(simulation, ROUND_TRIP).await;
        cluster.padding_bytes = 2500;
        let duration = measure_burst(400, 3 * ROUND_TRIP, async |node_id| cluster.try_add_value(node_id).await).await;
        assert_duration("the slowest proposal", duration, 2 * ROUND_TRIP + SLACK);
    });
}

#[test]
fn read_barrier_in_a_burst_takes_one_round_trip() {
    run_seeds(3, async |simulation| {
        let cluster = create_cluster(simulation, ROUND_TRIP).await;
        let duration = measure_burst(400, 3 * ROUND_TRIP, async |node_id| cluster.try_check_node(node_id).await).await;
        assert_duration("the slowest read barrier", duration, ROUND_TRIP + SLACK);
    });
}

#[test]
fn burst_of_large_proposals_is_sent_once_and_changes_no_leader() {
    const COMMAND_BYTES: usize = 283_000;
    run_seeds(1, async |simulation| {
        let mut cluster = create_cluster(simulation, ROUND_TRIP).await;
        cluster.padding_bytes = COMMAND_BYTES;
        let (follower_id, status) = ((cluster.get_leader() + 1) % 5, cluster.get_status(cluster.get_leader()));
        let duration = measure_burst(200, Duration::ZERO, async |node_id| cluster.try_add_value(node_id).await).await;
        assert_duration("200 large proposals", duration, 20 * ROUND_TRIP);
        assert_eq!(cluster.get_status(follower_id).term, status.term);
        assert!(cluster.received_bytes.lock()[&(follower_id, "append".to_owned())] < 205 * COMMAND_BYTES);
    });
}

/// Returns the longest duration of the proposals on the other nodes, from `fault` of the leader on.
async fn measure_failover(cluster: &Cluster, fault: impl AsyncFnOnce(usize)) -> Duration {
    let leader_id = cluster.get_leader();
    let choose_survivor = |node_id| if node_id == leader_id { (node_id + 1) % NODE_COUNT } else { node_id };
    let proposals = measure_burst(50, Duration::from_secs(1), async |node_id| {
        while !cluster.try_add_value(choose_survivor(node_id)).await {}
        true
    });
    let inject_fault = async {
        sleep(cluster.simulation.choose_duration(Duration::from_millis(300))).await;
        fault(leader_id).await;
    };
    tokio::join!(biased; proposals, inject_fault).0
}

/// `limits` are for one zone, and for three.
fn check_failovers(description: &str, limits: [u64; 2], fault: impl AsyncFn(&Cluster, usize)) {
    let results = [Duration::ZERO, ROUND_TRIP].map(|round_trip| {
        let durations = Mutex::new(Vec::new());
        run_seeds(20, async |simulation| {
            let cluster = create_cluster(simulation, round_trip).await;
            let duration = measure_failover(&cluster, async |leader_id| fault(&cluster, leader_id).await).await;
            durations.lock().push(duration);
        });
        let mut durations = durations.into_inner();
        durations.sort();
        let (median, longest) = (durations[durations.len() / 2], durations[durations.len() - 1]);
        println!("{description} at {round_trip:?}: median {median:?}, longest {longest:?}");
        longest
    });
    assert!(results.iter().zip(limits).all(|(longest, limit)| *longest <= Duration::from_millis(limit)), "{results:?}");
}

#[test]
fn crashed_leader_is_replaced_before_the_election_timeout() {
    check_failovers("crash", [300, 820], async |cluster, leader_id| cluster.crash_node(leader_id));
}

#[test]
fn paused_leader_is_replaced_within_a_second() {
    check_failovers("pause", [700, 1140], async |cluster, leader_id| {
        cluster.get_running_node(leader_id).unwrap().process.pause();
    });
}

#[test]
fn leader_hands_over_before_it_stops() {
    check_failovers("handover", [60, 500], async |cluster, leader_id| {
        cluster.call_node(leader_id, |node| async move { node.hand_over_leadership().await }).await;
        cluster.crash_node(leader_id);
    });
}

#[test]
fn pauses_of_all_nodes_and_short_ones_of_the_leader_cause_no_election() {
    run_seeds(10, async |simulation| {
        let cluster = create_cluster(simulation.clone(), ROUND_TRIP).await;
        let (leader_id, term) = (cluster.get_leader(), cluster.get_status(0).term);
        for _ in 0..20 {
            let (node_ids, max_pause) =
                if simulation.choose_bool(0.5) { (0..NODE_COUNT, 600) } else { (leader_id..leader_id + 1, 300) };
            let processes = Vec::from_iter(node_ids.map(|node_id| cluster.get_running_node(node_id).unwrap().process));
            processes.iter().for_each(|process| process.pause());
            sleep(simulation.choose_duration(Duration::from_millis(max_pause))).await;
            processes.iter().for_each(|process| process.resume());
            cluster.add_values(simulation.choose_index(NODE_COUNT), 2).await;
        }
        assert_eq!(cluster.get_status(0).term, term);
    });
}

#[test]
fn large_snapshot_reaches_an_emptied_node_in_few_round_trips() {
    run_seeds(1, async |simulation| {
        let mut cluster = create_cluster(simulation, ROUND_TRIP).await;
        cluster.crash_node(5);
        cluster.disks[5].wipe();
        cluster.pad_snapshot(24 << 20).await;
        cluster.padding_bytes = 300_000;
        measure_burst(60, ROUND_TRIP, async |_| cluster.try_add_value(0).await).await;
        sleep(Duration::from_secs(3)).await;
        let started_at = Instant::now();
        cluster.start_node(5).await;
        while !cluster.try_check_node(5).await {}
        assert!(cluster.received_bytes.lock()[&(5, "snapshot".to_owned())] > 24 << 20);
        assert_duration("a snapshot of 24 MiB", started_at.elapsed(), 25 * ROUND_TRIP);
    });
}
