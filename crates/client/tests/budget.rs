//! The planner at a hospital's proportions: experts of 40 MB, 20 Mbps up, 100 Mbps down, and rounds of 900 s.

use std::collections::BTreeSet;

use moefed_client::budget::{
    DownloadDemand, ExpertTokens, Planner, ReleaseDemand, RoundTerms, RoutingHistory, UploadDemand,
};
use moefed_protocol::api::WeightsFormat;
use moefed_protocol::{Encoding, ExpertIndex};

const EXPERT_BYTES: u64 = 40_000_000;

fn create_planner(encoding: Option<Encoding>) -> Planner {
    Planner { expert_bytes: vec![EXPERT_BYTES; 256], margin_seconds: 2.0, encoding, ..Planner::default() }
}

fn create_round() -> RoundTerms {
    RoundTerms { duration_seconds: 900.0, feature_level: 3, ..RoundTerms::default() }
}

/// Expert 0 has the most tokens.
fn create_tokens(expert_count: u32) -> ExpertTokens {
    (0..expert_count).map(|expert| (ExpertIndex(expert), 1000 - u64::from(expert))).collect()
}

fn create_demand(expert_count: u32) -> UploadDemand {
    UploadDemand { priorities: create_tokens(expert_count), window_seconds: 900.0, ..UploadDemand::default() }
}

#[test]
fn upload_is_quantized_if_lossless_is_slow_or_late_and_the_cluster_supports_it() {
    for (expert_count, remaining_seconds, feature_level, expected) in [
        (6, None, 3, Encoding::Lossless),
        (6, Some(20.0), 3, Encoding::Quantized),
        (40, None, 3, Encoding::Quantized),
        (40, None, 1, Encoding::Lossless),
    ] {
        let round = RoundTerms { feature_level, ..create_round() };
        let demand = UploadDemand { remaining_seconds, ..create_demand(expert_count) };
        let plan = create_planner(None).plan_upload(&round, &demand);
        assert_eq!((plan.encoding, plan.experts.len()), (expected, expert_count as usize));
    }
}

#[test]
fn upload_that_starts_at_its_reserved_time_sends_the_planned_experts_before_the_deadline() {
    for encoding in [None, Some(Encoding::Lossless), Some(Encoding::Raw)] {
        for expert_count in [1, 9, 40, 60, 256] {
            let (planner, mut demand) = (create_planner(encoding), create_demand(expert_count));
            let planned = planner.plan_upload(&create_round(), &demand);
            demand.remaining_seconds = Some(planned.reserved_seconds);
            let sent = planner.plan_upload(&create_round(), &demand);
            assert_eq!(sent.experts, planned.experts, "{encoding:?}, {expert_count} experts");
            assert!(sent.link_seconds + 2.0 < planned.reserved_seconds && planned.reserved_seconds <= 0.85 * 900.0);
        }
    }
}

#[test]
fn schedule_moves_the_start_of_an_upload_and_leaves_some_training() {
    let (planner, demand, mut round) = (create_planner(None), create_demand(40), create_round());
    let unscheduled = planner.plan_upload(&round, &demand);
    // The upload takes 80 s on the link, and 16 s to prepare.
    for (finish_ms, expected_seconds) in [(1000, unscheduled.reserved_seconds), (200_000, 296.0), (890_000, 765.0)] {
        round.schedule.finish_before_deadline_ms = finish_ms;
        let plan = planner.plan_upload(&round, &demand);
        assert!((plan.reserved_seconds - expected_seconds).abs() < 1e-6, "{plan:?}");
        assert_eq!(plan.experts, unscheduled.experts);
    }
}

#[test]
fn byte_budget_quantizes_first_and_cuts_reserved_experts_last() {
    let (planner, mut round) = (create_planner(None), create_round());
    round.reserved_experts.insert(ExpertIndex(5));
    for (max_bytes, expected) in [(EXPERT_BYTES, &[5, 0, 1, 2, 3, 4][..]), (EXPERT_BYTES / 4, &[5, 0]), (1, &[5])] {
        round.schedule.max_upload_bytes = Some(max_bytes);
        let upload = planner.plan_upload(&round, &create_demand(6));
        assert_eq!(Vec::from_iter(upload.experts.iter().map(|expert| expert.0)), expected);
        assert_eq!((upload.encoding, upload.offered_expert_count), (Encoding::Quantized, 6));
        let demand = DownloadDemand { priorities: create_tokens(6), ..DownloadDemand::default() };
        assert_eq!(planner.plan_download(&round, &demand).experts, upload.experts);
    }
}

#[test]
fn every_used_expert_gets_a_turn() {
    let (planner, tokens) = (create_planner(Some(Encoding::Lossless)), create_tokens(250));
    let (mut history, mut served_experts) = (RoutingHistory::default(), BTreeSet::new());
    let used_experts = BTreeSet::from_iter(tokens.keys().copied());
    // A tenth of the experts fit a round, and the last has three quarters of the first one's tokens.
    for _ in 0..14 {
        let mut demand = create_demand(250);
        demand.priorities.iter_mut().for_each(|(it, count)| *count += history.waiting_tokens.get(it).unwrap_or(&0));
        let sent_experts = BTreeSet::from_iter(planner.plan_upload(&create_round(), &demand).experts);
        assert!(sent_experts.len() < 30);
        history.record_round(&tokens, &used_experts, &sent_experts);
        served_experts.extend(sent_experts);
    }
    assert_eq!(served_experts, used_experts);
}

