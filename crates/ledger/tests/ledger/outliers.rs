//! The refusal of outliers. The recorded logs of release 0.2.0 cover the rule of feature level 2.

use std::sync::Arc;

use moefed_ledger::{MAX_REFUSALS_PER_BASE, Operation};
use moefed_protocol::admin::{AdminAction, Genesis, Role};
use moefed_protocol::privacy::{DeclaredNoise, PrivacyDeclaration, PrivacyMode};
use moefed_protocol::*;

use crate::harness::{Harness, assert_error, create_account, create_genesis};
use crate::restore::{create_restore, restore_cluster};

const SITE_COUNT: usize = 10;
const NONE: [usize; 0] = [];
const USUAL: Size = Size { count: 1000, rms: 1.0 / 1024.0, group_rms: 1.0 / 512.0, noise: None };

#[derive(Clone, Copy)]
struct Size {
    count: u32,
    rms: f32,
    group_rms: f32,
    noise: Option<f32>,
}

impl Size {
    fn scale_deltas(self, factor: f32) -> Self {
        Self { rms: self.rms * factor, group_rms: self.group_rms * factor, ..self }
    }
}

fn create_federation_genesis() -> Genesis {
    let mut genesis = create_genesis(3, 0, 2);
    genesis.accounts.extend((4..SITE_COUNT).map(|index| create_account(&format!("site-{index}"), Role::Site)));
    genesis
}

/// Returns a ledger in whose first round every site had its size in `sizes`.
fn create_federation(sizes: &[Size]) -> Harness {
    create_configured_federation(sizes, Default::default())
}

fn create_configured_federation(sizes: &[Size], config: instructions::TrainingConfig) -> Harness {
    let mut genesis = create_federation_genesis();
    genesis.settings.training_config = Some(config);
    let mut harness = Harness::from_genesis(genesis);
    assert_eq!(run_round(&mut harness, sizes), NONE);
    assert!(harness.ledger.list_merged_outliers().is_empty());
    harness
}

fn begin_sized(harness: &mut Harness, site: usize, size: Size) -> Arc<Manifest> {
    begin_sized_for_base(harness, site, size, harness.ledger.get_latest_version().0)
}

fn begin_sized_for_base(harness: &mut Harness, site: usize, size: Size, base_version: u64) -> Arc<Manifest> {
    let mut manifest = Manifest::clone(&harness.create_manifest(site, base_version));
    manifest.tokens.0.insert(ExpertIndex(0), size.count);
    manifest.privacy = size.noise.map(|deviation| PrivacyDeclaration {
        mode: PrivacyMode::Differential,
        noise: Some(DeclaredNoise {
            delta_deviation: deviation,
            gradient_deviation: deviation,
            max_epsilon: 1.0,
            ..DeclaredNoise::default()
        }),
    });
    let manifest = Arc::new(manifest);
    assert_eq!(harness.begin(&manifest), Ok(None));
    harness.magnitude = Some(Magnitude { largest_delta: size.group_rms, rms: size.rms, group_rms: size.group_rms });
    manifest
}

fn submit_sized(harness: &mut Harness, site: usize, size: Size) -> Verdict {
    let manifest = begin_sized(harness, site, size);
    harness.commit(&manifest).unwrap().status
}

/// Submits in the order of the sites, publishes the round, and returns the refused sites.
fn run_round(harness: &mut Harness, sizes: &[Size]) -> Vec<usize> {
    let is_refused = |site: &usize| submit_sized(harness, *site, sizes[*site]) == Verdict::Refused;
    let refused_sites = (0..sizes.len()).filter(is_refused).collect();
    harness.close_round().unwrap();
    harness.publish_round();
    refused_sites
}

fn scale_sites(
    mut sizes: [Size; SITE_COUNT],
    sites: impl IntoIterator<Item = usize>,
    factor: f32,
) -> [Size; SITE_COUNT] {
    sites.into_iter().for_each(|site| sizes[site] = sizes[site].scale_deltas(factor));
    sizes
}

/// Sites of 70 to 20,000 records, the smallest first, whose deltas grow with their size to the power of `exponent`.
fn create_uneven_sizes(exponent: f32) -> [Size; SITE_COUNT] {
    [70, 100, 150, 300, 450, 600, 900, 1500, 2500, 20_000]
        .map(|count| Size { count, ..USUAL.scale_deltas((count as f32 / 1000.0).powf(exponent)) })
}

/// The noise is inversely proportional to the number of patients.
fn create_private_sizes() -> [Size; SITE_COUNT] {
    create_uneven_sizes(-1.0).map(|size| Size { noise: Some(size.rms), ..size })
}

fn create_private(factor: f32) -> Size {
    Size { noise: Some(USUAL.rms * factor), ..USUAL.scale_deltas(factor) }
}

fn restore_backup(harness: &Harness) -> Harness {
    restore_cluster(harness, create_restore(harness))
}

