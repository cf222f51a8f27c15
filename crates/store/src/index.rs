//! The in-memory map from keys to locations, and the state of each segment. It performs no I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use moefed_platform::File;
use moefed_protocol::{Hash, StripeIndex, SubmissionId};

use crate::key::{BlobClass, BlobKey};
use crate::locations::{KeyPrefix, Location, Locations};
use crate::segment::{RecordHeader, SegmentId, get_record_bytes};

/// While space is low, a segment is compacted if at least one in this many of its bytes is dead.
const MIN_DEAD_SHARE_DIVISOR: u64 = 32;

/// A segment that is not sealed. A writer owns it for the duration of one batch.
pub(crate) struct OpenSegment {
    pub id: SegmentId,
    pub file: Arc<dyn File>,
    pub file_bytes: u64,
    pub headers: Vec<RecordHeader>,
}

#[derive(Default)]
struct SegmentUsage {
    file_bytes: u64,
    /// Includes the headers and padding of the live records, so it is 0 only if there are none.
    live_record_bytes: u64,
    /// The records that have left the index. Footers are neither live nor dead.
    dead_record_bytes: u64,
    /// The records that are or were live, in the order of their offsets.
    records: Vec<(u64, KeyPrefix)>,
    /// The records of damaged blobs. They count as dead, but their segment must stay.
    damaged_count: usize,
    is_being_written: bool,
    /// No further batch may be written to the segment.
    is_closed: bool,
}

impl SegmentUsage {
    fn is_worth_compacting(&self) -> bool {
        self.damaged_count == 0 && self.dead_record_bytes > self.file_bytes / MIN_DEAD_SHARE_DIVISOR
    }

    fn is_sparse(&self) -> bool {
        self.damaged_count == 0 && self.live_record_bytes < self.file_bytes / 3
    }

    fn is_dead(&self) -> bool {
        self.damaged_count == 0 && self.live_record_bytes == 0
    }
}

#[derive(Default)]
pub(crate) struct Index {
    locations: Locations,
    /// The blobs whose latest read failed. They are not in `locations`.
    damaged_locations: BTreeMap<BlobKey, Location>,
    /// The damaged blobs whose read ended with an I/O error, so that their bytes may be intact.
    unreadable_keys: BTreeSet<BlobKey>,
    /// The segments in which an I/O error may hide records. Each counts as one damaged record.
    unreadable_segments: BTreeSet<SegmentId>,
    segments: BTreeMap<SegmentId, SegmentUsage>,
    /// The open segments that no writer owns.
    idle_segments: Vec<OpenSegment>,
    next_sequence_number: u64,
    live_bytes: u64,
    revision: u64,
    pub removed_weights_count: u64,
    pub corrupt_blob_count: u64,
}

impl Index {
    pub fn get_location(&self, key: &BlobKey) -> Option<Location> {
        self.locations.get_location(key)
    }

    /// Like [`Self::get_location`], for a blob that may be damaged.
    pub fn find_record(&self, key: &BlobKey) -> Option<Location> {
        self.get_location(key).or_else(|| self.damaged_locations.get(key).copied())
    }

    pub fn list_damaged_keys(&self) -> Vec<BlobKey> {
        self.damaged_locations.keys().copied().collect()
    }

    /// Returns whether the blob was intact so far. Its segment takes no further batch, because the file may be gone.
    pub fn mark_damaged(&mut self, key: BlobKey, is_unreadable: bool) -> bool {
        let (Some(location), was_intact) = (self.find_record(&key), self.locations.contains_key(&key)) else {
            return false;
        };
        self.remove_blob(&key);
        self.close_segment(location.segment);
        self.corrupt_blob_count += u64::from(was_intact);
        if key.get_class().is_durable() {
            self.damaged_locations.insert(key, location);
            self.get_usage(location.segment).damaged_count += 1;
            self.unreadable_keys.extend(is_unreadable.then_some(key));
        }
        was_intact
    }

    pub fn may_hold_blob(&self, key: &BlobKey) -> bool {
        self.locations.contains_key(key)
            || self.unreadable_keys.contains(key)
            || self.unreadable_segments.iter().any(|segment| segment.class == key.get_class())
    }

    pub fn list_unreadable_segments(&self) -> Vec<SegmentId> {
        self.unreadable_segments.iter().copied().collect()
    }

    pub fn mark_segment_unreadable(&mut self, segment: SegmentId) {
        self.unreadable_segments.insert(segment);
        self.get_usage(segment).damaged_count += 1;
    }

