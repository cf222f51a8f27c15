//! `moefed receipts` and `moefed actions`: the ledger's permanent records.

use anyhow::Result;
use moefed_protocol::{Receipt, Version};
use serde_json::json;

use crate::admin_options::AdminOptions;
use crate::context::Context;
use crate::describe::{describe_action, format_optional, format_table, format_time, format_variant};
use crate::exit::ExitStatus;

/// List the verdicts on a site's submissions
#[derive(clap::Args)]
#[command(after_help = "Example:\n  moefed receipts st-marys --from-version 10 --config admin.toml")]
pub struct ReceiptsCommand {
    #[command(flatten)]
    admin: AdminOptions,
    site: String,
    /// The lowest base version to list
    #[arg(long)]
    from_version: Option<Version>,
    /// The highest base version to list
    #[arg(long)]
    to_version: Option<Version>,
}

/// List what operators have done, and when
#[derive(clap::Args)]
#[command(after_help = "Example:\n  moefed actions --config admin.toml")]
pub struct ActionsCommand {
    #[command(flatten)]
    admin: AdminOptions,
}

impl ReceiptsCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        let receipts =
            self.admin.connect(context)?.list_receipts(&self.site, self.from_version, self.to_version).await?;
        context.print_result(&json!({"receipts": receipts}), || {
            format_table(["BASE", "VERDICT", "ROUND", "REASON", "SUBMISSION"], receipts.iter().map(format_receipt))
        })?;
        Ok(ExitStatus::Success)
    }
}

fn format_receipt(receipt: &Receipt) -> [String; 5] {
    [
        receipt.base_version.to_string(),
        format_variant(receipt.status),
        format_optional(receipt.round),
        format_variant(receipt.reason),
        receipt.submission_id.to_string(),
    ]
}

impl ActionsCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        let records = self.admin.connect(context)?.list_actions().await?;
        context.print_result(&json!({"actions": records}), || {
            let rows = records
                .iter()
                .map(|record| [format_time(record.time_ms), record.operator.clone(), describe_action(&record.action)]);
            format_table(["TIME", "OPERATOR", "ACTION"], rows)
        })?;
        Ok(ExitStatus::Success)
    }
}
