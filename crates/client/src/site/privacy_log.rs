//! The site's permanent log of what it sent and what it withheld. It holds counts, and no identifier of a record.
//!
//! An entry is durable before any of its deltas is sent. Its file is named by its content, so a retry adds no entry.

use std::collections::BTreeMap;
use std::sync::Arc;

use moefed_platform::FileSystem;
use moefed_platform::process::{get_unix_millis, run_blocking};
use moefed_protocol::config::{PrivacyFloors, SiteConfig};
use moefed_protocol::{ExpertIndex, Hash, TokenCounts, Version};
use moefed_record::encode_message;
use serde::{Deserialize, Serialize};

use super::floors::{RecordCount, RecordCounts, Withheld};
use super::state_directory::{Durability, StateDirectory};
use super::{Site, SubmissionInput};
use crate::Result;

const LOG_DIRECTORY: &str = "privacy-log";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PrivacyLogEntry {
    pub unix_ms: u64,
    pub base_version: Version,
    /// `None` if the floors are off, or if the caller gave no record counts.
    pub floors: Option<PrivacyFloors>,
    /// The sent experts. The gate is sent with them, except for what is withheld.
    pub tokens: TokenCounts,
    pub records: BTreeMap<ExpertIndex, RecordCount>,
    pub withheld: Withheld,
}

impl Site {
    /// Applies the floors to `input` if there are `counts`, and logs what remains and what is withheld, which begins as
    /// what the caller has withheld itself. The caller then submits `input`, unless it has no expert left.
    pub async fn screen_submission(
        &self,
        input: &mut SubmissionInput,
        counts: Option<RecordCounts>,
        mut withheld: Withheld,
    ) -> Result<Withheld> {
        if let Some(counts) = &counts {
            self.apply_floors(input, counts, &mut withheld).await?;
        }
        let counts = counts.filter(|_| self.config.privacy != PrivacyFloors::OFF);
        let mut entry = PrivacyLogEntry {
            unix_ms: 0,
            base_version: input.base_version,
            floors: counts.is_some().then_some(self.config.privacy),
            tokens: input.tokens.clone(),
            records: counts.unwrap_or_default().experts,
            withheld: withheld.clone(),
        };
        let name = format!("{LOG_DIRECTORY}/{}-{}.entry", entry.base_version, Hash::compute(&encode_message(&entry)));
        let directory = self.directory.clone();
        entry.unix_ms = get_unix_millis();
        let write_entry = move || {
            if directory.read_record::<PrivacyLogEntry>(&name)?.is_none() {
                directory.create_directory(LOG_DIRECTORY)?;
                directory.write_record(&name, &entry, Durability::Durable)?;
            }
            Ok(withheld)
        };
        run_blocking(write_entry).await
    }
}

/// Returns the log, oldest entry first. It blocks, and works while another process has the site open.
pub fn read_privacy_log(config: &SiteConfig, file_system: Arc<dyn FileSystem>) -> Result<Vec<PrivacyLogEntry>> {
    let directory = StateDirectory::new(file_system, config.state_directory.clone());
    let mut entries: Vec<PrivacyLogEntry> = Vec::new();
    for name in directory.list_directory(LOG_DIRECTORY)?.iter().filter(|name| name.ends_with(".entry")) {
        entries.extend(directory.read_record(&format!("{LOG_DIRECTORY}/{name}"))?);
    }
    entries.sort_by_key(|entry| (entry.unix_ms, entry.base_version));
    Ok(entries)
}
