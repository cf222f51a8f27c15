//! Each site's latest upload, as far as this node has served it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use moefed_ledger::{Ledger, SubmissionLookup};
use moefed_platform::process::get_unix_millis;
use moefed_protocol::{SubmissionId, Version};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// A pending submission without a request for this long is shown as stalled.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_secs(60);
/// Uploads are reported from this long before the deadline on.
const REPORT_LEAD_MS: u64 = 2000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct UploadReport {
    pub site: Arc<str>,
    pub id: SubmissionId,
    pub base_version: Version,
    /// The delay clock's healthy reading at the first request.
    pub first_reading: Duration,
    /// By how much the site expects to miss the deadline without any delay of the cluster.
    pub lateness: Duration,
    /// Whether the site has repeated a request in this round. It is `None` if the site does not say.
    #[serde(default)]
    pub has_failed_over: Option<bool>,
    /// The time since the latest request.
    pub idle_duration: Duration,
}

impl UploadReport {
    /// Returns whether a commit would be accepted into the open round. The begin may still be on its way to the ledger.
    pub(super) fn is_undecided(&self, ledger: &Ledger) -> bool {
        ledger.get_open_round().get_previous() == Some(self.base_version)
            && matches!(
                ledger.look_up_submission(&self.site, self.id, self.base_version),
                SubmissionLookup::Pending | SubmissionLookup::Unknown
            )
    }
}

pub(crate) struct UploadTracker {
    /// With the time of the latest request.
    uploads: Mutex<BTreeMap<Arc<str>, (UploadReport, Instant)>>,
    started_at: Instant,
}

impl Default for UploadTracker {
    fn default() -> Self {
        Self { uploads: Mutex::default(), started_at: Instant::now() }
    }
}

impl UploadTracker {
    pub fn record_request(&self, upload: UploadReport) {
        let (mut uploads, now) = (self.uploads.lock(), Instant::now());
        match uploads.get_mut(&upload.site).filter(|(known, _)| known.id == upload.id) {
            Some((known, time)) => {
                (known.lateness, *time) = (known.lateness.max(upload.lateness), now);
                known.has_failed_over = known.has_failed_over.max(upload.has_failed_over);
            }
            None => drop(uploads.insert(upload.site.clone(), (upload, now))),
        }
    }

    /// Returns `None` while an earlier process may have served a request within `STALL_TIMEOUT`.
    pub fn list_sites(&self) -> Option<BTreeSet<String>> {
        let uploads = self.uploads.lock();
        let recent_uploads = uploads.iter().filter(|(_, (_, time))| time.elapsed() < STALL_TIMEOUT);
        (self.started_at.elapsed() >= STALL_TIMEOUT).then(|| recent_uploads.map(|(site, _)| site.to_string()).collect())
    }

    pub(super) fn list_undecided(&self, ledger: &Ledger) -> Vec<UploadReport> {
        if ledger.get_remaining_ms(get_unix_millis()).is_none_or(|remaining_ms| remaining_ms > REPORT_LEAD_MS) {
            return Vec::new();
        }
        let uploads = self.uploads.lock();
        let undecided = uploads.values().filter(|(upload, _)| upload.is_undecided(ledger));
        undecided.map(|(upload, time)| UploadReport { idle_duration: time.elapsed(), ..upload.clone() }).collect()
    }
}
