//! Several studies on one cluster.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use moefed_client::{BackupDirectory, Predecessor};
use moefed_platform::simulation::run_simulation;
use moefed_protocol::admin::{AccountSpec, AdminAction, Role};
use moefed_protocol::evaluation::{MetricReport, ReportStatus};
use moefed_protocol::status::ClusterStatus;
use moefed_protocol::study::{StudyInfo, StudyMembers};
use moefed_protocol::{ErrorCode, Hash, Version};
use moefed_test_cluster::*;
use tokio::time::{sleep, timeout};

use crate::access::{fill_parameters, list_endpoints};
use crate::full_disks;

fn create_members(sites: &[&str], operators: &[&str]) -> StudyMembers {
    let collect_names = |names: &[&str]| names.iter().map(|name| name.to_string()).collect();
    StudyMembers { sites: Some(collect_names(sites)), operators: collect_names(operators) }
}

/// Both have the default study's weights, so that only the study distinguishes their blobs.
async fn create_two_studies(cluster: &TestCluster) -> [TestStudy<'_>; 2] {
    [
        cluster.create_study("sepsis", StudyMembers::default()).await,
        cluster.create_study("stroke", StudyMembers::default()).await,
    ]
}

fn count_live_bytes(status: &ClusterStatus) -> u64 {
    status.nodes.iter().filter_map(|node| Some(node.shard.as_ref()?.live_bytes)).sum()
}

#[test]
fn studies_publish_their_own_versions_while_another_is_paused_and_nodes_restart() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let [sepsis, stroke] = create_two_studies(&cluster).await;
        cluster.execute_action(AdminAction::PauseRounds).await;
        let paused_receipt = cluster.submit_accepted(0).await;
        for node in 0..5 {
            let receipts = [sepsis.submit_accepted(0).await, sepsis.submit_accepted(1).await];
            cluster.crash_node(node);
            tokio::join!(sepsis.close_and_verify_round(&receipts), stroke.run_round());
            cluster.start_node(node as u32).await;
            cluster.wait_for_status("ready nodes", |status| status.nodes.iter().all(|node| node.ready)).await;
        }
        let versions = cluster.admin.list_studies().await.unwrap().into_iter().map(|study| study.version.0);
        assert_eq!(Vec::from_iter(versions), [0, 5, 5]);
        cluster.close_and_verify_round(&[paused_receipt]).await;
    });
}

#[test]
fn account_outside_a_study_gets_the_answer_of_an_unknown_study_from_every_endpoint() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let alice =
            AccountSpec { name: "alice".into(), role: Role::StudyOperator, token_hash: Hash::compute(b"alice") };
        cluster.execute_action(AdminAction::AddAccounts { accounts: vec![alice] }).await;
        cluster.execute_action(AdminAction::SetStudySites { sites: create_members(&["site-0"], &[]).sites }).await;
        cluster.create_study("sepsis", create_members(&["site-0"], &[])).await;
        let own_study = cluster.create_study("stroke", create_members(&["site-1"], &["alice"])).await;
        let node = cluster.get_node(1);
        for (pattern, tag) in list_endpoints()
            .into_iter()
            .filter(|(it, tag)| it.contains("/v1/") && !["public", "invited site"].contains(&&**tag))
        {
            let endpoint = fill_parameters(&pattern, || "0".into());
            let call = async |token, study: &str| {
                sleep(Duration::from_millis(20)).await;
                node.call(token, &endpoint.replace("/v1/", &format!("/v1/studies/{study}/")), ()).await
            };
            for token in ["site-1", "alice"] {
                let (error, unknown_error) =
                    (call(token, "sepsis").await.unwrap_err(), call(token, "sepsix").await.unwrap_err());
                assert_eq!(
                    (error.code, error.message.replace("sepsis", "sepsix")),
                    (ErrorCode::Forbidden, unknown_error.message)
                );
                let is_open = ["GET /v1/studies", "GET /v1/liveness", "POST /v1/link-test"].contains(&&*pattern);
                let default_code = call(token, "default").await.err().map(|error| error.code);
                assert_eq!(default_code, (!is_open).then_some(ErrorCode::Forbidden), "{pattern} as {token}");
            }
            let is_cluster_wide = ["/accounts", "/revoked-tokens", "/consensus/", "/cluster/restore"]
                .iter()
                .any(|path| pattern.contains(path))
                || ["POST /v1/cluster", "POST /v1/studies"].contains(&&*pattern);
            let is_admitted = !is_cluster_wide && (tag.contains("operator") || tag == "any role");
            let is_forbidden = call("alice", "stroke").await.is_err_and(|error| error.code == ErrorCode::Forbidden);
            assert_eq!(is_forbidden, !is_admitted, "{pattern} in the study operator's own study");
        }
        for (token, endpoint) in ["", "unknown", "site-1"].into_iter().flat_map(|token| {
            ["GET /v1/studies/sepsis/openapi.json", "GET /v1/studies/sepsis/x", "POST /v1/studies/sepsis/enrolment"]
                .map(|it| (token, it))
        }) {
            let get_code = async |endpoint: &str| node.call(token, endpoint, ()).await.unwrap_err().code;
            assert_eq!(get_code(endpoint).await, get_code(&endpoint.replace("sepsis", "sepsix")).await, "{endpoint}");
        }
        let studies: Vec<StudyInfo> = node.call_json("site-1", "GET /v1/studies", ()).await.unwrap();
        assert_eq!(Vec::from_iter(studies.iter().map(|it| (&*it.name, &it.members))), [("stroke", &None)]);
        own_study.close_and_verify_round(&[own_study.submit_accepted(1).await]).await;
    });
}

