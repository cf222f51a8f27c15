//! The witnessed charges, and the estimate of a round's noise.

use std::sync::Arc;

use moefed_ledger::{Ledger, NoiseEstimator, Operation};
use moefed_protocol::admin::{AdminAction, Role};
use moefed_protocol::instructions::Reservation;
use moefed_protocol::privacy::{DeclaredNoise, MergedNoise, NoisySum, PrivacyDeclaration, PrivacyMode, SitePrivacy};
use moefed_protocol::{ErrorCode, ExpertIndex, FeatureLevel, Hash, Manifest, TokenCounts, Version};

use crate::harness::{Harness, assert_error, create_account, create_genesis};

pub fn estimate_merged_noise(ledger: &Ledger, site: &str) -> MergedNoise {
    let query = ledger.create_noise_query(site, FeatureLevel::LATEST);
    NoiseEstimator::new(ledger.copy_private_steps()).estimate_merged_noise(&query)
}

#[test]
fn lost_rolled_back_and_copied_records_of_charges_are_refused() {
    let mut harness = Harness::new();
    let site = harness.create_manifest(0, 0).site.clone();
    let mut witness = |charge_count, id: Option<u8>| {
        let charge_id = id.map(|id| Hash([id; 32]));
        let privacy = SitePrivacy { mode: PrivacyMode::Differential, charge_count, charge_id, max_epsilon: 1.0 };
        harness.apply(Operation::WitnessCharges { site: site.clone(), privacy })
    };
    for (charge_count, id) in [(0, None), (1, Some(1)), (1, Some(1)), (5, Some(2))] {
        witness(charge_count, id).unwrap();
    }
    for (charge_count, id) in [(0, None), (1, Some(1)), (5, Some(3))] {
        assert_error(witness(charge_count, id), ErrorCode::Conflict, "lacks charge 5");
    }
    assert_eq!(harness.ledger.create_backup(0).unwrap().site_privacy[&site].charge_count, 5);
}

/// Returns the deviation that the first site is told after a round of sites with `patient_counts` and a noise of 1.
fn estimate_deviation(patient_counts: &[u32], remaining_steps: u32) -> f32 {
    let mut harness = Harness::new();
    for (site, patient_count) in patient_counts.iter().enumerate().rev() {
        let gradient_deviation = 1.0 / *patient_count as f32;
        let noise = DeclaredNoise {
            gradient_deviation,
            delta_deviation: 1.0,
            max_epsilon: 2.5,
            remaining_steps,
            statistics: [].into(),
        };
        let manifest = Arc::new(Manifest {
            tokens: TokenCounts([(ExpertIndex(0), *patient_count)].into()),
            privacy: Some(PrivacyDeclaration { mode: PrivacyMode::Differential, noise: Some(noise) }),
            ..Manifest::clone(&harness.create_manifest(site, 0))
        });
        harness.begin(&manifest).unwrap();
        assert_eq!(harness.commit(&manifest).unwrap().max_epsilon, Some(2.5));
    }
    harness.close_round().unwrap();
    harness.apply(harness.create_publication(moefed_protocol::Version(1))).unwrap();
    let site = harness.create_manifest(0, 1).site.clone();
    estimate_merged_noise(&harness.ledger, &site).experts[&ExpertIndex(0)]
}

#[test]
fn merged_noise_allows_for_absent_sites_and_for_the_end_of_their_campaigns() {
    for (deviation, expected) in [
        (estimate_deviation(&[128, 128, 128], 10), 3f32.sqrt() / 384.0),
        (estimate_deviation(&[128, 128, 16_384], 10), 1.0 / 128.0 / 3.0),
        (estimate_deviation(&[128, 128, 128], 1), 1.0 / 128.0),
    ] {
        assert!((deviation / expected - 1.0).abs() < 1e-5, "{deviation} differs from {expected}");
    }
}

#[test]
fn merged_noise_is_the_same_for_peers_whose_counts_are_close() {
    for own_count in [1, 100, 100_000] {
        let [first, second] = [1234, 1301].map(|other_count| estimate_deviation(&[own_count, other_count], 10));
        assert_eq!(first, second);
    }
}

fn create_step(harness: &mut Harness, site: usize, values: &[f32], deviation: f32) -> Arc<Manifest> {
    let statistics = [("errors".into(), NoisySum { values: values.into(), deviation })].into();
    let noise = DeclaredNoise {
        gradient_deviation: 1.0,
        delta_deviation: 1.0,
        max_epsilon: 1.0,
        remaining_steps: 5,
        statistics,
    };
    let privacy = Some(PrivacyDeclaration { mode: PrivacyMode::Differential, noise: Some(noise) });
    Arc::new(Manifest { privacy, ..Manifest::clone(&harness.create_manifest(site, 0)) })
}

/// Publishes version 1 from one step of each site, which declares the statistic "errors".
fn publish_steps(harness: &mut Harness, sums: &[(&[f32], f32)]) {
    harness.execute(AdminAction::AddAccounts { accounts: vec![create_account("site-4", Role::Site)] }).unwrap();
    for (site, (values, deviation)) in sums.iter().enumerate() {
        let manifest = create_step(harness, site, values, *deviation);
        harness.begin(&manifest).unwrap();
        harness.commit(&manifest).unwrap();
    }
    harness.close_round().unwrap();
    harness.apply(harness.create_publication(Version(1))).unwrap();
}

fn get_pooled_errors(harness: &Harness, site: usize) -> Option<NoisySum> {
    estimate_merged_noise(&harness.ledger, &format!("site-{site}")).statistics.remove("errors")
}

