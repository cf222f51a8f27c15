//! Derives a site's acknowledgement from the rounds' records, for a base whose record of receipts is lost.

use moefed_ledger::archive::format_round_key;
use moefed_ledger::{BaseHistory, Ledger};
use moefed_protocol::limits::MAX_STALENESS;
use moefed_protocol::round::RoundRecord;
use moefed_protocol::{ApiError, Receipt, Verdict, Version};

use crate::node::NodeContext;

/// Returns the last round that could count a submission of `base_version`, if it is published.
fn find_last_counting_round(ledger: &Ledger, base_version: Version) -> Option<Version> {
    // While a round is closing, the open one is two above the latest version.
    let last_round = Version(base_version.0.saturating_add(MAX_STALENESS + 2));
    match ledger.get_restores().iter().find(|(version, _)| **version > base_version) {
        Some((_, backup_version)) => Some(last_round.min(*backup_version)),
        None => (last_round <= ledger.get_latest_version()).then_some(last_round),
    }
}

/// Returns `None` if a round that could count the submission has no record yet, and fails if one is lost. The result
/// lacks the refusals and the receipt's `max_epsilon`.
pub(super) async fn rebuild_history(
    context: &NodeContext,
    site: &str,
    base_version: Version,
) -> Result<Option<BaseHistory>, ApiError> {
    let last_round = context.ledger.read(|ledger| find_last_counting_round(ledger, base_version));
    let Some(last_round) = last_round else { return Ok(None) };
    for round in (base_version.get_next().0..=last_round.0).map(Version) {
        let record = context.ledger.read_archive::<RoundRecord>(&format_round_key(round)).await?;
        let Some(RoundRecord { contributions, .. }) = record else { return Ok(None) };
        if let Some(contribution) = contributions.iter().find(|it| it.site == site && it.base_version == base_version) {
            let receipt = Receipt {
                status: if round == base_version.get_next() { Verdict::Accepted } else { Verdict::Deferred },
                submission_id: contribution.submission_id,
                site: site.into(),
                base_version,
                round: Some(round),
                reason: None,
                original: None,
                outlier: None,
                encoding: contribution.encoding,
                package_hash: contribution.package_hash,
                max_epsilon: None,
                timeline: context.ledger.read(|ledger| {
                    ledger.get_receipt_timeline().and(ledger.get_ancestry().find_timeline(base_version))
                }),
            };
            return Ok(Some(BaseHistory { acknowledged: Some(receipt), ..BaseHistory::default() }));
        }
    }
    Ok(Some(BaseHistory::default()))
}
