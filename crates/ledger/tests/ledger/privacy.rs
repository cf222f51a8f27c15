//! The witnessed charges, and the estimate of a round's noise.

use std::sync::Arc;

use moefed_ledger::Operation;
use moefed_protocol::privacy::{DeclaredNoise, PrivacyDeclaration, PrivacyMode, SitePrivacy};
use moefed_protocol::{ErrorCode, ExpertIndex, Hash, Manifest, TokenCounts};

use crate::harness::{Harness, assert_error};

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
        let noise = DeclaredNoise { gradient_deviation, delta_deviation: 1.0, max_epsilon: 2.5, remaining_steps };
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
    harness.ledger.estimate_merged_noise(&site, moefed_protocol::FeatureLevel::LATEST).experts[&ExpertIndex(0)]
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
