//! A private step is charged exactly once, before any of it leaves the site.

use moefed_client::{Charge, ChargeKind, ChargeTerms, Result, Site, read_max_epsilon, read_privacy_log};
use moefed_platform::FileSystem;
use moefed_protocol::evaluation::MetricReport;
use moefed_protocol::privacy::PrivacyConfig;
use moefed_protocol::{Verdict, Version};
use moefed_test_cluster::{TestCluster, TestSite, list_site_receipts};

use crate::workload::{create_input, run_with_cluster};

/// That of a campaign's first step, which costs 3 of the 84 units of a budget.
const FIRST_EPSILON: f64 = 1.6394;

fn create_site(cluster: &TestCluster) -> TestSite {
    let mut site = cluster.create_site("north");
    site.config.privacy = PrivacyConfig { key_file: Some("/north.key".into()), ..PrivacyConfig::default() };
    site
}

async fn plan_step(site: &Site, campaign_number: u32, patients: &[&str]) -> Result<Option<Charge>> {
    let (base_version, campaign_id) = (site.get_round().await?.version, (Version(0), campaign_number));
    let terms =
        ChargeTerms { kind: ChargeKind::Step, base_version, campaign_id, budget_share: 0.5, period_ms: 900_000 };
    site.witness_charges().await?;
    site.plan_charge(terms, patients.iter().map(|patient| patient.as_bytes().to_vec()).collect()).await
}

/// Does what the PyTorch loop does after a start. `noise_seed` stands for the noise, which differs in each attempt.
async fn run_round(site: &Site, noise_seed: u64) -> Result<()> {
    site.resume_submissions().await?;
    if let Some(charge) = plan_step(site, 0, &["ada", "bob"]).await? {
        let input = create_input(site.get_round().await?.version.0, [3], noise_seed);
        site.upload_and_commit(site.prepare_private_step(input, charge, 0.1, 0.1, [].into()).await?).await?;
    }
    Ok(())
}

/// Returns `None` if the round needs fewer steps, and otherwise whether the charge survived the crash.
async fn crash_round(cluster: &TestCluster, step_count: u64, loses_power: bool) -> Option<bool> {
    let (north, process) = (create_site(cluster), cluster.simulation.start_process("north"));
    let open = Site::open(north.config.clone(), north.options.clone(), north.disk.clone(), north.link.clone());
    process.crash_after_steps(Some(step_count));
    if process.run(async { run_round(&open.await?, 1).await }).await.is_some_and(|result| result.is_ok()) {
        return None;
    }
    if loses_power {
        north.disk.lose_power();
    }
    let read_epsilon = || read_max_epsilon(&north.config, north.disk.clone()).unwrap();
    let is_charged = read_epsilon() > 0.0;
    if north.link.take_request_count("/v1/submissions") > 0 {
        let witnessed_count = cluster.admin.get_status().await.unwrap().site_privacy["north"].charge_count;
        assert_eq!((is_charged, witnessed_count), (true, 1), "step {step_count}");
    }
    let site = north.open().await;
    run_round(&site, 2).await.unwrap();
    let receipts = list_site_receipts(&site).await;
    let outcomes = Vec::from_iter(receipts.iter().map(|receipt| (receipt.status, receipt.max_epsilon)));
    assert_eq!(outcomes, [(Verdict::Accepted, Some(FIRST_EPSILON))], "step {step_count}");
    let entries = read_privacy_log(&north.config, &*north.disk).unwrap().entries;
    let sent_entries = entries.iter().filter(|entry| entry.submission_id == Some(receipts[0].submission_id));
    assert_eq!(sent_entries.count(), 1, "step {step_count}");
    let status = cluster.admin.get_status().await.unwrap();
    assert_eq!((read_epsilon(), status.site_privacy["north"].charge_count), (FIRST_EPSILON, 1), "step {step_count}");
    assert!(cluster.admin.get_round_record(Version(1)).await.unwrap().refusals.is_empty(), "step {step_count}");
    Some(is_charged)
}

#[test]
fn crash_at_any_step_neither_refunds_nor_repeats_a_charge() {
    for loses_power in [false, true] {
        let mut outcomes = Vec::new();
        while outcomes.last() != Some(&None) {
            let step_count = outcomes.len() as u64;
            run_with_cluster(async |cluster| outcomes.push(crash_round(&cluster, step_count, loses_power).await));
        }
        assert!(outcomes.contains(&Some(false)) && outcomes.contains(&Some(true)), "{outcomes:?}");
    }
}

