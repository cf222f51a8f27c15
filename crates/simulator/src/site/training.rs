//! A site's synthetic training: it generates the deltas from the weights that the client has cached.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use moefed_client::{Site, StripeSource};
use moefed_protocol::round::compute_version_hash;
use moefed_protocol::{Encoding, Hash, StripeIndex, TensorRole, TokenCounts, Version};

use crate::history::SubmissionKey;
use crate::synthetic::SyntheticGenerator;

/// Larger deltas go to an unlinked file, so that many full-size sites fit one machine's memory.
const MAX_MEMORY_BYTES: u64 = 64 << 20;

/// Several threads can read it at once, as they can a real site's tensors.
enum DeltaStorage {
    Memory(Vec<u8>),
    File(File),
}

impl DeltaStorage {
    fn create(byte_count: u64, directory: &Path) -> io::Result<Self> {
        match byte_count {
            ..=MAX_MEMORY_BYTES => Ok(Self::Memory(vec![0; byte_count as usize])),
            _ => tempfile::tempfile_in(directory).map(Self::File),
        }
    }

    fn write_bytes(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        match self {
            Self::Memory(contents) => contents[offset as usize..][..bytes.len()].copy_from_slice(bytes),
            Self::File(file) => file.write_all_at(bytes, offset)?,
        }
        Ok(())
    }

    fn read_bytes(&self, offset: u64, output: &mut [u8]) -> io::Result<()> {
        match self {
            Self::Memory(contents) => output.copy_from_slice(&contents[offset as usize..][..output.len()]),
            Self::File(file) => file.read_exact_at(output, offset)?,
        }
        Ok(())
    }
}

/// The deltas of one submission. They are complete before the submit call, so that generating them is not site time.
pub(super) struct TrainedDeltas {
    storage: DeltaStorage,
    offsets: BTreeMap<StripeIndex, u64>,
    /// The hash of the hashes of the base stripes.
    pub weights_digest: Hash,
    /// Extrapolated from the encoding of the last stripe.
    pub estimated_encoded_bytes: u64,
}

pub(super) struct TrainingInput<'a> {
    pub generator: SyntheticGenerator,
    pub key: SubmissionKey,
    pub base_version: Version,
    pub stripes: &'a [StripeIndex],
    pub tokens: &'a TokenCounts,
    pub delta_bytes: u64,
    pub encoding: Encoding,
    pub state_directory: &'a Path,
    pub skips_shared: bool,
}

pub(super) async fn generate_deltas(site: &Site, input: TrainingInput<'_>) -> anyhow::Result<TrainedDeltas> {
    let TrainingInput { generator, key, .. } = input;
    let mut storage = DeltaStorage::create(input.delta_bytes, input.state_directory)?;
    let (mut offsets, mut offset) = (BTreeMap::new(), 0);
    let layout = site.get_layout().await?;
    let mut base_hashes = Vec::new();
    let (mut base, mut shared, mut delta) = (Vec::new(), Vec::new(), Vec::new());
    for stripe in input.stripes.iter().copied() {
        base = site.read_stripe(input.base_version, stripe).await?;
        base_hashes.push(Hash::compute(bytemuck::cast_slice(&base)));
        shared.resize(base.len(), 0.0);
        delta.resize(base.len(), 0.0);
        generator.fill_shared_update(key.round, stripe, &mut shared);
        generator.fill_delta(key.round, key.site, stripe, &base, &shared, &mut delta);
        for slice in layout.get_stripe(stripe).slices.iter().filter(|_| input.skips_shared) {
            if layout.get_tensors()[slice.tensor_index].role == TensorRole::Shared {
                delta[slice.stripe_range.clone()].fill(0.0);
            }
        }
        generator.clear_unsent_rows(&layout.get_stripe(stripe).slices, input.tokens, &mut delta);
        offsets.insert(stripe, offset);
        storage.write_bytes(offset, bytemuck::cast_slice(&delta))?;
        offset += size_of_val(&delta[..]) as u64;
    }
    let sample_bytes = moefed_codec::encode_delta(&delta, Some(&base), input.encoding).len() as u64;
    Ok(TrainedDeltas {
        storage,
        offsets,
        weights_digest: compute_version_hash(&base_hashes),
        estimated_encoded_bytes: input.delta_bytes * sample_bytes / (4 * delta.len() as u64),
    })
}

impl StripeSource for TrainedDeltas {
    fn read_stripe(&self, stripe: StripeIndex, output: &mut [f32]) -> Result<(), String> {
        let offset = *self.offsets.get(&stripe).ok_or_else(|| format!("stripe {stripe} was not trained"))?;
        let result = self.storage.read_bytes(offset, bytemuck::cast_slice_mut(output));
        result.map_err(|error| format!("cannot read the delta of stripe {stripe}: {error}"))
    }
}
