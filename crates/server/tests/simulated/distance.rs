//! Six nodes in three zones that are 70 ms apart: distance is no overload, and sites use their own zone.

use std::time::Duration;

use futures::future::join_all;
use moefed_protocol::{Verdict, Version};
use moefed_test_cluster::{ClusterOptions, TestCluster, create_input, format_host, run_with_cluster};
use tokio::time::{sleep, sleep_until};

const NODE_COUNT: u32 = 6;
const ZONE_COUNT: u32 = 3;
const SITE_COUNT: u32 = 6;

/// Node and site `i` are in zone `i % ZONE_COUNT`.
fn run_with_zones(test: impl AsyncFnOnce(TestCluster)) {
    let sites = (0..SITE_COUNT).map(|index| format!("site-{index}")).collect();
    let mut options = ClusterOptions { node_count: NODE_COUNT, zone_count: ZONE_COUNT, sites, ..Default::default() };
    options.settings.round_duration = Duration::from_secs(30);
    run_with_cluster(options, async |cluster| {
        for (index, node) in (0..NODE_COUNT).flat_map(|index| (0..NODE_COUNT).map(move |node| (index, node))) {
            let round_trip = Duration::from_millis(if index % ZONE_COUNT == node % ZONE_COUNT { 0 } else { 70 });
            for host in [format_host(index), format!("site-{index}")] {
                cluster.network.set_round_trip(&host, &format_host(node), round_trip);
            }
        }
        test(cluster).await;
    });
}

#[test]
fn healthy_close_does_not_wait_although_the_nodes_serve_requests_at_the_deadline() {
    run_with_zones(async |cluster| {
        // The nodes measured their round trips before those changed, and believe the least of their recent samples.
        sleep(Duration::from_secs(700)).await;
        let sites = join_all((0..SITE_COUNT as usize).map(|index| cluster.open_site(index))).await;
        sleep(Duration::from_millis(cluster.admin.get_round().await.unwrap().remaining_ms.unwrap() + 1000)).await;
        let submissions = sites.iter().zip(0..).map(async |(site, index)| {
            site.sync(None).await.unwrap();
            let deadline = site.get_deadline(Version(0)).unwrap();
            sleep_until(deadline - Duration::from_millis(1100 - 200 * index)).await;
            site.submit(create_input(Version(0), index)).await.unwrap().status
        });
        let verdicts = join_all(submissions).await;
        assert_eq!((verdicts[0], verdicts[5]), (Verdict::Accepted, Verdict::Deferred));
        cluster.admin.wait_for_version(Version(1)).await.unwrap();
        let record = cluster.admin.get_round_record(Version(1)).await.unwrap();
        assert_eq!(record.closed_at_ms, record.due_at_ms);
    });
}

#[test]
fn site_sends_every_transfer_and_ledger_request_to_its_own_zone() {
    run_with_zones(async |cluster| {
        for index in 0..SITE_COUNT {
            let site = cluster.create_site(&format!("site-{index}"));
            let client = site.open().await;
            client.sync(Some(&Default::default())).await.unwrap();
            sleep(Duration::from_secs(1)).await;
            site.link.take_requests();
            client.sync(None).await.unwrap();
            client.submit(create_input(Version(0), index.into())).await.unwrap();
            let mut requests = site.link.take_requests();
            requests.retain(|request| !request.contains("/liveness"));
            let count_requests =
                |node| requests.iter().filter(|it| it.contains(&format!("//{}:", format_host(node)))).count();
            let counts = [index % ZONE_COUNT, index % ZONE_COUNT + ZONE_COUNT].map(count_requests);
            assert!(counts[0] + counts[1] == requests.len() && !counts.contains(&0), "site {index}: {requests:#?}");
        }
    });
}
