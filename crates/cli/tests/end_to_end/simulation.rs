//! `moefed simulate` and `moefed demo`. No assertion depends on which round a submission lands in, unless the round is
//! closed early and has no deadline in reach.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use moefed_provision::PortReservation;
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use serde_json::{Value, json};

use crate::support::{Background, Moefed, wait_until};

const SMALL_SHAPE: &str = "--sites 6 --experts 16 --expert-bytes 80000 --no-training --round-duration 1h";

fn list_round_values(report: &Value, key: &str) -> Vec<u64> {
    report["rounds"].as_array().unwrap().iter().map(|round| round[key].as_u64().unwrap()).collect()
}

fn create_submission(site: usize, extra_fields: Value) -> Value {
    let mut submission = json!({"site": site, "tokens": {"0": 1200 + site, (site + 1).to_string(): 40}});
    submission.as_object_mut().unwrap().extend(extra_fields.as_object().unwrap().clone());
    submission
}

fn write_workload(directory: &Path, round_seconds: f64, rounds: Vec<Value>) -> PathBuf {
    let workload = json!({
        "format": 1, "name": "test", "seed": 7, "round_seconds": round_seconds, "rounds": rounds,
        "model": {"expert_count": 8, "expert_bytes": 140_004, "gate_bytes": 4_000},
        "sites": vec![json!({"uplink_mbps": 20, "downlink_mbps": 100, "rtt_ms": 10}); 3],
    });
    let path = directory.join("workload.json");
    fs::write(&path, workload.to_string()).unwrap();
    path
}

/// Returns the processes whose environment has `TMPDIR=directory`: a command and all its descendants.
fn list_processes_using(directory: &Path) -> Vec<PathBuf> {
    let variable = format!("TMPDIR={}", directory.display());
    let uses_directory = |path: &PathBuf| {
        let environment = fs::read(path.join("environ")).unwrap_or_default();
        environment.split(|byte| *byte == 0).any(|entry| entry == variable.as_bytes())
    };
    fs::read_dir("/proc").unwrap().map(|entry| entry.unwrap().path()).filter(uses_directory).collect()
}

fn assert_nothing_remains(temporary_directory: &Path) {
    assert_eq!(list_processes_using(temporary_directory), Vec::<PathBuf>::new());
    assert_eq!(fs::read_dir(temporary_directory).unwrap().count(), 0);
}

#[test]
fn shared_tensor_that_one_site_or_none_trains_is_verified() {
    let directory = tempfile::tempdir().unwrap();
    let rounds = [1, 0].map(|training_count| {
        json!({"submissions": Vec::from_iter((0..3).map(|site| create_submission(site, json!({"skip_shared": site >= training_count}))))})
    });
    let command = Moefed::new("simulate --close-early --nodes 3 --encoding quantized");
    let report =
        command.with_option("--workload", write_workload(directory.path(), 3600.0, rounds.into())).expect_json(0);
    assert_eq!((&report["violations"], list_round_values(&report, "accepted")), (&json!([]), vec![3, 3]));
}

#[test]
fn every_encoding_is_verified_and_the_report_counts_its_bytes() {
    let (mut previous_bits, mut downloaded_bytes) = (f64::INFINITY, Vec::new());
    for (encoding, weights_format) in
        [("raw", "f32"), ("lossless", "f32"), ("bf16", "bf16"), ("int8", "f32"), ("quantized", "quantized")]
    {
        let arguments = format!("simulate --workload meridale {SMALL_SHAPE} --rounds 2 --nodes 3 --close-early");
        let command = Moefed::new(&arguments).with_option("--encoding", encoding);
        let report = command.with_option("--weights-format", weights_format).expect_json(0);
        assert_eq!(report["violations"], json!([]));
        assert_eq!(list_round_values(&report, "accepted"), [6, 6]);
        assert_eq!((&report["on_time_fraction"], &report["on_time_eligible_count"]), (&json!(1.0), &json!(12)));
        assert!(report["server_cpu_seconds"].as_f64().unwrap() > 0.0 && report["node_peak_rss_bytes"] != 0);
        assert!(list_round_values(&report, "ledger_log_bytes").iter().all(|bytes| *bytes > 0));
        let bits = report["upload_bits_per_parameter"].as_f64().unwrap();
        assert!(encoding != "raw" || bits > 32.0, "raw deltas took {bits} bits a parameter");
        assert!(bits < previous_bits, "{encoding} took {bits} bits a parameter, after {previous_bits}");
        previous_bits = bits;
        downloaded_bytes.push(report["downloaded_bytes"].as_u64().unwrap());
    }
    // In two rounds, most bytes are those of whole experts, at 12 bits against 27.
    assert!(downloaded_bytes[4] < downloaded_bytes[1] / 2, "{downloaded_bytes:?}");
}