#[test]
fn refusal_has_both_figures_is_final_and_leaves_the_base_usable() {
    for (size, measure, value, reference, factor) in [
        (Size { count: 20_000_001, ..USUAL }, OutlierMeasure::TokenCount, 20_000_001.0, 2000.0, 10_000.0),
        (USUAL.scale_deltas(32.0), OutlierMeasure::Rms, 1.0 / 32.0, 1.0 / 1024.0, 30.0),
        (Size { group_rms: 0.0625, ..USUAL }, OutlierMeasure::GroupRms, 0.0625, 1.0 / 512.0, 30.0),
    ] {
        let (mut harness, expected) = (create_federation(&[USUAL; 5]), Outlier { measure, value, reference, factor });
        // The receipt must not have this site's exact count.
        assert_eq!(submit_sized(&mut harness, 1, Size { count: 1234, ..USUAL }), Verdict::Accepted);
        let manifest = begin_sized(&mut harness, 0, size);
        let receipt = harness.commit(&manifest).unwrap();
        assert_eq!((receipt.reason, receipt.outlier.as_deref()), (Some(RefusalReason::Outlier), Some(&expected)));
        assert_eq!(submit_sized(&mut harness, 0, size), Verdict::Refused);
        assert_eq!(harness.ledger.get_pending_count(), 0);
        harness.update_settings(|settings| {
            (settings.outlier_count_factor, settings.outlier_rms_factor) = (Some(0.0), Some(0.0))
        });
        assert_eq!(harness.begin(&manifest), Ok(Some(receipt.clone())));
        assert_eq!(run_round(&mut harness, &[size]), NONE);
        assert_eq!(harness.ledger.list_outlier_refusals(), [("site-0", expected)].into());
        harness.run_rounds(4);
        assert!(harness.ledger.list_outlier_refusals().is_empty());
        assert_eq!(harness.begin(&manifest), Ok(Some(receipt)));
        assert_eq!(harness.read_round_record(2).contributions[1].magnitude.unwrap().rms, size.rms);
    }
}

#[test]
fn submission_at_a_limit_passes() {
    let sizes = [USUAL.scale_deltas(30.0), Size { count: 10_000_000, ..USUAL }];
    assert_eq!(run_round(&mut create_federation(&[USUAL; SITE_COUNT]), &sizes), NONE);
}

#[test]
fn hundredfold_delta_of_any_one_site_is_refused_however_uneven_the_sites_are() {
    let federations =
        [[USUAL; SITE_COUNT], create_uneven_sizes(0.0), create_uneven_sizes(0.5), create_uneven_sizes(1.0)];
    for sizes in federations {
        let mut harness = create_federation(&sizes);
        for site in 0..SITE_COUNT {
            assert_eq!(run_round(&mut harness, &scale_sites(sizes, [site], 100.0)), [site]);
            assert_eq!(run_round(&mut harness, &sizes), NONE);
        }
    }
}

#[test]
fn three_diverging_sites_raise_neither_their_own_limit_nor_each_others() {
    let mut harness = create_federation(&[USUAL; SITE_COUNT]);
    for factor in (1..12).map(|exponent| 3f32.powi(exponent)) {
        let refused_sites = run_round(&mut harness, &scale_sites([USUAL; SITE_COUNT], [0, 4, 9], factor));
        assert_eq!(refused_sites, if factor < 30.0 { vec![] } else { vec![0, 4, 9] });
    }
}

#[test]
fn clinic_passes_when_a_reservation_concentrates_its_training() {
    let sizes = create_uneven_sizes(1.0);
    let mut harness = create_federation(&sizes);
    let reservation = instructions::Reservation { experts: [ExpertIndex(1)].into(), sites: ["site-0".into()].into() };
    harness.update_settings(|settings| settings.reservations = Some(vec![reservation]));
    assert_eq!(run_round(&mut harness, &sizes), NONE);
    assert_eq!(run_round(&mut harness, &scale_sites(sizes, [0], 200.0)), NONE);
}

#[test]
fn largest_site_passes_after_a_first_round_of_one_step() {
    let (sizes, mut first_sizes) = (create_uneven_sizes(1.0), create_uneven_sizes(1.0));
    first_sizes[9] = sizes[0];
    assert_eq!(run_round(&mut create_federation(&first_sizes), &sizes), NONE);
}

#[test]
fn change_of_every_learning_rate_costs_the_first_sites_one_round() {
    for sizes in [[USUAL; SITE_COUNT], create_uneven_sizes(1.0), create_private_sizes()] {
        for site_count in [3, 5, SITE_COUNT] {
            let (mut harness, larger) = (create_federation(&sizes[..site_count]), sizes.map(|it| it.scale_deltas(1e3)));
            let refused_sites = run_round(&mut harness, &larger[..site_count]);
            assert!((1..=site_count / 2).contains(&refused_sites.len()), "{refused_sites:?}");
            assert_eq!(run_round(&mut harness, &larger[..site_count]), NONE);
            assert_eq!(run_round(&mut harness, &sizes[..site_count]), NONE);
            assert!(harness.ledger.list_merged_outliers().is_empty());
            assert_eq!(submit_sized(&mut harness, 0, larger[0]), Verdict::Refused);
        }
    }
}