/// Does what an evaluation does after a start. `noisy_loss` differs in each attempt.
async fn evaluate_version(site: &Site, noisy_loss: f64) -> Result<()> {
    if site.list_charged_reports().await?.is_empty() {
        let (kind, base_version, campaign_id) = (ChargeKind::Evaluation, Version(0), (Version(0), 0));
        let terms = ChargeTerms { kind, base_version, campaign_id, budget_share: 0.5, period_ms: 900_000 };
        site.witness_charges().await?;
        let charge = site.plan_charge(terms, vec![b"ada".to_vec()]).await?.unwrap();
        let reports = ["loss", "error"].map(|name| MetricReport {
            deviations: Default::default(),
            statistics: Default::default(),
            version: base_version,
            record_count: 1,
            metrics: [(name.into(), noisy_loss)].into(),
        });
        site.charge_report(charge, reports.into()).await?;
    }
    site.send_charged_reports().await.map(drop)
}

#[test]
fn log_lists_exactly_the_charged_reports_after_a_crash_at_any_step() {
    let (mut step_count, mut has_finished) = (0, false);
    while !has_finished {
        run_with_cluster(async |cluster| {
            let (north, process) = (create_site(&cluster), cluster.simulation.start_process("north"));
            let open = Site::open(north.config.clone(), north.options.clone(), north.disk.clone(), north.link.clone());
            process.crash_after_steps(Some(step_count));
            let result = process.run(async { evaluate_version(&open.await?, 1.0).await }).await;
            has_finished = result.is_some_and(|result| result.is_ok());
            north.disk.lose_power();
            let site = north.open().await;
            evaluate_version(&site, 2.0).await.unwrap();
            let entries = read_privacy_log(&north.config, &*north.disk).unwrap().reports;
            let logged_reports = Vec::from_iter(entries.into_iter().map(|entry| entry.report));
            assert_eq!(logged_reports, site.list_charged_reports().await.unwrap(), "step {step_count}");
        });
        step_count += 1;
    }
}

#[test]
fn lost_or_rolled_back_record_stops_the_site_until_it_is_restored() {
    run_with_cluster(async |cluster| {
        let (north, mut snapshots) = (create_site(&cluster), Vec::new());
        for noise_seed in 0..2 {
            snapshots.push(north.disk.take_snapshot());
            let site = north.open().await;
            run_round(&site, noise_seed).await.unwrap();
            cluster.close_and_verify_round(&list_site_receipts(&site).await[noise_seed as usize..]).await;
        }
        let latest_snapshot = north.disk.take_snapshot();
        let expect_error = async |expected_text| {
            for _ in 0..4 {
                let error = async { run_round(&north.try_open().await?, 9).await }.await.unwrap_err().to_string();
                assert!(error.contains(expected_text), "{error}");
            }
            north.disk.restore_snapshot(&latest_snapshot);
        };
        north.link.take_requests();
        for snapshot in &snapshots {
            north.disk.restore_snapshot(snapshot);
            expect_error("lost, rolled back or copied").await;
        }
        north.damage_file("/state/patient-budgets".as_ref());
        expect_error("checksum").await;
        north.disk.remove_file("/north.key".as_ref()).unwrap();
        expect_error("north.key is missing").await;
        assert_eq!(north.link.take_request_count("/v1/submissions"), 0);
        run_round(&north.open().await, 9).await.unwrap();
        assert_eq!(cluster.admin.get_status().await.unwrap().site_privacy["north"].charge_count, 3);
    });
}