#[test]
fn every_site_fault_and_node_fault_keeps_the_promises() {
    let directory = tempfile::tempdir().unwrap();
    let faults = [
        ("kill", "shard_leader:0"),
        ("pause", "control_leader"),
        ("isolate", "control_leader"),
        ("wipe", "node:1"),
        ("rollback", "shard_leader:0"),
        ("kill", "all"),
    ];
    let rounds = faults.iter().enumerate().map(|(index, (action, target))| {
        let trigger = if index % 2 == 0 { "after_acks" } else { "after_close_seconds" };
        let crash = json!({"after_deltas": index % 3, "restart_seconds": 0.1, "lose_state": index % 2 == 0});
        json!({
            "submissions": [
                create_submission(0, json!({"train_seconds": 0.1})),
                create_submission(1, json!({"crash": crash})),
                create_submission(2, json!({"drop_ack": true})),
            ],
            "faults": [{trigger: 1 - index % 2, "action": action, "target": target, "duration_seconds": 1.5}],
        })
    });
    let data_directory = directory.path().join("run");
    let report = Moefed::new("simulate --close-early")
        .with_option("--workload", write_workload(directory.path(), 3600.0, rounds.collect()))
        .with_option("--data-dir", &data_directory)
        .with_option("--report", directory.path().join("report.json"))
        .expect_json(0);
    assert_eq!(list_round_values(&report, "accepted"), [3; 6]);
    assert_eq!((&report["faults_injected"], &report["site_crashes"]), (&json!(6), &json!(6)));
    let saved_report: Value = serde_json::from_slice(&fs::read(directory.path().join("report.json")).unwrap()).unwrap();
    assert_eq!(saved_report, report);
    let history = fs::read_to_string(data_directory.join("history.jsonl")).unwrap();
    assert!(history.matches(r#""site":2},{"replied""#).count() >= 12, "each dropped receipt must arrive again");
    let rechecked_report = Moefed::new("simulate check").with_option("--", data_directory.join("history.jsonl"));
    assert!(rechecked_report.expect_text(0).contains("all 6 versions equal their recomputation"));
}

#[test]
fn private_sites_send_coarse_deltas_and_download_the_other_experts_during_their_training() {
    let shape = "--sites 4 --experts 32 --rounds 2 --round-duration 10s --nodes 3";
    Moefed::new(&format!("simulate --workload meridale {shape} --private --encoding raw")).expect_error(2, "--private");
    let report = Moefed::new(&format!("simulate --workload meridale {shape} --private")).expect_json(0);
    assert!(report["upload_bits_per_parameter"].as_f64().unwrap() < 2.5, "{report}");
    assert!(list_round_values(&report, "whole_version_count").iter().any(|count| *count > 0), "{report}");
}

#[test]
fn zones_add_their_round_trip_and_survive_the_loss_of_one() {
    let directory = tempfile::tempdir().unwrap();
    let create_fault = |action, target, delay_seconds| json!({"after_acks": 1, "delay_seconds": delay_seconds, "action": action, "target": target, "duration_seconds": 0.5});
    let faults = [
        vec![],
        vec![create_fault("kill", "zone:1", 0.0)],
        vec![create_fault("terminate", "node:0", 0.0), create_fault("pause", "node:3", 0.1)],
    ];
    let submissions = Vec::from_iter((0..3).map(|site| create_submission(site, json!({}))));
    let rounds = faults.map(|faults| json!({"submissions": submissions, "faults": faults}));
    let workload = write_workload(directory.path(), 3600.0, rounds.into());
    Moefed::new("simulate --nodes 6").with_option("--workload", &workload).expect_json(2);
    let command = Moefed::new("simulate --close-early --nodes 6 --zones 3 --zone-rtt-ms 70");
    let report = command.with_option("--workload", &workload).expect_json(0);
    assert_eq!(list_round_values(&report, "accepted"), [3; 3]);
    let faulted_nodes = report["faults"].as_array().unwrap().iter().map(|fault| fault["node"].as_str().unwrap());
    assert_eq!(BTreeSet::from_iter(faulted_nodes), ["node-0", "node-1", "node-3", "node-4"].into());
    // A commit needs a majority of the voters, and a chunk a replica in another zone.
    assert!(report["overhead_breakdown_seconds"]["commit"]["p50"].as_f64().unwrap() > 0.07);
    assert!(report["cross_zone_bytes"]["per_uploaded_byte"].as_f64().unwrap() > 1.0);
}

#[test]
fn upload_that_is_scheduled_after_the_deadline_is_deferred_to_an_extra_round() {
    let directory = tempfile::tempdir().unwrap();
    // The first site has the whole round, and the second finishes halfway through the next.
    let submissions =
        [create_submission(0, json!({})), create_submission(1, json!({"finish_before_close_seconds": -5}))];
    let workload = write_workload(directory.path(), 10.0, vec![json!({"submissions": submissions})]);
    let report = Moefed::new("simulate --nodes 3").with_option("--workload", workload).expect_json(0);
    assert_eq!(list_round_values(&report, "accepted"), [1, 0]);
    assert_eq!(list_round_values(&report, "deferred"), [0, 1]);
}

#[test]
fn roles_on_separate_processes_combine_into_one_checked_report() {
    let directory = tempfile::tempdir().unwrap();
    let ports: Vec<_> = (0..3).map(|_| [(); 2].map(|()| PortReservation::reserve_any().unwrap())).collect();
    let mut description = "format = 1\nsites_file = 'sites.csv'\n".to_owned();
    for (index, [api, peer]) in ports.iter().enumerate() {
        let (api, peer) = (api.address, peer.address);
        description += &format!("[[nodes]]\nname = 'node-{index}'\napi_address = '{api}'\npeer_address = '{peer}'\n");
    }
    fs::write(directory.path().join("cluster.toml"), description).unwrap();
    fs::write(directory.path().join("sites.csv"), "site\nsite-000\nsite-001\nsite-002\n").unwrap();
    let submissions: Vec<Value> = (0..3).map(|site| create_submission(site, json!({}))).collect();
    let fault = json!({"after_acks": 0, "action": "kill", "target": "node:1", "duration_seconds": 0.5});
    let rounds = vec![json!({"submissions": submissions, "faults": [fault]}), json!({"submissions": submissions})];
    write_workload(directory.path(), 3600.0, rounds);
    let create_command = |arguments: &str| {
        let mut command = Moefed::new(arguments);
        command.0.current_dir(directory.path());
        command
    };
    let create_role = |role: &str| create_command(&format!("simulate {role} --deployment . --workload workload.json"));
    create_command("cluster provision --description cluster.toml").expect_json(0);

    let nodes = [0, 1, 2].map(|index| create_role(&format!("node --name node-{index} --history n{index}")).spawn());
    create_role("create").expect_json(0);
    let mut sites = [0, 1].map(|index| create_role(&format!("sites --share {index}/2 --history s{index}")).spawn());
    for share in &mut sites {
        let first_line = BufReader::new(share.0.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
        assert_eq!(first_line, "ready");
    }
    create_role("observe --close-early --history observer").expect_json(0);
    assert!(sites.iter_mut().all(|share| share.0.wait().unwrap().success()));
    let read_history = |name: &str| fs::read_to_string(directory.path().join(name)).unwrap();
    wait_until("the nodes' samples and the fault", || {
        ["n0", "n1", "n2"].iter().all(|name| read_history(name).contains("node_sample"))
            && read_history("n1").contains("fault")
    });
    create_role("observe --history second").expect_error(1, "the cluster has been used");
    drop(nodes);

    for index in 0..2 {
        create_command(&format!("simulate recompute observer s0 s1 --share {index}/2 --output r{index}"))
            .expect_json(0);
    }
    let report = create_command("simulate check n0 n1 n2 s0 s1 observer --recomputation r0 r1").expect_json(0);
    assert_eq!(list_round_values(&report, "accepted"), [3, 3]);
    assert_eq!((&report["faults_injected"], &report["sampled_node_count"]), (&json!(1), &json!(3)));
    create_command("simulate check s0 s1 observer --recomputation r0").expect_error(2, "the recomputations cover");
    let incomplete_report = create_command("simulate check s0 observer").expect_json(1);
    assert!(incomplete_report["violations"].to_string().contains("no history records this submission"));
}

#[test]
fn printed_workload_is_a_valid_workload_file_and_bad_input_is_named() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("workload.json");
    let workload = Moefed::new(&format!("simulate --workload failures {SMALL_SHAPE} --print-workload")).expect_json(0);
    fs::write(&path, workload.to_string()).unwrap();
    assert_eq!(Moefed::new("simulate --print-workload").with_option("--workload", &path).expect_json(0), workload);
    Moefed::new("simulate --sites 3").with_option("--workload", &path).expect_error(2, "built-in workloads only");
    Moefed::new("simulate --workload meridian").expect_error(2, "the built-in workloads are meridale");
    Moefed::new("simulate --workload meridale --expert-bytes 1001").expect_error(2, "multiple of 4");
    Moefed::new("simulate --workload meridale")
        .with_option("--data-dir", directory.path())
        .expect_error(2, "not empty");
    assert!(path.exists());
}

#[test]
fn demo_prints_a_verified_summary_and_leaves_nothing_behind() {
    let directory = tempfile::tempdir().unwrap();
    let mut demo = Moefed::new("demo --round-duration 3s");
    demo.0.env("TMPDIR", directory.path());
    let text = demo.expect_text(0);
    for expected in
        ["Sites on time", "a shard leader, mid-round", "small clinics use expert 31", "uploaded", "Verified"]
    {
        assert!(text.contains(expected), "{expected:?} is missing from {text}");
    }
    assert_nothing_remains(directory.path());
}

#[test]
fn demo_reports_metrics_survives_a_killed_node_and_leaves_nothing_behind_after_ctrl_c() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = Moefed::new("demo --keep-running --round-duration 1s");
    command.0.env("TMPDIR", directory.path()).stderr(Stdio::piped()).process_group(0);
    let mut demo: Background = command.spawn();
    let mut log = BufReader::new(demo.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(log.any(|line| line.starts_with("Dashboard: https://")));
    let fault_line = log.find(|line| line.starts_with("round 2: kill")).unwrap();
    assert!(list_processes_using(directory.path()).len() > 24);
    let cluster_directory = fs::read_dir(directory.path()).unwrap().next().unwrap().unwrap().path();
    let build_admin = |arguments| Moefed::new(arguments).with_option("--config", cluster_directory.join("admin.toml"));
    let name = if fault_line.contains("node-0") { "node-1" } else { "node-0" };
    let read_pid = || fs::read_to_string(cluster_directory.join(format!("nodes/{name}/pid"))).unwrap();
    let killed_pid = read_pid();
    kill_process(Pid::from_raw(killed_pid.trim().parse().unwrap()).unwrap(), Signal::KILL).unwrap();
    wait_until("the node to be started again", || read_pid() != killed_pid);
    let version = build_admin("status").expect_json(0)["open_round"].to_string();
    wait_until("every site's metrics of a later version", || {
        let page = build_admin("metrics").with_option("--from-version", &version).expect_json(0);
        page["versions"].as_array().unwrap().iter().any(|it| it["means"]["synthetic_loss"]["site_count"] == 24)
    });
    // A terminal sends SIGINT to the whole foreground process group.
    kill_process_group(Pid::from_child(&demo.0), Signal::INT).unwrap();
    assert!(demo.0.wait().unwrap().success());
    assert_nothing_remains(directory.path());
}