#[test]
fn private_sites_are_compared_with_each_other_in_proportion_to_their_noise() {
    let create_federation =
        |sizes: &[Size]| create_configured_federation(sizes, [("noise_step".into(), 1.into())].into());
    let mut sizes = [USUAL; SITE_COUNT];
    sizes[5..].copy_from_slice(&[100.0, 100.0, 100.0, 100.0, 30_000.0].map(create_private));
    let mut harness = create_federation(&sizes);
    assert_eq!(run_round(&mut harness, &scale_sites(sizes, [0, 9], 100.0)), [0, 9]);
    assert_eq!(run_round(&mut harness, &sizes), NONE);
    create_federation(&sizes[..6]);
}

#[test]
fn faulty_site_stays_refused_while_all_others_are_absent() {
    let mut harness = create_federation(&[USUAL; SITE_COUNT]);
    (0..8).for_each(|_| assert_eq!(run_round(&mut harness, &[USUAL.scale_deltas(100.0)]), [0]));
    assert_eq!(run_round(&mut harness, &[USUAL]), NONE);
}

#[test]
fn outlier_that_could_not_be_judged_is_reported_by_the_close_until_a_revert() {
    let mut sole_site_without_noise = create_private_sizes();
    sole_site_without_noise[0] = USUAL;
    for (sizes, site_count) in
        [([USUAL; SITE_COUNT], SITE_COUNT), ([USUAL; SITE_COUNT], 2), (sole_site_without_noise, 9)]
    {
        let mut harness = Harness::from_genesis(create_federation_genesis());
        assert_eq!(run_round(&mut harness, &scale_sites(sizes, [0], 1000.0)[..site_count]), NONE);
        assert_eq!(run_round(&mut harness, &sizes[..site_count]), NONE);
        let merged = harness.ledger.list_merged_outliers().into_iter().map(|(site, (round, _))| (site, round));
        assert_eq!(Vec::from_iter(merged), [("site-0", Version(1))]);
        harness.execute(AdminAction::RevertModel { version: Version(0) }).unwrap();
        assert!(harness.ledger.list_merged_outliers().is_empty());
    }
}

#[test]
fn merged_outlier_is_reported_again_after_its_revert_is_undone() {
    for is_restored in [false, true] {
        let mut harness = Harness::from_genesis(create_federation_genesis());
        assert_eq!(run_round(&mut harness, &scale_sites([USUAL; SITE_COUNT], [0], 1000.0)), NONE);
        harness.execute(AdminAction::PinVersion { version: Version(1) }).unwrap();
        harness.execute(AdminAction::RevertModel { version: Version(0) }).unwrap();
        assert_eq!(run_round(&mut harness, &[USUAL; SITE_COUNT]), NONE);
        if is_restored {
            harness = restore_backup(&harness);
        }
        assert!(harness.ledger.list_merged_outliers().is_empty());
        let version_without_outlier = harness.ledger.get_latest_version();
        harness.execute(AdminAction::RevertModel { version: Version(1) }).unwrap();
        assert_eq!(harness.ledger.list_merged_outliers().get("site-0").map(|(round, _)| *round), Some(Version(1)));
        harness.execute(AdminAction::RevertModel { version: version_without_outlier }).unwrap();
        assert!(harness.ledger.list_merged_outliers().is_empty());
    }
}

/// Returns a study in which version 1 is pinned and contains an outlier, ten rounds after a revert to version 0.
fn create_study_with_reverted_outlier() -> Harness {
    let mut harness = Harness::from_genesis(create_federation_genesis());
    assert_eq!(run_round(&mut harness, &scale_sites([USUAL; SITE_COUNT], [0], 1000.0)), NONE);
    harness.execute(AdminAction::PinVersion { version: Version(1) }).unwrap();
    harness.execute(AdminAction::RevertModel { version: Version(0) }).unwrap();
    (0..10).for_each(|_| assert_eq!(run_round(&mut harness, &[USUAL; SITE_COUNT]), NONE));
    harness
}

#[test]
fn merged_outlier_is_reported_for_four_rounds_after_an_old_revert_is_undone() {
    for is_restored in [false, true] {
        let mut harness = create_study_with_reverted_outlier();
        if is_restored {
            harness = restore_backup(&harness);
            assert_eq!(run_round(&mut harness, &[USUAL; SITE_COUNT]), NONE);
        }
        assert!(harness.ledger.list_merged_outliers().is_empty());
        harness.execute(AdminAction::RevertModel { version: Version(1) }).unwrap();
        for _ in 0..4 {
            assert_eq!(harness.ledger.list_merged_outliers().get("site-0").map(|(round, _)| *round), Some(Version(1)));
            assert_eq!(run_round(&mut harness, &[USUAL; SITE_COUNT]), NONE);
        }
        assert!(harness.ledger.list_merged_outliers().is_empty());
    }
}

#[test]
fn reverted_outlier_expires_once_no_retained_version_contains_it() {
    let mut harness = create_study_with_reverted_outlier();
    harness.update_settings(|settings| settings.version_history = Some(Default::default()));
    harness.execute(AdminAction::UnpinVersion { version: Version(1) }).unwrap();
    (0..2).for_each(|_| assert_eq!(run_round(&mut harness, &[USUAL; SITE_COUNT]), NONE));
    assert!(harness.list_versions().iter().all(|version| *version > 2), "{:?}", harness.list_versions());
}

