//! Concurrent studies of one site share each patient's budget, and its uplink.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use moefed_client::budget::{Planner, ReleaseDemand, RoundTerms};
use moefed_client::{
    BudgetReply, BudgetRequest, BudgetService, Charge, ChargeKind, ChargeTerms, ClientError, LocalBudget, Result, Site,
    compute_max_norm, exclude_patients, read_budget_summary, read_max_epsilon, read_privacy_log,
};
use moefed_platform::FileSystem;
use moefed_platform::simulation::{Simulation, run_simulation};
use moefed_protocol::config::SiteConfig;
use moefed_protocol::evaluation::MetricReport;
use moefed_protocol::privacy::PrivacyConfig;
use moefed_protocol::study::StudyMembers;
use moefed_protocol::{Encoding, ExpertIndex, Verdict, Version};
use moefed_record::{decode_message, encode_message, split_record};
use moefed_test_cluster::{Fault, TestCluster, TestSite, get_test_seed};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::workload::{EXPERT_COUNT, build_options, create_input, create_layout, import_model};

const STUDIES: [&str; 3] = ["default", "sepsis", "stroke"];
const BUDGETS_PATH: &str = "/state/patient-budgets";
/// The values of mu squared for epsilon 8 and 3 at delta 1e-6, from `get_sigma_gaussian` of Google's dp-accounting.
const LIFETIME_BUDGET: f64 = 2.345_630_45;
const STUDY_BUDGET: f64 = 0.419_549_66;

async fn start_cluster(
    simulation: Simulation,
    parameter_count: u64,
    round_duration: Option<Duration>,
) -> (TestCluster, TestSite) {
    let mut options = build_options(create_layout(EXPERT_COUNT, parameter_count), 3);
    options.settings.round_duration = round_duration.unwrap_or(options.settings.round_duration);
    let cluster = TestCluster::start_empty(simulation, options).await;
    import_model(&cluster).await;
    for name in &STUDIES[1..] {
        cluster.create_study(name, StudyMembers::default()).await;
    }
    let mut north = cluster.create_site("north");
    north.config.privacy = PrivacyConfig { key_file: Some("/north.key".into()), ..PrivacyConfig::default() };
    (cluster, north)
}

fn run_with_studies<T>(test: impl AsyncFnOnce(TestCluster, TestSite) -> T) -> T {
    run_simulation(get_test_seed(), async |simulation| {
        let (cluster, north) = start_cluster(simulation, 64, None).await;
        test(cluster, north).await
    })
}

/// Passes every request and reply through its encoding, as a socket would.
struct EncodingService(LocalBudget);

#[async_trait::async_trait]
impl BudgetService for EncodingService {
    async fn call(&self, request: BudgetRequest) -> Result<BudgetReply> {
        let reply = self.0.call(decode_message(&encode_message(&request)).unwrap()).await?;
        Ok(decode_message(&encode_message(&reply)).unwrap())
    }
}

fn open_study(north: &TestSite, study: &str, max_epsilon: Option<f64>) -> impl Future<Output = Result<Site>> + use<> {
    let config = SiteConfig { study: Some(study.into()), ..north.config.clone() };
    let (options, disk, link) = (north.options.clone(), north.disk.clone(), north.link.clone());
    async move {
        let budget = LocalBudget::open(&config, options.clone(), disk.clone(), link.clone()).await?;
        budget.set_study_limit(max_epsilon)?;
        Site::open_with_budget(config, options, disk, link, Arc::new(EncodingService(budget)))
            .await?
            .join_current_study()
            .await
    }
}

fn create_terms(kind: ChargeKind, version: u64, budget_share: f64) -> ChargeTerms {
    ChargeTerms { kind, base_version: Version(version), campaign_id: (Version(0), 0), budget_share, period_ms: 1 }
}

