//! Proposes the entries that move the manifests of published rounds to the archive.

use std::sync::Arc;
use std::time::Duration;

use moefed_ledger::Ledger;
use tokio::time::sleep;

use super::Controller;

const ARCHIVAL_INTERVAL: Duration = Duration::from_secs(1);

impl Controller {
    pub(super) async fn run_manifest_archival(self: Arc<Self>) {
        let ledger = &self.context.ledger;
        loop {
            self.wait_until_leader().await;
            let counting = self.count_archived_round().await.ok().flatten();
            let result = match counting.or_else(|| ledger.read(Ledger::plan_manifest_archival)) {
                Some(operation) => ledger.propose(operation).await.ok(),
                None => None,
            };
            if result.is_none() {
                sleep(ARCHIVAL_INTERVAL).await;
            }
        }
    }
}
