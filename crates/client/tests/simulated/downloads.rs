//! Downloads are selective and incremental, and never mix versions or move backwards.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use moefed_client::{ClientError, list_model_stripes};
use moefed_platform::simulation::run_simulation;
use moefed_protocol::api::WeightsFormat;
use moefed_protocol::{ErrorCode, ExpertIndex, StripeIndex, Version};
use moefed_test_cluster::{Fault, TestCluster, get_test_seed};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::workload::{
    EXPERT_COUNT, STRIPES_PER_EXPERT, build_options, create_layout, import_model, publish_round, run_with_cluster,
    select_experts,
};

const STRIPE_COUNT: usize = EXPERT_COUNT as usize * STRIPES_PER_EXPERT + 2;

#[test]
fn sync_downloads_differences_of_the_selected_changed_experts_only() {
    run_with_cluster(async |cluster| {
        let (north, experts) = (cluster.create_site("north"), select_experts([1, 2, 3]));
        let site = north.open().await;
        let first = site.sync(Some(&experts)).await.unwrap();
        assert_eq!(first.downloaded_experts, Vec::from_iter(experts.clone()));
        publish_round(&cluster, [2, 7]).await;
        let site = north.reopen(site).await;
        let second = site.sync(Some(&experts)).await.unwrap();
        assert_eq!((second.version, second.downloaded_experts), (Version(1), vec![ExpertIndex(2)]));
        assert!(second.downloaded_bytes < first.downloaded_bytes / 3 * 9 / 10);
        let requests = north.link.take_requests();
        let count_requests = |pattern| requests.iter().filter(|request| request.contains(pattern)).count();
        assert_eq!(
            [count_requests("held="), count_requests("/versions"), count_requests("/v1/model")],
            [STRIPES_PER_EXPERT + 1, 1, 0]
        );
        cluster.verify_weights(&site, 1, Some(&experts)).await;
        assert_eq!(site.sync(Some(&experts)).await.unwrap().downloaded_bytes, 0);
        assert_eq!(north.list_files("cache-1").len(), 3 * STRIPES_PER_EXPERT + 2);
    });
}

#[test]
fn damaged_cache_costs_only_a_download() {
    run_with_cluster(async |cluster| {
        let north = cluster.create_site("north");
        let site = north.open().await;
        site.sync(None).await.unwrap();
        north.damage_file(&north.list_files("cache-1")[5]);
        cluster.verify_weights(&site, 0, None).await;
        publish_round(&cluster, [2]).await;
        let state_files = ["layout", "cluster", "synced-version"].map(|name| format!("/state/{name}").into());
        north.list_files("cache-1").iter().chain(&state_files).for_each(|path| north.damage_file(path));
        let site = north.reopen(site).await;
        assert_eq!(site.sync(None).await.unwrap().downloaded_experts.len(), EXPERT_COUNT as usize);
        north.link.take_requests();
        cluster.verify_weights(&site, 1, None).await;
        assert_eq!(north.link.take_request_count("/weights"), 0);
    });
}

#[test]
fn damaged_file_of_an_earlier_process_is_not_offered_as_the_held_stripe() {
    run_with_cluster(async |cluster| {
        let north = cluster.create_site("north");
        let site = north.open().await;
        site.sync(None).await.unwrap();
        publish_round(&cluster, 0..EXPERT_COUNT).await;
        north.list_files("cache-1").iter().for_each(|path| north.damage_file(path));
        let site = north.reopen(site).await;
        north.link.take_requests();
        site.sync(None).await.unwrap();
        assert_eq!(north.link.take_request_count("held="), 0);
        cluster.verify_weights(&site, 1, None).await;
    });
}

#[test]
fn interrupted_sync_keeps_the_previous_version_whole_and_resumes() {
    run_with_cluster(async |cluster| {
        let north = cluster.create_site("north");
        let site = north.open().await;
        site.sync(None).await.unwrap();
        publish_round(&cluster, 0..EXPERT_COUNT).await;
        north.link.disconnect_after("/weights", 20);
        site.sync(None).await.unwrap_err();
        let site = north.reopen(site).await;
        assert!(matches!(site.read_stripe(Version(1), StripeIndex(1)).await, Err(ClientError::InvalidInput(_))));
        cluster.verify_weights(&site, 0, None).await;
        assert_eq!(north.link.take_request_count("/weights"), 0);
        site.sync(None).await.unwrap();
        assert_eq!(north.link.take_request_count("/weights"), STRIPE_COUNT - 1 - 20);
        cluster.verify_weights(&site, 1, None).await;
    });
}

