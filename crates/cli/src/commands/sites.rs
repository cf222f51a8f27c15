//! `moefed sites`.

use anyhow::Result;
use moefed_package::escape_text;

use crate::admin_options::AdminOptions;
use crate::context::Context;
use crate::describe::{format_optional, format_short_hash, format_table, format_variant};
use crate::exit::ExitStatus;

/// List every site's state and last contact, or show why one has failed
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  moefed sites --config admin.toml\n  moefed sites --log st-marys --config admin.toml"
)]
pub struct SitesCommand {
    #[command(flatten)]
    admin: AdminOptions,
    /// Print the output of this site's installation or synthetic run, or the log that its hospital released
    #[arg(long = "log", value_name = "SITE")]
    logged_site: Option<String>,
}

impl SitesCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        if let Some(site) = &self.logged_site {
            let log = self.admin.connect(context)?.fetch_site_log(site).await?;
            context.print_result(&log, || {
                format!("Source: {}\n\n{}", format_variant(log.source), escape_text(log.text.as_str().as_bytes()))
            })?;
            return Ok(ExitStatus::Success);
        }
        let list = self.admin.read_with_either_role(context, async |client| client.list_sites().await).await?;
        context.print_result(&list, || {
            let format_flag = |flag: bool| if flag { "yes" } else { "no" }.to_owned();
            let rows = list.sites.iter().map(|site| {
                [
                    site.name.clone(),
                    site.state.get_name().into(),
                    format_optional(site.last_contact.as_ref()),
                    format_flag(site.has_agent),
                    format_short_hash(site.package_hash),
                    format_flag(site.has_log),
                ]
            });
            format_table(["SITE", "STATE", "LAST_CONTACT", "AGENT", "PACKAGE", "LOG"], rows)
        })?;
        Ok(ExitStatus::Success)
    }
}
