//! `moefed site agent`: the one service of a site.

use anyhow::Result;
use moefed_agent::{AgentOptions, run_agent};

use super::SiteOptions;
use crate::context::Context;
use crate::exit::{ExitStatus, create_error};
use crate::shutdown::run_until_signal;

/// Run the approved package of each study in a sandbox, until SIGTERM or Ctrl-C
///
/// The kit's [agent.datasets] section maps the names of data sets to paths. `moefed site approve` approves a package.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  moefed site agent --config site.toml")]
pub struct AgentCommand {
    #[command(flatten)]
    site: SiteOptions,
    /// For `moefed run`: print the program's output, and end with the program instead of restarting it
    #[arg(long = "local-run", hide = true)]
    pub is_local_run: bool,
}

impl AgentCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        if context.timeout.is_some() {
            return Err(create_error(ExitStatus::BadInput, "--timeout does not apply to this command"));
        }
        // A task that only vanished could leave a program running without its checks.
        moefed_platform::process::enable_exit_on_panic();
        let options = AgentOptions { link_shape: self.site.get_link_shape(), is_local_run: self.is_local_run };
        run_until_signal(run_agent(&self.site.site.config, options)).await?;
        Ok(ExitStatus::Success)
    }
}
