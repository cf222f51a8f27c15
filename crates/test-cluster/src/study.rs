//! One study of a [`TestCluster`], with its operator and sites.

use std::collections::BTreeSet;

use moefed_client::{Admin, ClientOptions, Site};
use moefed_protocol::config::SiteConfig;
use moefed_protocol::{Receipt, Verdict, Version};

use crate::cluster::TestCluster;
use crate::config::{build_connection_config, build_site_config};
use crate::workload::create_input;

pub struct TestStudy<'a> {
    pub(crate) cluster: &'a TestCluster,
    pub admin: Admin,
}

impl TestStudy<'_> {
    /// Opens the real client on a new disk.
    pub async fn open_site(&self, index: usize) -> Site {
        let (cluster, name) = (self.cluster, format!("site-{index}"));
        let config = build_site_config(&name, build_connection_config(cluster.options.node_count as usize));
        let config = SiteConfig { study: Some(self.admin.get_study_name().into()), ..config };
        let transport = cluster.network.create_transport(&name);
        Site::open(config, ClientOptions::default(), cluster.simulation.create_disk(), transport).await.unwrap()
    }

    pub async fn submit_accepted(&self, site_index: usize) -> Receipt {
        let version = self.admin.get_round().await.unwrap().version;
        let input = create_input(version, version.0 % 1000 * 100 + site_index as u64);
        let receipt = self.open_site(site_index).await.submit(input).await.unwrap();
        assert_eq!(receipt.status, Verdict::Accepted);
        receipt
    }

    /// Checks by recomputation that `version` is the merge of exactly the submissions of `receipts`.
    pub async fn verify_version(&self, version: Version, receipts: &[Receipt]) {
        let report = self.admin.audit(version).await.unwrap();
        assert!(report.matches, "the audit of version {version} failed: {:?}", report.mismatches);
        assert!(receipts.iter().all(|receipt| receipt.round == Some(version)), "not in round {version}: {receipts:?}");
        let expected_ids: BTreeSet<_> = receipts.iter().map(|receipt| receipt.submission_id).collect();
        let mut audited_ids = report.submission_ids;
        audited_ids.sort();
        assert_eq!(audited_ids, Vec::from_iter(expected_ids));
    }

    pub async fn close_and_verify_round(&self, receipts: &[Receipt]) {
        self.verify_version(self.admin.close_round().await.unwrap(), receipts).await;
    }

    /// Publishes and verifies a round with sites 0 and 1.
    pub async fn run_round(&self) -> [Receipt; 2] {
        let receipts = [self.submit_accepted(0).await, self.submit_accepted(1).await];
        self.close_and_verify_round(&receipts).await;
        receipts
    }
}
