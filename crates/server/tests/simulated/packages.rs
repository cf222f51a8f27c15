//! A package's way from the operator to the sites, the records and a backup.

use std::time::Duration;

use moefed_client::PackageClient;
use moefed_package::Package;
use moefed_platform::FileSystem;
use moefed_protocol::api::FEATURE_LEVEL_HEADER;
use moefed_protocol::package::PACKAGE_BLOCK_BYTES;
use moefed_protocol::site_state::{AgentState, SiteState};
use moefed_protocol::study::StudyMembers;
use moefed_protocol::{ErrorCode, Hash, RefusalReason, Verdict, Version};
use moefed_test_cluster::{ClusterOptions, TestCluster, build_request, create_input, run_with_cluster};

use crate::backup::{create_backup, replace_all_disks};
use crate::requests::assert_error;

/// Its archive has three blocks.
pub fn build_package(script: &str) -> Package {
    let spec = "command = ['python', 'train.py']\ndataset = 'notes'\nsynthetic_patients = 'patients'\nepsilon = 4";
    let patients = "p".repeat(2 * PACKAGE_BLOCK_BYTES);
    let files = [("study.toml", spec), ("train.py", script), ("patients", &patients)];
    Package::from_files(files.map(|(path, text)| (path.into(), text.into())).into()).unwrap()
}

/// Uses a new disk.
pub fn open_package_client(cluster: &TestCluster, name: &str) -> PackageClient {
    let site = cluster.create_site(name);
    PackageClient::open(&site.config, site.options, site.disk, site.link).unwrap()
}

async fn download_offered_packages(cluster: &TestCluster) -> Vec<Package> {
    let (client, mut packages) = (open_package_client(cluster, "site-0"), Vec::new());
    for published in client.get_offer().await.unwrap().iterate_packages() {
        packages.push(client.download_package(published).await.unwrap());
    }
    packages
}

#[test]
fn package_is_recorded_and_survives_the_leader_and_a_restore() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let [first, second] = ["first", "second"].map(build_package);
        let (study, hash) = (cluster.admin.get_package_offer().await.unwrap().study, Some(first.get_hash()));
        cluster.admin.publish_package(&first, &[]).await.unwrap();
        let refusal = cluster.open_site(1).await.submit(create_input(Version(0), 1)).await.unwrap();
        assert_eq!((refusal.status, refusal.reason), (Verdict::Refused, Some(RefusalReason::WrongPackage)));
        let site = cluster.open_site(0).await;
        assert_eq!(site.get_round().await.unwrap().package_hash, hash);
        site.declare_package(hash);
        assert_eq!(site.submit(create_input(Version(0), 2)).await.unwrap().package_hash, hash);

        cluster.admin.publish_package(&second, &[]).await.unwrap();
        let leader = cluster.find_leader().await;
        cluster.get_node(leader).process.crash();
        assert_eq!(download_offered_packages(&cluster).await, [first.clone(), second.clone()]);
        let first_published = cluster.admin.get_package_offer().await.unwrap().current.unwrap();
        let report = cluster.admin.audit(cluster.admin.close_round().await.unwrap()).await.unwrap();
        assert_eq!((report.matches, report.package_hash), (true, hash));
        assert_eq!(report.packages, [(first.get_hash(), vec!["site-0".to_owned()])].into());

        let (_, backup) = create_backup(&cluster).await;
        replace_all_disks(&cluster).await;
        let version = cluster.restore_backup(&backup, None).await.unwrap();
        assert_eq!(download_offered_packages(&cluster).await, [second]);
        assert_eq!(cluster.admin.download_package(&first_published).await.unwrap(), first);
        assert_eq!(cluster.admin.get_package_offer().await.unwrap().study, study);
        let refusal = cluster.open_site(1).await.submit(create_input(version, 3)).await.unwrap();
        assert_eq!(refusal.reason, Some(RefusalReason::WrongPackage));
    });
}