async fn plan_charge(site: &Site, terms: ChargeTerms, patients: &[&str]) -> Result<Option<Charge>> {
    site.hold_charges().await?;
    site.plan_charge(terms, patients.iter().map(|patient| patient.as_bytes().to_vec()).collect()).await
}

async fn begin_step(site: &Site, version: u64, patients: &[&str]) -> Result<Charge> {
    site.witness_charges().await?;
    Ok(plan_charge(site, create_terms(ChargeKind::Step, version, 0.5), patients).await?.unwrap())
}

async fn finish_charge(site: &Site, charge: Charge) -> Result<()> {
    site.charge_absence(charge).await?;
    site.release_charges().await?;
    site.require_witness().await
}

async fn take_step(site: &Site, version: u64, patients: &[&str]) -> Result<Vec<u64>> {
    let charge = begin_step(site, version, patients).await?;
    let costs = charge.costs.clone();
    finish_charge(site, charge).await.map(|()| costs)
}

/// Returns each patient's squared ratio of sensitivity to noise, for one sum that uses the whole charge.
fn measure_precisions(charge: &mut Charge) -> Vec<f64> {
    let noise_norm = charge.start_sum(0, 1.0).get_deviation() * compute_max_norm(1.0, charge.max_cost);
    charge.costs.iter().map(|cost| (compute_max_norm(1.0, *cost) / noise_norm).powi(2)).collect()
}

/// The expected values are from the PLD accountant of dp-accounting 0.7.0, which composed the 80 Gaussian mechanisms of
/// the documented schedule: the second study's epsilon, the total, and the total's mu squared. The
/// reported total is exact without a limit, and an upper bound with one.
#[test]
fn totals_of_two_concurrent_campaigns_match_an_independent_accountant() {
    for (max_epsilon, study_epsilon, total_epsilons, total_precision) in
        [(None, 4.5559, 6.7804..6.7806, 1.767_826), (Some(3.0), 2.0473, 5.7265..5.9, 1.319_739)]
    {
        run_with_studies(async |_cluster, north| {
            let sites = [open_study(&north, "default", None).await, open_study(&north, "sepsis", max_epsilon).await];
            let (sites, mut precision) = (sites.map(Result::unwrap), 0.0);
            for version in 0..40 {
                let charges = join_all(sites.iter().map(|site| begin_step(site, version, &["ada"]))).await;
                for (site, mut charge) in sites.iter().zip(charges.into_iter().map(Result::unwrap)) {
                    precision += measure_precisions(&mut charge)[0];
                    finish_charge(site, charge).await.unwrap();
                }
            }
            let summary = read_budget_summary(&north.config, north.disk.clone()).unwrap();
            assert!((precision - total_precision).abs() < 1e-5, "{precision}");
            assert!(total_epsilons.contains(&summary.max_epsilon), "{summary:?}");
            assert!(summary.study_epsilons["sepsis"] > study_epsilon - 1e-3, "{summary:?}");
        });
    }
}

#[test]
fn statistics_give_new_and_returning_patients_a_weight_of_one_under_reservations_and_limits() {
    for (other_studies, max_epsilon) in [(&STUDIES[..2], None), (&[], Some(3.0)), (&STUDIES[..2], Some(7.0))] {
        run_with_studies(async |_cluster, north| {
            let mut sites = Vec::new();
            for study in other_studies.iter().chain(&["stroke"]) {
                sites.push(open_study(&north, study, max_epsilon).await.unwrap());
                sites.last().unwrap().witness_charges().await.unwrap();
            }
            let (site, mut max_costs) = (sites.last().unwrap(), Vec::new());
            for index in 0..5 {
                site.witness_charges().await.unwrap();
                let (terms, new_patient) = (create_terms(ChargeKind::Statistics, 0, 0.24), format!("new-{index}"));
                let charge = plan_charge(site, terms, &["ada", &new_patient]).await.unwrap().unwrap();
                assert_eq!(charge.costs, [charge.max_cost; 2], "charge {index} with max_epsilon {max_epsilon:?}");
                max_costs.push(charge.max_cost as f64 / charge.budget as f64);
                finish_charge(site, charge).await.unwrap();
            }
            assert!(max_costs[0] > 0.12 && (0.005..0.05).contains(&max_costs[4]), "{max_costs:?}");
        });
    }
}

