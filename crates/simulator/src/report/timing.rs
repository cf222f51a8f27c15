//! Site time, link time and overhead of each submission, and the duration of each round.

use std::collections::BTreeMap;

use moefed_protocol::{Verdict, Version};

use crate::history::{History, SubmissionHistory, SubmissionKey};

pub(super) struct RoundTiming {
    pub published_at: f64,
    pub wall_seconds: f64,
    pub close_to_publish_seconds: f64,
}

/// A version counts as published when the first client learns of it, which includes the commit of the ledger entry.
pub(super) fn measure_rounds(history: &History) -> BTreeMap<Version, RoundTiming> {
    let mut visible_times: BTreeMap<Version, f64> =
        history.publications.iter().map(|(round, publication)| (*round, publication.observed_at)).collect();
    for (key, submission) in &history.submissions {
        if let Some(sync) = submission.iterate_syncs().next()
            && let Some(time) = visible_times.get_mut(&Version(key.round.0 - 1))
        {
            *time = time.min(sync.version_seen_at);
        }
    }
    let convert_to_seconds = |millis: Option<u64>| millis.map(|millis| millis as f64 / 1000.0);
    let mut previous_time = history.start.time;
    let mut timings = BTreeMap::new();
    for (round, visible_time) in visible_times {
        let record = &history.publications[&round].record;
        // The maximum keeps a client's slow clock from shortening the figure.
        let time = convert_to_seconds(record.published_at_ms).map_or(visible_time, |time| time.max(visible_time));
        let close_to_publish_seconds = convert_to_seconds(record.due_at_ms).map_or(0.0, |due_time| time - due_time);
        timings.insert(
            round,
            RoundTiming { published_at: time, wall_seconds: time - previous_time, close_to_publish_seconds },
        );
        previous_time = time;
    }
    timings
}

pub(super) struct SubmissionTiming {
    /// Sync, schedule, encode, begin, upload, commit and close-to-publish, each less its link time.
    pub phase_overheads: [f64; 7],
    pub link_seconds: f64,
    pub generation_seconds: f64,
    pub cpu_wait_seconds: f64,
    pub downloaded_bytes: u64,
    pub has_whole_version: bool,
    /// Absent if training and link time do not fit the round with the margin.
    pub is_on_time: Option<bool>,
}

impl SubmissionTiming {
    pub fn get_overhead_seconds(&self) -> f64 {
        self.phase_overheads.iter().sum()
    }

    pub fn get_site_seconds(&self) -> f64 {
        self.get_overhead_seconds() + self.link_seconds
    }
}

/// Returns the timings by workload round. Submissions with a scripted crash, or without a verdict, have none.
pub(super) fn measure_submissions(
    history: &History,
    rounds: &BTreeMap<Version, RoundTiming>,
) -> BTreeMap<Version, Vec<SubmissionTiming>> {
    let mut timings = BTreeMap::<Version, Vec<SubmissionTiming>>::new();
    for (key, submission) in history.submissions.iter().filter(|(_, submission)| submission.plan.crash.is_none()) {
        timings.entry(key.round).or_default().extend(measure_submission(history, rounds, *key, submission));
    }
    timings
}

fn measure_submission(
    history: &History,
    rounds: &BTreeMap<Version, RoundTiming>,
    key: SubmissionKey,
    submission: &SubmissionHistory,
) -> Option<SubmissionTiming> {
    let workload = &history.start.workload;
    let sync = submission.iterate_syncs().next()?;
    let decision = submission.find_decision()?;
    let link = workload.sites[key.site];
    let download_seconds = link.get_transfer_seconds(0, sync.downloaded_bytes);
    let upload_seconds = link.get_transfer_seconds(submission.iterate_preparations().next()?.encoded_bytes, 0);
    let link_seconds = download_seconds + upload_seconds;
    // A site that learns of the publication late pays for the delay.
    let round_start = rounds.get(&Version(key.round.0 - 1)).map_or(0.0, |timing| timing.published_at);
    let sync_start = round_start.max(sync.requested_at).min(sync.version_seen_at);
    let (receipt, background) = (&decision.receipt, submission.find_background_download());
    let round_timing = rounds.get(&receipt.round.unwrap_or(key.round));
    let publication = receipt.round.and_then(|round| history.publications.get(&round));
    let mut contributions = publication.into_iter().flat_map(|publication| &publication.record.contributions);
    let contribution = contributions.find(|contribution| contribution.submission_id == receipt.submission_id);
    let committed_at = contribution.map_or(0.0, |contribution| contribution.committed_at_ms as f64 / 1000.0);
    Some(SubmissionTiming {
        phase_overheads: [
            sync.finished_at - sync_start - download_seconds,
            decision.schedule_advance_seconds,
            decision.encode_seconds,
            decision.begin_seconds,
            // A submission that is refused at its begin uploads nothing.
            (decision.upload_seconds - upload_seconds).max(0.0),
            decision.commit_seconds,
            // Until the acknowledgement, a delayed close is part of the upload.
            round_timing.map_or(0.0, |timing| timing.close_to_publish_seconds.min(timing.published_at - committed_at)),
        ],
        link_seconds,
        generation_seconds: sync.generation_seconds,
        cpu_wait_seconds: decision.cpu_wait_seconds,
        downloaded_bytes: sync.downloaded_bytes + background.map_or(0, |record| record.downloaded_bytes),
        has_whole_version: background.is_some_and(|record| record.finished_at.is_some()),
        is_on_time: submission
            .plan
            .is_punctual(workload.model, workload.round_seconds, link_seconds)
            .then_some(receipt.status == Verdict::Accepted && receipt.round == Some(key.round)),
    })
}
