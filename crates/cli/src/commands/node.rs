//! `moefed node`.

use std::path::{Path, PathBuf};

use anyhow::Result;
use moefed_platform::load_config;
use moefed_protocol::config::NodeConfig;

use crate::exit::ExitStatus;

/// Run one node until SIGTERM
#[derive(clap::Args)]
#[command(after_help = "Example:\n  moefed node --config /etc/moefed/node.toml --log-format json")]
pub struct NodeCommand {
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl NodeCommand {
    pub async fn run(self) -> Result<ExitStatus> {
        let mut config: NodeConfig = load_config(&self.config)?;
        config.resolve_paths(self.config.parent().unwrap_or(Path::new("")));
        let api_runtime = super::create_runtime("api")?;
        let result = moefed_server::run_node(config, api_runtime.handle().clone()).await;
        api_runtime.shutdown_background();
        Ok(result.map(|()| ExitStatus::Success)?)
    }
}