#[test]
fn site_refuses_blocks_that_do_not_give_the_hash() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        cluster.admin.publish_package(&build_package("other"), &[]).await.unwrap();
        let mut published = cluster.admin.get_package_offer().await.unwrap().current.unwrap();
        published.hash = build_package("reviewed").get_hash();
        let error = open_package_client(&cluster, "site-0").download_package(&published).await.unwrap_err();
        assert!(error.to_string().contains("the archive has hash"), "{error}");

        let (node, path) = (cluster.get_node(0), format!("/v1/package/blocks/{}", Hash::default()));
        assert_error(node.call("operator", &format!("PUT {path}"), "block").await, ErrorCode::InvalidInput, "hash");
        assert_error(node.call("site-0", &format!("GET {path}"), ()).await, ErrorCode::NotFound, "no package has");
    });
}

#[test]
fn site_of_an_earlier_release_cannot_sync_once_the_study_has_a_package() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let request_version = async |token, feature_level: u32| {
            let mut request = build_request(token, "GET /v1/versions/latest", ().into());
            request.headers_mut().insert(FEATURE_LEVEL_HEADER, feature_level.into());
            cluster.get_node(0).send_request(request).await.status().as_u16()
        };
        assert_eq!(request_version("site-0", 4).await, 200);
        cluster.admin.publish_package(&build_package(""), &[]).await.unwrap();
        for (token, feature_level, expected_status) in [("site-0", 4, 409), ("site-0", 5, 200), ("auditor", 4, 200)] {
            assert_eq!(request_version(token, feature_level).await, expected_status);
        }
    });
}

#[test]
fn package_and_states_belong_to_one_study() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let members = StudyMembers { sites: Some(["site-0".into()].into()), ..Default::default() };
        let (study, package) = (cluster.create_study("sepsis", members.clone()).await, build_package(""));
        study.admin.publish_package(&package, &[]).await.unwrap();
        let mut site = cluster.create_site("site-0");
        site.config.study = Some("sepsis".into());
        let client = PackageClient::open(&site.config, site.options, site.disk, site.link).unwrap();
        let offer = client.report_state(None, &AgentState::Failed).await.unwrap();
        let published = offer.current.unwrap();
        assert_eq!(client.download_package(&published).await.unwrap(), package);
        let error = open_package_client(&cluster, "site-1").download_package(&published).await.unwrap_err();
        assert_eq!(error.get_api_code(), Some(ErrorCode::NotFound));
        let sites = study.admin.list_sites().await.unwrap().sites;
        assert_eq!(Vec::from_iter(sites.iter().map(|site| site.state)), [SiteState::Failed]);
        assert_eq!(cluster.admin.list_sites().await.unwrap().sites[0].state, SiteState::NeverConnected);
        cluster.wait_for_problem("In study sepsis: These sites have the state failed: site-0.").await;
        cluster.run_round().await;

        let count_files = async || {
            tokio::time::sleep(Duration::from_secs(11)).await;
            let names = cluster.get_node(0).disk.list_directory("/data".as_ref()).unwrap();
            names.iter().filter(|name| name.starts_with("site-contacts")).count()
        };
        assert_eq!(count_files().await, 2);
        study.admin.finish_study().await.unwrap();
        let (_, backup) = create_backup(&cluster).await;
        cluster.admin.delete_study(&study.admin.get_study().await.unwrap()).await.unwrap();
        assert_eq!(count_files().await, 1);
        let successor = cluster.create_study("sepsis", members).await.admin.get_package_offer().await.unwrap();
        assert!(successor.current.is_none() && successor.study != offer.study, "{successor:?}");

        replace_all_disks(&cluster).await;
        let version = cluster.restore_backup(&backup, None).await.unwrap();
        cluster.admin.restore_named_studies(&backup, version).await["sepsis"].as_ref().unwrap();
        let restored = cluster.select_study("sepsis").admin;
        assert_eq!(restored.get_package_offer().await.unwrap().study, offer.study);
        assert_eq!(restored.download_package(&published).await.unwrap(), package);
    });
}