#[test]
fn first_download_that_outlasts_its_version_catches_up_and_keeps_matching_stripes() {
    run_with_cluster(async |cluster| {
        cluster.disable_version_history().await;
        let mut north = cluster.create_site("north");
        north.options.timeout = Duration::from_secs(600);
        north.link.disconnect_after("/weights", 20);
        let site = north.open().await;
        let publish_rounds = async {
            sleep(Duration::from_secs(5)).await;
            for _ in 0..6 {
                publish_round(&cluster, [EXPERT_COUNT - 1]).await;
            }
            north.link.clear_faults();
        };
        assert_eq!(tokio::join!(site.sync(None), publish_rounds).0.unwrap().version, Version(6));
        assert_eq!(north.link.take_request_count("/v1/weights/1/"), 1);
        cluster.verify_weights(&site, 6, None).await;
    });
}

#[test]
fn further_experts_come_from_the_synced_version_until_it_is_released() {
    run_with_cluster(async |cluster| {
        cluster.disable_version_history().await;
        let site = cluster.create_site("north").open().await;
        site.sync(Some(&select_experts([]))).await.unwrap();
        publish_round(&cluster, [4, 5]).await;
        let outcome = site.fetch_experts(Version(0), &select_experts([4])).await.unwrap();
        assert_eq!((outcome.version, outcome.downloaded_experts), (Version(0), vec![ExpertIndex(4)]));
        cluster.verify_weights(&site, 0, Some(&select_experts([4]))).await;
        assert!(matches!(
            site.fetch_experts(Version(1), &select_experts([4])).await.unwrap_err(),
            ClientError::InvalidInput(_)
        ));
        for _ in 0..5 {
            publish_round(&cluster, [5]).await;
        }
        let error = site.fetch_experts(Version(0), &select_experts([5])).await.unwrap_err();
        assert_eq!(error.get_api_code(), Some(ErrorCode::Released));
    });
}

#[test]
fn bf16_download_is_the_rounded_weights_with_exact_frozen_tensors() {
    run_with_cluster(async |cluster| {
        let (mut north, experts) = (cluster.create_site("north"), select_experts([4]));
        north.options.weights_format = WeightsFormat::Bf16;
        let mut rounding_site = north.open().await;
        let exact_site = cluster.create_site("south").open().await;
        for version in [Version(0), Version(1)] {
            let exact_bytes = exact_site.sync(Some(&experts)).await.unwrap().downloaded_bytes;
            assert!(rounding_site.sync(Some(&experts)).await.unwrap().downloaded_bytes < exact_bytes / 2);
            rounding_site = north.reopen(rounding_site).await;
            for stripe in list_model_stripes(&cluster.layout, Some(&experts)) {
                let mut expected = exact_site.read_stripe(version, stripe).await.unwrap();
                if stripe.to_usize() != STRIPE_COUNT - 1 {
                    moefed_codec::round_to_bf16(&mut expected);
                }
                assert!(rounding_site.read_stripe(version, stripe).await.unwrap() == expected, "stripe {stripe}");
            }
            assert_eq!(north.link.take_request_count("/weights"), 0);
            publish_round(&cluster, [4]).await;
        }
    });
}

#[test]
fn small_quantized_stripes_share_requests_and_a_damaged_one_is_fetched_alone() {
    run_with_cluster(async |cluster| {
        let [mut north, mut south] = ["north", "south"].map(|name| cluster.create_site(name));
        (north.options.weights_format, south.options.weights_format) =
            (WeightsFormat::Quantized, WeightsFormat::Quantized);
        let site = north.open().await;
        site.sync(None).await.unwrap();
        assert!(north.link.take_request_count("/weights") <= STRIPE_COUNT / 4);
        publish_round(&cluster, [0, 1, 2, 3]).await;
        let files = north.list_files("cache-1");
        north.damage_file(files.iter().find(|file| format!("{file:?}").contains("/6-")).unwrap());
        site.sync(None).await.unwrap();
        let requests = north.link.take_requests();
        let whole_requests =
            requests.iter().filter(|request| request.contains("/weights") && !request.contains("held="));
        assert!(matches!(Vec::from_iter(whole_requests)[..], [request] if request.contains("/weights/6/")));
        let fresh_site = south.open().await;
        fresh_site.sync(None).await.unwrap();
        for stripe in list_model_stripes(&cluster.layout, None) {
            let expected = fresh_site.read_stripe(Version(1), stripe).await.unwrap();
            assert!(site.read_stripe(Version(1), stripe).await.unwrap() == expected, "stripe {stripe}");
        }
        assert_eq!(north.link.take_request_count("/weights"), 0);
    });
}

