//! The files of the [`super::cache`]. Functions that read or write block.
//!
//! An exact or bf16 copy of a stripe is a file of f32 values. A quantized copy stays encoded as it was downloaded: whole,
//! or as the difference from its parent, which is another encoded file. A download then costs neither a decoding nor more
//! disk than its own bytes. journal/private-round.md has the numbers.
//!
//! Invariants:
//! - A file is never modified. Its name has the hash of its values, which every read verifies, so none needs an fsync.
//! - A parent's depth is one less than its child's, so every chain ends.

use moefed_platform::OpenMode;
use moefed_protocol::Hash;
use moefed_protocol::api::{Precision, WeightsFormat};

use super::state_directory::StateDirectory;
use crate::Result;
use crate::weights::{StripeKey, compute_weights_hash};

/// The name includes the version of the file format. Releases up to 0.3.1 ignore the encoded files.
pub(super) const CACHE_DIRECTORY: &str = "cache-1";
/// A read decodes a whole chain, and ending a chain costs about as much as five decodings. The limit differs between the
/// stripes, so that few of them have two chains at once.
const MAX_DEPTHS: [u8; 3] = [2, 3, 4];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Storage {
    Raw,
    Whole,
    Difference { depth: u8, parent_checksum: Hash },
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct CacheFile {
    pub key: StripeKey,
    /// The hash of the values. It differs from the key's hash if they are rounded.
    pub checksum: Hash,
    pub storage: Storage,
}

impl CacheFile {
    pub fn get_path(&self) -> String {
        let Self { key: StripeKey { stripe, hash, format, precision }, checksum, storage } = *self;
        let suffix = match storage {
            Storage::Raw => String::new(),
            Storage::Whole => "-0".into(),
            Storage::Difference { depth, parent_checksum } => format!("-{depth}-{parent_checksum}"),
        };
        match (format, precision) {
            (WeightsFormat::F32, _) => format!("{CACHE_DIRECTORY}/{stripe}-{hash}"),
            (_, None) => format!("{CACHE_DIRECTORY}/{stripe}-{hash}-{checksum}"),
            (_, Some(precision)) => format!("{CACHE_DIRECTORY}/{stripe}-{hash}-{checksum}-{}{suffix}", precision.0),
        }
    }

    pub fn parse_name(name: &str) -> Option<Self> {
        let mut fields = name.splitn(6, '-');
        let (stripe, hash) = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
        let (format, checksum, precision) = match (fields.next(), fields.next()) {
            (None, _) => (WeightsFormat::F32, hash, None),
            (Some(checksum), None) => (WeightsFormat::Bf16, checksum.parse().ok()?, None),
            (Some(checksum), Some(precision)) => {
                (WeightsFormat::Quantized, checksum.parse().ok()?, Some(Precision(precision.parse().ok()?)))
            }
        };
        let storage = match (fields.next(), fields.next()) {
            (None, _) => Storage::Raw,
            (Some("0"), None) => Storage::Whole,
            (Some(depth), parent) => {
                Storage::Difference { depth: depth.parse().ok()?, parent_checksum: parent?.parse().ok()? }
            }
        };
        Some(Self { key: StripeKey { stripe, hash, format, precision }, checksum, storage })
    }

    /// Returns the number of differences in the chain, or `None` for a raw file.
    pub fn get_depth(&self) -> Option<u8> {
        match self.storage {
            Storage::Raw => None,
            Storage::Whole => Some(0),
            Storage::Difference { depth, .. } => Some(depth),
        }
    }

    /// Returns the storage of a difference from this file, if its chain may grow.
    pub fn get_child_storage(&self) -> Option<Storage> {
        let max_depth = MAX_DEPTHS[self.key.stripe.to_usize() % MAX_DEPTHS.len()];
        let depth = self.get_depth().filter(|depth| *depth < max_depth)? + 1;
        Some(Storage::Difference { depth, parent_checksum: self.checksum })
    }

    /// Returns this file and its ancestors among `files`, or `None` if one is missing.
    pub fn list_chain(self, files: impl Iterator<Item = Self> + Clone) -> Option<Vec<Self>> {
        let mut chain = vec![self];
        while let Storage::Difference { depth, parent_checksum } = chain[chain.len() - 1].storage {
            let parent_depth = Some(depth.checked_sub(1)?);
            chain.push(files.clone().find(|it| it.checksum == parent_checksum && it.get_depth() == parent_depth)?);
        }
        Some(chain)
    }

    pub fn write_contents(&self, directory: &StateDirectory, contents: &[u8]) -> Result<()> {
        let written = directory.access_path(&self.get_path(), |file_system, path| {
            file_system.open(path, OpenMode::Create)?.write_all_at(contents, 0)
        });
        written.inspect_err(|_| directory.remove_file(&self.get_path()))
    }
}

/// Returns the values of the first file of `chain`, or `None` if any file is missing or damaged.
pub(super) fn read_chain(directory: &StateDirectory, chain: &[CacheFile], parameter_count: usize) -> Option<Vec<f32>> {
    let mut weights = vec![0.0; parameter_count];
    let mut held = if chain.len() > 1 { vec![0.0; parameter_count] } else { Vec::new() };
    for file in chain.iter().rev() {
        if file.storage == Storage::Raw {
            let read = directory.access_path(&file.get_path(), |file_system, path| {
                file_system.open(path, OpenMode::Existing)?.read_exact_at(bytemuck::cast_slice_mut(&mut weights), 0)
            });
            read.ok()?;
            continue;
        }
        let encoded = directory.access_path(&file.get_path(), |file_system, path| file_system.read_file(path)).ok()?;
        let is_difference = file.storage != Storage::Whole;
        if is_difference {
            std::mem::swap(&mut weights, &mut held);
        }
        moefed_codec::decode_weights(&encoded, is_difference.then_some(&held), &mut weights).ok()?;
    }
    (compute_weights_hash(&weights) == chain[0].checksum).then_some(weights)
}
