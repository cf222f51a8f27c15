//! Compares the published and downloaded weights with the recomputed ones (P3, P4, P6).

use std::collections::{BTreeMap, BTreeSet};

use moefed_protocol::round::compute_version_hash;
use moefed_protocol::{Group, Hash, StripeIndex, Version};

use super::{ExpectedVersions, Promise, Violation};
use crate::history::{History, SiteEvent, SubmissionKey, SyncRecord};

pub(super) fn check_publications(history: &History, expected: &ExpectedVersions, violations: &mut Vec<Violation>) {
    let mut report = |evidence| violations.push(Promise::ConsistentSnapshot.create_violation(evidence));
    // A wrong stripe stays wrong in later versions, so each group is reported once.
    let mut reported_groups = BTreeSet::<Group>::new();
    for (version, publication) in &history.publications {
        let Some(expected_hashes) = expected.get_stripe_hashes(*version) else {
            report(format!("version {version} cannot be recomputed: an earlier publication is not in the history"));
            continue;
        };
        let published_hashes = publication.stripe_hashes.iter().flatten();
        for ((stripe, published), expected) in
            history.layout.iterate_stripes().zip(published_hashes).zip(expected_hashes)
        {
            let group = history.layout.get_stripe(stripe).group;
            if published != expected && reported_groups.insert(group) {
                report(format!(
                    "in version {version}, {group} is not the merge of the acknowledged submissions: stripe {stripe} \
                     has hash {published:.16}, expected {expected:.16}"
                ));
            }
        }
        let (recorded_hash, expected_hash) = (publication.record.version_hash, compute_version_hash(expected_hashes));
        if reported_groups.is_empty() && recorded_hash != Some(expected_hash) {
            report(format!("version {version} has version_hash {recorded_hash:?}, expected {expected_hash:?}"));
        }
    }
    for (version, digest) in &history.exports {
        if expected.get_stripe_hashes(*version).map(compute_version_hash) != Some(*digest) {
            report(format!("the downloaded weights of version {version} differ from the recomputed ones"));
        }
    }
    if history.exports.is_empty() && history.abort_messages.is_empty() {
        violations
            .push(Promise::Progress.create_violation("the observer's history ends before the final export".into()));
    }
}

#[derive(Default)]
struct SiteState {
    highest_version: Version,
    cached_hashes: BTreeMap<StripeIndex, Hash>,
}

pub(super) fn check_syncs(history: &History, expected: &ExpectedVersions, violations: &mut Vec<Violation>) {
    let mut sites = BTreeMap::<usize, SiteState>::new();
    for (SubmissionKey { round, site }, submission) in &history.submissions {
        let state = sites.entry(*site).or_default();
        let stripes = history.layout.list_submission_stripes(submission.plan.tokens.iterate_experts());
        let mut report = |promise: Promise, evidence: String| {
            violations.push(promise.create_violation(format!("site {site}, workload round {round}: {evidence}")));
        };
        // The site waited for this version before it synced.
        state.highest_version = state.highest_version.max(Version(round.0 - 1));
        for event in &submission.events {
            match event {
                SiteEvent::Synced(sync) => check_sync(sync, &stripes, expected, state, &mut report),
                SiteEvent::Crashed { loses_state: true } => state.cached_hashes.clear(),
                _ => {}
            }
        }
    }
}

fn check_sync(
    sync: &SyncRecord,
    stripes: &[StripeIndex],
    expected: &ExpectedVersions,
    state: &mut SiteState,
    report: &mut impl FnMut(Promise, String),
) {
    let (version, highest_version) = (sync.version, state.highest_version);
    if version < highest_version {
        report(Promise::Monotonic, format!("downloaded version {version} after it saw version {highest_version}"));
    }
    state.highest_version = highest_version.max(version);
    let Some(version_hashes) = expected.get_stripe_hashes(version) else {
        return report(Promise::ConsistentSnapshot, format!("downloaded version {version}, which was not published"));
    };
    let hashes: Vec<Hash> = stripes.iter().map(|stripe| version_hashes[stripe.to_usize()]).collect();
    let get_held_hash = |(stripe, hash): (&StripeIndex, &Hash)| expected.get_copy_hash(sync, *stripe).unwrap_or(*hash);
    if compute_version_hash(&stripes.iter().zip(&hashes).map(get_held_hash).collect::<Vec<_>>()) != sync.weights_digest
    {
        report(Promise::ConsistentSnapshot, format!("its weights differ from the recomputed version {version}"));
    }
    let is_needed = |stripe: &StripeIndex| {
        stripes.binary_search(stripe).is_ok_and(|index| state.cached_hashes.get(stripe) != Some(&hashes[index]))
    };
    let needless_stripes: Vec<u32> =
        sync.downloaded_stripes.iter().filter(|stripe| !is_needed(stripe)).map(|stripe| stripe.0).collect();
    if !needless_stripes.is_empty() {
        report(
            Promise::Incremental,
            format!("downloaded stripes {needless_stripes:?} of version {version}, which it held or did not request"),
        );
    }
    state.cached_hashes.extend(stripes.iter().copied().zip(hashes));
}
