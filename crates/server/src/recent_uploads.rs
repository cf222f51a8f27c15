//! The sites that have recently sent this node a manifest or a chunk. A pending submission of any other is stalled.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const STALL_TIMEOUT: Duration = Duration::from_secs(60);

/// The time of each site's latest request.
#[derive(Default)]
pub(crate) struct RecentUploads(Mutex<BTreeMap<Arc<str>, Instant>>);

impl RecentUploads {
    pub fn record_request(&self, site: &Arc<str>) {
        self.0.lock().insert(site.clone(), Instant::now());
    }

    pub fn list_sites(&self) -> BTreeSet<String> {
        let requests = self.0.lock();
        requests.iter().filter(|(_, time)| time.elapsed() < STALL_TIMEOUT).map(|(site, _)| site.to_string()).collect()
    }
}
