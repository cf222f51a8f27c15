//! Operators' control of versions and settings, and its record.

use serde_json::json;

use crate::support::{TestCluster, wait_until};

#[test]
fn pinned_version_outlives_retention_and_a_revert_republishes_it() {
    let mut cluster = TestCluster::start();
    cluster.run_admin_command("settings set --version-history 0s");
    cluster.run_admin_command("model pin --version 0");
    for _ in 0..6 {
        cluster.submit_accepted("site-000", &[(1, 1)]);
        cluster.close_round();
    }
    let export = |cluster: &TestCluster, version: u64| {
        cluster
            .build_admin_command(&format!("model export --version {version}"))
            .with_option("--output", cluster.get_path("released"))
    };
    export(&cluster, 1).expect_error(3, "version 1");
    assert!(!cluster.get_path("released").exists());
    cluster.verify_export(0);

    let late = cluster.prepare_submission("site-001", &[(2, 1)]);
    cluster.submit_accepted("site-000", &[(1, 1)]);
    assert_eq!(cluster.run_admin_command("model revert --version 0"), json!({"version": 8, "reverted_to": 0}));
    cluster.verify_next_version();
    cluster.versions.push(cluster.versions[0].clone());
    cluster.sync_site("site-002");
    assert_eq!(cluster.run_admin_command("audit")["reverted_to"], 0);
    assert_eq!(cluster.submit(&late, "refused")["reason"], "stale_base");

    cluster.run_admin_command("model unpin --version 0");
    cluster.submit_accepted("site-001", &[(2, 1)]);
    cluster.close_round();
    wait_until("the release of version 0", || cluster.run_admin_command("status")["retained_versions"][0] != 0);
    let actions = cluster.build_admin_command("actions").expect_text(0);
    for expected_text in ["operator  pin version 0", "close round 6", "revert to version 0", "unpin version 0"] {
        assert!(actions.contains(expected_text), "{actions}");
    }
}

#[test]
fn policy_applies_from_the_next_round_and_other_settings_are_kept() {
    let mut cluster = TestCluster::start();
    cluster.run_admin_command("settings set --round-duration 1h --gate-weighting total --site-token-cap 10");
    cluster.submit_accepted("site-000", &[(1, 1000)]);
    cluster.submit_accepted("site-001", &[(1, 5), (2, 5)]);
    cluster.close_round();
    assert_eq!(
        cluster.run_admin_command("round show 2")["policy"],
        json!({"gate_weighting": "total", "site_token_cap": 10})
    );

    cluster.run_admin_command("settings set --site-token-cap off --max-token-count 100");
    cluster.build_admin_command("settings set --retained-rounds 0").expect_error(2, "retained_rounds is 0");
    cluster.build_admin_command("settings set").expect_error(2, "no setting");
    let settings = cluster.run_admin_command("settings show");
    assert_eq!(settings["round_duration"], "1h");
    assert_eq!(settings["policy"], json!({"gate_weighting": "total", "site_token_cap": null}));
    let submission = cluster.prepare_submission("site-000", &[(1, 101)]);
    cluster.build_submit_command(&submission).expect_error(2, "expected 1 to 100");
}
