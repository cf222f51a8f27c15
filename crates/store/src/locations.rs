//! An ordered map from keys to locations, for millions of blobs.
//!
//! The keys of neighboring stripes share a bucket, which is a sorted vector. A chunk's entry has 56 bytes, where plain
//! values take 224 and the unused slots of their tree about as much again (journal/many-stripes.md).

use std::collections::BTreeMap;
use std::sync::Arc;

use moefed_protocol::{Hash, StripeIndex, SubmissionId};
use moefed_record::narrow_length;

use crate::key::{BlobClass, BlobKey};
use crate::segment::{Extent, SegmentId, get_record_bytes};

/// An insertion moves half of a bucket, so these bound its cost. A stripe has weights in each retained version.
const CHUNK_BUCKET_STRIPE_COUNT: u32 = 1024;
const WEIGHTS_BUCKET_STRIPE_COUNT: u32 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Location {
    pub segment: SegmentId,
    pub extent: Extent,
}

struct Entry<K> {
    key: K,
    segment: Arc<SegmentId>,
    offset: u64,
    payload_bytes: u32,
    hash: Hash,
}

impl<K> Entry<K> {
    fn new(key: K, segment: Arc<SegmentId>, Extent { offset, payload_bytes, hash }: Extent) -> Self {
        Self { key, segment, offset, payload_bytes: narrow_length(payload_bytes), hash }
    }

    fn get_location(&self) -> Location {
        let extent = Extent { offset: self.offset, payload_bytes: self.payload_bytes as usize, hash: self.hash };
        Location { segment: *self.segment, extent }
    }
}

/// Entries in the order of their bucket `B` and their key `K`. No bucket is empty.
struct Buckets<B, K>(BTreeMap<B, Vec<Entry<K>>>);

impl<B, K> Default for Buckets<B, K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<B: Copy + Ord, K: Copy + Ord> Buckets<B, K> {
    fn search_bucket(entries: &[Entry<K>], key: &K) -> Result<usize, usize> {
        entries.binary_search_by(|entry| entry.key.cmp(key))
    }

    fn get_location(&self, bucket: B, key: K) -> Option<Location> {
        let entries = self.0.get(&bucket)?;
        Self::search_bucket(entries, &key).ok().map(|index| entries[index].get_location())
    }

    fn insert_entry(&mut self, bucket: B, entry: Entry<K>) {
        let entries = self.0.entry(bucket).or_default();
        if entries.len() == entries.capacity() {
            entries.reserve_exact(entries.len() / 4 + 2);
        }
        entries.insert(Self::search_bucket(entries, &entry.key).expect_err("the key is absent"), entry);
    }

    fn remove_entry(&mut self, bucket: B, key: K) -> Option<Location> {
        let entries = self.0.get_mut(&bucket)?;
        let location = entries.remove(Self::search_bucket(entries, &key).ok()?).get_location();
        if entries.is_empty() {
            self.0.remove(&bucket);
        } else if entries.len() < entries.capacity() / 4 {
            entries.shrink_to_fit();
        }
        Some(location)
    }

    /// Yields nothing if `first` is `None`.
    fn iterate_from(&self, first: Option<(B, K)>) -> impl Iterator<Item = (B, K, Location)> {
        first.into_iter().flat_map(move |(first_bucket, first_key)| {
            self.0.range(first_bucket..).flat_map(move |(&bucket, entries)| {
                let start = if bucket == first_bucket { entries.partition_point(|it| it.key < first_key) } else { 0 };
                entries[start..].iter().map(move |entry| (bucket, entry.key, entry.get_location()))
            })
        })
    }
}

fn get_chunk_bucket(submission: SubmissionId, stripe: StripeIndex) -> (SubmissionId, u32) {
    (submission, stripe.0 / CHUNK_BUCKET_STRIPE_COUNT)
}

fn get_weights_bucket(stripe: StripeIndex) -> u32 {
    stripe.0 / WEIGHTS_BUCKET_STRIPE_COUNT
}

/// The part of a key that, with the location of its record, finds the whole key again.
#[derive(Clone, Copy)]
pub(crate) struct KeyPrefix {
    submission: [u8; 4],
    stripe: StripeIndex,
}