#[test]
fn emptied_node_is_ready_only_with_every_study_and_a_removed_one_leaves_all_of_them() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let studies = create_two_studies(&cluster).await;
        for study in &studies {
            study.run_round().await;
        }
        sleep(Duration::from_secs(5)).await;
        let complete_bytes = count_live_bytes(&cluster.wait_until_ready().await);
        cluster.wipe_node(2);
        cluster.start_node(2).await;
        assert_eq!(count_live_bytes(&cluster.wait_until_ready().await), complete_bytes);

        cluster.execute_action(AdminAction::RemoveNode { name: format_host(0) }).await;
        cluster.wait_for_status("the removal", |status| status.nodes.len() == 4).await;
        cluster.crash_node(0);
        cluster.crash_node(1);
        for study in &studies {
            assert!(study.admin.audit(Version(1)).await.unwrap().matches);
            study.run_round().await;
        }
    });
}

#[test]
fn every_study_gets_substitutes_when_two_nodes_fail() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let studies = create_two_studies(&cluster).await;
        cluster.wait_until_ready().await;
        cluster.crash_node(3);
        cluster.crash_node(4);
        for study in &studies {
            study.run_round().await;
            let status = study.admin.get_status().await.unwrap();
            assert!(status.experts.iter().flat_map(|it| &it.stripes).any(|stripe| !stripe.substitutes.is_empty()));
        }
        assert!(cluster.wait_for_problem("have substitutes").await.ends_with("Also in: sepsis, stroke."));
        studies[1].admin.execute(AdminAction::PauseRounds).await.unwrap();
        cluster.wait_for_problem("In study stroke: Rounds are paused").await;
    });
}

