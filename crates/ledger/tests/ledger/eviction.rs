//! The eviction of pending submissions.

use moefed_ledger::{Operation, Outcome, SubmissionLookup};
use moefed_protocol::Verdict;

use crate::harness::Harness;

#[test]
fn evicted_submission_begins_again_and_the_commit_of_its_first_attempt_fails() {
    let mut harness = Harness::new();
    let manifest = harness.begin_pending(0, 0);
    let first_commit = harness.create_commit(&manifest);
    let eviction = Operation::EvictSubmissions(harness.ledger.list_evictable_submissions());
    harness.apply(eviction.clone()).unwrap();
    assert_eq!(harness.apply(first_commit.clone()), Ok(Outcome::Submission(SubmissionLookup::Unknown)));
    assert_eq!(harness.begin(&manifest), Ok(None));
    assert_eq!(harness.apply(first_commit), Ok(Outcome::PlacementChanged));
    assert_eq!(harness.commit(&manifest).unwrap().status, Verdict::Accepted);

    // A delayed eviction spares the acknowledged submission, and no other is evicted before the close.
    harness.apply(eviction).unwrap();
    assert!(harness.ledger.get_submission(&manifest.compute_id()).is_some());
    harness.begin_pending(1, 0);
    assert_eq!(harness.ledger.list_evictable_submissions(), []);
}
