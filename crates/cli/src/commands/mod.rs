//! The subcommands, one module for each group.

mod completions;

use crate::context::Context;
use crate::exit::ExitStatus;

#[derive(clap::Subcommand)]
pub enum Command {
    Completions(completions::CompletionsCommand),
}

impl Command {
    pub fn run(self, _context: &Context) -> anyhow::Result<ExitStatus> {
        match self {
            Self::Completions(command) => command.run(),
        }
    }

    pub fn get_default_log_filter(&self) -> &'static str {
        "warn"
    }
}

#[allow(dead_code)]
fn block_on(command: impl Future<Output = anyhow::Result<ExitStatus>>) -> anyhow::Result<ExitStatus> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(command);
    runtime.shutdown_background();
    result
}
