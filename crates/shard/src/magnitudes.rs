//! The largest delta of each submission, by which operators find a site that trains unlike the others.
//!
//! Validation computes the value anyway. It is kept in memory only, so it is a lower bound once every replica of a
//! stripe has restarted. No result of a round depends on it.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use moefed_ledger::Ledger;
use moefed_protocol::{NodeId, SubmissionId, Version};
use parking_lot::Mutex;

use crate::Shard;
use crate::peer_api::REPORT_MAGNITUDES;

const REPORT_TIMEOUT: Duration = Duration::from_millis(700);

type MagnitudeTable = BTreeMap<SubmissionId, f32>;

#[derive(Default)]
pub(crate) struct Magnitudes(Mutex<MagnitudeTable>);

fn raise_magnitude(table: &mut MagnitudeTable, submission: SubmissionId, magnitude: f32) {
    let largest = table.entry(submission).or_default();
    *largest = largest.max(magnitude);
}

impl Magnitudes {
    pub fn record_chunk(&self, submission: SubmissionId, magnitude: f32) {
        raise_magnitude(&mut self.0.lock(), submission, magnitude);
    }

    pub fn remove_released(&self, ledger: &Ledger) {
        self.0.lock().retain(|submission, _| ledger.get_submission(submission).is_some());
    }

    pub fn select_round(&self, ledger: &Ledger, round: Version) -> MagnitudeTable {
        let table = self.0.lock();
        let submissions = ledger.get_round(round).into_iter().flat_map(|round| &round.submissions);
        submissions.filter_map(|submission| Some((*submission, *table.get(submission)?))).collect()
    }
}

impl Shard {
    /// Returns the largest absolute delta of each submission of `round`, as far as the nodes that answer know it.
    pub async fn collect_magnitudes(&self, round: Version) -> BTreeMap<SubmissionId, f32> {
        let nodes: Vec<NodeId> = self.ledger.read(|ledger| ledger.iterate_nodes().map(|node| node.spec.id).collect());
        let request_report = |node| {
            tokio::time::timeout(REPORT_TIMEOUT, self.call_replica::<MagnitudeTable>(node, REPORT_MAGNITUDES, &round))
        };
        let mut table = MagnitudeTable::new();
        for report in join_all(nodes.into_iter().map(request_report)).await {
            let Ok(Ok(report)) = report else { continue };
            report.into_iter().for_each(|(submission, magnitude)| raise_magnitude(&mut table, submission, magnitude));
        }
        table
    }
}
