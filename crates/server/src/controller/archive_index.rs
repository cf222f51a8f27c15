//! Brings the ledger the archive records that it asks for after its rise to feature level 4.

use std::sync::Arc;
use std::time::Duration;

use moefed_consensus::ConsensusError;
use moefed_ledger::Operation;
use moefed_protocol::ApiError;
use tokio::time::sleep;

use super::Controller;
use crate::replicated_ledger::convert_consensus_error;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const ENTRY_RECORD_COUNT: usize = 1000;
/// One entry's records end with the one that reaches this size.
const ENTRY_BYTES: usize = 1 << 20;

impl Controller {
    pub(super) async fn run_archive_indexing(self: Arc<Self>) {
        loop {
            self.wait_until_leader().await;
            let keys = self
                .context
                .ledger
                .read(|ledger| Vec::from_iter(ledger.iterate_unindexed_keys().take(ENTRY_RECORD_COUNT).cloned()));
            if keys.is_empty() {
                sleep(POLL_INTERVAL).await;
            } else if let Err(error) = self.propose_records(keys).await {
                tracing::debug!(%error, "cannot index the archive records of an earlier feature level");
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    async fn propose_records(&self, keys: Vec<String>) -> Result<(), ApiError> {
        let (ledger, mut records, mut byte_count) = (&self.context.ledger, Vec::new(), 0);
        for key in keys {
            let value = match ledger.read_encoded_record(&key).await {
                Err(ConsensusError::RecordLost(_)) => Default::default(),
                result => result.map_err(convert_consensus_error)?.unwrap_or_default(),
            };
            byte_count += value.len();
            records.push((key, value.into()));
            if byte_count >= ENTRY_BYTES {
                break;
            }
        }
        ledger.propose(Operation::IndexArchiveRecords(records)).await.map(drop)
    }
}
