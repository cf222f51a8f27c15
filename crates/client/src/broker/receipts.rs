//! The agent's copy of a study's recent receipts. The program's own copy is in a directory that nothing else trusts.

use std::sync::Arc;

use moefed_platform::FileSystem;
use moefed_protocol::config::SiteConfig;
use moefed_protocol::{Ancestry, Receipt};

use crate::site::state_directory::{Durability, StateDirectory};
use crate::{ListedReceipt, RETAINED_BASE_COUNT, Result};

const RECEIPTS_FILE: &str = "receipts";

pub struct AgentReceipts(StateDirectory);

/// Methods block.
impl AgentReceipts {
    pub fn new(config: &SiteConfig, file_system: Arc<dyn FileSystem>) -> Self {
        Self(StateDirectory::new(file_system, config.get_agent_study_directory()))
    }

    pub fn append_receipt(&mut self, receipt: Receipt, ancestry: &Ancestry) -> Result<()> {
        let stored: Option<(Vec<Receipt>, Ancestry)> = self.0.read_record(RECEIPTS_FILE)?;
        let mut receipts = stored.map(|(receipts, _)| receipts).unwrap_or_default();
        if receipts.contains(&receipt) {
            return Ok(());
        }
        receipts.push(receipt);
        let recent_receipts = &receipts[receipts.len().saturating_sub(RETAINED_BASE_COUNT)..];
        self.0.write_record(RECEIPTS_FILE, &(recent_receipts, ancestry), Durability::Durable)
    }

    pub(crate) fn list_receipts(&self) -> Result<Vec<ListedReceipt>> {
        let Some((receipts, ancestry)) = self.0.read_record::<(Vec<Receipt>, Ancestry)>(RECEIPTS_FILE)? else {
            return Ok(Vec::new());
        };
        Ok(receipts.into_iter().map(|receipt| ListedReceipt::new(receipt, &ancestry)).collect())
    }
}