#[test]
fn cost_range_of_an_evaluation_accounts_for_the_reservation() {
    run_with_studies(async |_cluster, north| {
        let mut sites = Vec::new();
        for study in STUDIES {
            sites.push(open_study(&north, study, None).await.unwrap());
            sites.last().unwrap().witness_charges().await.unwrap();
        }
        // The statistics use all but 0.005 of the reservation of 1/8, and are still held.
        let statistics = plan_charge(&sites[2], create_terms(ChargeKind::Statistics, 0, 0.12), &["ada"]).await;
        sites[2].charge_absence(statistics.unwrap().unwrap()).await.unwrap();
        let terms = create_terms(ChargeKind::Evaluation, 0, 0.5);
        let charge = plan_charge(&sites[2], terms, &["ada", "bob"]).await.unwrap().unwrap();
        assert_eq!(charge.costs, [charge.min_cost, charge.max_cost]);
        assert!(charge.min_cost < charge.max_cost / 2);
    });
}

/// Everything that a study's round can observe, while another study either has or has not finished its passes.
#[test]
fn costs_and_requests_do_not_depend_on_the_progress_of_another_study() {
    let observe_round = |other_charge_count: usize| {
        run_with_studies(async |_cluster, north| {
            let [site, other] = [open_study(&north, "sepsis", None).await, open_study(&north, "stroke", None).await]
                .map(Result::unwrap);
            take_step(&other, 0, &["ada"]).await.unwrap();
            other.witness_charges().await.unwrap();
            for kind in [ChargeKind::Evaluation, ChargeKind::Step].into_iter().take(other_charge_count) {
                let charge = plan_charge(&other, create_terms(kind, 1, 1.0), &["ada", "bob"]).await.unwrap().unwrap();
                other.charge_absence(charge).await.unwrap();
            }
            north.link.take_requests();
            let started_at = Instant::now();
            let charge = begin_step(&site, 0, &["ada", "bob"]).await.unwrap();
            let observed = (charge.costs.clone(), charge.min_cost, charge.compute_max_epsilon());
            finish_charge(&site, charge).await.unwrap();
            assert!(started_at.elapsed() < Duration::from_secs(1));
            (
                observed,
                north.link.take_request_count("/privacy"),
                read_max_epsilon(&north.config, north.disk.clone()).unwrap(),
            )
        })
    };
    let expected = observe_round(0);
    assert_eq!([observe_round(1), observe_round(2)], [expected.clone(), expected]);
}

#[test]
fn release_of_another_study_does_not_change_the_plans_of_a_round() {
    run_with_studies(async |_cluster, north| {
        let [site, other] =
            [open_study(&north, "sepsis", None).await, open_study(&north, "default", None).await].map(Result::unwrap);
        let early = begin_step(&site, 0, &["ada"]).await.unwrap();
        take_step(&other, 0, &["ada"]).await.unwrap();
        let late = plan_charge(&site, create_terms(ChargeKind::Step, 0, 0.5), &["ada"]).await.unwrap().unwrap();
        assert_eq!((&early.costs, early.compute_max_epsilon()), (&late.costs, late.compute_max_epsilon()));
    });
}

#[test]
fn rollback_of_one_studys_charge_stops_a_study_that_has_not_charged_since() {
    run_with_studies(async |_cluster, north| {
        take_step(&open_study(&north, "sepsis", None).await.unwrap(), 0, &["ada"]).await.unwrap();
        let snapshot = north.disk.take_snapshot();
        take_step(&open_study(&north, "stroke", None).await.unwrap(), 0, &["ada"]).await.unwrap();
        north.disk.restore_snapshot(&snapshot);
        for study in STUDIES {
            let error = take_step(&open_study(&north, study, None).await.unwrap(), 1, &["ada"]).await.unwrap_err();
            assert!(error.to_string().contains("lost, rolled back or copied"), "{error}");
        }
    });
}