#[test]
fn download_fits_its_share_of_the_round_at_the_rate_of_its_first_batch() {
    let (planner, round) = (create_planner(None), create_round());
    let experts = Vec::from_iter((0..256).map(ExpertIndex));
    let formats = [40, 256].map(|count| planner.select_weights_format(&round, &experts[..count]));
    assert_eq!(formats, [WeightsFormat::F32, WeightsFormat::Quantized]);
    // A lossless change takes 2.2 s, of a budget of 135 s.
    for (expert_count, first_batch, expected) in
        [(10, None, (10, 0)), (256, None, (62, 18)), (256, Some((18, 80.0)), (30, 9))]
    {
        let demand =
            DownloadDemand { priorities: create_tokens(expert_count), first_batch, ..DownloadDemand::default() };
        let plan = planner.plan_download(&round, &demand);
        assert_eq!((plan.experts.len(), plan.first_batch_count), expected);
    }
    let priorities = experts.iter().map(|expert| (*expert, u64::from(expert.0 == 9))).collect();
    let demand = DownloadDemand { priorities, ..DownloadDemand::default() };
    assert_eq!(planner.plan_download(&round, &demand).experts, [ExpertIndex(9)]);
}

fn create_private_planner() -> Planner {
    Planner { is_private: true, ..create_planner(None) }
}

fn create_release_demand(expert_count: u32, window_seconds: f64) -> ReleaseDemand {
    ReleaseDemand { priorities: create_tokens(expert_count), window_seconds, spare_round_count: 1, encoded_bytes: 0 }
}

#[test]
fn release_reserves_little_more_than_the_link_time_and_ignores_measurements_of_the_deltas() {
    let (planner, demand) = (create_private_planner(), create_release_demand(40, 890.0));
    let plan = planner.plan_release(&create_round(), &demand);
    let (link_seconds, reserved_seconds) = (plan.upload.link_seconds, plan.upload.reserved_seconds);
    assert_eq!((plan.upload.experts.len(), plan.upload.encoding), (40, Encoding::Quantized));
    assert!((link_seconds + 2.0..=1.1 * link_seconds + 2.0).contains(&reserved_seconds), "{plan:?}");
    assert_eq!(plan.release_seconds, 890.0 - reserved_seconds);
    let measured_planner = Planner {
        encoded_fractions: vec![(Encoding::Quantized, 0.5)],
        preparation_seconds_per_byte: Some(1e-7),
        selection_seconds: 30.0,
        ..planner
    };
    assert_eq!(measured_planner.plan_release(&create_round(), &demand), plan);
    let large_demand = ReleaseDemand { encoded_bytes: 150_000_000, ..demand };
    assert_eq!(measured_planner.plan_release(&create_round(), &large_demand).release_seconds, 890.0 - 68.0);
}

#[test]
fn upload_that_exceeds_its_window_is_released_for_the_first_deadline_that_it_can_meet() {
    // One raw expert takes 16 s.
    let planner = Planner { encoding: Some(Encoding::Raw), ..create_private_planner() };
    let round = RoundTerms { duration_seconds: 10.0, ..create_round() };
    let plan = planner.plan_release(&round, &create_release_demand(1, 10.0));
    assert_eq!((plan.release_seconds, plan.can_finish, plan.is_last_period), (2.0, true, true));
    assert!(!planner.plan_release(&round, &create_release_demand(1, 5.0)).can_finish);
}

#[test]
fn private_round_waits_only_for_the_experts_that_its_step_can_send() {
    let count_experts = |changed_count, used_count| {
        let priorities = (0..changed_count).map(|it| (ExpertIndex(it), u64::from(it < used_count))).collect();
        let demand = DownloadDemand { priorities, format: WeightsFormat::Quantized, ..DownloadDemand::default() };
        create_private_planner().plan_download(&create_round(), &demand).experts.len()
    };
    let counts = [(256, 40), (256, 256), (256, 0), (20, 5)].map(|(changed, used)| count_experts(changed, used));
    assert_eq!(counts, [40, 53, 256, 20]);
}

#[test]
fn background_steps_follow_the_blocking_downloads_and_precede_the_largest_upload() {
    let (planner, round) = (create_private_planner(), create_round());
    let plan = planner.plan_background_download(&round, 890.0);
    let release_seconds = planner.plan_release(&round, &create_release_demand(256, 890.0)).release_seconds;
    for (link_seconds, min_start_seconds) in [(30.0, 125.0), (150.0, 125.0), (650.0, 0.0)] {
        for phase in [0.0, 1.0] {
            let times = plan.list_step_times(50, link_seconds, phase);
            assert!(times[0] >= min_start_seconds && times[49] + link_seconds / 50.0 < release_seconds, "{times:?}");
            assert!(times.windows(2).all(|pair| pair[1] - pair[0] >= link_seconds / 50.0), "{times:?}");
        }
    }
}