impl From<&BlobKey> for KeyPrefix {
    fn from(key: &BlobKey) -> Self {
        let submission = match key {
            BlobKey::Chunk { submission, .. } => std::array::from_fn(|index| submission.0.0[index]),
            _ => [0; 4],
        };
        Self { submission, stripe: key.get_stripe() }
    }
}

#[derive(Default)]
pub(crate) struct Locations {
    chunks: Buckets<(SubmissionId, u32), StripeIndex>,
    weights: Buckets<u32, (StripeIndex, Hash)>,
    downloads: Buckets<u32, (StripeIndex, Hash, Hash)>,
    /// The disk space of each submission's chunks. It is never 0.
    submission_bytes: BTreeMap<SubmissionId, u64>,
    /// The segment of the latest insertion, and most likely of the next.
    last_segment: Option<Arc<SegmentId>>,
}

impl Locations {
    pub fn get_location(&self, key: &BlobKey) -> Option<Location> {
        match *key {
            BlobKey::Chunk { submission, stripe } => {
                self.chunks.get_location(get_chunk_bucket(submission, stripe), stripe)
            }
            BlobKey::Weights { stripe, hash } => self.weights.get_location(get_weights_bucket(stripe), (stripe, hash)),
            BlobKey::Download { stripe, hash, variant } => {
                self.downloads.get_location(get_weights_bucket(stripe), (stripe, hash, variant))
            }
        }
    }

    pub fn contains_key(&self, key: &BlobKey) -> bool {
        self.get_location(key).is_some()
    }

    /// Returns the disk space of the submission's chunks.
    pub fn get_submission_bytes(&self, submission: &SubmissionId) -> u64 {
        self.submission_bytes.get(submission).copied().unwrap_or(0)
    }

    /// `key` must be absent.
    pub fn insert_location(&mut self, key: BlobKey, Location { segment, extent }: Location) {
        self.last_segment.take_if(|last_segment| **last_segment != segment);
        let segment = self.last_segment.get_or_insert_with(|| segment.into()).clone();
        match key {
            BlobKey::Chunk { submission, stripe } => {
                self.chunks.insert_entry(get_chunk_bucket(submission, stripe), Entry::new(stripe, segment, extent));
                *self.submission_bytes.entry(submission).or_default() += get_record_bytes(extent.payload_bytes) as u64;
            }
            BlobKey::Weights { stripe, hash } => {
                self.weights.insert_entry(get_weights_bucket(stripe), Entry::new((stripe, hash), segment, extent))
            }
            BlobKey::Download { stripe, hash, variant } => {
                let entry = Entry::new((stripe, hash, variant), segment, extent);
                self.downloads.insert_entry(get_weights_bucket(stripe), entry)
            }
        }
    }

    pub fn remove_location(&mut self, key: &BlobKey) -> Option<Location> {
        match *key {
            BlobKey::Chunk { submission, stripe } => {
                let location = self.chunks.remove_entry(get_chunk_bucket(submission, stripe), stripe)?;
                let byte_count = self.submission_bytes.get_mut(&submission).expect("the submission had this chunk");
                *byte_count -= get_record_bytes(location.extent.payload_bytes) as u64;
                if *byte_count == 0 {
                    self.submission_bytes.remove(&submission);
                }
                Some(location)
            }
            BlobKey::Weights { stripe, hash } => self.weights.remove_entry(get_weights_bucket(stripe), (stripe, hash)),
            BlobKey::Download { stripe, hash, variant } => {
                self.downloads.remove_entry(get_weights_bucket(stripe), (stripe, hash, variant))
            }
        }
    }

    /// Yields the entries in ascending order, from `first_key` on.
    pub fn iterate_from(&self, first_key: BlobKey) -> impl Iterator<Item = (BlobKey, Location)> {
        let (min_stripe, min_hash) = (StripeIndex(0), Hash::default());
        let (chunk, weights, download) = match first_key {
            BlobKey::Chunk { submission, stripe } => {
                let first_chunk = (get_chunk_bucket(submission, stripe), stripe);
                (Some(first_chunk), Some((min_stripe, min_hash)), (min_stripe, min_hash, min_hash))
            }
            BlobKey::Weights { stripe, hash } => (None, Some((stripe, hash)), (min_stripe, min_hash, min_hash)),
            BlobKey::Download { stripe, hash, variant } => (None, None, (stripe, hash, variant)),
        };
        let chunks = self.chunks.iterate_from(chunk);
        let weights = self.weights.iterate_from(weights.map(|key| (get_weights_bucket(key.0), key)));
        let downloads = self.downloads.iterate_from(Some((get_weights_bucket(download.0), download)));
        (chunks.map(|((submission, _), stripe, it)| (BlobKey::Chunk { submission, stripe }, it)))
            .chain(weights.map(|(_, (stripe, hash), it)| (BlobKey::Weights { stripe, hash }, it)))
            .chain(downloads.map(|(_, (stripe, hash, variant), it)| (BlobKey::Download { stripe, hash, variant }, it)))
    }

