//! An ordered map from keys to locations that stores each submission id and segment id once.
//!
//! A node holds millions of chunks. An entry here and its [`SharedKey`] take 84 bytes, where plain values take 224.

use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};
use std::sync::Arc;

use moefed_protocol::{StripeIndex, SubmissionId};

use crate::key::BlobKey;
use crate::segment::{Extent, SegmentId, get_record_bytes};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Location {
    pub segment: SegmentId,
    pub extent: Extent,
}

struct SharedLocation(Arc<SegmentId>, Extent);

impl From<&SharedLocation> for Location {
    fn from(SharedLocation(segment, extent): &SharedLocation) -> Self {
        Self { segment: **segment, extent: *extent }
    }
}

pub(crate) enum SharedKey {
    Chunk(Arc<SubmissionId>, StripeIndex),
    Other(Box<BlobKey>),
}

impl From<&SharedKey> for BlobKey {
    fn from(key: &SharedKey) -> Self {
        match key {
            SharedKey::Chunk(submission, stripe) => Self::Chunk { submission: **submission, stripe: *stripe },
            SharedKey::Other(key) => **key,
        }
    }
}

struct SubmissionChunks {
    id: Arc<SubmissionId>,
    record_bytes: u64,
    /// Never empty.
    locations: BTreeMap<StripeIndex, SharedLocation>,
}

#[derive(Default)]
pub(crate) struct Locations {
    chunks: BTreeMap<SubmissionId, SubmissionChunks>,
    /// These keys follow those of all chunks.
    others: BTreeMap<BlobKey, SharedLocation>,
    /// The segment of the latest insertion, and most likely of the next.
    last_segment: Option<Arc<SegmentId>>,
}

impl Locations {
    pub fn get_location(&self, key: &BlobKey) -> Option<Location> {
        let location = match key {
            BlobKey::Chunk { submission, stripe } => self.chunks.get(submission)?.locations.get(stripe),
            _ => self.others.get(key),
        };
        location.map(Location::from)
    }

    pub fn contains_key(&self, key: &BlobKey) -> bool {
        self.get_location(key).is_some()
    }

    /// Returns the disk space of the submission's chunks.
    pub fn get_submission_bytes(&self, submission: &SubmissionId) -> u64 {
        self.chunks.get(submission).map_or(0, |chunks| chunks.record_bytes)
    }

    /// `key` must be absent.
    pub fn insert_location(&mut self, key: BlobKey, Location { segment, extent }: Location) -> SharedKey {
        self.last_segment.take_if(|last_segment| **last_segment != segment);
        let location = SharedLocation(self.last_segment.get_or_insert_with(|| segment.into()).clone(), extent);
        let BlobKey::Chunk { submission, stripe } = key else {
            self.others.insert(key, location);
            return SharedKey::Other(key.into());
        };
        let create_chunks = || SubmissionChunks { id: submission.into(), record_bytes: 0, locations: BTreeMap::new() };
        let chunks = self.chunks.entry(submission).or_insert_with(create_chunks);
        chunks.record_bytes += get_record_bytes(extent.payload_bytes) as u64;
        chunks.locations.insert(stripe, location);
        SharedKey::Chunk(chunks.id.clone(), stripe)
    }

    pub fn remove_location(&mut self, key: &BlobKey) -> Option<Location> {
        let BlobKey::Chunk { submission, stripe } = key else {
            return self.others.remove(key).as_ref().map(Into::into);
        };
        let chunks = self.chunks.get_mut(submission)?;
        let location = Location::from(&chunks.locations.remove(stripe)?);
        chunks.record_bytes -= get_record_bytes(location.extent.payload_bytes) as u64;
        if chunks.locations.is_empty() {
            self.chunks.remove(submission);
        }
        Some(location)
    }

    /// Yields the entries in ascending order, from `first_key` on.
    pub fn iterate_from(&self, first_key: BlobKey) -> impl Iterator<Item = (BlobKey, Location)> {
        let first_chunk = match first_key {
            BlobKey::Chunk { submission, stripe } => Some((submission, stripe)),
            _ => None,
        };
        let chunks = first_chunk.into_iter().flat_map(|(first_submission, first_stripe)| {
            self.chunks.range(first_submission..).flat_map(move |(&submission, chunks)| {
                let start = if submission == first_submission { Included(first_stripe) } else { Unbounded };
                let locations = chunks.locations.range((start, Unbounded));
                locations.map(move |(&stripe, location)| (BlobKey::Chunk { submission, stripe }, location))
            })
        });
        let others = self.others.range(first_key..).map(|(key, location)| (*key, location));
        chunks.chain(others).map(|(key, location)| (key, location.into()))
    }
}