    /// Adds those of `headers`, which are all records of the segment, whose blobs have no other intact copy.
    pub fn mark_segment_readable(&mut self, segment: SegmentId, headers: Vec<RecordHeader>, file_bytes: u64) {
        if self.unreadable_segments.remove(&segment) {
            for (key, extent) in headers {
                if !self.locations.contains_key(&key) {
                    self.insert_blob(key, Location { segment, extent });
                }
            }
            self.get_usage(segment).damaged_count -= 1;
            self.record_truncation(segment, file_bytes);
        }
    }

    /// Does nothing unless the blob is damaged at `location`.
    pub fn mark_intact(&mut self, key: BlobKey, location: Location) {
        if self.damaged_locations.get(&key) == Some(&location) {
            self.insert_blob(key, location);
            self.get_usage(location.segment).dead_record_bytes -=
                get_record_bytes(location.extent.payload_bytes) as u64;
        }
    }

    pub fn get_submission_bytes(&self, submission: &SubmissionId) -> u64 {
        self.locations.get_submission_bytes(submission)
    }

    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    pub fn count_live_and_file_bytes(&self) -> (u64, u64) {
        (self.live_bytes, self.segments.values().map(|usage| usage.file_bytes).sum())
    }

    /// Returns the bytes that low space would free by deletion alone, and those that it would free by compaction.
    pub fn count_deletable_and_compactable_bytes(&self) -> (u64, u64) {
        let (mut deletable_bytes, mut compactable_bytes) = (0, 0);
        for (id, usage) in &self.segments {
            if usage.is_dead() || !id.class.is_durable() {
                deletable_bytes += usage.file_bytes;
            } else if usage.is_worth_compacting() {
                compactable_bytes += usage.dead_record_bytes;
            }
        }
        (deletable_bytes, compactable_bytes)
    }

    /// Returns the disk space of the chunks and weights in the index.
    pub fn count_durable_record_bytes(&self) -> u64 {
        self.segments.iter().filter(|(id, _)| id.class.is_durable()).map(|(_, usage)| usage.live_record_bytes).sum()
    }

    pub fn count_record_bytes(&self, is_included: impl Fn(&BlobKey) -> bool) -> u64 {
        let locations = self.locations.iterate_from(BlobKey::MIN).filter(|(key, _)| is_included(key));
        locations.map(|(_, location)| get_record_bytes(location.extent.payload_bytes) as u64).sum()
    }

    pub fn iterate_keys_from(&self, first_key: BlobKey) -> impl Iterator<Item = BlobKey> {
        self.locations.iterate_from(first_key).map(|(key, _)| key)
    }

    pub fn insert_blob(&mut self, key: BlobKey, location: Location) {
        let record_bytes = get_record_bytes(location.extent.payload_bytes) as u64;
        self.remove_blob(&key);
        self.locations.insert_location(key, location);
        self.revision += 1;
        self.live_bytes += location.extent.payload_bytes as u64;
        let usage = self.get_usage(location.segment);
        usage.live_record_bytes += record_bytes;
        let record = (location.extent.offset, KeyPrefix::from(&key));
        match usage.records.binary_search_by_key(&record.0, |(offset, _)| *offset) {
            Ok(index) => usage.records[index] = record,
            Err(index) => usage.records.insert(index, record),
        }
    }

    /// Accounts for a compaction's copy of a blob that was removed during the write.
    pub fn insert_dead_record(&mut self, Location { segment, extent }: Location) {
        self.get_usage(segment).dead_record_bytes += get_record_bytes(extent.payload_bytes) as u64;
    }

    pub fn remove_blob(&mut self, key: &BlobKey) {
        if let Some(location) = self.damaged_locations.remove(key) {
            self.unreadable_keys.remove(key);
            self.get_usage(location.segment).damaged_count -= 1;
        }
        if let Some(Location { segment, extent }) = self.locations.remove_location(key) {
            let record_bytes = get_record_bytes(extent.payload_bytes) as u64;
            self.revision += 1;
            self.removed_weights_count += u64::from(key.get_class() == BlobClass::Weights);
            self.live_bytes -= extent.payload_bytes as u64;
            let usage = self.get_usage(segment);
            usage.live_record_bytes -= record_bytes;
            usage.dead_record_bytes += record_bytes;
        }
    }

    /// Returns whether there were any.
    pub fn remove_downloads(&mut self) -> bool {
        let first_key = BlobKey::Download { stripe: StripeIndex(0), hash: Hash::default(), variant: Hash::default() };
        let keys = Vec::from_iter(self.iterate_keys_from(first_key));
        keys.iter().for_each(|key| self.remove_blob(key));
        !keys.is_empty()
    }

    pub fn allocate_sequence_number(&mut self) -> u64 {
        self.next_sequence_number += 1;
        self.next_sequence_number - 1
    }