#[test]
fn zero_deltas_are_no_reference() {
    assert_eq!(run_round(&mut create_federation(&[USUAL.scale_deltas(0.0); SITE_COUNT]), &[USUAL; 3]), NONE);
}

#[test]
fn revert_returns_to_the_reference_of_its_target() {
    let mut harness = create_federation(&[USUAL; SITE_COUNT]);
    run_round(&mut harness, &[USUAL.scale_deltas(100.0); SITE_COUNT]);
    for version in [1, 3, 0] {
        harness.execute(AdminAction::RevertModel { version: Version(version) }).unwrap();
        assert_eq!(submit_sized(&mut harness, 9, USUAL.scale_deltas(100.0)), Verdict::Refused);
    }
    assert_eq!(run_round(&mut harness, &[USUAL; SITE_COUNT]), NONE);
}

#[test]
fn first_commit_after_a_restore_is_judged() {
    let mut harness = restore_backup(&create_federation(&[USUAL; SITE_COUNT]));
    assert_eq!(run_round(&mut harness, &scale_sites([USUAL; SITE_COUNT], [0], 100.0)), [0]);
}

#[test]
fn default_factor_of_feature_level_2_is_replaced_by_an_upgrade_and_by_a_restore() {
    for (factor, expected_factor) in [(300.0, 30.0), (50.0, 50.0)] {
        let (mut harness, mut genesis) = (Harness::default(), create_federation_genesis());
        genesis.settings =
            Settings { outlier_rms_factor: Some(factor), ..genesis.settings.restrict_to(FeatureLevel::V2) };
        let operation = Box::new(Operation::CreateCluster(Arc::new(genesis)));
        harness.apply(Operation::Initialize { feature_level: FeatureLevel::V2, operation }).unwrap();
        harness.apply(Operation::OpenCluster).unwrap();
        assert_eq!(run_round(&mut harness, &[USUAL; SITE_COUNT]), NONE);
        assert_eq!(restore_backup(&harness).ledger.get_settings().outlier_rms_factor, Some(expected_factor));
        harness.apply(Operation::RaiseFeatureLevel { feature_level: FeatureLevel::V3 }).unwrap();
        assert_eq!(harness.ledger.get_settings().outlier_rms_factor, Some(expected_factor));
        assert_eq!(run_round(&mut harness, &scale_sites([USUAL; SITE_COUNT], [0], 100.0)), [0]);
    }
}

#[test]
fn outliers_beyond_the_limit_of_refusals_get_an_error_and_do_not_lock_the_site_out() {
    let (mut harness, size) = (create_federation(&[USUAL; 5]), USUAL.scale_deltas(100.0));
    (0..MAX_REFUSALS_PER_BASE).for_each(|_| assert_eq!(submit_sized(&mut harness, 0, size), Verdict::Refused));
    for _ in 0..5 {
        let manifest = begin_sized(&mut harness, 0, size);
        assert_error(harness.apply(harness.create_commit(&manifest)), ErrorCode::Conflict, "refused submissions");
    }
    assert_eq!(submit_sized(&mut harness, 0, USUAL), Verdict::Accepted);
}

#[test]
fn receipt_is_the_same_for_peers_whose_counts_differ_after_the_first_digit() {
    let references = [4001, 4567].map(|count| {
        let mut harness = create_federation(&[Size { count, ..USUAL }; 5]);
        let manifest = begin_sized(&mut harness, 5, Size { count: 80_000, ..USUAL.scale_deltas(1000.0) });
        harness.commit(&manifest).unwrap().outlier.unwrap().reference
    });
    assert_eq!(references, [4.0 / 1024.0; 2]);
}

#[test]
fn only_site_of_its_kind_is_compared_with_the_other_kind() {
    let harmful = USUAL.scale_deltas(1000.0);
    for (peer, noise) in [(USUAL, Some(1e-30)), (USUAL, Some(1e30)), (create_private(1.0), None)] {
        let mut harness = create_federation(&[peer; SITE_COUNT]);
        assert_eq!(submit_sized(&mut harness, 0, Size { noise, ..harmful }), Verdict::Refused);
        assert_eq!(submit_sized(&mut harness, 0, Size { noise, ..USUAL.scale_deltas(100.0) }), Verdict::Accepted);
    }
}

#[test]
fn declared_noise_justifies_no_deltas_beyond_what_the_noise_step_can_cause() {
    let mut sizes = [create_private(10.0); SITE_COUNT];
    sizes[0] = create_private(1000.0);
    sizes[9] = sizes[0];
    let mut harness = Harness::from_genesis(create_federation_genesis());
    assert_eq!(run_round(&mut harness, &sizes), [9]);
    assert_eq!(Vec::from_iter(harness.ledger.list_merged_outliers().into_keys()), ["site-0"]);
}

#[test]
fn private_site_passes_beside_peers_with_tiny_counts_or_with_deltas_far_below_their_noise() {
    let honest = Size { count: 1_000_000, ..create_private(20.0) };
    for peer in [Size { count: 20, ..honest }, honest.scale_deltas(0.01)] {
        assert_eq!(run_round(&mut create_federation(&[peer; SITE_COUNT]), &[honest]), NONE);
    }
}

