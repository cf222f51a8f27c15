//! P9 on six nodes in three zones, up to 70 ms apart: any two fail during the uploads, or a zone and a minute later any other node.
//!
//! Every site must be accepted, and two rounds published, while the nodes are down. Then they return with intact, old or
//! empty disks, and each stripe must again have one replica in each zone and no substitute. A broken promise is a panic,
//! which [`crate::run_double_failure_seed`] reports.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use moefed_client::Site;
use moefed_platform::simulation::Simulation;
use moefed_protocol::api::WeightsFormat;
use moefed_protocol::status::ClusterStatus;
use moefed_protocol::{Receipt, Settings, Verdict, Version};
use moefed_test_cluster::{
    ClusterOptions, EXPERT_COUNT, TestCluster, create_input, create_source, format_host, parse_node_index,
};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::Coverage;
use crate::scenario::choose_item;

const SECOND: Duration = Duration::from_secs(1);
const PERIOD: Duration = Duration::from_secs(30);
const NODE_COUNT: u32 = 6;
const ZONE_COUNT: u32 = 3;
const SITE_COUNT: usize = 6;
const PARAMETER_COUNT: u64 = 4 << 10;
/// At least the encoded size of a submission.
const SUBMISSION_BYTES: f64 = (4 * PARAMETER_COUNT * (EXPERT_COUNT as u64 + 1)) as f64;
/// From a round's deadline until every site has synced its version.
const MAX_OVERHEAD: Duration = Duration::from_secs(7);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Failure {
    Kill,
    Pause,
    Isolate,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum DiskState {
    Intact,
    Old,
    Empty,
}

pub async fn run_rounds(simulation: Simulation) -> Coverage {
    let replace_node_after = choose_item(&simulation, &[Duration::from_secs(20), Duration::from_secs(300)]);
    let options = ClusterOptions {
        node_count: NODE_COUNT,
        zone_count: ZONE_COUNT,
        parameter_count: PARAMETER_COUNT,
        settings: Settings { round_duration: PERIOD, replace_node_after, ..Settings::default() },
        ..ClusterOptions::default()
    };
    let failure = choose_item(&simulation, &[Failure::Kill, Failure::Pause, Failure::Isolate]);
    let disk_state = choose_item(&simulation, &[DiskState::Intact, DiskState::Old, DiskState::Empty]);
    let is_zone_lost = simulation.choose_bool(0.2);
    let mut survivors = Vec::from_iter(0..NODE_COUNT);
    let first_node = survivors.remove(simulation.choose_index(survivors.len()));
    let zone =
        Vec::from_iter(survivors.extract_if(.., |node| is_zone_lost && *node % ZONE_COUNT == first_node % ZONE_COUNT));
    let last_node = survivors.remove(simulation.choose_index(survivors.len()));
    let victims = [&[first_node][..], &zone, &[last_node]].concat();
    let description = format!("{failure:?} of {victims:?}");
    tracing::info!(description, ?disk_state, ?replace_node_after, "starting");

    let cluster = TestCluster::start_empty(simulation, options).await;
    cluster.import_model(create_source(0)).await;
    let round_trip = Duration::from_millis(choose_item(&cluster.simulation, &[0, 70]));
    for (node, other) in (0..NODE_COUNT).flat_map(|node| (0..node).map(move |other| (node, other))) {
        if node % ZONE_COUNT != other % ZONE_COUNT {
            cluster.network.set_round_trip(&format_host(node), &format_host(other), round_trip);
        }
    }
    let mut sites = Vec::new();
    for index in 0..SITE_COUNT {
        let site = cluster.create_site(&format!("site-{index}"));
        let upload_duration = SECOND / 2 + cluster.simulation.choose_duration(2 * SECOND);
        site.link.set_shape(SUBMISSION_BYTES * 8e-6 / upload_duration.as_secs_f64(), 30);
        sites.push((site.open().await, upload_duration));
    }
    let snapshots = Vec::from_iter(victims.iter().map(|node| cluster.get_node(*node).disk.take_snapshot()));
    let run_round = |failing_nodes| run_round(&cluster, &sites, failure, failing_nodes, &description);
    let mut overhead = run_round(if is_zone_lost { &victims[..2] } else { &[] }).await;
    if is_zone_lost {
        overhead = overhead.max(run_round(&[]).await);
    }
    overhead = overhead.max(run_round(&victims[2 * usize::from(is_zone_lost)..]).await);
    let has_substitutes = has_substitutes(&cluster.admin.get_status().await.unwrap());
    let later_overhead = run_round(&[]).await;

    cluster.network.heal_partitions();
    for (node, snapshot) in victims.iter().zip(&snapshots) {
        let hosted_node = cluster.get_node(*node);
        if disk_state == DiskState::Intact && failure != Failure::Kill {
            hosted_node.process.resume();
            continue;
        }
        hosted_node.process.crash();
        match disk_state {
            DiskState::Intact => {}
            DiskState::Old => hosted_node.disk.restore_snapshot(snapshot),
            DiskState::Empty => hosted_node.disk.wipe(),
        }
        cluster.start_node(*node).await;
    }
    run_round(&[]).await;
    cluster.wait_for_status("one replica in each zone and no substitute", is_restored).await;
    run_round(&[]).await;
    let events = [
        Some(format!("{failure:?} of {}", if is_zone_lost { "a zone and a node" } else { "two nodes" })),
        Some(format!("{disk_state:?} disks")),
        has_substitutes.then(|| "substitutes".to_owned()),
        Some(format!("overhead below {} s", overhead.as_secs() + 1)),
        Some(format!("overhead of a later round below {} s", later_overhead.as_secs() + 1)),
    ];
    events.into_iter().flatten().map(|name| (name, 1)).collect()
}

fn has_substitutes(status: &ClusterStatus) -> bool {
    status.problems.iter().any(|problem| problem.contains("have substitutes"))
}

fn is_restored(status: &ClusterStatus) -> bool {
    let mut stripes = status.gate.iter().chain(status.experts.iter().flat_map(|expert| &expert.stripes));
    let count_zones =
        |names: &[String]| BTreeSet::from_iter(names.iter().map(|it| parse_node_index(it) % ZONE_COUNT)).len();
    status.nodes.iter().all(|node| node.ready)
        && !has_substitutes(status)
        && stripes.all(|stripe| count_zones(&stripe.replicas) == ZONE_COUNT as usize)
}

/// Runs the open round, in which `failing_nodes` fail, and returns the time from its deadline to the last site's sync.
async fn run_round(
    cluster: &TestCluster,
    sites: &[(Site, Duration)],
    failure: Failure,
    failing_nodes: &[u32],
    description: &str,
) -> Duration {
    let (simulation, round) = (&cluster.simulation, cluster.admin.get_round().await.unwrap());
    let remaining = Duration::from_millis(round.remaining_ms.unwrap());
    let mut deadline = Instant::now() + remaining;
    if remaining < 8 * SECOND {
        // The round is still empty, so it gets another period.
        deadline += PERIOD;
    }
    let run_site = async |(index, (site, upload_duration)): (usize, &(Site, Duration))| -> Receipt {
        site.sync(None).await.unwrap();
        sleep_until(deadline - *upload_duration - SECOND - simulation.choose_duration(3 * SECOND)).await;
        let receipt = site.submit(create_input(round.version, 10 * round.version.0 + index as u64)).await.unwrap();
        assert_eq!(
            receipt.status,
            Verdict::Accepted,
            "P9: site {index} in round {} after {description}",
            round.open_round
        );
        site.sync_in_format(round.open_round, None, WeightsFormat::F32).await.unwrap();
        receipt
    };
    let fail_nodes = async {
        let failure_time = deadline - simulation.choose_duration(5 * SECOND);
        // Broken links leave some acknowledged chunks without a third copy, so only their sites can restore them.
        // The initial replica sets are nodes 0 to 2 and nodes 3 to 5.
        let is_third_replica = |node: &u32| failing_nodes.iter().all(|other| other != node && other / 3 == node / 3);
        if let Some(third_node) = (0..NODE_COUNT).find(is_third_replica).filter(|_| failing_nodes.len() == 2)
            && simulation.choose_bool(0.5)
        {
            sleep_until(failure_time - simulation.choose_duration(2 * SECOND)).await;
            for node in failing_nodes {
                cluster.network.partition_hosts(&format_host(node), &format_host(third_node));
            }
        }
        sleep_until(failure_time).await;
        failing_nodes.iter().for_each(|node| fail_node(cluster, *node, failure));
    };
    let run = async { tokio::join!(biased; join_all(sites.iter().enumerate().map(run_site)), fail_nodes).0 };
    let Ok(receipts) = timeout_at(deadline + MAX_OVERHEAD, run).await else {
        let problems = cluster.admin.get_status().await.unwrap().problems;
        panic!("progress: round {} took {MAX_OVERHEAD:?} more after {description}: {problems:?}", round.open_round);
    };
    let overhead = deadline.elapsed();
    cluster.verify_version(Version(round.open_round.0), &receipts).await;
    sleep(SECOND).await;
    overhead
}

fn fail_node(cluster: &TestCluster, node: u32, failure: Failure) {
    tracing::info!(node, ?failure, "failing");
    match failure {
        Failure::Kill => cluster.get_node(node).process.crash(),
        Failure::Pause => cluster.get_node(node).process.pause(),
        Failure::Isolate => {
            cluster.isolate_node(node as usize);
            let sites = cluster.options.sites.iter().take(SITE_COUNT);
            sites.for_each(|site| cluster.network.partition_hosts(site, &format_host(node)));
        }
    }
}