#[test]
fn deleted_study_leaves_no_blob_on_a_node_that_was_down_and_is_restored_by_itself() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let initial_bytes = count_live_bytes(&cluster.wait_until_ready().await);
        let study = cluster.create_study("sepsis", create_members(&["site-0", "site-1"], &[])).await;
        let receipts = study.run_round().await;
        let hashes = study.admin.get_stripe_hashes(study.admin.finish_study().await.unwrap()).await.unwrap();
        let backup = study.admin.create_backup("/backup".as_ref(), cluster.simulation.create_disk()).await.unwrap();
        assert!(backup.get_ledger().accounts.is_empty());
        let info = study.admin.get_study().await.unwrap();
        cluster.crash_node(4);
        cluster.admin.delete_study(&info).await.unwrap();
        assert_eq!(study.admin.get_round().await.unwrap_err().get_api_code(), Some(ErrorCode::NotFound));
        cluster.start_node(4).await;
        cluster.wait_until_ready().await;
        cluster.wait_for_status("the removal of the blobs", |status| count_live_bytes(status) == initial_bytes).await;

        let (restore, damage) = cluster.admin.plan_restore(&backup, Vec::new(), &Predecessor::default()).await.unwrap();
        let version = cluster.admin.restore_study("sepsis", &backup, &restore, &damage).await.unwrap();
        assert_eq!(cluster.admin.restore_study("sepsis", &backup, &restore, &damage).await.unwrap(), version);
        assert_eq!(study.admin.get_study().await.unwrap(), StudyInfo { version, ..info });
        assert_eq!(study.admin.get_stripe_hashes(version).await.unwrap(), hashes);
        assert_eq!(study.admin.list_receipts("site-0", None, None).await.unwrap(), receipts[..1]);
        study.admin.execute(AdminAction::ResumeRounds).await.unwrap();
        study.run_round().await;
        cluster.run_round().await;
    });
}

#[test]
fn study_can_be_deleted_during_its_requests_and_its_name_starts_again_at_version_0() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        for _ in 0..3 {
            let study = cluster.create_study("sepsis", StudyMembers::default()).await;
            assert_eq!(study.run_round().await[0].round, Some(Version(1)));
            study.admin.finish_study().await.unwrap();
            let info = study.admin.get_study().await.unwrap();
            let audit_until_error = async {
                loop {
                    match study.admin.audit(Version(1)).await {
                        Ok(report) => assert!(report.matches, "{:?}", report.mismatches),
                        Err(error) => break error.get_api_code(),
                    }
                }
            };
            let (code, deletion) = tokio::join!(audit_until_error, cluster.admin.delete_study(&info));
            assert_eq!((code, deletion.is_ok()), (Some(ErrorCode::NotFound), true));
        }
        assert_eq!(cluster.wait_until_ready().await.problems, Vec::<String>::new());
    });
}

#[test]
fn metrics_of_a_deleted_study_do_not_reach_the_next_one_with_its_name() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let report = MetricReport { record_count: 100, metrics: [("loss".into(), 0.5)].into(), ..Default::default() };
        let study = cluster.create_study("sepsis", StudyMembers::default()).await;
        let site = study.open_site(0).await;
        site.sync(None).await.unwrap();
        assert_eq!(site.report_metrics(report.clone()).await.unwrap(), ReportStatus::Accepted);
        study.admin.finish_study().await.unwrap();
        cluster.admin.delete_study(&study.admin.get_study().await.unwrap()).await.unwrap();

        let next_study = cluster.create_study("sepsis", StudyMembers::default()).await;
        let error = site.report_metrics(report.clone()).await.unwrap_err();
        assert!(error.to_string().contains("deleted and created again"), "{error}");
        let site = site.join_current_study().await.unwrap();
        assert_eq!(site.list_evaluations(Default::default()).await.unwrap().versions.len(), 0);
        assert_eq!(site.report_metrics(report).await.unwrap(), ReportStatus::Accepted);
        next_study.run_round().await;
    });
}

#[test]
fn paused_study_can_be_deleted_at_any_time_in_its_syncs_uploads_and_publications() {
    run_with_cluster(ClusterOptions { node_count: 3, ..Default::default() }, async |cluster| {
        let initial_bytes = count_live_bytes(&cluster.wait_until_ready().await);
        for delay_ms in (0..300).step_by(10) {
            let study = cluster.create_study("sepsis", StudyMembers::default()).await;
            study.admin.execute(AdminAction::PauseRounds).await.unwrap();
            let info = study.admin.get_study().await.unwrap();
            let run_site = async |index| -> moefed_client::Result<()> {
                let site = study.open_site(index).await;
                loop {
                    let version = site.sync(None).await?.version;
                    site.submit(create_input(version, index as u64)).await?;
                    study.admin.close_round().await.ok();
                }
            };
            let delete = async {
                sleep(Duration::from_millis(delay_ms)).await;
                cluster.admin.delete_study(&info).await.unwrap();
            };
            for result in tokio::join!(join_all((0..3).map(run_site)), delete).0 {
                assert_eq!(result.unwrap_err().get_api_code(), Some(ErrorCode::Forbidden), "after {delay_ms} ms");
            }
        }
        cluster.wait_for_status("the removal of the blobs", |status| count_live_bytes(status) == initial_bytes).await;
        cluster.run_round().await;
    });
}