#[test]
fn rise_of_the_noise_step_costs_no_site_a_round() {
    let sizes = [create_private(10.0); SITE_COUNT];
    let mut harness = create_federation(&sizes);
    harness.update_settings(|settings| settings.training_config = Some([("noise_step".into(), 0.7.into())].into()));
    assert_eq!(run_round(&mut harness, &sizes), NONE);
    assert_eq!(run_round(&mut harness, &[create_private(1000.0); SITE_COUNT]), NONE);
}

#[test]
fn sites_that_have_left_refuse_the_remaining_one_for_at_least_one_round_and_at_most_eight() {
    for (usual_round_count, expected_refusal_count) in [(0, 8), (20, 1)] {
        let mut harness = create_federation(&[USUAL; 3]);
        (0..usual_round_count).for_each(|_| assert_eq!(run_round(&mut harness, &[USUAL]), NONE));
        let refusals = (0..14).flat_map(|_| run_round(&mut harness, &[USUAL.scale_deltas(50.0)]));
        assert_eq!(refusals.count(), expected_refusal_count);
        assert!(harness.ledger.list_merged_outliers().is_empty());
    }
}

#[test]
fn huge_count_is_refused_among_private_sites() {
    let mut harness = create_federation(&[create_private(1.0); SITE_COUNT]);
    assert_eq!(submit_sized(&mut harness, 0, Size { count: 100_000_001, ..create_private(1.0) }), Verdict::Refused);
}

#[test]
fn private_sites_with_the_default_noise_step_are_compared_in_proportion_to_their_noise() {
    let mut sizes = [USUAL; SITE_COUNT];
    sizes[5..].copy_from_slice(&[1.0, 1.0, 1.0, 1.0, 300.0].map(create_private));
    let mut harness = create_federation(&sizes);
    assert_eq!(run_round(&mut harness, &scale_sites(sizes, [0, 9], 100.0)), [0, 9]);
    assert_eq!(run_round(&mut harness, &sizes), NONE);
    // The declared deviation is that of the noisiest group.
    sizes[5] = Size { group_rms: sizes[9].rms, ..sizes[9] };
    create_federation(&sizes[..6]);
}

#[test]
fn private_counts_that_may_be_patient_counts_are_no_reference() {
    let hospital = Size { count: 2_000_000_000, ..create_private(1.0) };
    let mut harness = create_federation(&[Size { count: 30, ..hospital }; SITE_COUNT]);
    assert_eq!(run_round(&mut harness, &[hospital]), NONE);
    assert!(harness.ledger.list_merged_outliers().is_empty());
    let mut harness = create_federation(&[Size { count: 30, ..USUAL }; SITE_COUNT]);
    assert_eq!(run_round(&mut harness, &[Size { count: hospital.count, ..USUAL }]), [0]);
}

#[test]
fn deferred_sites_pass_after_a_rise_of_the_configured_learning_rate_until_their_peers_have_it() {
    let create_config = |rate: f64| instructions::TrainingConfig::from([("learning_rate".into(), rate.into())]);
    let mut harness = create_configured_federation(&[USUAL; SITE_COUNT], create_config(1e-5));
    harness.update_settings(|settings| settings.training_config = Some(create_config(1e-3)));
    assert_eq!(run_round(&mut harness, &[USUAL]), NONE);
    // Round 3 has the higher rate, so base version 2 is the first that is trained with it.
    for (base_version, factor, first_factor) in [(1, 1.0, 1.0), (2, 100.0, 100.0), (3, 100.0, 10_000.0)] {
        for site in 1..SITE_COUNT {
            let site_factor = if site == 1 { first_factor } else { factor };
            let manifest = begin_sized_for_base(&mut harness, site, USUAL.scale_deltas(site_factor), base_version);
            let expected = if site_factor > factor { Verdict::Refused } else { Verdict::Deferred };
            assert_eq!(harness.commit(&manifest).unwrap().status, expected, "site {site}, base {base_version}");
        }
        harness.close_round().unwrap();
        harness.publish_round();
    }
}

#[test]
fn rise_of_the_configured_learning_rate_refuses_only_sites_that_exceed_it() {
    let create_config = |rate: f64| instructions::TrainingConfig::from([("learning_rate".into(), rate.into())]);
    for (site_count, faulty_sites) in [(3, vec![]), (4, vec![]), (SITE_COUNT, vec![0, 9])] {
        let mut harness = create_configured_federation(&[USUAL; SITE_COUNT][..site_count], create_config(1e-5));
        harness.update_settings(|settings| settings.training_config = Some(create_config(1e-3)));
        assert_eq!(run_round(&mut harness, &scale_sites([USUAL; SITE_COUNT], [0], 100.0)[..site_count]), [0]);
        let sizes = scale_sites([USUAL.scale_deltas(100.0); SITE_COUNT], faulty_sites.clone(), 100.0);
        assert_eq!(run_round(&mut harness, &sizes[..site_count]), faulty_sites);
        assert!(harness.ledger.list_merged_outliers().is_empty());
    }
}

const BASE_RATE: f64 = 1e-5;

