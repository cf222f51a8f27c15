//! `moefed round`.

use anyhow::Result;
use moefed_protocol::Version;
use moefed_protocol::admin::AdminAction;
use moefed_protocol::round::RoundRecord;
use serde_json::json;

use crate::admin_options::AdminOptions;
use crate::context::Context;
use crate::describe::{format_bytes, format_optional, format_short_hash, format_table, format_time};
use crate::exit::ExitStatus;

#[derive(clap::Subcommand)]
pub enum RoundCommand {
    /// Close the open round now and wait for its publication; an empty round is refused
    #[command(after_help = "Example:\n  moefed round close --config admin.toml")]
    Close(AdminOptions),
    /// Stop closing rounds at their deadline; sites can still submit to the open round
    #[command(after_help = "Example:\n  moefed round pause --config admin.toml")]
    Pause(AdminOptions),
    /// Close rounds at their deadline again
    #[command(after_help = "Example:\n  moefed round resume --config admin.toml")]
    Resume(AdminOptions),
    /// Print a round's permanent record: its times and who took part
    #[command(after_help = "Example:\n  moefed round show 5 --config admin.toml")]
    Show {
        #[command(flatten)]
        admin: AdminOptions,
        round: Version,
    },
}

impl RoundCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        match self {
            Self::Close(admin) => {
                let version = admin.connect(context)?.close_round().await?;
                context.print_result(&json!({"version": version}), || format!("Published version {version}."))?;
                Ok(ExitStatus::Success)
            }
            Self::Pause(admin) => admin.execute_action(context, AdminAction::PauseRounds).await,
            Self::Resume(admin) => admin.execute_action(context, AdminAction::ResumeRounds).await,
            Self::Show { admin, round } => {
                let record =
                    admin.read_with_either_role(context, async |client| client.get_round_record(round).await).await?;
                context.print_result(&record, || format_record(&record))?;
                Ok(ExitStatus::Success)
            }
        }
    }
}

fn format_record(record: &RoundRecord) -> String {
    let rows = record.contributions.iter().map(|contribution| {
        [
            contribution.site.clone(),
            contribution.base_version.to_string(),
            contribution.tokens.0.len().to_string(),
            contribution.tokens.get_total().to_string(),
            format_bytes(contribution.encoded_bytes),
            format_time(contribution.committed_at_ms),
            format_short_hash(contribution.package_hash),
        ]
    });
    let body = match record.reverted_to {
        Some(version) => format!("It republished the weights of version {version}."),
        None => format_table(["SITE", "BASE", "EXPERTS", "TOKENS", "UPLOAD", "ACKNOWLEDGED", "PACKAGE"], rows),
    };
    let [opened, closed, published] = [Some(record.opened_at_ms), record.closed_at_ms, record.published_at_ms]
        .map(|time_ms| format_optional(time_ms.map(format_time)));
    let package = record.package_hash.map_or(String::new(), |hash| format!("\nPackage {hash}"));
    format!("Round {}: opened {opened}, closed {closed}, published {published}{package}\n\n{body}", record.round)
}