#[test]
fn site_refuses_a_version_below_one_that_it_saw_before_a_power_loss() {
    run_with_cluster(async |cluster| {
        let old_round = serde_json::to_string(&cluster.admin.get_round().await.unwrap()).unwrap();
        let north = cluster.create_site("north");
        let site = north.open().await;
        publish_round(&cluster, [0]).await;
        site.sync(Some(&select_experts([]))).await.unwrap();
        north.disk.lose_power();
        let site = north.reopen(site).await;
        north.link.set_shape(20.0, 30);
        north
            .link
            .set_faults(move |request| request.contains("/v1/round").then(|| Fault::Respond(200, old_round.clone())));
        let message = site.get_round().await.unwrap_err().to_string();
        assert!(message.contains("the cluster is at version 0, but this site has seen 1"), "{message}");
    });
}

#[test]
fn weights_that_do_not_match_their_hash_are_never_cached() {
    run_with_cluster(async |cluster| {
        let north = cluster.create_site("north");
        let site = north.open().await;
        north.link.set_single_fault("/v1/weights/3/", Fault::CorruptReply);
        let message = site.sync(None).await.unwrap_err().to_string();
        assert!(message.contains("stripe 3 of expert 0"), "{message}");
        assert_eq!(site.get_synced_version(), None);
        site.sync(None).await.unwrap();
        cluster.verify_weights(&site, 0, None).await;
    });
}

#[test]
fn sync_and_export_gives_the_values_of_a_new_site_and_replaces_damaged_files() {
    for format in [WeightsFormat::F32, WeightsFormat::Quantized] {
        run_with_cluster(async |cluster| {
            let mut north = cluster.create_site("north");
            north.options.weights_format = format;
            let mut site = north.open().await;
            site.sync(None).await.unwrap();
            for version in (1..9).map(Version) {
                publish_round(&cluster, 1..EXPERT_COUNT).await;
                site = north.reopen(site).await;
                let is_damaged = version.0 % 4 == 2;
                if is_damaged {
                    north.list_files("cache-1").iter().for_each(|path| north.damage_file(path));
                }
                north.link.take_requests();
                let exported = Arc::new(Mutex::new(BTreeMap::new()));
                let sink_stripes = exported.clone();
                let sink = move |stripe: StripeIndex, weights: &[f32]| {
                    sink_stripes.lock().insert(stripe, weights.to_vec());
                    Ok(())
                };
                let outcome = site.sync_and_export(version, None, Arc::new(sink)).await.unwrap();
                assert_eq!(
                    (outcome.version, outcome.downloaded_experts.contains(&ExpertIndex(0))),
                    (version, is_damaged)
                );
                let requests = north.link.take_requests();
                assert_eq!(requests.iter().any(|it| it.contains("/weights") && !it.contains("held=")), is_damaged);

                let exported = std::mem::take(&mut *exported.lock());
                assert_eq!(exported.len(), STRIPE_COUNT);
                let new_site = cluster.create_site("south").open().await;
                new_site.sync_in_format(version, None, format).await.unwrap();
                for (stripe, weights) in exported {
                    assert!(weights == new_site.read_stripe(version, stripe).await.unwrap(), "{version}, {stripe}");
                }
            }
        });
    }
}

#[test]
fn sync_of_many_experts_selects_them_by_a_bitmap_and_names_the_hashes_that_it_holds() {
    run_simulation(get_test_seed(), async |simulation| {
        let cluster = TestCluster::start_empty(simulation, build_options(create_layout(600, 4), 3)).await;
        import_model(&cluster).await;
        let (north, experts) = (cluster.create_site("north"), select_experts((0..600).filter(|index| index % 10 > 0)));
        let site = north.open().await;
        site.sync(Some(&experts)).await.unwrap();
        publish_round(&cluster, [10, 599]).await;
        let site = north.reopen(site).await;
        north.link.take_requests();
        assert_eq!(site.sync(Some(&experts)).await.unwrap().downloaded_experts, [ExpertIndex(599)]);
        let request = north.link.take_requests().into_iter().find(|request| request.contains("/versions")).unwrap();
        assert!(request.contains("expert_bitmap=efbffefbff") && request.contains("since=0."), "{request}");
        cluster.verify_weights(&site, 1, Some(&experts)).await;
    });
}