fn create_rate_config(factor: f32) -> instructions::TrainingConfig {
    [("learning_rate".into(), (BASE_RATE * f64::from(factor)).into())].into()
}

fn set_rate_factor(harness: &mut Harness, factor: f32) {
    harness.update_settings(|settings| settings.training_config = Some(create_rate_config(factor)));
}

/// Runs a round in which the deltas are `factor` times the usual ones, and those of site 1 another 50 times.
#[track_caller]
fn assert_only_faulty_site_is_refused(harness: &mut Harness, factor: f32) {
    assert_eq!(run_round(harness, &scale_sites([USUAL.scale_deltas(factor); SITE_COUNT], [1], 50.0)), [1]);
    assert!(harness.ledger.list_merged_outliers().is_empty());
}

#[test]
fn configured_rise_applies_after_a_revert_and_after_a_restore() {
    for factors in [&[1.0, 100.0][..], &[1.0, 5.0, 20.0, 100.0, 100.0]] {
        let mut harness = create_configured_federation(&[USUAL; SITE_COUNT], create_rate_config(1.0));
        harness.execute(AdminAction::PinVersion { version: Version(1) }).unwrap();
        for pair in factors.windows(2) {
            set_rate_factor(&mut harness, pair[1]);
            assert_eq!(run_round(&mut harness, &[USUAL.scale_deltas(pair[0]); SITE_COUNT]), NONE);
        }
        for reverted_to in [None, Some(Version(1))] {
            let restore = backup::Restore { reverted_to, ..create_restore(&harness) };
            assert_only_faulty_site_is_refused(&mut restore_cluster(&harness, restore), 100.0);
        }
        harness.execute(AdminAction::RevertModel { version: Version(1) }).unwrap();
        assert_only_faulty_site_is_refused(&mut harness, 100.0);
    }
}

#[test]
fn configured_rise_refuses_and_reports_no_site_in_any_mix_of_punctual_and_deferred_sites() {
    for (deferred_mask, is_released_early) in (0..31).flat_map(|mask| [(mask, false), (mask, true)]) {
        let mut harness = create_configured_federation(&[USUAL; 5], create_rate_config(1.0));
        let get_factor = |base_version: u64| if base_version < 3 { 1.0 } else { 100.0 };
        for round in 2..7 {
            for site in 0..5 {
                let base_version = round - 1 - (deferred_mask >> site & 1);
                if base_version > 0 {
                    let size = USUAL.scale_deltas(get_factor(base_version));
                    let manifest = begin_sized_for_base(&mut harness, site, size, base_version);
                    let reason = harness.commit(&manifest).unwrap().reason;
                    assert_eq!(reason, None, "deferred_mask {deferred_mask:b}, round {round}, site {site}");
                }
            }
            set_rate_factor(&mut harness, get_factor(round));
            harness.close_round().unwrap();
            harness.publish_round();
            assert!(harness.ledger.list_merged_outliers().is_empty(), "deferred_mask {deferred_mask:b}, round {round}");
            while is_released_early && let Some(round) = harness.ledger.find_releasable_round() {
                harness.apply(Operation::ReleaseRound { round }).unwrap();
            }
        }
    }
}

#[test]
fn configured_rise_in_an_empty_round_applies_whichever_rate_its_sites_used() {
    for factor in [1.0, 100.0] {
        let mut harness = create_configured_federation(&[USUAL; SITE_COUNT], create_rate_config(1.0));
        set_rate_factor(&mut harness, 100.0);
        harness.time_ms += crate::harness::PERIOD_MS;
        harness.apply(Operation::CheckDeadline { round: Version(2) }).unwrap();
        assert_eq!(run_round(&mut harness, &[USUAL.scale_deltas(factor); SITE_COUNT]), NONE);
        assert_only_faulty_site_is_refused(&mut harness, 100.0);
    }
}

#[test]
fn configured_rise_that_the_sites_ignore_raises_the_limit_for_one_round_only() {
    let mut harness = create_configured_federation(&[USUAL; SITE_COUNT], create_rate_config(1.0));
    set_rate_factor(&mut harness, 100.0);
    (0..2).for_each(|_| assert_eq!(run_round(&mut harness, &[USUAL; SITE_COUNT]), NONE));
    assert_only_faulty_site_is_refused(&mut harness, 1.0);
}

#[test]
fn configured_rise_applies_to_figures_of_feature_level_3_only_after_the_upgrade() {
    let mut harness = Harness::with_feature_level(FeatureLevel::V3);
    for factor in [1.0, 100.0] {
        set_rate_factor(&mut harness, factor);
        assert_eq!(run_round(&mut harness, &[USUAL; 4]), NONE);
    }
    assert_eq!(submit_sized(&mut harness, 0, USUAL.scale_deltas(100.0)), Verdict::Refused);
    assert_eq!(create_restore(&harness).backup.get_required_level(), FeatureLevel::V3);
    harness.upgrade_ledger();
    assert_eq!(run_round(&mut harness, &[USUAL.scale_deltas(100.0); 4]), NONE);
}

