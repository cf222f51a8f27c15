//! Checks the recorded history against the cluster's permanent records, and recomputes every version from the sites'
//! own deltas (P2, P3, P5).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::try_join_all;
use moefed_client::{Admin, ClientError};
use moefed_protocol::round::RoundRecord;
use moefed_protocol::{ErrorCode, Receipt, RefusalReason, StripeIndex, Verdict, Version};
use moefed_test_cluster::OPERATOR;
use parking_lot::Mutex;

use crate::faults::Fault;
use crate::history::{History, SyncRecord};
use crate::mistakes::{check_outliers, is_caused_by_mistake};
use crate::model::{Parameters, compute_values_hash};
use crate::operator::audit_version;
use crate::study::Study;
use crate::world::{Variant, World};

pub async fn check_history(world: &World, study: &Study, admin: &Admin) -> Result<(), ClientError> {
    // The cluster's receipts include those whose replies were lost.
    let receipts = try_join_all(world.sites.iter().map(|site| admin.list_receipts(&site.host, None, None))).await?;
    receipts.iter().flatten().for_each(|receipt| world.record_receipt(study, receipt));
    let last_round = study.get_last_acknowledged_round();
    let version = admin.wait_for_version(last_round).await?.version;
    let records = try_join_all((1..=version.0).map(|round| admin.get_round_record(Version(round)))).await?;

    let exported_hashes = Arc::new(Mutex::new(BTreeMap::new()));
    let sink_hashes = exported_hashes.clone();
    let sink = move |stripe: StripeIndex, weights: &[f32]| {
        sink_hashes.lock().insert(stripe, compute_values_hash(weights));
        Ok(())
    };
    admin.export_model(version, Arc::new(sink)).await?;
    match audit_version(world, study, admin, version).await {
        // The ledger may still have a full disk's size. One study's share of that may not hold its last round's chunks.
        Err(error) if error.get_api_code() == Some(ErrorCode::Released) && may_release_last_round(world) => {
            world.count_event("last round released for space");
        }
        result => result?,
    }

    let mut history = study.history.lock();
    history.syncs.push(SyncRecord {
        site: OPERATOR.into(),
        version,
        hashes: exported_hashes.lock().clone(),
        roundings: Default::default(),
    });
    let mut violations = check_versions(&history, &records, &study.initial_weights);
    violations.extend(check_verdicts(&history, &records, world, study));
    violations.extend(check_outliers(&history, &records));
    let describe_verdict = |receipt: &Receipt| match receipt.reason {
        Some(reason) => format!("receipt {:?} {reason:?}", receipt.status),
        None => format!("receipt {:?}", receipt.status),
    };
    let verdicts: Vec<_> = history.receipts.values().map(describe_verdict).collect();
    drop(history);
    violations.into_iter().for_each(|violation| world.report_study_violation(study, violation));
    verdicts.iter().for_each(|verdict| world.count_event(verdict));
    records.iter().for_each(|_| world.count_event("version recomputed"));
    let empty_rounds = records.iter().filter(|record| record.contributions.is_empty() && record.reverted_to.is_none());
    empty_rounds.for_each(|_| world.count_event("round with only refusals"));
    Ok(())
}

fn may_release_last_round(world: &World) -> bool {
    let fills_disks = world.scenario.faults.iter().any(|fault| matches!(fault, Fault::FullDisk | Fault::NoChunkSpace));
    world.variant == Variant::Studies && fills_disks
}

