//! Downloads that take longer than the retention of their version.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use moefed_protocol::admin::AdminAction;
use moefed_protocol::{ErrorCode, Hash, Version};
use moefed_test_cluster::{ClusterOptions, TestCluster, format_host, run_with_cluster};
use tokio::time::{sleep, timeout};

const LINK_BYTES_PER_SECOND: f64 = 20e3;
/// A download of the whole model takes about 12 s.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(40);

fn create_options() -> ClusterOptions {
    let mut options = ClusterOptions { parameter_count: 8 << 10, ..Default::default() };
    options.settings.retained_rounds = 1;
    options.settings.version_history = Some(Duration::ZERO);
    options
}

/// Changes every stripe once a second until `download` ends.
async fn run_rounds_during<T>(cluster: &TestCluster, download: impl Future<Output = T>) -> T {
    let run_rounds = async {
        loop {
            sleep(Duration::from_secs(1)).await;
            cluster.submit_accepted(0).await;
            cluster.admin.close_round().await.unwrap();
        }
    };
    tokio::select! {
        biased;
        output = timeout(DOWNLOAD_TIMEOUT, download) => output.expect("the download exceeded DOWNLOAD_TIMEOUT"),
        never = run_rounds => never,
    }
}

#[test]
fn slow_sync_finishes_with_its_first_version_despite_a_failover_and_the_version_is_then_released() {
    run_with_cluster(create_options(), async |cluster| {
        cluster.run_round().await;
        let (site, leader) = (cluster.open_site(5).await, cluster.find_leader().await);
        let hashes = cluster.admin.get_stripe_hashes(Version(1)).await.unwrap();
        cluster.network.limit_link("site-5", LINK_BYTES_PER_SECOND);
        let restart_leader = async {
            sleep(Duration::from_secs(5)).await;
            cluster.start_node(leader).await;
        };
        let (outcome, ()) = tokio::join!(biased; run_rounds_during(&cluster, site.sync(None)), restart_leader);
        assert_eq!(outcome.unwrap().version, Version(1));
        assert!(cluster.admin.get_round().await.unwrap().version > Version(6));
        for (stripe, hash) in cluster.layout.iterate_stripes().zip(hashes) {
            let weights = site.read_stripe(Version(1), stripe).await.unwrap();
            assert_eq!(Hash::compute(&Vec::from_iter(weights.iter().flat_map(|value| value.to_le_bytes()))), hash);
        }
        cluster.wait_for_status("the release", |status| !status.retained_versions.contains(&Version(1))).await;
    });
}

#[test]
fn slow_export_finishes() {
    run_with_cluster(create_options(), async |cluster| {
        cluster.run_round().await;
        cluster.network.limit_link("operator", LINK_BYTES_PER_SECOND);
        let export = cluster.admin.export_model(Version(1), Arc::new(|_, _: &[f32]| Ok(())));
        run_rounds_during(&cluster, export).await.unwrap();
        assert!(cluster.admin.get_round().await.unwrap().version > Version(4));
    });
}

async fn request_hold(cluster: &TestCluster, account: &str, version: u64) -> Result<(), ErrorCode> {
    let reply = cluster.get_node(1).call(account, &format!("POST /v1/versions/{version}/hold"), ()).await;
    reply.map(drop).map_err(|error| error.code)
}

#[test]
fn confirmed_hold_outlasts_a_release_that_follows_at_once() {
    run_with_cluster(create_options(), async |cluster| {
        cluster.execute_action(AdminAction::PinVersion { version: Version(0) }).await;
        for _ in 0..4 {
            cluster.run_round().await;
        }
        assert_eq!(request_hold(&cluster, "site-0", 0).await, Ok(()));
        cluster.execute_action(AdminAction::UnpinVersion { version: Version(0) }).await;
        cluster.admin.get_stripe_hashes(Version(0)).await.unwrap();
    });
}

#[test]
fn account_with_every_hold_yields_one_to_another_account_and_is_refused_more() {
    run_with_cluster(create_options(), async |cluster| {
        for version in 0..22 {
            cluster.submit_accepted(0).await;
            cluster.admin.close_round().await.unwrap();
            let holds = join_all((0..=version.min(15)).map(|held| request_hold(&cluster, "site-0", held))).await;
            assert!(holds.iter().all(Result::is_ok) || version > 17, "{holds:?}");
            match version {
                16 => assert_eq!(request_hold(&cluster, "site-0", 16).await, Err(ErrorCode::Conflict)),
                17.. => assert_eq!(request_hold(&cluster, "site-1", 17).await, Ok(())),
                _ => {}
            }
        }
    });
}

#[test]
fn node_without_heartbeats_confirms_only_a_hold_that_the_leader_has_renewed() {
    run_with_cluster(create_options(), async |cluster| {
        cluster.execute_action(AdminAction::PinVersion { version: Version(0) }).await;
        for _ in 0..4 {
            cluster.run_round().await;
        }
        assert_eq!(request_hold(&cluster, "site-0", 0).await, Ok(()));
        cluster.execute_action(AdminAction::UnpinVersion { version: Version(0) }).await;
        sleep(Duration::from_secs(28)).await;
        let follower = (cluster.find_leader().await + 1) % 3;
        for index in 0..cluster.options.node_count {
            cluster.network.block_connections(&format_host(index), &format_host(follower));
        }
        sleep(Duration::from_secs(1)).await;
        let result = cluster.get_node(follower).call("site-0", "POST /v1/versions/0/hold", ()).await;
        sleep(Duration::from_secs(8)).await;
        let is_retained = cluster.admin.get_stripe_hashes(Version(0)).await.is_ok();
        assert!(is_retained || result.is_err());
    });
}

#[test]
fn hold_at_a_follower_is_granted_by_the_successor_of_a_paused_leader() {
    // The request arrives before, during or after the election.
    for request_delay_ms in (0..=1500).step_by(250) {
        run_with_cluster(create_options(), async |cluster| {
            cluster.execute_action(AdminAction::PinVersion { version: Version(0) }).await;
            cluster.run_round().await;
            let leader = cluster.find_leader().await;
            cluster.get_node(leader).process.pause();
            sleep(Duration::from_millis(request_delay_ms)).await;
            cluster.get_node((leader + 1) % 3).call("site-0", "POST /v1/versions/0/hold", ()).await.unwrap();
        });
    }
}

#[test]
fn hold_is_not_confirmed_while_slow_disks_delay_the_commit_of_its_expiry() {
    // The hold expires 33 s after its request.
    for renewal_delay_ms in (2500..=4000).step_by(250) {
        run_with_cluster(create_options(), async |cluster| {
            cluster.execute_action(AdminAction::PinVersion { version: Version(0) }).await;
            for _ in 0..4 {
                cluster.run_round().await;
            }
            assert_eq!(request_hold(&cluster, "site-0", 0).await, Ok(()));
            cluster.execute_action(AdminAction::UnpinVersion { version: Version(0) }).await;
            sleep(Duration::from_secs(30)).await;
            let set_disk_delay = |delay| {
                (0..cluster.options.node_count)
                    .for_each(|index| cluster.get_node(index).process.set_max_blocking_delay(delay))
            };
            set_disk_delay(Duration::from_secs(2));
            sleep(Duration::from_millis(renewal_delay_ms)).await;
            let result = request_hold(&cluster, "site-0", 0).await;
            set_disk_delay(Duration::from_millis(1));
            sleep(Duration::from_secs(8)).await;
            let is_retained = cluster.admin.get_stripe_hashes(Version(0)).await.is_ok();
            assert!(is_retained || result.is_err(), "version 0 was released despite a confirmed hold");
        });
    }
}
