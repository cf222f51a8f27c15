//! Moves the manifests of published rounds from the state to the archive, where they stay until their chunks are released.
//!
//! Manifests are most of the state, and after a publication only audits and repairs read them. Entries of bounded cost
//! move them, so that neither the publication nor a commit waits for a whole round's.

use moefed_protocol::{FeatureLevel, SubmissionId, Version};
use serde::{Deserialize, Serialize};

use crate::archive::{ArchiveRecords, encode_value, format_manifest_key};
use crate::{Ledger, Operation, Outcome, Response, SubmissionRecord};

/// One entry's manifests end with the one that reaches this many chunks, which encode to at most 4 MB.
const ENTRY_CHUNK_COUNT: usize = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ArchivedSubmission {
    pub round: Version,
    pub base_version: Version,
}

/// Returns as many of the first `submissions` as one entry may read the manifests of.
pub(crate) fn take_entry_submissions<'a>(
    submissions: impl Iterator<Item = (&'a SubmissionId, &'a SubmissionRecord)>,
) -> Vec<SubmissionId> {
    let mut chunk_count = 0;
    let batch = submissions.take_while(|(_, record)| {
        let has_room = chunk_count < ENTRY_CHUNK_COUNT;
        chunk_count += record.manifest.iterate_chunks().count();
        has_room
    });
    batch.map(|(id, _)| *id).collect()
}

impl Ledger {
    /// Returns whether the submission's chunks are not released, wherever its manifest is.
    pub fn is_submission_retained(&self, id: &SubmissionId) -> bool {
        self.submissions.contains_key(id) || self.is_manifest_archived(id)
    }

    pub fn is_manifest_archived(&self, id: &SubmissionId) -> bool {
        self.archived_submissions.contains_key(id)
    }

    /// Yields the retained submissions whose manifests are in the archive, each with its round.
    pub fn iterate_archived_submissions(&self) -> impl Iterator<Item = (SubmissionId, Version)> {
        self.archived_submissions.iter().map(|(id, submission)| (*id, submission.round))
    }

    /// Returns the next `ArchiveManifests`, if there is a manifest to move or to delete.
    pub fn plan_manifest_archival(&self) -> Option<Operation> {
        let is_published = |round: Version| round <= self.latest_version;
        let published = self.submissions.iter().filter(|(_, record)| record.round.is_some_and(is_published));
        let ids = take_entry_submissions(published);
        let has_work = !ids.is_empty() || !self.released_manifests.is_empty();
        (has_work && self.get_feature_level() >= FeatureLevel::V2).then_some(Operation::ArchiveManifests(ids))
    }

    pub(crate) fn archive_manifests(&mut self, ids: &[SubmissionId], archive: &mut ArchiveRecords) -> Response {
        archive.extend(self.released_manifests.drain(..).map(|id| (format_manifest_key(id), Vec::new())));
        for id in ids {
            if let Some(record) = self.submissions.get(id)
                && let Some(round) = record.round.filter(|round| *round <= self.latest_version)
            {
                let base_version = record.manifest.base_version;
                archive.push((format_manifest_key(*id), encode_value(&record.manifest)));
                self.archived_submissions.insert(*id, ArchivedSubmission { round, base_version });
                self.submissions.remove(id);
            }
        }
        Ok(Outcome::Applied)
    }
}
