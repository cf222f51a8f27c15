//! Produces the events of a run in memory. It merges with the nodes' kernel, which the checker does not share.

use std::collections::BTreeMap;

use moefed_merge::{StripeSum, apply_token_cap};
use moefed_protocol::round::{Contribution, RoundRecord, compute_version_hash};
use moefed_protocol::{Encoding, Group, Hash, MergePolicy, Receipt, Settings, SubmissionId, Verdict, Version};
use moefed_simulator::history::*;
use moefed_simulator::report::Report;
use moefed_simulator::share::Share;
use moefed_simulator::synthetic::build_layout;
use moefed_simulator::verification::Recomputation;
use moefed_simulator::workload::Workload;

pub const ROUND_SECONDS: f64 = 10.0;

/// Expert 3 is never used, and expert 2 does not change in version 1.
pub fn create_workload() -> Workload {
    Workload::parse(
        r#"{"format": 1, "name": "test", "seed": 7, "round_seconds": 10,
            "model": {"expert_count": 4, "expert_bytes": 140000, "gate_bytes": 400},
            "sites": [{"uplink_mbps": 8, "downlink_mbps": 80}, {"uplink_mbps": 8, "downlink_mbps": 80}],
            "rounds": [{"submissions": [{"site": 0, "tokens": {"0": 4000000000, "1": 4000000000}},
                                        {"site": 1, "tokens": {"0": 40}}]},
                       {"submissions": [{"site": 0, "tokens": {"0": 7, "2": 9}},
                                        {"site": 1, "tokens": {"0": 1200, "1": 3}}]}]}"#,
    )
    .unwrap()
}

pub fn create_key(round: u64, site: usize) -> SubmissionKey {
    SubmissionKey { round: Version(round), site }
}

/// `count_additions` returns how often the merge adds a submission to a group's stripes; 1 is correct.
///
/// Every sync takes 0.5 s for 1 MB. Every submit takes 0.1 s to encode, 0.2 s to begin, 2.3 s to upload 2 MB and 0.4 s
/// to commit. Every version is seen 0.25 s after its deadline.
pub fn record_run(policy: MergePolicy, count_additions: impl Fn(SubmissionKey, Group) -> usize) -> Vec<Event> {
    let workload = create_workload();
    let (layout, generator) = (build_layout(&workload.model).unwrap(), workload.create_generator());
    let create_stripe = |stripe| vec![0.0f32; layout.get_stripe(stripe).parameter_count];
    let hash_weights = |weights: &Vec<f32>| Hash::compute(bytemuck::cast_slice(weights));
    let mut weights: Vec<Vec<f32>> = layout.iterate_stripes().map(create_stripe).collect();
    layout.iterate_stripes().for_each(|stripe| generator.fill_initial_weights(stripe, &mut weights[stripe.to_usize()]));
    let settings = Settings { policy, ..Settings::default() };
    let start = RunStart { workload: workload.clone(), settings, node_count: 3, time: 0.0 };
    let mut events = vec![Event::Started(Box::new(start))];
    let mut cached_hashes = BTreeMap::new();
    let mut round_start = 0.0;
    for (round, plan) in workload.iterate_rounds() {
        let base_version = Version(round.0 - 1);
        let mut sums: Vec<_> = layout.iterate_stripes().map(|stripe| StripeSum::new(&layout, stripe, policy)).collect();
        let mut contributions = Vec::new();
        for submission in &plan.submissions {
            let key = SubmissionKey { round, site: submission.site };
            let (mut base_hashes, mut downloaded_stripes) = (Vec::new(), Vec::new());
            for stripe in layout.list_submission_stripes(submission.tokens.iterate_experts()) {
                let (base, mut shared, mut delta) =
                    (&weights[stripe.to_usize()], create_stripe(stripe), create_stripe(stripe));
                generator.fill_shared_update(round, stripe, &mut shared);
                generator.fill_delta(round, key.site, stripe, base, &shared, &mut delta);
                for _ in 0..count_additions(key, layout.get_stripe(stripe).group) {
                    sums[stripe.to_usize()].add(&apply_token_cap(&submission.tokens, 0, &policy), &delta);
                }
                base_hashes.push(hash_weights(base));
                if cached_hashes.insert((key.site, stripe), hash_weights(base)) != Some(hash_weights(base)) {
                    downloaded_stripes.push(stripe);
                }
            }
            let sync = SyncRecord {
                roundings: Default::default(),
                version: base_version,
                weights_digest: compute_version_hash(&base_hashes),
                downloaded_stripes,
                downloaded_bytes: 1_000_000,
                requested_at: 0.0,
                version_seen_at: round_start,
                finished_at: round_start + 0.5,
                generation_seconds: 0.01,
            };
            let (submission_events, receipt) = record_submission(key, sync);
            events.extend(submission_events.map(|event| Event::Site(key, event)));
            contributions.push(Contribution {
                package_hash: None,
                submission_id: receipt.submission_id,
                site: receipt.site,
                base_version,
                tokens: submission.tokens.clone(),
                encoded_bytes: 2_000_000,
                committed_at_ms: 0,
                magnitude: None,
                encoding: None,
                unused_tensors: Default::default(),
            });
        }
        weights = sums.iter().zip(&weights).map(|(sum, base)| sum.compute_weights(base)).collect();
        let publication = create_publication(round, policy, contributions, weights.iter().map(hash_weights).collect());
        round_start = publication.observed_at;
        events.push(Event::Published(publication));
    }
    let weights_digest = compute_version_hash(&weights.iter().map(hash_weights).collect::<Vec<_>>());
    events.push(Event::Exported { version: workload.get_last_round(), weights_digest });
    events
}