#[test]
fn rollback_under_a_hold_stops_the_site_at_a_cluster_that_accepts_any_head() {
    run_with_studies(async |_cluster, north| {
        let site = open_study(&north, "sepsis", None).await.unwrap();
        take_step(&site, 0, &["ada"]).await.unwrap();
        let charge = begin_step(&site, 1, &["ada"]).await.unwrap();
        let old_record = north.disk.read_file(BUDGETS_PATH.as_ref()).unwrap();
        take_step(&open_study(&north, "stroke", None).await.unwrap(), 0, &["ada"]).await.unwrap();
        north.disk.write_file_atomically(BUDGETS_PATH.as_ref(), &old_record).unwrap();
        let accept_head =
            |request: &str| request.ends_with("/privacy").then(|| Fault::Respond(200, r#"{"experts": {}}"#.into()));
        north.link.set_faults(accept_head);
        let errors = [finish_charge(&site, charge).await.unwrap_err(), site.witness_charges().await.unwrap_err()];
        assert!(errors.iter().all(|error| error.to_string().contains("its charge 2 is not that of")), "{errors:?}");
    });
}

#[test]
fn two_studies_on_a_copied_disk_do_not_overtake_the_original() {
    run_with_studies(async |cluster, north| {
        take_step(&open_study(&north, "sepsis", None).await.unwrap(), 0, &["ada"]).await.unwrap();
        let mut copy = cluster.create_site("north");
        copy.config = north.config.clone();
        copy.disk.restore_snapshot(&north.disk.take_snapshot());
        let copied_sites =
            [open_study(&copy, "sepsis", None).await, open_study(&copy, "stroke", None).await].map(Result::unwrap);
        let charges = join_all(copied_sites.iter().map(|site| begin_step(site, 1, &["ada"]))).await;
        let site = open_study(&north, "default", None).await.unwrap();
        take_step(&site, 0, &["ada"]).await.unwrap();
        for (site, charge) in copied_sites.iter().zip(charges) {
            let error = finish_charge(site, charge.unwrap()).await.unwrap_err();
            assert!(error.to_string().contains("lost, rolled back or copied"), "{error}");
        }
        take_step(&site, 1, &["ada"]).await.unwrap();
    });
}

#[test]
fn excluded_patient_costs_nothing_from_the_next_charge_and_the_cluster_sees_no_change() {
    run_with_studies(async |cluster, north| {
        let site = open_study(&north, "default", None).await.unwrap();
        take_step(&site, 0, &["ada-lovelace", "bob"]).await.unwrap();
        let read_format = || split_record(&north.disk.read_file(BUDGETS_PATH.as_ref()).unwrap()).unwrap().0;
        let before = begin_step(&site, 1, &["ada-lovelace", "bob"]).await.unwrap();
        let witnessed = cluster.admin.get_status().await.unwrap().site_privacy;
        assert_eq!(read_format(), 1);
        north.link.take_requests();
        let identifiers = vec![b"ada-lovelace".to_vec(), b"eve".to_vec()];
        assert_eq!(exclude_patients(&north.config, north.disk.clone(), identifiers).await.unwrap(), [true, false]);
        let after = plan_charge(&site, create_terms(ChargeKind::Step, 1, 0.5), &["ada-lovelace", "bob"])
            .await
            .unwrap()
            .unwrap();
        assert_eq!(after.costs, [0, before.costs[1]]);
        assert_eq!((after.min_cost, after.compute_max_epsilon()), (before.min_cost, before.compute_max_epsilon()));
        assert_eq!((north.link.take_requests().len(), read_format()), (0, 2));
        site.witness_charges().await.unwrap();
        assert_eq!(cluster.admin.get_status().await.unwrap().site_privacy, witnessed);
        take_step(&site, 1, &["bob"]).await.unwrap();
        drop(site);
        north.disk.lose_power();
        let costs =
            take_step(&open_study(&north, "stroke", None).await.unwrap(), 0, &["ada-lovelace", "eve", "bob"]).await;
        assert!(matches!(costs.unwrap()[..], [0, 0, cost] if cost > 0));
        assert!(!north.disk.has_durable_file(|contents| contents.windows(8).any(|window| window == b"lovelace")));
    });
}

#[test]
fn record_is_not_shared_while_an_earlier_release_has_it_open() {
    run_with_studies(async |_cluster, north| {
        let site = open_study(&north, "sepsis", None).await.unwrap();
        let earlier_lock = north.disk.lock_file("/state/lock".as_ref()).unwrap();
        let exclusion = exclude_patients(&north.config, north.disk.clone(), vec![b"ada".to_vec()]).await;
        for error in [take_step(&site, 0, &["ada"]).await.unwrap_err(), exclusion.unwrap_err()] {
            assert!(error.to_string().contains("a release before 0.4.0"), "{error}");
        }
        drop(earlier_lock);
        take_step(&site, 0, &["ada"]).await.unwrap();
        assert!(matches!(open_study(&north, "sepsis", None).await, Err(ClientError::StateLocked(_))));
    });
}

#[test]
fn study_that_is_created_again_keeps_its_spending_and_has_no_earlier_result() {
    run_with_studies(async |cluster, north| {
        let (admin, mut costs) = (cluster.select_study("sepsis").admin, Vec::new());
        for seed in 0..2 {
            let site = open_study(&north, "sepsis", Some(3.0)).await.unwrap();
            assert_eq!(site.sync(None).await.unwrap().version, Version(0));
            assert_eq!(site.list_charged_reports().await.unwrap(), []);
            let charge = begin_step(&site, 0, &["ada"]).await.unwrap();
            costs.push((charge.campaign.step_count, charge.costs[0]));
            let step =
                site.prepare_private_step(create_input(0, [3], seed), charge, 0.1, 0.1, [].into()).await.unwrap();
            let charge =
                plan_charge(&site, create_terms(ChargeKind::Evaluation, 0, 0.5), &["bob"]).await.unwrap().unwrap();
            let report = MetricReport { record_count: 1, metrics: [("loss".into(), 1.0)].into(), ..Default::default() };
            site.charge_report(charge, vec![report]).await.unwrap();
            site.release_charges().await.unwrap();
            assert_eq!(site.upload_and_commit(step).await.unwrap().status, Verdict::Accepted);
            admin.finish_study().await.unwrap();
            assert_eq!(site.sync(None).await.unwrap().version, Version(1));
            admin.delete_study(&admin.get_study().await.unwrap()).await.unwrap();
            cluster.create_study("sepsis", StudyMembers::default()).await;
        }
        assert_eq!((costs[0].0, costs[1].0), (1, 1));
        assert!((costs[1].1 as f64 / costs[0].1 as f64 - 79.0 / 84.0).abs() < 1e-6, "{costs:?}");
        let entries = read_privacy_log(&north.config, &*north.disk).unwrap().entries;
        assert_eq!(Vec::from_iter(entries.iter().map(|entry| &*entry.study)), ["sepsis"; 2]);
    });
}

/// By patient and study, the precision of every result that the site was allowed to send.
type SentPrecisions = Mutex<BTreeMap<(&'static str, &'static str), f64>>;

/// Spends as fast as the terms allow. Each round holds up to three charges for a random time.
async fn run_rounds(simulation: &Simulation, site: &Site, study: &'static str, sent: &SentPrecisions) -> Result<()> {
    let (campaign_number, budget_share) = (simulation.choose_index(3) as u32, [0.5, 1.0][simulation.choose_index(2)]);
    loop {
        site.witness_charges().await?;
        let mut precisions = Vec::new();
        for _ in 0..=simulation.choose_index(3) {
            let kind =
                [ChargeKind::Step, ChargeKind::Evaluation, ChargeKind::Statistics][simulation.choose_index(41) / 20];
            let terms = create_terms(kind, simulation.generate_random_u64(), budget_share);
            let terms = ChargeTerms { campaign_id: (Version(0), campaign_number), ..terms };
            let patients = Vec::from_iter(
                ["ada", "bob", "eve"].into_iter().filter(|it| *it == "ada" || simulation.choose_bool(0.5)),
            );
            let Some(mut charge) = plan_charge(site, terms, &patients).await? else { continue };
            if kind == ChargeKind::Step && charge.campaign.step_count == 1 {
                charge.multiply_costs(3);
            }
            sleep(simulation.choose_duration(Duration::from_millis(30))).await;
            precisions.extend(patients.into_iter().zip(charge.costs.iter().map(|cost| *cost as f64 / 2f64.powi(32))));
            site.charge_absence(charge).await?;
        }
        site.release_charges().await?;
        site.require_witness().await?;
        precisions.into_iter().for_each(|(patient, it)| *sent.lock().entry((patient, study)).or_default() += it);
    }
}

/// Returns the highest share of the lifetime budget that the sent results have cost a patient.
async fn spend_under_faults(simulation: Simulation) -> f64 {
    let (_cluster, north) = start_cluster(simulation.clone(), 64, None).await;
    let (sent, has_rolled_back) = (Arc::new(SentPrecisions::default()), Arc::new(Mutex::new(false)));
    let start_study = |study: &'static str| {
        let (process, open) =
            (simulation.start_process(study), open_study(&north, study, (study == "stroke").then_some(3.0)));
        let (simulation, sent, has_rolled_back) = (simulation.clone(), sent.clone(), has_rolled_back.clone());
        process.spawn(async move {
            let error = async { run_rounds(&simulation, &open.await?, study, &sent).await }.await.unwrap_err();
            assert!(*has_rolled_back.lock() && error.to_string().contains("lost, rolled back or copied"), "{error}");
        });
        process
    };
    let (mut processes, mut old_record) = (STUDIES.map(start_study), None);
    for fault_index in 0..30 {
        sleep(simulation.choose_duration(Duration::from_millis(400))).await;
        let index = simulation.choose_index(STUDIES.len());
        match simulation.choose_index(5) {
            0 => {
                processes.iter().for_each(|process| process.crash());
                north.disk.lose_power();
                processes = STUDIES.map(start_study);
            }
            1 => old_record = north.disk.read_file(BUDGETS_PATH.as_ref()).ok().or(old_record),
            2 if fault_index > 20 && old_record.is_some() => {
                *has_rolled_back.lock() = true;
                north.disk.write_file_atomically(BUDGETS_PATH.as_ref(), old_record.as_ref().unwrap()).unwrap();
            }
            2 => {
                processes[index].pause();
                sleep(Duration::from_millis(500)).await;
                processes[index].resume();
            }
            _ => {
                processes[index].crash_after_steps(Some(simulation.choose_index(40) as u64));
                sleep(Duration::from_millis(100)).await;
                processes[index].crash();
                processes[index] = start_study(STUDIES[index]);
            }
        }
        if !*has_rolled_back.lock() {
            check_reported_epsilon(&sent, read_max_epsilon(&north.config, north.disk.clone()).unwrap());
        }
    }
    processes.iter().for_each(|process| process.crash());
    let limited_precision =
        sent.lock().iter().filter(|((_, study), _)| *study == "stroke").map(|(_, it)| *it).fold(0.0, f64::max);
    assert!(limited_precision <= STUDY_BUDGET + 1e-6, "{limited_precision}");
    find_max_precision(&sent) / LIFETIME_BUDGET
}

fn find_max_precision(sent: &SentPrecisions) -> f64 {
    let mut totals = BTreeMap::<_, f64>::new();
    sent.lock().iter().for_each(|((patient, _), precision)| *totals.entry(*patient).or_default() += precision);
    totals.into_values().fold(0.0, f64::max)
}

/// Integrates the privacy loss of the composed Gaussian mechanisms numerically, without the accountant's formula.
fn check_reported_epsilon(sent: &SentPrecisions, epsilon: f64) {
    let mu = find_max_precision(sent).sqrt();
    let compute_density = |value: f64| (-value * value / 2.0).exp() / std::f64::consts::TAU.sqrt();
    let compute_excess = |value: f64| (compute_density(value - mu) - epsilon.exp() * compute_density(value)).max(0.0);
    let delta: f64 = (0..12_000).map(|index| compute_excess(f64::from(index) * 1e-3) * 1e-3).sum();
    assert!(delta <= 1.0001e-6, "epsilon {epsilon} has delta {delta:e} at mu {mu}");
}

#[test]
fn no_order_of_charges_crashes_and_rollbacks_exceeds_a_budget_a_limit_or_the_reported_epsilon() {
    let first_seed = 1000 * get_test_seed();
    let spent_shares =
        Vec::from_iter((first_seed..first_seed + 12).map(|seed| run_simulation(seed, spend_under_faults)));
    assert!(spent_shares.iter().all(|share| *share <= 1.0 + 1e-6), "{spent_shares:?}");
    assert!(spent_shares.iter().any(|share| *share > 0.999), "{spent_shares:?}");
}

#[test]
fn coinciding_uploads_of_three_studies_are_all_on_time() {
    const PERIOD: Duration = Duration::from_secs(300);
    run_simulation(get_test_seed(), async |simulation| {
        let (_cluster, mut north) = start_cluster(simulation, 64 << 10, Some(PERIOD)).await;
        north.config.privacy = moefed_protocol::privacy::PrivacyMode::Public.into();
        north.link.set_shape(2.0, 30);
        let mut sites = Vec::new();
        for study in STUDIES {
            sites.push(open_study(&north, study, None).await.unwrap());
            sites.last().unwrap().measure_uplink().await.unwrap();
        }
        let run_rounds = async |site: &Site| {
            for version in 0..4 {
                site.wait_and_sync(Version(version), None).await.unwrap();
                let (started_at, deadline) = (Instant::now(), site.get_deadline(Version(version)).unwrap());
                let planner = Planner {
                    expert_bytes: vec![4 * (64 << 10); EXPERT_COUNT as usize],
                    encoding: Some(Encoding::Raw),
                    margin_seconds: 1.0,
                    link_rates: site.get_link_rates(),
                    ..Planner::default()
                };
                let demand = ReleaseDemand {
                    priorities: (0..EXPERT_COUNT).map(|expert| (ExpertIndex(expert), 1)).collect(),
                    window_seconds: (deadline - started_at).as_secs_f64(),
                    ..Default::default()
                };
                let plan = planner.plan_release(&RoundTerms::from(&site.get_last_round().unwrap()), &demand);
                assert_eq!(plan.upload.experts.len(), EXPERT_COUNT as usize);
                sleep_until(started_at + Duration::from_secs_f64(plan.release_seconds)).await;
                let input = moefed_client::SubmissionInput {
                    encoding: Encoding::Raw,
                    ..create_input(version, 0..EXPERT_COUNT, version)
                };
                assert_eq!(site.submit(input).await.unwrap().status, Verdict::Accepted);
                assert!((deadline - Duration::from_secs(20)..deadline).contains(&Instant::now()), "{plan:?}");
            }
        };
        join_all(sites.iter().map(run_rounds)).await;
    });
}
