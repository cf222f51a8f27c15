//! `moefed account invite`.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use moefed_provision::Deployment;
use moefed_provision::site_list::read_site_names;
use serde_json::json;

use crate::admin_options::AdminOptions;
use crate::context::Context;
use crate::describe::format_list;
use crate::exit::ExitStatus;

const MAX_VALIDITY: Duration = Duration::from_secs(365 * 86_400);

/// Print a single-use code for each site, as CSV; repeating it prints the unused codes again and renews expired ones
#[derive(clap::Args)]
#[command(after_help = "Examples:
  moefed account invite st-marys --config admin.toml
  moefed account invite --from-csv sites.csv --config admin.toml > codes.csv")]
pub struct InviteCommand {
    #[command(flatten)]
    admin: AdminOptions,
    #[arg(required_unless_present = "from_csv")]
    names: Vec<String>,
    /// A list with a column called "site" or "name"
    #[arg(long, value_name = "FILE")]
    from_csv: Option<PathBuf>,
    /// How long a new code is valid
    #[arg(long, value_name = "DURATION", default_value = "14days", value_parser = parse_validity)]
    valid_for: Duration,
    /// Invalidate the named sites' current tokens or codes, and reinstate revoked sites
    #[arg(long, conflicts_with = "from_csv")]
    replace: bool,
}

fn parse_validity(text: &str) -> Result<Duration, String> {
    let validity = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    (!validity.is_zero() && validity <= MAX_VALIDITY).then_some(validity).ok_or("expected 1ms to 365days".into())
}

impl InviteCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        let mut names = BTreeSet::from_iter(self.names);
        names.extend(self.from_csv.as_deref().map(read_site_names).transpose()?.unwrap_or_default());
        let client = self.admin.connect_for_change(context)?;
        let mut deployment = Deployment::open_beside(&self.admin.config)?.lock()?;
        let (mut invitations, mut lines) = (Vec::new(), vec!["site,expires,code".to_owned()]);
        for (code, expires_at_ms) in deployment.invite_sites(&client, &names, self.valid_for, self.replace).await? {
            names.remove(&code.site);
            let expiry = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(expires_at_ms));
            lines.push(format!("{},{expiry},{code}", code.site));
            invitations.push(json!({"site": code.site, "expires_at_ms": expires_at_ms, "code": code.to_string()}));
        }
        if !names.is_empty() {
            eprintln!(
                "No code for sites that have a token, are revoked or were invited from another directory (see \
                 --replace): {}",
                format_list(&names)
            );
        }
        context.print_result(&json!({"invitations": invitations, "skipped_sites": names}), || lines.join("\n"))?;
        Ok(ExitStatus::Success)
    }
}
