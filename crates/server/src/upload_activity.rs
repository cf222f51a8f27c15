//! Which uploads this node is receiving. The leader ends the lease of a submission that no node receives.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use moefed_platform::Lane;
use moefed_protocol::SubmissionId;
use moefed_rpc::Method;
use parking_lot::Mutex;
use tokio::time::Instant;

/// Returns the idle duration of those of the submissions that the node has received within [`LEASE_DURATION`].
pub(crate) const LIST_ACTIVE_UPLOADS: Method<Vec<SubmissionId>, Vec<(SubmissionId, Duration)>> =
    Method::new("node/list-active-uploads", Lane::Control);
pub(crate) const LEASE_DURATION: Duration = Duration::from_secs(10);

struct Upload {
    active_at: Instant,
    /// Each chunk request in progress holds a clone.
    request_token: Arc<()>,
    /// The latest finished request failed for lack of disk space, so further ones do not count as activity.
    is_refused: bool,
}

impl Upload {
    fn has_request(&self) -> bool {
        Arc::strong_count(&self.request_token) > 1
    }

    fn get_idle_duration(&self) -> Duration {
        if self.has_request() && !self.is_refused { Duration::ZERO } else { self.active_at.elapsed() }
    }
}

#[derive(Default)]
pub(crate) struct UploadActivity(Mutex<BTreeMap<SubmissionId, Upload>>);

impl UploadActivity {
    /// The request is in progress until the result is dropped.
    pub fn record_request(&self, id: SubmissionId) -> Arc<()> {
        let create_upload = || Upload { active_at: Instant::now(), request_token: Arc::default(), is_refused: false };
        self.0.lock().entry(id).or_insert_with(create_upload).request_token.clone()
    }

    pub fn record_result(&self, id: SubmissionId, is_refused: bool) {
        if let Some(upload) = self.0.lock().get_mut(&id) {
            upload.active_at = if is_refused { upload.active_at } else { Instant::now() };
            upload.is_refused = is_refused;
        }
    }

    pub fn retain_uploads(&self, is_pending: impl Fn(&SubmissionId) -> bool) {
        self.0.lock().retain(|id, _| is_pending(id));
    }

    pub fn list_active_uploads(&self, ids: &[SubmissionId]) -> Vec<(SubmissionId, Duration)> {
        let uploads = self.0.lock();
        let durations = ids.iter().filter_map(|id| Some((*id, uploads.get(id)?.get_idle_duration())));
        durations.filter(|(_, idle_duration)| *idle_duration < LEASE_DURATION).collect()
    }
}
