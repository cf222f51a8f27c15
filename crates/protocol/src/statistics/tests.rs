use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

fn draw_normal(generator: &mut StdRng) -> f64 {
    (0..12).map(|_| generator.random::<f64>()).sum::<f64>() - 6.0
}

fn list_definitions() -> [StatisticDefinition; 4] {
    [
        StatisticDefinition::Count,
        StatisticDefinition::Mean { low: 20.0, high: 80.0 },
        StatisticDefinition::Histogram { edges: vec![1.0, 40.0] },
        StatisticDefinition::Categories { names: vec!["female".into(), "male".into()] },
    ]
}

fn sum_values(definition: &StatisticDefinition, values: &[f64]) -> Statistic {
    let mut sums = vec![0.0; definition.count_sums()];
    values.iter().flat_map(|value| definition.encode_value(*value)).for_each(|(index, it)| sums[index] += it as f32);
    Statistic { definition: definition.clone(), sums, deviation: 1e-6 }
}

/// A fifth of the patients are positive, and the scores have an AUROC of about 0.85.
fn sum_scores(patient_count: usize, generator: &mut StdRng) -> Statistic {
    let edges = vec![0.05, 0.1, 0.2, 0.35, 0.5, 0.75];
    let mut sums = vec![0.0; 3 * (edges.len() + 1)];
    for index in 0..patient_count {
        let label = f64::from(index % 5 == 0);
        let score = 1.0 / (1.0 + 4.0 * f64::exp(-1.5 * (draw_normal(generator) + 1.5 * (label - 0.5))));
        sums.iter_mut().zip(encode_scores(&edges, &[(score, label)]).unwrap()).for_each(|(sum, value)| *sum += value);
    }
    Statistic { definition: StatisticDefinition::Scores { edges, threshold: 0.2 }, sums, deviation: 1e-6 }
}

#[test]
fn every_value_has_a_norm_of_at_most_one() {
    for definition in list_definitions() {
        for value in [f64::NAN, f64::INFINITY, f64::NEG_INFINITY, f64::MAX, f64::MIN, -1.0, 0.0, 0.5, 33.0, 1e9] {
            let sums = sum_values(&definition, &[value]).sums;
            assert!(sums.iter().all(|sum| *sum >= 0.0) && sums.iter().sum::<f32>() <= 1.0, "{definition:?}: {sums:?}");
        }
    }
    for records in [vec![(0.0, 1.0)], vec![(1.0, 0.0); 1000], vec![(0.5, 1.0), (f64::NAN, 0.0)], Vec::new()] {
        let vector = encode_scores(&[0.5], &records).unwrap();
        assert!(vector.iter().map(|value| value * value).sum::<f32>() <= 1.0, "{vector:?}");
    }
    assert!(encode_scores(&[0.5], &[(1.5, 1.0)]).is_err() && encode_scores(&[0.5], &[(0.5, 2.0)]).is_err());
}

#[test]
fn rows_have_the_exact_results_without_noise() {
    let values = [0.0, 1.0, 1.0, 40.0, 100.0, f64::NAN];
    let describe_rows = |definition| {
        let rows = sum_values(&definition, &values).list_rows();
        Vec::from_iter(rows.iter().map(|row| format!("{}: {:.1}", row.label, row.estimate.value))).join("; ")
    };
    let expected = [
        "patients: 4.0",
        "mean: 36.0; patients: 5.0; (missing): 1.0",
        "< 1: 1.0; [1, 40): 2.0; >= 40: 2.0; (missing): 1.0",
        "female: 1.0; male: 2.0; (other): 2.0; (missing): 1.0",
    ];
    assert_eq!(list_definitions().map(describe_rows), expected);
}

#[test]
fn pooled_estimates_are_unbiased_and_have_their_standard_errors() {
    const TRIAL_COUNT: usize = 2000;
    let generator = &mut StdRng::seed_from_u64(0);
    let values = Vec::from_iter((0..400).map(|index| f64::from(index % 50)));
    let statistics = list_definitions().map(|definition| sum_values(&definition, &values));
    for exact in statistics.into_iter().chain([sum_scores(400, generator)]) {
        let list_estimates = |sites: &[Statistic]| {
            let [(pooled, 40)] = &Statistic::pool_sums(sites.iter())[..] else { panic!("expected one group") };
            // Noise biases a norm, such as the calibration error. An empty bin's share is clamped.
            let rows = pooled.list_rows().into_iter().filter(|row| row.label != "calibration_error");
            let estimates = rows.flat_map(|row| [Some(row.estimate), row.share.filter(|_| row.label != "(missing)")]);
            Vec::from_iter(estimates.flatten())
        };
        let mut add_noise = |_| {
            let sums = exact.sums.iter().map(|sum| sum + 8.0 * draw_normal(generator) as f32).collect();
            Statistic { sums, deviation: 8.0, ..exact.clone() }
        };
        let trials =
            Vec::from_iter((0..TRIAL_COUNT).map(|_| list_estimates(&Vec::from_iter((0..40).map(&mut add_noise)))));
        for (index, expected) in list_estimates(&vec![exact.clone(); 40]).into_iter().enumerate() {
            let scores = trials.iter().map(|trial| (trial[index].value - expected.value) / trial[index].standard_error);
            let mean = scores.clone().sum::<f64>() / TRIAL_COUNT as f64;
            let variance = scores.map(|score| score * score).sum::<f64>() / TRIAL_COUNT as f64;
            assert!(mean.abs() < 0.1 && (variance - 1.0).abs() < 0.12, "{exact:?}, {index}: {mean}, {variance}");
        }
    }
}

#[test]
fn sums_of_only_noise_give_finite_estimates() {
    let scores = sum_scores(0, &mut StdRng::seed_from_u64(0));
    for exact in list_definitions().map(|definition| sum_values(&definition, &[])).into_iter().chain([scores]) {
        for (sum, deviation) in [(0.0, f32::MIN_POSITIVE), (-1e18, 1e-45), (1e18, 1e18), (-5.0, 8.0)] {
            let statistic = Statistic { sums: vec![sum; exact.sums.len()], deviation, ..exact.clone() };
            statistic.validate().unwrap();
            let is_finite = |row: &StatisticRow| (row.estimate.value + row.estimate.standard_error).is_finite();
            assert!(statistic.list_rows().iter().all(is_finite), "{statistic:?}");
        }
    }
}

#[test]
fn invalid_definitions_are_refused() {
    for definition in [
        StatisticDefinition::Mean { low: 1.0, high: 1.0 },
        StatisticDefinition::Mean { low: f64::NAN, high: 1.0 },
        StatisticDefinition::Histogram { edges: Vec::new() },
        StatisticDefinition::Histogram { edges: vec![1.0, f64::INFINITY] },
        StatisticDefinition::Categories { names: vec!["a".into(), "a".into()] },
        StatisticDefinition::Categories { names: vec!["\u{1b}[2J".into()] },
        StatisticDefinition::Scores { edges: vec![0.5], threshold: 0.4 },
        StatisticDefinition::Scores { edges: vec![0.5, 1.0], threshold: 0.5 },
    ] {
        assert!(definition.validate().is_err(), "{definition:?}");
    }
    assert!(check_statistics_size([StatisticDefinition::Count].iter().cycle().take(65)).is_err());
}
