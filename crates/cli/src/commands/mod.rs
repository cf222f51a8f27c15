//! The subcommands, one module for each group.

mod completions;

use crate::context::Context;
use crate::exit::ExitStatus;

#[derive(clap::Subcommand)]
pub enum Command {
    Completions(completions::CompletionsCommand),
}

impl Command {
    pub async fn run(self, _context: &Context) -> anyhow::Result<ExitStatus> {
        match self {
            Self::Completions(command) => command.run(),
        }
    }

    pub fn get_default_log_filter(&self) -> &'static str {
        "warn"
    }
}
