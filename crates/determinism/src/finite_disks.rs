//! Rounds on small disks of unequal size, which the retained history would overflow.
//!
//! Every site must be acknowledged and every round published in time, no blob may take the ledger's space, and no chunk
//! may be reported as lost. A broken promise is a panic, which [`crate::run_disks_seed`] reports.

use std::time::Duration;

use futures::future::join_all;
use moefed_platform::simulation::Simulation;
use moefed_protocol::admin::AdminAction;
use moefed_protocol::{ErrorCode, Version};
use moefed_test_cluster::{ClusterOptions, EXPERT_COUNT, TestCluster, create_source};
use tokio::time::{sleep, timeout};

use crate::Coverage;
use crate::scenario::choose_item;

const PARAMETER_COUNT: u64 = 7 << 10;
/// The disk space of a version, and at least that of a submission.
const MODEL_BYTES: u64 = (32 << 10) * (EXPERT_COUNT as u64 + 1);
const RESERVED_BYTES: u64 = 2 << 20;
const SITE_COUNT: usize = 3;
/// Suffices for the ledger, the chunks of two rounds, and the versions that those need.
const MIN_DISK_BYTES: u64 = RESERVED_BYTES + (2 * SITE_COUNT as u64 + 7) * MODEL_BYTES;
const ROUND_COUNT: u64 = 14;
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);
const DELETION_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Disturbance {
    /// A node is lost, and is replaced where the others have space.
    Crash,
    /// A node restarts with an empty disk.
    Wipe,
    /// Another program leaves one disk only its reserve.
    ShrinkDisk,
    /// Another program fills one disk completely, and another node restarts.
    FillDiskAndRestart,
    /// A node without space is added, and another is lost.
    AddFullNodeAndCrash,
    /// Every version is pinned, until a round is blocked.
    PinVersions,
}

/// The values from which a seed chooses.
struct Choices {
    node_counts: &'static [u32],
    disturbances: &'static [Disturbance],
    /// A disk exceeds [`MIN_DISK_BYTES`] by less than this.
    spare_bytes: u64,
}

pub async fn run_rounds(simulation: Simulation) -> Coverage {
    use Disturbance::*;

    let disturbances = &[Crash, Wipe, ShrinkDisk, FillDiskAndRestart, AddFullNodeAndCrash, PinVersions];
    run_chosen_rounds(simulation, Choices { node_counts: &[3, 4, 5], disturbances, spare_bytes: 10 * MODEL_BYTES })
        .await
}

/// No disk has space for all pinned versions, so a round blocks with every seed.
pub async fn run_blocking_rounds(simulation: Simulation) -> Coverage {
    let choices = Choices { node_counts: &[3], disturbances: &[Disturbance::PinVersions], spare_bytes: MODEL_BYTES };
    run_chosen_rounds(simulation, choices).await
}

