//! `moefed receipts` and `moefed actions`: the ledger's permanent records.

use anyhow::Result;
use moefed_client::{Admin, ListedReceipt};
use moefed_protocol::Version;
use serde_json::json;

use crate::admin_options::AdminOptions;
use crate::context::Context;
use crate::describe::{format_action_rows, format_receipts, format_table};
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
        let list_receipts = async |client: Admin| {
            let receipts = client.list_receipts(&self.site, self.from_version, self.to_version).await?;
            let ancestry = client.get_round().await?.get_ancestry();
            anyhow::Ok(Vec::from_iter(receipts.into_iter().map(|receipt| ListedReceipt::new(receipt, &ancestry))))
        };
        let receipts = self.admin.read_with_either_role(context, list_receipts).await?;
        context.print_result(&json!({"receipts": receipts}), || format_receipts(&receipts))?;
        Ok(ExitStatus::Success)
    }
}

impl ActionsCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        let records = self.admin.read_with_either_role(context, async |client| client.list_actions().await).await?;
        context.print_result(&json!({"actions": records}), || {
            format_table(["TIME", "OPERATOR", "ACTION"], format_action_rows(&records))
        })?;
        Ok(ExitStatus::Success)
    }
}