/// `records` are those of rounds 1, 2 and so on.
fn check_versions(history: &History, records: &[RoundRecord], initial_weights: &Parameters) -> Vec<String> {
    let mut violations = Vec::new();
    let mut versions = vec![initial_weights.clone()];
    for record in records {
        let round = record.round;
        let mut contributions = Vec::new();
        for contribution in &record.contributions {
            let key = (&contribution.site, contribution.base_version, &contribution.tokens, contribution.encoding);
            match history
                .inputs
                .iter()
                .find(|input| (&input.site, input.base_version, &input.tokens, Some(input.encoding)) == key)
            {
                Some(input) => contributions.push(input),
                None => violations.push(format!("P3: no site sent {contribution:?} of round {round}")),
            }
        }
        let base = &versions[record.reverted_to.map_or(versions.len() - 1, |target| target.0 as usize)];
        let expected = base.merge_round(&contributions, &versions, record.policy);
        if record.version_hash != Some(expected.compute_version_hash()) {
            violations.push(format!("P3: version {round} differs from its recomputation"));
        }
        if history.reverts.get(&round).is_some_and(|target| record.reverted_to != Some(*target)) {
            violations.push(format!("P3: version {round} is not the revert that the operator was promised"));
        }
        versions.push(expected);
    }
    for SyncRecord { site, version, hashes, roundings } in &history.syncs {
        let expected = versions.get(version.0 as usize);
        let compute_hash =
            |stripe| Some(expected?.compute_copy_hash(stripe, roundings.get(&stripe).and_then(|rounding| rounding.1)));
        if hashes.iter().any(|(stripe, hash)| compute_hash(*stripe) != Some(*hash)) {
            violations.push(format!("P3: {site} read weights that are not those of version {version}"));
        }
    }
    violations
}

fn check_verdicts(history: &History, records: &[RoundRecord], world: &World, study: &Study) -> Vec<String> {
    let max_staleness = study.settings.max_staleness;
    let mut violations = Vec::new();
    let (mut counted_rounds, mut counted_bases) = (BTreeMap::new(), BTreeSet::new());
    let mut last_revert = Version(0);
    for record in records {
        for contribution in &record.contributions {
            let (id, site, base) = (contribution.submission_id, &contribution.site, contribution.base_version);
            if counted_rounds.insert(id, record.round).is_some() || !counted_bases.insert((site, base)) {
                violations.push(format!("P2: {site} is counted twice for base {base}"));
            }
            if !(base.0 + 1..=base.0 + 1 + max_staleness).contains(&record.round.0) || base < last_revert {
                violations.push(format!("P5: round {} counts a submission with base {base}", record.round));
            }
            if !history.receipts.contains_key(&id) {
                violations.push(format!("P5: round {} counts submission {id}, which has no receipt", record.round));
            }
        }
        last_revert = record.reverted_to.map_or(last_revert, |_| record.round);
    }
    for (id, receipt) in &history.receipts {
        if receipt.round != counted_rounds.get(id).copied() {
            violations.push(format!("P2: {receipt:?} is counted in round {:?}", counted_rounds.get(id)));
        }
        let is_base_stale =
            receipt.base_version.0 + max_staleness < records.len() as u64 || receipt.base_version < last_revert;
        let is_justified = match (receipt.status, receipt.round, receipt.reason) {
            (Verdict::Accepted, Some(round), None) => round == receipt.base_version.get_next(),
            (Verdict::Deferred, Some(round), None) => round > receipt.base_version.get_next(),
            (Verdict::Refused, None, Some(RefusalReason::Duplicate)) => {
                receipt.original.as_ref().is_some_and(|original| {
                    (&original.site, original.base_version) == (&receipt.site, receipt.base_version)
                        && original.round.is_some()
                        && history.receipts.get(&original.submission_id) == Some(original)
                })
            }
            (Verdict::Refused, None, Some(RefusalReason::StaleBase | RefusalReason::Expired)) => is_base_stale,
            (Verdict::Refused, None, Some(RefusalReason::UnknownBase)) => receipt.base_version > Version(0),
            (Verdict::Refused, None, Some(RefusalReason::Superseded)) => true,
            (Verdict::Refused, None, _) => world.variant == Variant::Mistakes && is_caused_by_mistake(receipt),
            _ => false,
        };
        if !is_justified {
            violations.push(format!("P5: nothing justifies {receipt:?}"));
        }
    }
    violations
}
