//! P9: disturbs the cluster during the uploads before a deadline, beside sites that are late, dead or trickling.
//!
//! Every punctual site must be accepted in every round. The rounds before and after the disturbance must close at their
//! deadlines. A broken promise is a panic, which [`crate::run_punctuality_seed`] reports.

use std::time::Duration;

use futures::future::join_all;
use moefed_client::Site;
use moefed_platform::simulation::Simulation;
use moefed_protocol::round::RoundRecord;
use moefed_protocol::{Settings, Verdict, Version};
use moefed_test_cluster::{ClusterOptions, EXPERT_COUNT, TestCluster, create_input, create_source, format_host};
use tokio::time::{Instant, sleep, sleep_until};

use crate::Coverage;
use crate::scenario::choose_item;

const SECOND: Duration = Duration::from_secs(1);
const PERIOD: Duration = Duration::from_secs(24);
const PUNCTUAL_SITE_COUNT: usize = 5;
const PARAMETER_COUNT: u64 = 16 << 10;
/// At least the encoded size of a submission.
const SUBMISSION_BYTES: f64 = (4 * PARAMETER_COUNT * (EXPERT_COUNT as u64 + 1)) as f64;
const MAX_HEALTHY_CLOSE_DELAY_MS: u64 = 20;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Disturbance {
    Pause,
    Kill,
    Isolate,
    LimitLinks,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Target {
    Leader,
    Follower,
    All,
}

pub async fn run_rounds(simulation: Simulation) -> Coverage {
    use Disturbance::{Isolate, Kill, LimitLinks, Pause};

    let options = ClusterOptions {
        node_count: choose_item(&simulation, &[3, 4, 5, 6]),
        parameter_count: PARAMETER_COUNT,
        sites: (0..PUNCTUAL_SITE_COUNT + 3).map(|index| format!("site-{index}")).collect(),
        settings: Settings { round_duration: PERIOD, ..Settings::default() },
        ..ClusterOptions::default()
    };
    let disturbance = choose_item(&simulation, &[Pause, Kill, Isolate, LimitLinks]);
    let target = choose_item(&simulation, &[Target::Leader, Target::Follower, Target::All]);
    let cluster = TestCluster::start_empty(simulation, options).await;
    cluster.import_model(create_source(0)).await;

    let mut records = Vec::new();
    for base_version in (0..3).map(Version) {
        let round = cluster.admin.wait_for_version(base_version).await.unwrap();
        let deadline = Instant::now() + Duration::from_millis(round.remaining_ms.unwrap());
        let disturb = async {
            if base_version == Version(1) {
                // A request after the sleep could postpone the disturbance until the next round.
                let leader = cluster.find_leader().await;
                sleep_until(deadline - cluster.simulation.choose_duration(5 * SECOND)).await;
                disturb_nodes(&cluster, leader, disturbance, target).await;
            }
        };
        let (verdicts, ()) = tokio::join!(biased; run_sites(&cluster, base_version, deadline), disturb);
        let record = cluster.admin.get_round_record(base_version.get_next()).await.unwrap();
        assert!(
            verdicts == [Verdict::Accepted; PUNCTUAL_SITE_COUNT],
            "P9: {verdicts:?} in round {} with {disturbance:?} {target:?}; the close waited {} ms",
            record.round,
            get_close_delay_ms(&record)
        );
        records.push(record);
    }
    for record in [&records[0], &records[2]] {
        let delay_ms = get_close_delay_ms(record);
        assert!(delay_ms <= MAX_HEALTHY_CLOSE_DELAY_MS, "P9: healthy round {} waited {delay_ms} ms", record.round);
    }
    let period_ms = records[2].due_at_ms.unwrap() + MAX_HEALTHY_CLOSE_DELAY_MS - records[1].closed_at_ms.unwrap();
    assert!(period_ms >= PERIOD.as_millis() as u64, "P9: the round after the wait had {period_ms} ms");
    let events = [format!("{disturbance:?} {target:?}")].into_iter();
    events
        .chain((get_close_delay_ms(&records[1]) > 1000).then(|| "delayed close".into()))
        .map(|name| (name, 1))
        .collect()
}

fn get_close_delay_ms(record: &RoundRecord) -> u64 {
    record.closed_at_ms.unwrap() - record.due_at_ms.unwrap()
}

/// Returns the verdicts of the punctual sites, once the round is published.
async fn run_sites(cluster: &TestCluster, base_version: Version, deadline: Instant) -> Vec<Verdict> {
    let simulation = &cluster.simulation;
    let open_site = async |index: usize, upload_duration: Duration| {
        let site = cluster.create_site(&format!("site-{index}"));
        site.link.set_shape(SUBMISSION_BYTES * 8e-6 / upload_duration.as_secs_f64(), 30);
        let client = site.open().await;
        client.sync(None).await.unwrap();
        (client, site.link)
    };
    let submit = async |site: &Site, index: usize, start: Instant| {
        sleep_until(start).await;
        site.submit(create_input(base_version, 10 * base_version.0 + index as u64)).await
    };
    let run_punctual_site = async |index| {
        let upload_duration = SECOND / 10 + simulation.choose_duration(3 * SECOND);
        let start = deadline - upload_duration - SECOND - simulation.choose_duration(SECOND);
        submit(&open_site(index, upload_duration).await.0, index, start).await.unwrap().status
    };
    // A late site, one that dies during its upload, and one whose upload would take several rounds.
    let behaviours = [(3 * SECOND, SECOND, false), (SECOND, 4 * SECOND, true), (3 * PERIOD, PERIOD / 2, false)];
    let run_other_site = async |(index, (upload_duration, lead, dies))| {
        let (site, link) = open_site(index, upload_duration).await;
        if dies {
            link.disconnect_after("/chunks/", 3);
        }
        drop(submit(&site, index, deadline - lead).await);
        std::future::pending::<()>().await;
    };
    let run_round = async {
        let verdicts = join_all((0..PUNCTUAL_SITE_COUNT).map(run_punctual_site)).await;
        cluster.admin.wait_for_version(base_version.get_next()).await.unwrap();
        verdicts
    };
    tokio::select! {
        biased;
        verdicts = run_round => verdicts,
        _ = join_all((PUNCTUAL_SITE_COUNT..).zip(behaviours).map(run_other_site)) => unreachable!("they never return"),
    }
}

async fn disturb_nodes(cluster: &TestCluster, leader: u32, disturbance: Disturbance, target: Target) {
    let node_count = cluster.options.node_count;
    let nodes = match target {
        Target::Leader => vec![leader],
        Target::Follower => vec![(leader + 1) % node_count],
        Target::All => Vec::from_iter(0..node_count),
    };
    let limit_link = |node: u32, bytes_per_second| cluster.network.limit_link(&format_host(node), bytes_per_second);
    for node in &nodes {
        match disturbance {
            Disturbance::Pause => cluster.get_node(*node).process.pause(),
            Disturbance::Kill => cluster.crash_node(*node as usize),
            Disturbance::Isolate => cluster.isolate_node(*node as usize),
            Disturbance::LimitLinks => limit_link(*node, SUBMISSION_BYTES / 2.0),
        }
    }
    sleep(cluster.simulation.choose_duration(6 * SECOND)).await;
    for node in nodes {
        match disturbance {
            Disturbance::Pause => cluster.get_node(node).process.resume(),
            Disturbance::Kill => cluster.start_node(node).await,
            Disturbance::Isolate => cluster.network.heal_partitions(),
            Disturbance::LimitLinks => limit_link(node, f64::INFINITY),
        }
    }
    if (disturbance, target) == (Disturbance::LimitLinks, Target::All) {
        sleep(2 * SECOND).await;
        assert_eq!(cluster.find_leader().await, leader, "a uniformly slow cluster moved its leader");
    }
}
