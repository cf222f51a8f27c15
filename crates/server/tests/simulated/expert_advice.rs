//! What the status says about unused experts and about small sites that lose their share.

use moefed_protocol::ExpertIndex;
use moefed_test_cluster::{ClusterOptions, run_with_cluster};

use crate::requests::RawSubmission;

#[test]
fn status_names_a_small_site_once_a_large_one_takes_its_expert_and_experts_unused_for_five_rounds() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let run_round = async |base_version, large_site_expert| {
            for (site_index, expert, count) in [(0, 0, 100), (1, 1, 9900), (2, large_site_expert, 9900)] {
                let mut submission = RawSubmission::new(&cluster, site_index, base_version, &[expert]);
                submission.manifest.tokens.0.insert(ExpertIndex(expert), count);
                submission.submit(&cluster.get_node(0)).await.unwrap();
            }
            cluster.admin.close_round().await.unwrap();
            cluster.wait_until_ready().await.advice.join("\n")
        };
        assert_eq!(run_round(0, 1).await, "");
        let advice = run_round(1, 0).await;
        assert!(advice.contains("expert 0 (1.0% of its weight): site-0."), "{advice}");
        assert!(advice.contains("`moefed experts reserve 2") && advice.ends_with(" --sites site-0`."), "{advice}");
        assert_eq!([run_round(2, 1).await, run_round(3, 1).await], ["", ""]);
        let advice = run_round(4, 1).await;
        assert!(advice.starts_with("Unused experts: 2"), "{advice}");
    });
}