#[test]
fn no_single_site_decides_a_pooled_statistic() {
    let mut harness = Harness::new();
    let sums: [(&[f32], f32); 5] =
        [(&[10.0, 0.0], 1.0), (&[20.0, 1.0], 1.0), (&[30.0, -1.0], 1.0), (&[0.0, f32::MAX], 1e9), (&[7.0], 1.0)];
    publish_steps(&mut harness, &sums);
    assert_eq!(get_pooled_errors(&harness, 0), Some(NoisySum { values: vec![60.0, 2.0], deviation: 5f32.sqrt() }));
    assert_eq!(get_pooled_errors(&harness, 4), None);
}

#[test]
fn reserved_sites_are_pooled_separately_and_two_sites_are_not_pooled() {
    let mut harness = Harness::new();
    publish_steps(&mut harness, &[(&[1.0], 1.0), (&[1.0], 1.0), (&[1.0], 1.0), (&[9.0], 1.0), (&[9.0], 1.0)]);
    assert_eq!(get_pooled_errors(&harness, 4).unwrap().values, [21.0]);
    let reservation =
        Reservation { experts: [ExpertIndex(1)].into(), sites: ["site-3".into(), "site-4".into()].into() };
    harness.update_settings(|settings| settings.reservations = Some(vec![reservation]));
    harness.submit(0, 1);
    harness.close_round().unwrap();
    assert_eq!(get_pooled_errors(&harness, 0).unwrap().values, [3.0]);
    assert_eq!(get_pooled_errors(&harness, 4), None);
}

#[test]
fn invalid_statistics_are_refused() {
    let mut harness = Harness::new();
    for (values, deviation, cause) in
        [(&[f32::NAN][..], 1.0, "finite values"), (&[1.0], 0.0, "positive"), (&[0.0; 4609], 1.0, "4609 values")]
    {
        let manifest = create_step(&mut harness, 0, values, deviation);
        assert_error(harness.begin(&manifest), ErrorCode::InvalidInput, cause);
    }
}

#[test]
fn no_submission_is_expected_once_every_site_has_ended_its_campaign() {
    for (remaining_step_counts, is_expected) in [([0, 0], false), ([0, 1], true)] {
        let mut harness = Harness::new();
        assert!(harness.ledger.expects_submissions());
        for (site, remaining_steps) in remaining_step_counts.into_iter().enumerate() {
            let noise = DeclaredNoise {
                gradient_deviation: 0.1,
                delta_deviation: 1.0,
                max_epsilon: 2.5,
                remaining_steps,
                statistics: Default::default(),
            };
            let declaration = PrivacyDeclaration { mode: PrivacyMode::Differential, noise: Some(noise) };
            let manifest =
                Arc::new(Manifest { privacy: Some(declaration), ..Manifest::clone(&harness.create_manifest(site, 0)) });
            let charge_id = Some(Hash([1; 32]));
            let privacy = SitePrivacy { mode: PrivacyMode::Differential, charge_count: 1, charge_id, max_epsilon: 2.5 };
            harness.apply(Operation::WitnessCharges { site: manifest.site.clone(), privacy }).unwrap();
            harness.begin(&manifest).unwrap();
            harness.commit(&manifest).unwrap();
        }
        harness.close_round().unwrap();
        assert_eq!(harness.ledger.expects_submissions(), is_expected);
    }
}

#[test]
fn noise_estimator_outlasts_one_new_step_in_32_sites_but_no_publication() {
    let mut genesis = create_genesis(5, 0, 2);
    genesis.accounts.extend((4..64).map(|index| create_account(&format!("site-{index}"), Role::Site)));
    let mut harness = Harness::from_genesis(genesis);
    let commit_step = |harness: &mut Harness, site: usize| {
        let statistics = [("errors".into(), NoisySum { values: vec![site as f32], deviation: 1.0 })].into();
        let noise = DeclaredNoise {
            gradient_deviation: 1.0,
            delta_deviation: 1.0,
            max_epsilon: 1.0,
            remaining_steps: 9,
            statistics,
        };
        let privacy = Some(PrivacyDeclaration { mode: PrivacyMode::Differential, noise: Some(noise) });
        let base_version = harness.ledger.get_latest_version().0;
        let manifest = Arc::new(Manifest { privacy, ..Manifest::clone(&harness.create_manifest(site, base_version)) });
        harness.begin(&manifest).unwrap();
        harness.commit(&manifest).unwrap();
    };
    for site in 0..64 {
        let estimator = NoiseEstimator::new(harness.ledger.copy_private_steps());
        commit_step(&mut harness, site);
        assert_eq!(estimator.is_current(&harness.ledger), site + 1 >= 32, "site {site}");
    }
    harness.close_round().unwrap();
    let estimator = NoiseEstimator::new(harness.ledger.copy_private_steps());
    harness.publish_round();
    assert!(!estimator.is_current(&harness.ledger));

    let estimator = NoiseEstimator::new(harness.ledger.copy_private_steps());
    let currencies = [0, 1, 2].map(|site| {
        commit_step(&mut harness, site);
        estimator.is_current(&harness.ledger)
    });
    assert_eq!(currencies, [true, true, false]);
    let noise = estimator.estimate_merged_noise(&harness.ledger.create_noise_query("site-0", FeatureLevel::LATEST));
    assert_eq!((noise.shared, &noise.statistics["errors"].values[..]), (Some(1.0 / 8.0), &[63.0 * 32.0][..]));
}
