//! `moefed site failure`.

use std::sync::Arc;

use anyhow::Result;
use moefed_client::load_site_config;
use moefed_package::{FailureLogs, escape_text};
use moefed_platform::OsFileSystem;
use serde_json::json;

use super::SiteConfigOption;
use crate::context::Context;
use crate::describe::format_time;
use crate::exit::{ExitStatus, create_error};

/// Show the output of the last run that failed on this hospital's patients, or release it; needs no network
///
/// That output may contain patients' records, so the agent reports only the state `failed` until you release it.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  moefed site failure --config site.toml\n  moefed site failure --share ID --config site.toml"
)]
pub struct FailureCommand {
    #[command(flatten)]
    site: SiteConfigOption,
    /// Let the agent send the text with this id, and no later one, to the study's operators
    #[arg(long = "share", value_name = "ID")]
    shared_id: Option<String>,
}

impl FailureCommand {
    pub fn run(self, context: &Context) -> Result<ExitStatus> {
        let logs = FailureLogs::new(&load_site_config(&self.site.config)?, Arc::new(OsFileSystem));
        let log = logs.read_last_failure()?;
        let log = log.ok_or_else(|| create_error(ExitStatus::Failure, "the agent has recorded no failure"))?;
        let id = log.compute_id();
        if let Some(shared_id) = &self.shared_id {
            if *shared_id != id {
                let message = format!("the last failure does not have the id {shared_id}: read it without --share");
                return Err(create_error(ExitStatus::Refused, message));
            }
            logs.release_log(&log)?;
        }
        let is_released = logs.list_releases()?.iter().any(|release| release.compute_id() == id);
        context.print_result(&json!({"id": id, "failure": log, "is_released": is_released}), || {
            let note = match is_released {
                true => "It is released: the agent sends it while the package has the state failed.".into(),
                false => format!(
                    "It has not left this site. If it holds no patient's data: moefed site failure --share {id}"
                ),
            };
            let (text, time) = (escape_text(log.text.as_str().as_bytes()), format_time(log.time_ms));
            format!("{text}\nThis is the output of package {} at {time}.\n{note}", log.package_hash)
        })?;
        Ok(ExitStatus::Success)
    }
}