/// The empty open round begins another period at 100 times the rate, and its sites commit at the previous rate.
fn assert_rise_in_empty_round_refuses_no_site(mut harness: Harness, site_count: usize) {
    set_rate_factor(&mut harness, 100.0);
    harness.time_ms += crate::harness::PERIOD_MS;
    harness.apply(Operation::CheckDeadline { round: harness.ledger.get_open_round() }).unwrap();
    assert_eq!(run_round(&mut harness, &vec![USUAL; site_count]), NONE);
    let refused_sites = run_round(&mut harness, &vec![USUAL.scale_deltas(100.0); site_count]);
    assert_eq!(refused_sites, NONE, "refused at the configured learning_rate");
    assert_eq!(submit_sized(&mut harness, 0, USUAL.scale_deltas(5000.0)), Verdict::Refused);
}

fn declare_open_config(harness: &mut Harness) {
    let round = harness.ledger.get_round(harness.ledger.get_open_round()).unwrap();
    harness.training_config_hash = Some(round.compute_config_hash());
}

#[test]
fn declared_rate_decides_whether_a_rise_in_an_empty_first_round_precedes_the_first_figures() {
    for (is_trained_before_rise, expected_sites) in [(true, &[][..]), (false, &[0, 1, 2])] {
        let mut genesis = create_federation_genesis();
        genesis.settings.training_config = Some(create_rate_config(1.0));
        let mut harness = Harness::from_genesis(genesis);
        declare_open_config(&mut harness);
        replace_empty_round_rate(&mut harness, 100.0);
        if !is_trained_before_rise {
            declare_open_config(&mut harness);
        }
        assert_eq!(run_round(&mut harness, &[USUAL; SITE_COUNT]), NONE);
        declare_open_config(&mut harness);
        assert_eq!(run_round(&mut harness, &[USUAL.scale_deltas(100.0); SITE_COUNT]), expected_sites);
    }
}

#[test]
fn no_declaration_and_no_change_of_the_configuration_avoids_the_comparison() {
    for case in ["unknown hash", "other key", "withdrawn rate"] {
        let mut harness = create_configured_federation(&[USUAL; SITE_COUNT], create_rate_config(1.0));
        let mut config = create_rate_config(if case == "withdrawn rate" { 100.0 } else { 1.0 });
        config.insert("note".into(), case.into());
        harness.update_settings(|settings| settings.training_config = Some(config));
        assert_eq!(run_round(&mut harness, &[USUAL; SITE_COUNT]), NONE);
        declare_open_config(&mut harness);
        match case {
            "unknown hash" => harness.training_config_hash = Some(Hash::default()),
            "withdrawn rate" => replace_empty_round_rate(&mut harness, 1.0),
            _ => {}
        }
        assert_eq!(submit_sized(&mut harness, 0, USUAL.scale_deltas(100.0)), Verdict::Refused, "{case}");
    }
}

#[test]
fn figures_of_a_level_3_backup_get_the_rate_of_its_last_round_and_not_of_its_settings() {
    for (backup_factor, restored_factor) in [(1.0, 100.0), (100.0, 100.0), (0.01, 1.0)] {
        let mut source = Harness::from_genesis_at_level(create_federation_genesis(), FeatureLevel::V3);
        replace_empty_round_rate(&mut source, 1.0);
        assert_eq!(run_round(&mut source, &[USUAL; SITE_COUNT]), NONE);
        set_rate_factor(&mut source, backup_factor);
        let mut restore = create_restore(&source);
        set_rate_factor(&mut source, restored_factor);
        let action = AdminAction::UpdateSettings { settings: source.ledger.get_settings().clone() };
        let record =
            admin::ActionRecord { request_id: 0, operator: "operator".into(), time_ms: 0, action, version: None };
        restore.later_actions.push(record);
        assert_only_faulty_site_is_refused(&mut restore_cluster(&source, restore), restored_factor);
    }
}

#[test]
fn configured_rise_in_an_empty_round_after_a_restore_refuses_no_site() {
    let harness = create_configured_federation(&[USUAL; SITE_COUNT], create_rate_config(1.0));
    assert_rise_in_empty_round_refuses_no_site(restore_backup(&harness), SITE_COUNT);
}

#[test]
fn configured_rise_in_an_empty_round_after_an_upgrade_refuses_no_site() {
    let mut harness = Harness::with_feature_level(FeatureLevel::V3);
    set_rate_factor(&mut harness, 1.0);
    assert_eq!(run_round(&mut harness, &[USUAL; 4]), NONE);
    harness.upgrade_ledger();
    assert_rise_in_empty_round_refuses_no_site(harness, 4);
}

fn replace_empty_round_rate(harness: &mut Harness, factor: f32) {
    harness.execute(AdminAction::PauseRounds).unwrap();
    set_rate_factor(harness, factor);
    harness.execute(AdminAction::ResumeRounds).unwrap();
}

/// Runs a round in which the deltas are `factor` times the usual ones, and those of the last site another 50 times.
#[track_caller]
fn assert_only_last_site_is_refused(harness: &mut Harness, factor: f32, site_count: usize) {
    let sizes = scale_sites([USUAL.scale_deltas(factor); SITE_COUNT], [site_count - 1], 50.0);
    assert_eq!(run_round(harness, &sizes[..site_count]), [site_count - 1]);
}

