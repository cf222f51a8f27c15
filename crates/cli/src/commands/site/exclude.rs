//! `moefed site exclude`.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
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

/// A record that root has replaced would be unreadable for the site's own user.
fn check_owner(state_directory: &Path) -> Result<()> {
    match state_directory.metadata().map(|metadata| metadata.uid()) {
        Ok(owner_id) if owner_id != rustix::process::geteuid().as_raw() => Err(create_error(
            ExitStatus::BadInput,
            format!(
                "state_directory {} belongs to user {owner_id}; run the command as that user",
                state_directory.display()
            ),
        )),
        _ => Ok(()),
    }
}

impl ExcludeCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        let (config, mut patients) = (load_site_config(&self.site.config)?, self.patients);
        if patients.iter().any(|patient| patient == "-") {
            let input = std::io::read_to_string(std::io::stdin()).ok().filter(|input| !input.contains('\0'));
            let input =
                input.ok_or_else(|| create_error(ExitStatus::BadInput, "standard input is not text in UTF-8"))?;
            patients.retain(|patient| patient != "-");
            patients.extend(input.trim_start_matches('\u{feff}').lines().map(String::from));
        }
        patients.retain(|patient| !patient.trim().is_empty());
        if patients.is_empty() {
            return Err(create_error(ExitStatus::BadInput, "no identifier was given"));
        }
        check_owner(&config.state_directory)?;
        // Blanks around an identifier are usually a mistake, but may be a part of it.
        let identifiers = patients.iter().flat_map(|patient| [patient, patient.trim()]).map(Vec::from).collect();
        let were_charged = exclude_patients(&config, Arc::new(OsFileSystem), identifiers).await?;
        let were_charged = Vec::from_iter(were_charged.chunks(2).map(|forms| forms.contains(&true)));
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
