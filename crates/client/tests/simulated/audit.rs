//! The audit reports shares, and fails when what a node presents does not add up.

use moefed_protocol::{ExpertIndex, Version};
use moefed_test_cluster::{Fault, TestCluster};

use crate::workload::{create_input, run_with_cluster};

/// Site "north" routes 101 tokens to experts 1 and 2, and "south" 303 to expert 2.
async fn publish_two_submissions(cluster: &TestCluster) {
    for (name, input) in [("north", create_input(0, [1, 2], 1)), ("south", create_input(0, [2], 203))] {
        let site = cluster.create_site(name).open().await;
        site.sync(None).await.unwrap();
        site.submit(input).await.unwrap();
    }
    cluster.admin.close_round().await.unwrap();
}

#[test]
fn audit_reports_each_share_of_each_expert() {
    run_with_cluster(async |cluster| {
        publish_two_submissions(&cluster).await;
        let report = cluster.admin.audit(Version(1)).await.unwrap();
        let shares = report
            .experts
            .iter()
            .flat_map(|expert| expert.contributors.iter().map(|site| (expert.expert, &*site.site, site.share)));
        let expected =
            [(ExpertIndex(1), "north", 1.0), (ExpertIndex(2), "south", 0.75), (ExpertIndex(2), "north", 0.25)];
        assert_eq!((report.matches, Vec::from_iter(shares)), (true, expected.to_vec()));
    });
}

#[test]
fn audit_fails_if_the_record_omits_or_doubles_a_contribution() {
    run_with_cluster(async |cluster| {
        publish_two_submissions(&cluster).await;
        let record = cluster.admin.get_round_record(Version(1)).await.unwrap();
        for indexes in [&[0][..], &[0, 1, 1]] {
            let mut altered = record.clone();
            altered.contributions = indexes.iter().map(|index| record.contributions[*index].clone()).collect();
            cluster
                .admin_link
                .set_single_fault("/v1/rounds/1", Fault::Respond(200, serde_json::to_string(&altered).unwrap()));
            let report = cluster.admin.audit(Version(1)).await.unwrap();
            let mismatches = report.mismatches.join("\n");
            assert!(
                !report.matches && mismatches.contains("of expert 2") && !mismatches.contains("of expert 1"),
                "{mismatches}"
            );
        }
    });
}

#[test]
fn audit_refuses_a_chunk_that_differs_from_its_manifest() {
    run_with_cluster(async |cluster| {
        publish_two_submissions(&cluster).await;
        cluster.admin_link.set_single_fault("/chunks/", Fault::CorruptReply);
        let message = cluster.admin.audit(Version(1)).await.unwrap_err().to_string();
        assert!(message.contains("does not have the manifest's hash"), "{message}");
    });
}