#[test]
fn backup_of_the_cluster_contains_every_study() {
    run_simulation(get_test_seed(), async |simulation| {
        let cluster = TestCluster::start_empty(simulation, ClusterOptions::default()).await;
        cluster.import_model(create_source(0)).await;
        let [sepsis, _] = create_two_studies(&cluster).await;
        let receipts = sepsis.run_round().await;
        let (disk, hashes) =
            (cluster.simulation.create_disk(), sepsis.admin.get_stripe_hashes(Version(1)).await.unwrap());
        cluster.admin.create_backup("/backup".as_ref(), disk.clone()).await.unwrap();
        let backup = BackupDirectory::open("/backup".as_ref(), disk).await.unwrap();
        assert_eq!(backup.get_ledger().named_studies, BTreeSet::from(["sepsis".into(), "stroke".into()]));
        (0..5).for_each(|node| cluster.wipe_node(node));
        for node in 0..5 {
            cluster.start_node(node).await;
        }
        cluster.restore_backup(&backup, None).await.unwrap();
        assert_eq!(cluster.admin.list_studies().await.unwrap().len(), 3);
        let round = sepsis.admin.get_round().await.unwrap();
        assert_eq!(sepsis.admin.get_stripe_hashes(round.version).await.unwrap(), hashes);
        assert!(moefed_protocol::timeline::is_in_model(&receipts[0], &round.get_ancestry()));
        sepsis.run_round().await;
    });
}

#[test]
fn study_that_pins_every_version_fills_only_its_own_share_of_the_disks() {
    run_with_cluster(full_disks::create_options(), async |cluster| {
        full_disks::limit_chunk_bytes(&cluster, 20 * full_disks::MODEL_BYTES).await;
        let study = cluster.create_study("sepsis", StudyMembers::default()).await;
        let (mut version, mut is_round_released) = (Version(0), false);
        while let Ok(receipt) = timeout(Duration::from_secs(15), study.submit_accepted(0)).await {
            assert!(!is_round_released, "round {version} was released although the share had space for another");
            let previous_hashes = study.admin.get_stripe_hashes(version).await.unwrap();
            study.admin.execute(AdminAction::PinVersion { version }).await.unwrap();
            version = study.admin.close_round().await.unwrap();
            assert_eq!(receipt.round, Some(version));
            assert_ne!(study.admin.get_stripe_hashes(version).await.unwrap(), previous_hashes);
            // The publication that fills the share releases its own round's chunks.
            match study.admin.audit(version).await {
                Err(error) if error.get_api_code() == Some(ErrorCode::Released) => is_round_released = true,
                _ => study.verify_version(version, &[receipt]).await,
            }
        }
        assert!((5..11).contains(&version.0), "the study is full at version {version}");
        for _ in 0..15 {
            timeout(Duration::from_secs(15), cluster.run_round()).await.unwrap();
        }
    });
}

#[test]
fn metrics_label_a_named_study_and_describe_each_family_once() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        cluster.create_study("sepsis", StudyMembers::default()).await.run_round().await;
        cluster.wait_until_ready().await;
        let text = cluster.get_node(0).call(OPERATOR, "GET /metrics", ()).await.unwrap();
        let text = std::str::from_utf8(&text).unwrap();
        let family = "# TYPE moefed_version gauge\nmoefed_version 0.0\nmoefed_version{study=\"sepsis\"} 1.0\n";
        assert!(text.contains(family) && text.ends_with("# EOF\n"), "{text}");
        let comments = Vec::from_iter(text.lines().filter(|line| line.starts_with('#')));
        assert_eq!(BTreeSet::from_iter(&comments).len(), comments.len());
    });
}
