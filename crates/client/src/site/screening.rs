//! Applies [`crate::privacy`] to a submission without noise.

use moefed_platform::process::{generate_random_u64, run_blocking};
use moefed_protocol::privacy::{PrivacyConfig, PrivacyFloors};

use super::state_directory::Durability;
use super::submitter::Submitter;
use super::{Site, SubmissionInput};
use crate::privacy::{
    Floors, PrivacyLogEntry, RecordCounts, Withheld, apply_floors, check_exact_release, read_protected_routers,
};
use crate::{BudgetRequest, ClientError, LogEntry, Result};

const NOISE_KEY_FILE: &str = "noise-key";

/// What remains of an input under the kit's floors.
#[derive(Clone)]
pub struct ScreenedInput {
    pub input: SubmissionInput,
    pub withheld: Withheld,
    /// It is appended once the deltas are found valid, before any is sent.
    pub(super) log_entry: Option<PrivacyLogEntry>,
}

/// For synthetic deltas, to which no floor applies and which are not logged.
impl From<SubmissionInput> for ScreenedInput {
    fn from(input: SubmissionInput) -> Self {
        Self { input, withheld: Withheld::default(), log_entry: None }
    }
}

impl Site {
    pub fn get_privacy_config(&self) -> &PrivacyConfig {
        &self.config.privacy
    }

    pub async fn get_floors(&self) -> Result<Floors> {
        Ok(Floors::new(self.config.privacy.get_floors(), &*self.get_layout().await?))
    }

    /// Applies a keyed hash to each of `values`. The key comes from the kit's token, which is not in the state directory.
    pub fn compute_keyed_hashes(&self, values: &[u64]) -> Vec<u64> {
        let key = blake3::derive_key("moefed carried records 1", self.config.token.0.as_bytes());
        let hashes = values.iter().map(|value| blake3::keyed_hash(&key, &value.to_le_bytes()));
        hashes.map(|hash| u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))).collect()
    }

    /// Returns the secret from which the site derives an input's noise, so that a repetition has the same noise. It is
    /// random, because the operator knows the kit's token.
    pub async fn load_noise_key(&self) -> Result<[u8; 32]> {
        let (directory, lock) = (self.directory.clone(), self.submitter.privacy_file_lock.clone());
        run_blocking(move || {
            let _file_guard = lock.lock();
            if let Some(key) = directory.read_record(NOISE_KEY_FILE)? {
                return Ok(key);
            }
            let key: [u8; 32] = bytemuck::cast([(); 4].map(|()| generate_random_u64()));
            directory.write_record(NOISE_KEY_FILE, &key, Durability::Durable).map(|()| key)
        })
        .await
    }

    /// Applies the kit's floors to `input`, and adds what they remove to `withheld`, which the caller has withheld
    /// itself. `counts` are required unless the floors are off. The caller submits the result if it has an expert left.
    pub async fn screen_submission(
        &self,
        mut input: SubmissionInput,
        counts: Option<RecordCounts>,
        mut withheld: Withheld,
    ) -> Result<ScreenedInput> {
        let config = &self.config.privacy;
        check_exact_release(config, "deltas without noise")?;
        let floors = config.get_floors();
        if let Some(counts) = &counts {
            let layout = self.get_layout().await?;
            let routers = read_protected_routers(floors, layout.clone(), &input, counts).await?;
            let router_decay = self.load_router_decay(input.base_version, routers).await?;
            apply_floors(floors, layout, &mut input, counts, router_decay, &mut withheld).await?;
        } else if floors != PrivacyFloors::OFF {
            return Err(ClientError::InvalidInput(format!(
                "the kit has privacy floors (min_records = {}), but the submission has no record counts; nothing was \
                 sent. Pass each expert's count as records= or --records, or, for public or synthetic data, set mode = \
                 \"public\" in the kit's [privacy] section",
                floors.min_records
            )));
        }
        let entry = PrivacyLogEntry::new(config, input.base_version, input.tokens.clone(), counts, withheld.clone());
        if input.tokens.0.is_empty() {
            self.append_to_privacy_log(entry.clone()).await?;
        }
        Ok(ScreenedInput { input, withheld, log_entry: Some(entry) })
    }

    pub(super) async fn append_to_privacy_log(&self, entry: impl Into<LogEntry>) -> Result<()> {
        self.submitter.append_to_privacy_log(entry).await
    }
}

impl Submitter {
    pub(super) async fn append_to_privacy_log(&self, entry: impl Into<LogEntry>) -> Result<()> {
        self.budget.execute(BudgetRequest::AppendToLog(Box::new(entry.into()))).await
    }
}