async fn run_chosen_rounds(simulation: Simulation, choices: Choices) -> Coverage {
    let mut options = ClusterOptions {
        node_count: choose_item(&simulation, choices.node_counts),
        zone_count: choose_item(&simulation, &[0, 0, 3]),
        parameter_count: PARAMETER_COUNT,
        ..ClusterOptions::default()
    };
    options.settings.retained_rounds = choose_item(&simulation, &[1, 2, 50]);
    options.settings.replace_node_after = Duration::from_secs(4);
    options.resources.reserved_disk_bytes = RESERVED_BYTES;
    options.tuning.store.segment_bytes = choose_item(&simulation, &[MODEL_BYTES / 4, 2 * MODEL_BYTES, 64 << 20]);
    let disturbance = choose_item(&simulation, choices.disturbances);
    let disturbed_round = 1 + simulation.choose_index(ROUND_COUNT as usize - 3) as u64;
    let cluster = TestCluster::start_empty(simulation, options).await;
    let disk_sizes = Vec::from_iter((0..cluster.options.node_count).map(|index| {
        let disk_bytes = MIN_DISK_BYTES + cluster.simulation.choose_index(choices.spare_bytes as usize) as u64;
        cluster.get_node(index).disk.set_capacity_bytes(Some(disk_bytes));
        disk_bytes
    }));
    cluster.import_model(create_source(0)).await;

    let mut coverage = Coverage::from([(format!("{disturbance:?}"), 1)]);
    for round in (1..=ROUND_COUNT).map(Version) {
        let disturb = async {
            if round.0 == disturbed_round {
                disturb_cluster(&cluster, disturbance).await;
            }
        };
        let mut publication = Box::pin(async { tokio::join!(biased; run_round(&cluster), disturb) });
        if timeout(PROGRESS_TIMEOUT, &mut publication).await.is_err() {
            let status = cluster.admin.get_status().await.unwrap();
            assert!(
                disturbance == Disturbance::PinVersions,
                "progress: round {round} with {disturbance:?}: {:?}",
                status.problems
            );
            for version in status.retained_versions {
                cluster.execute_action(AdminAction::UnpinVersion { version }).await;
            }
            timeout(PROGRESS_TIMEOUT, publication).await.expect("progress: the round is blocked after the unpin");
            coverage.insert("unpin".into(), 1);
        }
        if disturbance == Disturbance::PinVersions {
            cluster.execute_action(AdminAction::PinVersion { version: round }).await;
        }
        for (disk_bytes, index) in disk_sizes.iter().zip(0..) {
            let free_bytes = disk_bytes - cluster.get_node(index).disk.count_used_bytes();
            assert!(free_bytes > RESERVED_BYTES / 8, "node {index} has {free_bytes} bytes left for its ledger");
        }
        sleep(cluster.simulation.choose_duration(Duration::from_secs(2))).await;
        let status = cluster.admin.get_status().await.unwrap();
        let mut reports = status.nodes.iter().filter_map(|node| node.shard.as_ref());
        assert!(reports.all(|report| report.lost_chunks.is_empty()), "{:?}", status.problems);
    }
    let oldest_round = Version(ROUND_COUNT.saturating_sub(cluster.options.settings.retained_rounds) + 1);
    if cluster.admin.audit(oldest_round).await.is_err_and(|error| error.get_api_code() == Some(ErrorCode::Released)) {
        coverage.insert("early release".into(), 1);
    }
    check_accounts(&cluster).await;
    coverage
}

/// Each node checks after every entry that the account covers the blobs that it retains. This covers the released ones.
async fn check_accounts(cluster: &TestCluster) {
    sleep(DELETION_TIMEOUT).await;
    for node in cluster.admin.get_status().await.unwrap().nodes.into_iter().filter(|node| node.ready) {
        let report = node.shard.expect("a ready node has answered");
        assert!(Some(report.live_bytes) <= report.accounted_bytes, "{} exceeds its account: {report:?}", node.name);
    }
}

async fn run_round(cluster: &TestCluster) {
    let max_delay = Duration::from_millis(choose_item(&cluster.simulation, &[1, 2000]));
    let submit = async |site_index| {
        sleep(cluster.simulation.choose_duration(max_delay)).await;
        cluster.submit_accepted(site_index).await
    };
    cluster.close_and_verify_round(&join_all((0..SITE_COUNT).map(submit)).await).await;
}

async fn disturb_cluster(cluster: &TestCluster, disturbance: Disturbance) {
    let node_count = cluster.options.node_count;
    let index = cluster.simulation.choose_index(node_count as usize) as u32;
    let node = cluster.get_node(index);
    sleep(cluster.simulation.choose_duration(Duration::from_secs(2))).await;
    tracing::info!(?disturbance, index, "disturbing");
    match disturbance {
        Disturbance::Crash => node.process.crash(),
        Disturbance::Wipe => {
            node.process.crash();
            let capacity_bytes = node.disk.get_capacity_bytes();
            node.disk.wipe();
            node.disk.set_capacity_bytes(capacity_bytes);
            cluster.start_node(index).await;
        }
        Disturbance::ShrinkDisk => {
            let capacity_bytes = Some(node.disk.count_used_bytes() + RESERVED_BYTES);
            node.disk.set_capacity_bytes(capacity_bytes.min(node.disk.get_capacity_bytes()));
        }
        Disturbance::FillDiskAndRestart => {
            node.disk.set_capacity_bytes(Some(0));
            sleep(Duration::from_secs(1)).await;
            cluster.start_node((index + 1) % node_count).await;
        }
        Disturbance::AddFullNodeAndCrash => {
            cluster.start_node(node_count).await;
            cluster.get_node(node_count).disk.set_capacity_bytes(Some(RESERVED_BYTES));
            cluster.execute_action(AdminAction::AddNode { node: cluster.options.create_node_spec(node_count) }).await;
            sleep(Duration::from_secs(1)).await;
            node.process.crash();
        }
        Disturbance::PinVersions => {}
    }
}
