//! A package's way from the operator to the sites, the records and a backup.

use moefed_client::PackageClient;
use moefed_package::Package;
use moefed_protocol::package::PACKAGE_BLOCK_BYTES;
use moefed_protocol::{ErrorCode, Hash, RefusalReason, Verdict, Version};
use moefed_test_cluster::{ClusterOptions, TestCluster, create_input, run_with_cluster};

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
