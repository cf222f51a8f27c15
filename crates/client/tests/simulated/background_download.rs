//! The experts outside the working set arrive during the round, and change nothing that the round reads.

use std::sync::Arc;
use std::time::Duration;

use moefed_client::budget::BackgroundPlan;
use moefed_client::{Site, list_model_stripes};
use moefed_protocol::api::WeightsFormat;
use moefed_protocol::{StripeIndex, Version};
use moefed_test_cluster::{TestCluster, TestSite};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::workload::{EXPERT_COUNT, create_input, publish_round, run_with_cluster, select_experts};

const PLAN: BackgroundPlan = BackgroundPlan { start_seconds: 10.0, end_seconds: 20.0, deadline_seconds: 60.0 };

/// Returns a site that holds all of version 0, and of version 1 only expert 0.
async fn start_round(cluster: &TestCluster, format: WeightsFormat) -> (TestSite, Site) {
    let mut north = cluster.create_site("north");
    north.options.weights_format = format;
    let site = north.open().await;
    site.keep_whole_version();
    site.sync(None).await.unwrap();
    publish_round(cluster, 0..EXPERT_COUNT).await;
    site.sync(Some(&select_experts([0]))).await.unwrap();
    north.link.take_requests();
    (north, site)
}

async fn read_version(site: &Site, version: Version) -> Vec<Vec<f32>> {
    let mut stripes = Vec::new();
    for stripe in list_model_stripes(&site.get_layout().await.unwrap(), None) {
        stripes.push(site.read_stripe(version, stripe).await.unwrap());
    }
    stripes
}

async fn read_cached(site: &Site, stripe: StripeIndex) -> Vec<f32> {
    let output = Arc::new(Mutex::new(Vec::new()));
    let written = output.clone();
    let sink = move |_, weights: &[f32]| {
        *written.lock() = weights.to_vec();
        Ok(())
    };
    assert!(site.export_cached(vec![stripe], Arc::new(sink)).await.unwrap());
    output.lock().clone()
}

#[test]
fn round_reads_the_same_values_until_the_next_version() {
    for format in [WeightsFormat::F32, WeightsFormat::Quantized] {
        run_with_cluster(async |cluster| {
            let ((north, site), stripe) = (start_round(&cluster, format).await, StripeIndex(20));
            assert_eq!(site.get_whole_version().await.unwrap(), Some(Version(0)));
            let (first_version, cached) = (read_version(&site, Version(0)).await, read_cached(&site, stripe).await);
            let (tag, started_at) = (site.identify_stripes(None, &[stripe]), Instant::now());
            let outcome = site.download_in_background(Version(1), PLAN).await.unwrap();
            assert!((10.0..21.0).contains(&started_at.elapsed().as_secs_f64()));
            assert_eq!(outcome.downloaded_experts.len(), EXPERT_COUNT as usize - 1);
            north.link.take_requests();
            assert!(
                read_version(&site, Version(0)).await == first_version && read_cached(&site, stripe).await == cached
            );
            assert_eq!(site.identify_stripes(None, &[stripe]), tag);
            assert_ne!(site.identify_stripes(Some(Version(1)), &[stripe]), tag);
            let site = north.reopen(site).await;
            site.keep_whole_version();
            let expected = site.read_stripe(Version(1), stripe).await.unwrap();
            publish_round(&cluster, 1..EXPERT_COUNT).await;
            assert_eq!(north.link.take_request_count("/weights"), 0);
            site.sync(Some(&select_experts([0]))).await.unwrap();
            assert_eq!(site.get_whole_version().await.unwrap(), Some(Version(1)));
            assert!(read_cached(&site, stripe).await == expected && expected != cached);
        });
    }
}

#[test]
fn chains_of_differences_give_the_values_of_a_new_site_and_stay_short() {
    run_with_cluster(async |cluster| {
        let (north, mut site) = start_round(&cluster, WeightsFormat::Quantized).await;
        for version in (1..12).map(Version) {
            site.download_in_background(version, PLAN).await.unwrap();
            site = north.reopen(site).await;
            site.keep_whole_version();
            publish_round(&cluster, 0..EXPERT_COUNT).await;
            site.sync(Some(&select_experts([0]))).await.unwrap();
            let requests = north.link.take_requests();
            assert!(requests.iter().all(|request| !request.contains("/weights") || request.contains("held=")));
        }
        site.download_in_background(Version(12), PLAN).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        assert!(north.list_files("cache-1").len() <= 6 * cluster.layout.get_stripe_count());
        let new_site = cluster.create_site("south").open().await;
        new_site.sync_in_format(Version(12), None, WeightsFormat::Quantized).await.unwrap();
        let expected = read_version(&new_site, Version(12)).await;
        north.link.take_requests();
        assert!(read_version(&site, Version(12)).await == expected);
        assert_eq!(north.link.take_request_count("/weights"), 0);
        north.list_files("cache-1").iter().step_by(7).for_each(|path| north.damage_file(path));
        assert!(read_version(&site, Version(12)).await == expected);
    });
}

#[test]
fn download_waits_for_an_upload() {
    run_with_cluster(async |cluster| {
        let (north, site) = start_round(&cluster, WeightsFormat::Quantized).await;
        north.link.set_shape(1.0, 30);
        let plan = BackgroundPlan { start_seconds: 1.0, end_seconds: 1.0, deadline_seconds: 600.0 };
        let download = async {
            sleep(Duration::from_secs(1)).await;
            site.download_in_background(Version(1), plan).await
        };
        tokio::try_join!(site.submit(create_input(1, 0..EXPERT_COUNT, 1)), download).unwrap();
        let requests = north.link.take_requests();
        let find_last = |pattern| requests.iter().rposition(|request| request.contains(pattern)).unwrap();
        assert!(find_last("/weights") > find_last("/chunks/"));
        assert!(!requests[..find_last("/chunks/")].iter().any(|request| request.contains("/weights")));
    });
}

#[test]
fn download_ends_at_a_later_version() {
    run_with_cluster(async |cluster| {
        let (_north, site) = start_round(&cluster, WeightsFormat::Quantized).await;
        let sync = async {
            publish_round(&cluster, [0]).await;
            site.sync(Some(&select_experts([0]))).await
        };
        let (outcome, _) = tokio::try_join!(site.download_in_background(Version(1), PLAN), sync).unwrap();
        assert_eq!((outcome.downloaded_bytes, site.get_whole_version().await.unwrap()), (0, Some(Version(0))));
    });
}
