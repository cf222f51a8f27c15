//! The uploaded chunks that may be in a sum and are not yet in the store.
//!
//! A chunk is added to its sum before its fsync. If the round closes in between, the chunk has to be subtracted, and
//! without its bytes the whole sum would have to be rebuilt.

use std::collections::BTreeMap;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::blobs::BlobId;

struct Entry {
    data: Bytes,
    /// A retry may overlap the first upload of a chunk.
    guard_count: usize,
}

#[derive(Default)]
pub(crate) struct ArrivingChunks(Mutex<BTreeMap<BlobId, Entry>>);

/// Keeps its chunk in [`ArrivingChunks`] until it is dropped.
pub(crate) struct ArrivalGuard<'a> {
    chunks: &'a ArrivingChunks,
    blob: BlobId,
}

impl ArrivingChunks {
    /// `data` has been verified against `blob.hash`.
    pub fn insert_chunk(&self, blob: BlobId, data: Bytes) -> ArrivalGuard<'_> {
        self.0.lock().entry(blob).or_insert(Entry { data, guard_count: 0 }).guard_count += 1;
        ArrivalGuard { chunks: self, blob }
    }

    pub fn find_chunk(&self, blob: BlobId) -> Option<Bytes> {
        self.0.lock().get(&blob).map(|entry| entry.data.clone())
    }
}

impl Drop for ArrivalGuard<'_> {
    fn drop(&mut self) {
        let mut entries = self.chunks.0.lock();
        let entry = entries.get_mut(&self.blob).expect("a guard has an entry");
        entry.guard_count -= 1;
        if entry.guard_count == 0 {
            entries.remove(&self.blob);
        }
    }
}

#[cfg(test)]
mod tests {
    use moefed_protocol::{Hash, StripeIndex, SubmissionId};

    use super::*;

    #[test]
    fn chunk_remains_until_its_last_guard_is_dropped() {
        let (chunks, data) = (ArrivingChunks::default(), Bytes::from_static(b"chunk"));
        let submission = Some(SubmissionId(Hash::default()));
        let blob = BlobId { stripe: StripeIndex(0), hash: Hash::compute(&data), submission };
        let [first_guard, second_guard] = [(); 2].map(|()| chunks.insert_chunk(blob, data.clone()));
        drop(first_guard);
        assert_eq!(chunks.find_chunk(blob), Some(data));
        drop(second_guard);
        assert_eq!(chunks.find_chunk(blob), None);
    }
}
