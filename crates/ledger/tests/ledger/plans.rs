//! The plans that the ledger emits for aggregation.

use std::collections::{BTreeMap, BTreeSet};

use moefed_ledger::plan::{plan_round, plan_submission};
use moefed_protocol::Version;
use moefed_protocol::plan::RoundPhase;

use crate::harness::Harness;

#[test]
fn plan_has_pending_submissions_until_the_close_and_never_omits_a_committed_one() {
    let mut harness = Harness::new();
    let (manifest, _) = harness.submit(0, 0);
    let (committed, pending) = (manifest.compute_id(), harness.begin_pending(1, 0).compute_id());
    let summarize_plan = |harness: &Harness, round| {
        let plan = plan_round(&harness.ledger, Version(round), &BTreeMap::new())?;
        Some((plan.phase, BTreeSet::from_iter(plan.submissions.into_keys())))
    };
    assert_eq!(summarize_plan(&harness, 1), Some((RoundPhase::Open, [committed, pending].into())));
    harness.close_round().unwrap();
    assert_eq!(summarize_plan(&harness, 1), Some((RoundPhase::Closing, [committed].into())));
    assert_eq!(summarize_plan(&harness, 2), Some((RoundPhase::Open, [pending].into())));
    assert_eq!([committed, pending].map(|id| plan_submission(&harness.ledger, id).unwrap().round.0), [1, 2]);
    harness.publish_round();
    assert_eq!(summarize_plan(&harness, 1), Some((RoundPhase::Published, [committed].into())));

    harness.apply(harness.ledger.plan_manifest_archival().unwrap()).unwrap();
    assert_eq!(summarize_plan(&harness, 1), None);
    let archived_manifests =
        BTreeMap::from([(committed, manifest.summarize(moefed_protocol::FeatureLevel::LATEST).into())]);
    assert_eq!(plan_round(&harness.ledger, Version(1), &archived_manifests).unwrap().submissions, archived_manifests);
}
