//! Compares the receipts that the sites received with each other and with the ledger's round records (P1, P2, P5).

use std::collections::BTreeMap;

use moefed_protocol::round::Contribution;
use moefed_protocol::{Receipt, RefusalReason, SubmissionId, Verdict, Version};

use super::{Promise, Violation};
use crate::history::{History, SiteEvent, SubmissionHistory, SubmissionKey};

/// The rounds whose records list each submission.
type Listings<'a> = BTreeMap<SubmissionId, Vec<(Version, &'a Contribution)>>;
/// The acknowledged submission of each site for each base version.
type Acknowledgements = BTreeMap<(usize, Version), SubmissionId>;

pub(super) fn check_receipts(history: &History, violations: &mut Vec<Violation>) {
    let mut listings = Listings::new();
    for (round, publication) in &history.publications {
        for contribution in &publication.record.contributions {
            listings.entry(contribution.submission_id).or_default().push((*round, contribution));
        }
    }
    let mut acknowledgements = Acknowledgements::new();
    for (key, submission) in &history.submissions {
        if let Err(mut violation) = check_submission(history, *key, submission, &mut listings, &mut acknowledgements) {
            let SubmissionKey { round, site } = key;
            violation.evidence = format!("site {site}, workload round {round}: {}", violation.evidence);
            violations.push(violation);
        }
    }
    for (submission_id, rounds) in listings {
        let (round, contribution) = rounds[0];
        violations.push(Promise::ExactlyOnce.create_violation(format!(
            "round {round} counts submission {submission_id:.16} of {}, which no site saw acknowledged",
            contribution.site
        )));
    }
}

fn check_condition(
    is_satisfied: bool,
    promise: Promise,
    format_evidence: impl FnOnce() -> String,
) -> Result<(), Violation> {
    if is_satisfied { Ok(()) } else { Err(promise.create_violation(format_evidence())) }
}

/// Removes the submission from `listings` if it was acknowledged.
fn check_submission(
    history: &History,
    key: SubmissionKey,
    submission: &SubmissionHistory,
    listings: &mut Listings<'_>,
    acknowledgements: &mut Acknowledgements,
) -> Result<(), Violation> {
    let receipt = find_receipt(submission)?;
    let (submission_id, base_version) = (receipt.submission_id, receipt.base_version);
    let listed = receipt.round.and_then(|_| listings.remove(&submission_id)).unwrap_or_default();
    let earlier_id = acknowledgements.get(&(key.site, base_version)).copied();
    if receipt.round.is_some() {
        acknowledgements.insert((key.site, base_version), submission_id);
    }
    let prepared_base =
        submission.iterate_preparations().last().map(|record| (record.submission_id, record.base_version));
    check_condition(prepared_base == Some((submission_id, base_version)), Promise::ExactlyOnce, || {
        format!("the site prepared {prepared_base:?} but received {receipt:?}")
    })?;
    for event in &submission.events {
        if let SiteEvent::Replied(reply) = event {
            check_condition(reply.submission_id != submission_id || reply == receipt, Promise::ExactlyOnce, || {
                format!("one submission has two receipts: {reply:?} and {receipt:?}")
            })?;
        }
    }
    check_condition(is_verdict_justified(history, receipt, earlier_id), Promise::Explicit, || {
        format!("the history does not justify {receipt:?}")
    })?;
    let Some(round) = receipt.round else { return Ok(()) };
    check_condition(earlier_id.is_none(), Promise::ExactlyOnce, || {
        format!("a second submission for base version {base_version} was acknowledged")
    })?;
    check_listings(submission, submission_id, round, &listed)
}

fn find_receipt(submission: &SubmissionHistory) -> Result<&Receipt, Violation> {
    submission.find_decision().map(|decision| &decision.receipt).ok_or_else(|| {
        Promise::Explicit.create_violation(match submission.events.last() {
            Some(SiteEvent::Failed { message }) => format!("no verdict: {message}"),
            Some(_) => "no verdict".to_owned(),
            None => "no history records this submission".to_owned(),
        })
    })
}

/// `earlier_id` is the site's acknowledged submission for the same base, if it has one.
fn is_verdict_justified(history: &History, receipt: &Receipt, earlier_id: Option<SubmissionId>) -> bool {
    let own_round = receipt.base_version.get_next();
    let last_round = Version(own_round.0 + history.start.settings.max_staleness);
    match (receipt.status, receipt.round, receipt.reason) {
        (Verdict::Accepted, Some(round), None) => round == own_round,
        (Verdict::Deferred, Some(round), None) => own_round < round && round <= last_round,
        (Verdict::Refused, None, Some(RefusalReason::Duplicate)) => {
            earlier_id.is_some() && receipt.original.as_ref().map(|original| original.submission_id) == earlier_id
        }
        (Verdict::Refused, None, Some(RefusalReason::StaleBase | RefusalReason::Expired)) => {
            history.publications.contains_key(&last_round)
        }
        // A simulated site synced its base, and never has a third pending submission for it.
        _ => false,
    }
}

fn check_listings(
    submission: &SubmissionHistory,
    submission_id: SubmissionId,
    round: Version,
    listed: &[(Version, &Contribution)],
) -> Result<(), Violation> {
    let listed_rounds: Vec<u64> = listed.iter().map(|(round, _)| round.0).collect();
    check_condition(!listed.is_empty(), Promise::Durable, || {
        format!("submission {submission_id:.16} was acknowledged for round {round}, but no published round counts it")
    })?;
    check_condition(listed_rounds == [round.0], Promise::ExactlyOnce, || {
        format!("submission {submission_id:.16} was acknowledged for round {round}, but counts in {listed_rounds:?}")
    })?;
    let (sent_tokens, counted_tokens) = (&submission.plan.tokens, &listed[0].1.tokens);
    check_condition(sent_tokens == counted_tokens, Promise::ExactlyOnce, || {
        format!("submission {submission_id:.16} sent {sent_tokens:?}, but round {round} counts {counted_tokens:?}")
    })
}
