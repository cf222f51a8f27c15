//! A congestion that affects every node's link equally is no reason to transfer the leadership.

use std::time::Duration;

use futures::future::join_all;
use moefed_platform::simulation::{Simulation, run_simulation};
use moefed_protocol::{Settings, Version};
use moefed_test_cluster::{ClusterOptions, TestCluster, create_input, create_source, format_host};
use tokio::time::{sleep, timeout};

const NODE_COUNT: u32 = 6;
const SITE_COUNT: u32 = 8;
/// About half a submission per second, as in the punctuality scenario.
const LINK_BYTES_PER_SECOND: f64 = 300e3;

/// Returns whether the leader changes while all sites upload over equally limited links.
async fn detect_leader_change(simulation: Simulation) -> bool {
    let options = ClusterOptions {
        node_count: NODE_COUNT,
        parameter_count: 16 << 10,
        sites: (0..SITE_COUNT).map(|index| format!("site-{index}")).collect(),
        settings: Settings { round_duration: Duration::from_secs(24), ..Settings::default() },
        ..ClusterOptions::default()
    };
    let cluster = TestCluster::start_empty(simulation, options).await;
    cluster.import_model(create_source(0)).await;
    let mut sites = Vec::new();
    for name in &cluster.options.sites {
        let site = cluster.create_site(name).open().await;
        site.sync(None).await.unwrap();
        sites.push(site);
    }
    let leader = cluster.find_leader().await;
    let limit_links = |limit| (0..NODE_COUNT).for_each(|node| cluster.network.limit_link(&format_host(node), limit));
    limit_links(LINK_BYTES_PER_SECOND);
    let uploads = sites.iter().zip(0..).map(|(site, index)| site.submit(create_input(Version(0), index)));
    drop(timeout(Duration::from_secs(15), join_all(uploads)).await);
    limit_links(f64::INFINITY);
    sleep(Duration::from_secs(2)).await;
    cluster.find_leader().await != leader
}

#[test]
fn uniformly_congested_cluster_keeps_its_leader() {
    for seed in 0..32 {
        assert!(!run_simulation(seed, detect_leader_change), "bug M2: the leader changed with seed {seed}");
    }
}
