//! The commands of a researcher, a reviewer and a hospital, from a package's publication to a released log.

use std::fs;
use std::sync::Arc;

use moefed_client::{PackageClient, load_site_config};
use moefed_package::FailureLogs;
use moefed_platform::OsFileSystem;
use moefed_protocol::site_state::AgentState;
use serde_json::{Value, json};

use crate::support::{Moefed, TestCluster};

/// Returns the directory.
fn write_package(cluster: &TestCluster, script: &str) -> String {
    let directory = cluster.get_path("study");
    fs::create_dir_all(&directory).unwrap();
    let spec = "command = ['python', 'train.py']\ndataset = 'notes'\nsynthetic_patients = 'patients.csv'\nepsilon = 4";
    for (name, contents) in [("study.toml", spec), ("train.py", script), ("patients.csv", "a,1\n")] {
        fs::write(directory.join(name), contents).unwrap();
    }
    directory.display().to_string()
}

fn get_text(value: &Value, key: &str) -> String {
    value[key].as_str().unwrap().into()
}

#[test]
fn only_the_hospital_or_its_reviewer_approves_a_package() {
    let mut cluster = TestCluster::start_with(|options| options.node_count = 3);
    let directory = write_package(&cluster, "print(1)\n");
    let first = get_text(&cluster.run_admin_command(&format!("study publish {directory}")), "package_hash");
    let submission = cluster.prepare_submission("site-002", &[(0, 100)]);
    assert_eq!(cluster.build_submit_command(&submission).expect_json(3)["reason"], "wrong_package");

    let run_at = |site, arguments: &str| cluster.build_site_command(site, &format!("site {arguments}"));
    let review = run_at("site-000", "review").expect_json(0);
    assert_eq!((get_text(&review, "package_hash"), &review["approval"]), (first.clone(), &Value::Null));
    run_at("site-000", &format!("approve {}", "0".repeat(64))).expect_error(3, "does not offer");
    run_at("site-000", &format!("approve {first} --max-epsilon 0")).expect_text(2);
    cluster.build_admin_command(&format!("site approve {first}")).expect_error(2, "admin.toml");
    let text = run_at("site-000", &format!("approve {first} --max-epsilon 2")).expect_text(0);
    for expected in ["+print(1)", "notes", "[\"python\", \"train.py\"]", "epsilon 4", "default@", "at epsilon 2)"] {
        assert!(text.contains(expected), "{text}");
    }
    assert!(text.contains("no bound on the privacy loss (consortium mode"), "{text}");

    write_package(&cluster, "print(2)\x1b[2K\n");
    let (key, signature) = (cluster.get_path("reviewer.key"), cluster.get_path("signature.json"));
    let entry = Moefed::new(&format!("package create-key {}", key.display())).expect_text(0);
    let kit_path = cluster.get_path("sites/site-001.toml");
    fs::write(&kit_path, fs::read_to_string(&kit_path).unwrap() + &entry).unwrap();
    let publish_signed = |study: &str| {
        let arguments = format!("--cluster-id {} --study-id {study} --max-epsilon 3", get_text(&review, "cluster_id"));
        let command = Moefed::new(&format!("package sign {directory} {arguments}"));
        command.with_option("--key", &key).with_option("--output", &signature).expect_json(0);
        cluster.build_admin_command(&format!("study publish {directory}")).with_option("--signature", &signature)
    };
    publish_signed("other@0000000000000000").expect_error(2, "is no signature of");
    let second = get_text(&publish_signed(&get_text(&review, "study")).expect_json(0), "package_hash");
    let text = run_at("site-000", "review").expect_text(0);
    assert!(
        text.contains("-print(1)\n+print(2)\\u{1b}[2K\n")
            && text.contains(&format!("approve {second} --study default")),
        "{text}"
    );
    assert_eq!(run_at("site-001", "review").expect_json(0)["approval"]["max_epsilon"], 3.0);
    run_at("site-001", &format!("withdraw {second}")).expect_json(0);
    assert_eq!(run_at("site-001", "review").expect_json(0)["approval"], Value::Null);
    assert_eq!(run_at("site-001", "approvals").expect_json(0)["events"][1]["action"], "withdrawn");

    let actions = cluster.build_admin_command("actions").expect_text(0);
    assert!(actions.contains(&format!("publish package {first}")) && actions.contains(&second), "{actions}");
    assert!(cluster.build_admin_command("round show 1").expect_text(0).contains(&second));
    let output = cluster.get_path("first");
    cluster.build_admin_command(&format!("package download {first}")).with_option("--output", &output).expect_json(0);
    assert_eq!(Moefed::new(&format!("package inspect {}", output.display())).expect_json(0)["package_hash"], first);
}

#[test]
fn log_of_a_run_on_patients_reaches_the_operator_only_after_its_release() {
    let cluster = TestCluster::start_with(|options| options.node_count = 3);
    let config = load_site_config(&cluster.get_path("sites/site-000.toml")).unwrap();
    let (runtime, hash) = (tokio::runtime::Runtime::new().unwrap(), moefed_protocol::Hash::compute(b"package"));
    let report_failure = || {
        let report = async {
            PackageClient::connect(&config, Default::default())?.report_state(Some(hash), &AgentState::Failed).await
        };
        runtime.block_on(report).unwrap()
    };
    FailureLogs::new(&config, Arc::new(OsFileSystem)).record_failure(hash, b"KeyError: 'age'").unwrap();
    report_failure();
    let sites = &cluster.run_admin_command("sites")["sites"];
    assert_eq!((&sites[0]["state"], &sites[0]["has_log"]), (&json!("failed"), &json!(false)));
    assert_eq!((&sites[1]["state"], &sites[1]["last_contact"]), (&json!("never_connected"), &Value::Null));
    assert!(cluster.build_admin_command("status").expect_text(0).contains("Sites    7 never_connected, "));
    cluster.build_admin_command("sites --log site-000").expect_error(3, "only the hospital can release");

    let id = get_text(&cluster.build_site_command("site-000", "site failure").expect_json(0), "id");
    cluster.build_site_command("site-000", "site failure --share 0123").expect_error(3, "does not have the id");
    cluster.build_site_command("site-000", &format!("site failure --share {id}")).expect_json(0);
    report_failure();
    assert_eq!(
        cluster.run_admin_command("sites --log site-000"),
        json!({"source": "released", "text": "KeyError: 'age'"})
    );
}