    /// Hands an open segment of `class` to a writer, which returns it by [`Self::return_open_segment`] or closes it.
    pub fn take_open_segment(&mut self, class: BlobClass) -> Option<OpenSegment> {
        let position = self.idle_segments.iter().rposition(|segment| segment.id.class == class)?;
        let segment = self.idle_segments.remove(position);
        self.get_usage(segment.id).is_being_written = true;
        Some(segment)
    }

    pub fn return_open_segment(&mut self, segment: OpenSegment) {
        self.end_write(segment.id, segment.file_bytes);
        if !self.get_usage(segment.id).is_closed {
            self.idle_segments.push(segment);
        }
    }

    /// Records the length of a segment that takes no further batch.
    pub fn record_segment(&mut self, id: SegmentId, file_bytes: u64) {
        self.end_write(id, file_bytes);
        self.get_usage(id).records.shrink_to_fit();
    }

    fn end_write(&mut self, id: SegmentId, file_bytes: u64) {
        self.next_sequence_number = self.next_sequence_number.max(id.sequence_number + 1);
        let usage = self.get_usage(id);
        usage.file_bytes = file_bytes;
        usage.is_being_written = false;
    }

    /// Returns whether the segment is longer than `file_bytes`, and no record that must stay can lie beyond.
    pub fn can_truncate(&self, id: SegmentId, file_bytes: u64) -> bool {
        self.segments.get(&id).is_some_and(|usage| {
            usage.file_bytes > file_bytes
                && usage.damaged_count == 0
                && self.iterate_live_records(id, file_bytes).next().is_none()
        })
    }

    pub fn has_damaged_record(&self, id: SegmentId) -> bool {
        self.segments.get(&id).is_some_and(|usage| usage.damaged_count > 0)
    }

    pub fn record_truncation(&mut self, id: SegmentId, file_bytes: u64) {
        let live_end = self.iterate_live_records(id, file_bytes).last().map_or(file_bytes, |(_, it)| it.offset + 1);
        let usage = self.get_usage(id);
        usage.records.truncate(usage.records.partition_point(|(offset, _)| *offset < live_end));
        (usage.file_bytes, usage.dead_record_bytes) = (file_bytes, file_bytes.saturating_sub(usage.live_record_bytes));
    }

    /// Prevents further batches. One that is being written completes.
    fn close_segment(&mut self, id: SegmentId) {
        self.get_usage(id).is_closed = true;
        self.idle_segments.retain(|segment| segment.id != id);
    }

    /// Closes and returns the segments that hold no blob. The caller deletes their files.
    pub fn close_dead_segments(&mut self) -> Vec<SegmentId> {
        let segments = self.segments.iter().filter(|(_, usage)| usage.is_dead() && !usage.is_being_written);
        let ids = Vec::from_iter(segments.map(|(id, _)| *id));
        ids.iter().for_each(|id| self.close_segment(*id));
        ids
    }

    pub fn forget_segments(&mut self, ids: &[SegmentId]) {
        ids.iter().for_each(|id| drop(self.segments.remove(id)));
    }

    /// Returns the segments that compaction may shrink, those with the least live share first.
    pub fn list_segments_with_dead_bytes(&self) -> Vec<SegmentId> {
        let is_candidate = |usage: &SegmentUsage| usage.is_worth_compacting() || usage.is_sparse();
        let mut segments = Vec::from_iter(self.segments.iter().filter(|(_, usage)| is_candidate(usage)));
        segments.sort_by_key(|(_, usage)| 1000 * usage.live_record_bytes / usage.file_bytes.max(1));
        segments.into_iter().map(|(id, _)| *id).collect()
    }

    /// Returns whether to compact the segment now. Unless `is_space_low`, it must be sealed and less than a third live.
    pub fn close_for_compaction(&mut self, id: SegmentId, is_space_low: bool) -> bool {
        if is_space_low && self.segments.contains_key(&id) {
            self.close_segment(id);
        }
        self.segments.get(&id).is_some_and(|usage| {
            let is_open = usage.is_being_written || self.idle_segments.iter().any(|segment| segment.id == id);
            !is_open && (is_space_low || usage.is_sparse())
        })
    }

    /// Returns the live records of a segment in the order of their offsets.
    pub fn list_live_records(&self, id: SegmentId) -> Vec<RecordHeader> {
        self.iterate_live_records(id, 0).collect()
    }

    fn iterate_live_records(&self, id: SegmentId, min_offset: u64) -> impl Iterator<Item = RecordHeader> {
        let records = self.segments.get(&id).map_or(&[][..], |usage| &usage.records);
        let records = &records[records.partition_point(|(offset, _)| *offset < min_offset)..];
        records.iter().filter_map(move |(offset, prefix)| self.locations.find_key_at(*prefix, id, *offset))
    }

    fn get_usage(&mut self, id: SegmentId) -> &mut SegmentUsage {
        self.segments.entry(id).or_default()
    }
}
