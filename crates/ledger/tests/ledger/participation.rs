//! The refusals and the uncounted sites in a round's record.

use moefed_ledger::MAX_REFUSALS_PER_ROUND;
use moefed_protocol::RefusalReason::{self, Duplicate, Expired, Superseded, UnknownBase};

use crate::harness::Harness;

fn list_reasons(harness: &Harness, round: u64) -> Vec<RefusalReason> {
    harness.read_round_record(round).refusals.values().flatten().map(|refusal| refusal.reason).collect()
}

#[test]
fn refusal_is_recorded_once_in_the_round_that_was_open() {
    let mut harness = Harness::new();
    harness.update_settings(|settings| settings.max_staleness = 1);
    harness.begin_pending(0, 0);
    harness.begin_pending(0, 0);
    let (counted, _) = harness.submit(0, 0);
    let abandoned = harness.begin_pending(1, 0);
    let (early, _) = harness.submit(2, 2);
    for base_version in 1..=4 {
        harness.close_round().unwrap();
        harness.publish_round();
        harness.begin(&early).unwrap();
        harness.submit(0, base_version);
    }
    let expected_reasons = [vec![Superseded, Duplicate, UnknownBase], vec![], vec![Expired], vec![]];
    assert_eq!([1, 2, 3, 4].map(|round| list_reasons(&harness, round)), expected_reasons);
    let (first, third) = (harness.read_round_record(1), harness.read_round_record(3));
    assert_eq!(third.refusals[&abandoned.site][0].refused_at_ms, third.opened_at_ms);
    assert!(first.uncounted_sites.contains_key(&abandoned.site) && !first.uncounted_sites.contains_key(&counted.site));
}

#[test]
fn round_keeps_the_latest_refusals_of_a_site() {
    let mut harness = Harness::new();
    let (manifest, _) = harness.submit(0, 0);
    let ids = Vec::from_iter((0..30).map(|_| harness.submit(0, 0).1.submission_id));
    harness.close_round().unwrap();
    harness.publish_round();
    let record = harness.read_round_record(1);
    let recorded_ids = Vec::from_iter(record.refusals[&manifest.site].iter().map(|refusal| refusal.submission_id));
    assert_eq!(recorded_ids, ids[ids.len() - MAX_REFUSALS_PER_ROUND..]);
}
