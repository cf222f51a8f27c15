//! The options that every command accepts, and the output that they control.

use std::io::{self, Write};
use std::time::Duration;

use serde::Serialize;

use crate::admin_options::AccountCopier;
use crate::logging::LogFormat;

#[derive(clap::Args, Clone)]
#[command(next_help_heading = "Global options")]
pub struct Context {
    /// Print the result, or the error, as one JSON object
    #[arg(long, global = true)]
    pub json: bool,
    /// How long to retry while the cluster is unavailable, such as 500ms, 22.5s or 15m
    #[arg(long, global = true, value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub timeout: Option<Duration>,
    /// The study that an operator's or a site's command concerns, in place of its configuration's
    #[arg(long, global = true, value_name = "NAME", env = moefed_client::STUDY_VARIABLE)]
    pub study: Option<String>,
    /// The format of the log on standard error; MOEFED_LOG sets its level
    #[arg(long, global = true, value_enum, default_value_t, env = "MOEFED_LOG_FORMAT")]
    pub log_format: LogFormat,
    #[arg(skip)]
    pub account_copier: AccountCopier,
}

impl Context {
    /// Prints `value` with `--json`, and the result of `format_text` otherwise.
    pub fn print_result(&self, value: &impl Serialize, format_text: impl FnOnce() -> String) -> anyhow::Result<()> {
        let text = if self.json { serde_json::to_string(value)? } else { format_text() };
        Ok(print_line(text.trim_end())?)
    }
}

/// Writes one line to standard output. A reader that has closed the pipe, such as `head`, is not an error.
pub fn print_line(text: &str) -> io::Result<()> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result,
    }
}