fn record_submission(key: SubmissionKey, sync: SyncRecord) -> ([SiteEvent; 5], Receipt) {
    let submission_id = SubmissionId(Hash::compute(format!("{key:?}").as_bytes()));
    let base_version = sync.version;
    let receipt = Receipt {
        package_hash: None,
        timeline: None,
        status: Verdict::Accepted,
        submission_id,
        site: format!("site-{}", key.site),
        base_version,
        round: Some(key.round),
        reason: None,
        original: None,
        outlier: None,
        encoding: None,
        max_epsilon: None,
    };
    let decision = Decision {
        receipt: receipt.clone(),
        encode_seconds: 0.1,
        begin_seconds: 0.2,
        upload_seconds: 2.3,
        commit_seconds: 0.4,
        cpu_wait_seconds: 0.0,
        schedule_advance_seconds: 0.0,
        decided_at: 0.0,
    };
    let prepared =
        PrepareRecord { submission_id, base_version, encoding: Encoding::Lossless, encoded_bytes: 2_000_000 };
    let events = [
        SiteEvent::Synced(sync),
        SiteEvent::Prepared(prepared),
        SiteEvent::Replied(receipt.clone()),
        SiteEvent::Transferred { sent_bytes: 2_100_000, received_bytes: 1_050_000, payloads: Default::default() },
        SiteEvent::Decided(decision),
    ];
    (events, receipt)
}

fn create_publication(
    round: Version,
    policy: MergePolicy,
    contributions: Vec<Contribution>,
    hashes: Vec<Hash>,
) -> Publication {
    let due_at_ms = round.0 * 1000 * ROUND_SECONDS as u64;
    let record = RoundRecord {
        round,
        policy,
        contributions,
        reverted_to: None,
        opened_at_ms: 0,
        due_at_ms: Some(due_at_ms),
        closed_at_ms: Some(due_at_ms + 50),
        published_at_ms: Some(due_at_ms + 200),
        deadline_extension_ms: 0,
        feature_level: moefed_protocol::FeatureLevel::LATEST,
        version_hash: Some(compute_version_hash(&hashes)),
        ..RoundRecord::default()
    };
    let observed_at = due_at_ms as f64 / 1000.0 + 0.25;
    Publication { record, stripe_hashes: Some(hashes), observed_at, node_chunk_bytes: vec![100, 100, 100 * round.0] }
}

pub fn record_correct_run() -> Vec<Event> {
    record_run(MergePolicy::default(), |_, _| 1)
}

pub fn build_report(events: Vec<Event>) -> Report {
    let history = History::from_events(events).unwrap();
    Report::build(&history, vec![Recomputation::compute(&history, Share::WHOLE)]).unwrap()
}

pub fn edit_site_events(events: &mut [Event], key: SubmissionKey, mut edit: impl FnMut(&mut SiteEvent)) {
    for event in events {
        if let Event::Site(event_key, event) = event
            && *event_key == key
        {
            edit(event);
        }
    }
}

pub fn edit_receipts(events: &mut [Event], key: SubmissionKey, edit: impl Fn(&mut Receipt)) {
    edit_site_events(events, key, |event| {
        if let SiteEvent::Replied(receipt) | SiteEvent::Decided(Decision { receipt, .. }) = event {
            edit(receipt);
        }
    });
}

pub fn find_publication(events: &mut [Event], round: u64) -> &mut Publication {
    let publication = events.iter_mut().find_map(|event| match event {
        Event::Published(publication) if publication.record.round == Version(round) => Some(publication),
        _ => None,
    });
    publication.unwrap()
}
