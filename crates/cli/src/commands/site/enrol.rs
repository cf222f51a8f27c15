//! `moefed site enrol`.

use std::path::PathBuf;

use anyhow::Result;
use moefed_provision::InvitationCode;
use serde_json::json;

use super::{SiteConfigOption, create_client_options};
use crate::context::Context;
use crate::exit::ExitStatus;

/// Create this site's token and write its kit, with the operator's invitation code; safe to repeat
#[derive(clap::Args)]
#[command(after_help = "Example:\n  moefed site enrol moefed1_... --config site.toml")]
pub struct EnrolCommand {
    #[command(flatten)]
    site: SiteConfigOption,
    /// The code, or - to read it from standard input
    code: String,
    /// Also trust this authority, such as that of a proxy that inspects TLS
    #[arg(long, value_name = "FILE")]
    ca_file: Option<PathBuf>,
}

impl EnrolCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        let text = if self.code == "-" { std::io::read_to_string(std::io::stdin())? } else { self.code };
        let path = &self.site.config;
        let mut code: InvitationCode = text.parse()?;
        self.ca_file.iter().try_for_each(|path| code.add_authorities(path))?;
        let kit = code.enrol_site(path, create_client_options(context)).await?;
        let (site, cluster_id, mode) = (&kit.site, &kit.cluster_id, kit.privacy.get_mode());
        context.print_result(&json!({"site": site, "cluster_id": cluster_id, "file": path, "privacy_mode": mode}), || {
            let addresses = kit.connection.addresses.join(", ");
            format!(
                "{site} is enrolled in cluster {cluster_id} at {addresses}.\nIts kit is {}, in the privacy mode {mode}.",
                path.display()
            )
        })?;
        Ok(ExitStatus::Success)
    }
}
