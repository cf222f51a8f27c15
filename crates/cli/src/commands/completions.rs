//! `moefed completions`.

use clap::CommandFactory;

use crate::context::print_line;
use crate::exit::ExitStatus;

/// Print a completion script for a shell
#[derive(clap::Args)]
#[command(after_help = "Example:\n  source <(moefed completions bash)")]
pub struct CompletionsCommand {
    shell: clap_complete::Shell,
}

impl CompletionsCommand {
    pub fn run(self) -> anyhow::Result<ExitStatus> {
        let mut script = Vec::new();
        clap_complete::generate(self.shell, &mut crate::Arguments::command(), "moefed", &mut script);
        print_line(String::from_utf8(script)?.trim_end())?;
        Ok(ExitStatus::Success)
    }
}
