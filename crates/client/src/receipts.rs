//! Reads a site's receipts from the cluster, page by page, and says which of them the current model contains.

use std::sync::Arc;

use moefed_protocol::admin::ReceiptPage;
use moefed_protocol::submission::iterate_distinct_receipts;
use moefed_protocol::timeline::is_in_model;
use moefed_protocol::{Ancestry, Receipt, Version};
use serde::Serialize;

use crate::Result;
use crate::connection::{Connection, Request, build_path};

/// A receipt, which never changes, with what a restore or another study can change.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ListedReceipt {
    #[serde(flatten)]
    pub receipt: Receipt,
    /// See [`is_in_model`].
    pub is_in_model: bool,
}

impl ListedReceipt {
    pub fn new(receipt: Receipt, ancestry: &Ancestry) -> Self {
        Self { is_in_model: is_in_model(&receipt, ancestry), receipt }
    }
}

/// Returns the receipts whose base versions lie in the inclusive range, by base version.
pub(crate) async fn fetch_receipt_pages(
    connection: &Arc<Connection>,
    path: &str,
    from_version: Option<Version>,
    mut to_version: Option<Version>,
) -> Result<Vec<Receipt>> {
    let mut pages = Vec::new();
    loop {
        let parameters = [
            Some(format!("paged=true&from_version={}", from_version.unwrap_or_default())),
            to_version.map(|version| format!("to_version={version}")),
        ];
        let page: ReceiptPage = connection.request_json(Request::get(build_path(path, parameters))).await?;
        pages.push(page.receipts);
        to_version = page.next_to_version;
        if to_version.is_none() {
            return Ok(iterate_distinct_receipts(pages.into_iter().rev().flatten()).collect());
        }
    }
}
