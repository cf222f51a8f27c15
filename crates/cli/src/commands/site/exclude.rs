//! `moefed site exclude`.

use std::sync::Arc;

use anyhow::Result;
use moefed_client::{exclude_patients, load_site_config, read_budget_summary};
use moefed_platform::OsFileSystem;
use moefed_protocol::privacy::PrivacyMode;
use serde_json::json;

use super::SiteConfigOption;
use crate::context::Context;
use crate::exit::{ExitStatus, create_error};

/// Leave patients out of every later private step, evaluation and statistic, in all studies; needs no network
#[derive(clap::Args)]
#[command(after_help = "Example:\n  moefed site exclude - --config site.toml < withdrawn.txt")]
pub struct ExcludeCommand {
    /// An identifier as the training code has it. "-" reads one from each line of standard input, which keeps them out
    /// of the shell's history
    #[arg(value_name = "PATIENT", required = true)]
    patients: Vec<String>,
    #[command(flatten)]
    site: SiteConfigOption,
}

impl ExcludeCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        let (config, mut patients) = (load_site_config(&self.site.config)?, self.patients);
        if patients.iter().any(|patient| patient == "-") {
            let input = std::io::read_to_string(std::io::stdin())?;
            patients.retain(|patient| patient != "-");
            patients.extend(input.trim_start_matches('\u{feff}').lines().map(String::from));
        }
        patients.retain(|patient| !patient.is_empty());
        if patients.is_empty() {
            return Err(create_error(ExitStatus::BadInput, "no identifier was given"));
        }
        let identifiers = patients.into_iter().map(String::into_bytes).collect();
        let were_charged = exclude_patients(&config, Arc::new(OsFileSystem), identifiers).await?;
        let total_count = read_budget_summary(&config, Arc::new(OsFileSystem))?.excluded_patient_count;
        let (count, unknown_count) = (were_charged.len(), were_charged.iter().filter(|is_listed| !**is_listed).count());
        let result =
            json!({"excluded_count": count, "unknown_count": unknown_count, "total_excluded_count": total_count});
        context.print_result(&result, || {
            let mut text = format!("Excluded from the next charge on: {count}. In all: {total_count}.");
            if unknown_count > 0 {
                text += &format!("\nNot in any earlier charge: {unknown_count}. Check the spelling: 007 is not 7.");
            }
            text
        })?;
        let mode = config.privacy.get_mode();
        if mode != PrivacyMode::Differential {
            tracing::warn!(
                "the kit's mode \"{mode}\" also allows training that names no patient, which no exclusion affects: \
                 remove the patients' records from its data"
            );
        }
        Ok(ExitStatus::Success)
    }
}
