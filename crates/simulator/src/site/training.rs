//! A site's synthetic training: it generates the deltas from the weights that the client has cached.

use std::collections::BTreeMap;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::Path;

use moefed_client::{Site, StripeSource};
use moefed_protocol::round::compute_version_hash;
use moefed_protocol::{Encoding, Hash, StripeIndex, Version};
use parking_lot::Mutex;
use tempfile::SpooledTempFile;

use crate::history::SubmissionKey;
use crate::synthetic::SyntheticGenerator;

/// Larger deltas go to an unlinked file, so that many full-size sites fit one machine's memory.
const MAX_MEMORY_BYTES: usize = 64 << 20;

/// The deltas of one submission. They are complete before the submit call, so that generating them is not site time.
pub(super) struct TrainedDeltas {
    storage: Mutex<SpooledTempFile>,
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
    pub delta_bytes: u64,
    pub encoding: Encoding,
    pub state_directory: &'a Path,
}

pub(super) async fn generate_deltas(site: &Site, input: TrainingInput<'_>) -> anyhow::Result<TrainedDeltas> {
    let TrainingInput { generator, key, .. } = input;
    let mut storage = SpooledTempFile::new_in(MAX_MEMORY_BYTES, input.state_directory);
    storage.set_len(input.delta_bytes)?;
    let mut offsets = BTreeMap::new();
    let mut base_hashes = Vec::new();
    let (mut base, mut shared, mut delta) = (Vec::new(), Vec::new(), Vec::new());
    for stripe in input.stripes.iter().copied() {
        base = site.read_stripe(input.base_version, stripe).await?;
        base_hashes.push(Hash::compute(bytemuck::cast_slice(&base)));
        shared.resize(base.len(), 0.0);
        delta.resize(base.len(), 0.0);
        generator.fill_shared_update(key.round, stripe, &mut shared);
        generator.fill_delta(key.round, key.site, stripe, &base, &shared, &mut delta);
        offsets.insert(stripe, storage.stream_position()?);
        storage.write_all(bytemuck::cast_slice(&delta))?;
    }
    let sample_bytes = moefed_codec::encode_delta(&delta, Some(&base), input.encoding).len() as u64;
    Ok(TrainedDeltas {
        storage: Mutex::new(storage),
        offsets,
        weights_digest: compute_version_hash(&base_hashes),
        estimated_encoded_bytes: input.delta_bytes * sample_bytes / (4 * delta.len() as u64),
    })
}

impl StripeSource for TrainedDeltas {
    fn read_stripe(&self, stripe: StripeIndex, output: &mut [f32]) -> Result<(), String> {
        let offset = *self.offsets.get(&stripe).ok_or_else(|| format!("stripe {stripe} was not trained"))?;
        let mut storage = self.storage.lock();
        let result: io::Result<()> =
            storage.seek(SeekFrom::Start(offset)).and_then(|_| storage.read_exact(bytemuck::cast_slice_mut(output)));
        result.map_err(|error| format!("cannot read the delta of stripe {stripe}: {error}"))
    }
}