#[test]
fn new_sites_do_not_multiply_a_rise_in_an_empty_round() {
    for factor in [1.0, 100.0] {
        let mut harness = create_configured_federation(&[USUAL; 4], create_rate_config(1.0));
        replace_empty_round_rate(&mut harness, 100.0);
        let mut sizes = [USUAL.scale_deltas(factor); SITE_COUNT];
        sizes[9] = USUAL.scale_deltas(5000.0);
        assert_eq!(run_round(&mut harness, &sizes), [9]);
        assert_only_faulty_site_is_refused(&mut harness, 100.0);
    }
}

#[test]
fn rise_in_an_empty_first_round_hides_no_outlier() {
    let mut genesis = create_federation_genesis();
    genesis.settings.training_config = Some(create_rate_config(1.0));
    let mut harness = Harness::from_genesis(genesis);
    replace_empty_round_rate(&mut harness, 100.0);
    (0..2).for_each(|_| assert_only_last_site_is_refused(&mut harness, 100.0, SITE_COUNT));
}

#[test]
fn rise_in_an_empty_round_after_an_upgrade_hides_no_outlier() {
    let mut harness = Harness::with_feature_level(FeatureLevel::V3);
    set_rate_factor(&mut harness, 1.0);
    assert_eq!(run_round(&mut harness, &[USUAL; 4]), NONE);
    harness.upgrade_ledger();
    replace_empty_round_rate(&mut harness, 100.0);
    assert_only_last_site_is_refused(&mut harness, 100.0, 4);
}

#[test]
fn rate_that_an_empty_round_replaced_hides_no_outlier() {
    for is_reverted in [true, false] {
        let mut harness = create_configured_federation(&[USUAL; SITE_COUNT], create_rate_config(1.0));
        set_rate_factor(&mut harness, 100.0);
        assert_eq!(run_round(&mut harness, &[USUAL; SITE_COUNT]), NONE);
        if is_reverted {
            assert_eq!(run_round(&mut harness, &[USUAL.scale_deltas(100.0); SITE_COUNT]), NONE);
            harness.execute(AdminAction::RevertModel { version: Version(2) }).unwrap();
        }
        replace_empty_round_rate(&mut harness, 1.0);
        assert_only_last_site_is_refused(&mut harness, 1.0, SITE_COUNT);
    }
}

#[test]
fn fall_in_an_empty_round_refuses_a_new_site_only_if_it_exceeds_its_peers_at_the_previous_rate() {
    for (size, expected_sites) in [
        (USUAL, vec![]),
        (Size { count: 100 * USUAL.count, ..USUAL.scale_deltas(10.0) }, vec![]),
        (USUAL.scale_deltas(10.0), vec![9]),
    ] {
        let mut harness = create_configured_federation(&[USUAL; 9], create_rate_config(100.0));
        replace_empty_round_rate(&mut harness, 1.0);
        let mut sizes = [USUAL.scale_deltas(0.01); SITE_COUNT];
        sizes[9] = size;
        assert_eq!(run_round(&mut harness, &sizes), expected_sites, "count {}, rms {}", size.count, size.rms);
        assert!(harness.ledger.list_merged_outliers().is_empty());
        assert_only_faulty_site_is_refused(&mut harness, 0.01);
    }
}

/// Sites 0 and 1 last committed three rounds ago. Sites 2 and 3 first commit in the open round, with `new_size`.
fn create_federation_with_new_peers(feature_level: FeatureLevel, new_size: Size) -> Harness {
    let mut harness = Harness::with_feature_level(feature_level);
    harness.execute(AdminAction::AddAccounts { accounts: vec![create_account("site-4", Role::Site)] }).unwrap();
    assert_eq!(run_round(&mut harness, &[USUAL; 2]), NONE);
    for _ in 0..2 {
        assert_eq!(submit_sized(&mut harness, 4, USUAL), Verdict::Accepted);
        assert_eq!(run_round(&mut harness, &[]), NONE);
    }
    (2..4).for_each(|site| assert_eq!(submit_sized(&mut harness, site, new_size), Verdict::Accepted));
    harness
}

#[test]
fn two_new_peers_refuse_an_outlier_if_the_absent_sites_agree() {
    for (feature_level, new_factor, size, expected) in [
        (FeatureLevel::V4, 1.0, USUAL.scale_deltas(100.0), Verdict::Refused),
        (FeatureLevel::V4, 1.0, create_private(10_000.0), Verdict::Refused),
        (FeatureLevel::V4, 1.0, create_private(100.0), Verdict::Accepted),
        (FeatureLevel::V4, 0.01, USUAL, Verdict::Accepted),
        (FeatureLevel::V4, 10.0, USUAL.scale_deltas(100.0), Verdict::Accepted),
        (FeatureLevel::V3, 1.0, USUAL.scale_deltas(100.0), Verdict::Accepted),
    ] {
        let mut harness = create_federation_with_new_peers(feature_level, USUAL.scale_deltas(new_factor));
        assert_eq!(submit_sized(&mut harness, 4, size), expected, "new_factor {new_factor}, rms {}", size.rms);
    }
}
