//! The `training_config` that this site was given with each recent version. Its manifests declare that.

use std::collections::BTreeMap;

use moefed_protocol::api::RoundInfo;
use moefed_protocol::limits::MAX_STALENESS;
use moefed_protocol::{Hash, Version};
use parking_lot::Mutex;

use super::state_directory::{Durability, StateDirectory};
use crate::Result;

const TRAINING_CONFIGS_FILE: &str = "training-configs";

pub(super) struct TrainingConfigs {
    directory: StateDirectory,
    /// `None` for a version that came with different configurations, of which the site may have used any.
    hashes: Mutex<BTreeMap<Version, Option<Hash>>>,
}

impl TrainingConfigs {
    /// Reads the state directory, and so blocks.
    pub fn open(directory: StateDirectory) -> Result<Self> {
        Ok(Self { hashes: Mutex::new(directory.read_record(TRAINING_CONFIGS_FILE)?.unwrap_or_default()), directory })
    }

    pub fn find_hash(&self, version: Version) -> Option<Hash> {
        *self.hashes.lock().get(&version)?
    }

    /// Takes a round that the caller is about to get. A full disk does not fail the call, which needs no declaration.
    pub async fn record_round(&self, round: &RoundInfo) {
        let changed_hashes = {
            let mut hashes = self.hashes.lock();
            let previous_hash = hashes.get(&round.version).copied();
            let hash = round.training_config_hash.filter(|hash| previous_hash.is_none_or(|other| other == Some(*hash)));
            hashes.insert(round.version, hash);
            hashes.retain(|version, _| version.0 + MAX_STALENESS >= round.version.0);
            (previous_hash != Some(hash)).then(|| hashes.clone())
        };
        if let Some(hashes) = changed_hashes
            && let Err(error) =
                self.directory.write_record_async(TRAINING_CONFIGS_FILE, hashes, Durability::Recomputable).await
        {
            tracing::warn!(%error, "cannot save the hash of training_config");
        }
    }
}
