//! A study's overhead beside two others, on the simulation's clock. Links and disks take time there, and CPUs none.

use std::time::Duration;

use futures::future::join_all;
use moefed_client::Admin;
use moefed_platform::simulation::run_simulation;
use moefed_protocol::study::{DEFAULT_STUDY_NAME, StudyMembers};
use moefed_protocol::{Settings, Verdict, Version};
use moefed_test_cluster::{ClusterOptions, EXPERT_COUNT, TestCluster, create_input, create_source, format_host};
use tokio::time::{Instant, sleep_until};

const SITE_COUNT: usize = 12;
const ROUND_COUNT: u64 = 4;
const PERIOD: Duration = Duration::from_secs(10);
const PARAMETER_COUNT: u64 = 4 << 10;
const SUBMISSION_BYTES: f64 = (4 * PARAMETER_COUNT * (EXPERT_COUNT as u64 + 1)) as f64;
/// A site sends a raw submission in a second.
const UPLINK_BYTES_PER_SECOND: f64 = SUBMISSION_BYTES;

/// Returns, for each round, the time of the submission beyond its link time, plus that from the deadline to the next sync.
async fn run_site(cluster: &TestCluster, admin: &Admin, index: usize) -> Vec<Duration> {
    let mut site = cluster.create_site(&format!("site-{index}"));
    site.config.study = Some(admin.get_study_name().into());
    site.link.set_shape(UPLINK_BYTES_PER_SECOND * 8e-6, 30);
    let (client, mut overheads) = (site.open().await, Vec::new());
    client.sync(None).await.unwrap();
    for base_version in (0..ROUND_COUNT).map(Version) {
        let deadline = client.get_deadline(base_version).unwrap();
        sleep_until(deadline - Duration::from_secs(2) - cluster.simulation.choose_duration(Duration::from_secs(3)))
            .await;
        let started_at = Instant::now();
        let submission = client.prepare(create_input(base_version, 100 * base_version.0 + index as u64)).await.unwrap();
        let link_time = Duration::from_secs_f64(submission.get_encoded_bytes() as f64 / UPLINK_BYTES_PER_SECOND);
        assert_eq!(client.upload_and_commit(submission).await.unwrap().status, Verdict::Accepted);
        let upload_overhead = started_at.elapsed() - link_time;
        client.wait_and_sync(base_version.get_next(), None).await.unwrap();
        overheads.push(upload_overhead + deadline.elapsed());
    }
    overheads
}

/// Returns the overheads of the first study's sites. The others have as many sites of their own, and the same deadlines.
/// A node's link carries `node_link_factor` times a site's uplink, in both directions together.
fn measure_overheads(seed: u64, study_count: usize, node_link_factor: f64) -> Vec<Duration> {
    run_simulation(seed, async |simulation| {
        let options = ClusterOptions {
            parameter_count: PARAMETER_COUNT,
            sites: (0..3 * SITE_COUNT).map(|index| format!("site-{index}")).collect(),
            settings: Settings { round_duration: PERIOD, ..Settings::default() },
            ..ClusterOptions::default()
        };
        let cluster = TestCluster::start_empty(simulation, options).await;
        cluster.import_model(create_source(0)).await;
        let mut admins = vec![cluster.select_study(DEFAULT_STUDY_NAME).admin];
        for name in &["first", "second"][..study_count - 1] {
            admins.push(cluster.create_study(name, StudyMembers::default()).await.admin);
        }
        for node in 0..cluster.options.node_count {
            cluster.network.limit_link(&format_host(node), node_link_factor * UPLINK_BYTES_PER_SECOND);
        }
        let sites = (0..study_count * SITE_COUNT).map(|index| run_site(&cluster, &admins[index / SITE_COUNT], index));
        join_all(sites).await[..SITE_COUNT].concat()
    })
}

fn measure_p99_ratio(seed_count: u64, node_link_factor: f64) -> f64 {
    let [alone, beside] = [1, 3].map(|study_count| {
        let mut overheads =
            Vec::from_iter((0..seed_count).flat_map(|seed| measure_overheads(seed, study_count, node_link_factor)));
        overheads.sort();
        overheads[overheads.len() * 99 / 100].as_secs_f64()
    });
    println!(
        "node links of {node_link_factor} uplinks: p99 overhead {alone:.3} s alone, {beside:.3} s beside two others"
    );
    beside / alone
}

#[test]
fn study_beside_two_others_keeps_its_p99_overhead() {
    assert!(measure_p99_ratio(1, 100.0) <= 1.2);
}

#[test]
#[ignore = "prints the measurements of journal/one-budget.md"]
fn print_overheads_up_to_saturation() {
    for node_link_factor in [500.0, 100.0, 50.0, 25.0] {
        measure_p99_ratio(3, node_link_factor);
    }
}
