//! Runs the script of docs/audit.md on exported rounds.

use std::fs;
use std::path::Path;
use std::process::Command;

use crate::support::TestCluster;

const AUDIT_PAGE: &str = include_str!("../../../../docs/audit.md");

/// Returns the script's exit status and output.
fn run_script(export_directory: &Path) -> (Option<i32>, String) {
    let script = AUDIT_PAGE.split("```python\n").nth(1).and_then(|text| text.split("```").next()).unwrap();
    let output = Command::new("python3").args(["-c", script]).arg(export_directory).output().unwrap();
    (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[test]
fn documented_script_recomputes_a_round_under_either_policy_and_detects_a_changed_bit() {
    let mut cluster = TestCluster::start();
    cluster.run_admin_command("settings set --gate-weighting total --site-token-cap 1000");
    let export_directory = cluster.get_path("export");
    // The first round has the default policy. In the second, the submissions have an older base.
    let submissions = [
        cluster.prepare_submission("site-000", &[(1, 4_294_967_295), (2, 4_000_000)]),
        cluster.prepare_submission("site-001", &[(2, 30), (9, 1)]),
        cluster.prepare_submission("site-002", &[(1, 5), (2, 900_000)]),
        cluster.prepare_submission("site-003", &[(2, 30), (4, 1)]),
    ];
    cluster.sync_site("site-002");
    for (version, expected_status, round_submissions) in
        [(1, "accepted", &submissions[..2]), (2, "deferred", &submissions[2..])]
    {
        round_submissions.iter().for_each(|submission| _ = cluster.submit(submission, expected_status));
        cluster.run_admin_command("round close");
        cluster
            .build_admin_command(&format!("audit --version {version}"))
            .with_option("--export", &export_directory)
            .expect_json(0);
        assert_eq!(run_script(&export_directory), (Some(0), format!("version {version} matches\n")));
    }
    assert!(fs::read_to_string(export_directory.join("round.json")).unwrap().contains(r#""site_token_cap":1000"#));
    let gate_path = export_directory.join("stripe-0.f32");
    let mut rows = fs::read(&gate_path).unwrap();
    let row_bytes = rows.len() / 4;
    rows[row_bytes] ^= 1;
    fs::write(gate_path, rows).unwrap();
    assert_eq!(run_script(&export_directory), (Some(1), "tensor gate.norm differs in stripe 0\n".into()));
}