#[test]
fn rolled_back_record_stops_the_site_at_a_cluster_that_has_lost_its_charges() {
    let (budgets_path, mut records, mut snapshot) = ("/state/patient-budgets".as_ref(), Vec::new(), None);
    run_with_cluster(async |cluster| {
        let north = create_site(&cluster);
        let site = north.open().await;
        for campaign_number in 0..2 {
            site.charge_absence(plan_step(&site, campaign_number, &["ada"]).await.unwrap().unwrap()).await.unwrap();
            site.witness_charges().await.unwrap();
            records.push(north.disk.read_file(budgets_path).unwrap());
        }
        snapshot = Some(north.disk.take_snapshot());
    });
    run_with_cluster(async |cluster| {
        let north = create_site(&cluster);
        north.disk.restore_snapshot(snapshot.as_ref().unwrap());
        north.disk.write_file_atomically(budgets_path, &records[0]).unwrap();
        for _ in 0..2 {
            let error = north.open().await.witness_charges().await.unwrap_err().to_string();
            assert!(error.contains("it has 1 charges, but /north."), "{error}");
        }
        north.disk.write_file_atomically(budgets_path, &records[1]).unwrap();
        run_round(&north.open().await, 0).await.unwrap();
        assert_eq!(cluster.admin.get_status().await.unwrap().site_privacy["north"].charge_count, 3);
    });
}

#[test]
fn enlarged_first_step_pays_for_its_noise_and_the_campaign_keeps_its_total() {
    run_with_cluster(async |cluster| {
        let north = create_site(&cluster);
        let (site, mut precision, mut spent_cost) = (north.open().await, 0.0, 0);
        site.witness_charges().await.unwrap();
        for version in 0.. {
            let (kind, base_version, campaign_id) = (ChargeKind::Step, Version(version), (Version(0), 0));
            let terms = ChargeTerms { kind, base_version, campaign_id, budget_share: 0.5, period_ms: 1 };
            let Some(mut charge) = site.plan_charge(terms, vec![b"ada".to_vec()]).await.unwrap() else {
                assert_eq!(version, 40);
                break;
            };
            let factor = if version == 0 { 3 } else { 1 };
            precision += charge.start_sum(1, 0.5).get_deviation().powi(-2);
            if version == 0 {
                charge.multiply_costs(factor);
            }
            precision += charge.start_sum(1, 1.0 - 0.5 / f64::from(factor)).get_deviation().powi(-2);
            spent_cost += charge.costs[0];
            assert!((precision - spent_cost as f64 / 2f64.powi(32)).abs() < 1e-6, "version {version}");
            site.charge_absence(charge).await.unwrap();
        }
        assert!((precision - 2.34563 / 2.0).abs() < 1e-4, "{precision}");
        assert_eq!(read_max_epsilon(&north.config, north.disk.clone()).unwrap(), 5.3519);
    });
}

#[test]
fn new_patient_has_a_whole_budget_and_a_returning_one_what_was_left() {
    run_with_cluster(async |cluster| {
        let site = create_site(&cluster).open().await;
        run_round(&site, 1).await.unwrap();
        let costs = plan_step(&site, 1, &["bob", "eve"]).await.unwrap().unwrap().costs;
        assert!((costs[0] as f64 / costs[1] as f64 - 79.0 / 84.0).abs() < 1e-6, "{costs:?}");
    });
}

#[test]
fn new_package_wastes_no_charge() {
    run_with_cluster(async |cluster| {
        let publish_package = async |script: &str| {
            let spec = "command = ['python']\ndataset = 'notes'\nsynthetic_patients = 'train.py'\nepsilon = 1";
            let files = [("study.toml", spec), ("train.py", script)].map(|(path, text)| (path.into(), text.into()));
            let package = moefed_package::Package::from_files(files.into()).unwrap();
            cluster.admin.publish_package(&package, &[]).await.unwrap();
            Some(package.get_hash())
        };
        let (north, first_hash) = (create_site(&cluster), publish_package("first").await);
        let site = north.open().await;
        let error = plan_step(&site, 0, &["ada"]).await.err().unwrap();
        assert!(error.to_string().contains("moefed site agent"), "{error}");

        site.declare_package(first_hash);
        let charge = plan_step(&site, 0, &["ada"]).await.unwrap().unwrap();
        site.prepare_private_step(create_input(0, [3], 1), charge, 0.1, 0.1, [].into()).await.unwrap();
        let second_hash = publish_package("second").await;
        let site = north.reopen(site).await;
        site.declare_package(second_hash);
        let receipts = site.resume_submissions().await.unwrap();
        assert_eq!((receipts[0].status, receipts[0].package_hash), (Verdict::Accepted, first_hash));

        cluster.admin.close_round().await.unwrap();
        site.declare_package(first_hash);
        assert!(plan_step(&site, 0, &["ada"]).await.unwrap().is_none());
        site.declare_package(second_hash);
        assert!(plan_step(&site, 0, &["ada"]).await.unwrap().is_some());
    });
}