    /// Returns the key with `prefix` whose record is at `offset` of `segment`, and its extent.
    pub fn find_key_at(&self, prefix: KeyPrefix, segment: SegmentId, offset: u64) -> Option<(BlobKey, Extent)> {
        let (stripe, hash) = (prefix.stripe, Hash::default());
        let is_match = |(_, it): &(BlobKey, Location)| it.segment == segment && it.extent.offset == offset;
        let search_stripe =
            |key| self.iterate_from(key).take_while(|(key, _)| key.get_stripe() == stripe).find(is_match);
        let found = match segment.class {
            BlobClass::Chunk => {
                let [first, last] = [0, u8::MAX].map(|filler| {
                    SubmissionId(Hash(std::array::from_fn(|index| *prefix.submission.get(index).unwrap_or(&filler))))
                });
                let keys =
                    self.submission_bytes.range(first..=last).map(|(id, _)| BlobKey::Chunk { submission: *id, stripe });
                keys.filter_map(|key| Some((key, self.get_location(&key)?))).find(is_match)
            }
            BlobClass::Weights => search_stripe(BlobKey::Weights { stripe, hash }),
            BlobClass::Download => search_stripe(BlobKey::Download { stripe, hash, variant: hash }),
        };
        found.map(|(key, location)| (key, location.extent))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Submissions share their prefix in pairs, and the stripes span several buckets.
    fn create_key(seed: u32) -> BlobKey {
        let bytes = Hash::compute(&seed.to_le_bytes()).0;
        let stripe = StripeIndex(u32::from(bytes[0] % 40) * 31 + u32::from(bytes[1] % 2) * (5 << 21));
        let hash = Hash(std::array::from_fn(|index| if index < 4 { bytes[2] % 2 } else { bytes[3] % 2 }));
        match bytes[4] % 3 {
            0 => BlobKey::Chunk { submission: SubmissionId(hash), stripe },
            1 => BlobKey::Weights { stripe, hash },
            _ => BlobKey::Download { stripe, hash, variant: Hash([bytes[5] % 2; 32]) },
        }
    }

    #[test]
    fn locations_equal_a_plain_map_after_each_insertion_and_removal() {
        let (mut locations, mut expected) = (Locations::default(), BTreeMap::<BlobKey, Location>::new());
        for seed in 0..5000 {
            let key = create_key(seed);
            if let Some(location) = expected.remove(&key) {
                assert_eq!(locations.remove_location(&key), Some(location));
                assert_eq!(locations.find_key_at((&key).into(), location.segment, location.extent.offset), None);
            } else {
                assert_eq!(locations.remove_location(&key), None);
                let hash = Hash::compute(&seed.to_be_bytes());
                let segment = SegmentId { sequence_number: u64::from(seed % 3), salt: 7, class: key.get_class() };
                let extent = Extent { offset: u64::from(seed) << 12, payload_bytes: seed as usize, hash };
                locations.insert_location(key, Location { segment, extent });
                expected.insert(key, Location { segment, extent });
                assert_eq!(locations.find_key_at((&key).into(), segment, extent.offset), Some((key, extent)));
            }
            let other_key = create_key(seed + 100_000);
            assert_eq!(locations.get_location(&other_key), expected.get(&other_key).copied());
            let expected_entries = expected.range(other_key..).map(|(key, location)| (*key, *location));
            assert!(locations.iterate_from(other_key).take(50).eq(expected_entries.take(50)));
        }
        assert!(locations.iterate_from(BlobKey::MIN).eq(expected.clone()));
        expected.keys().for_each(|key| assert!(locations.remove_location(key).is_some()));
        assert!(
            locations.chunks.0.is_empty() && locations.weights.0.is_empty() && locations.submission_bytes.is_empty()
        );
    }
}
