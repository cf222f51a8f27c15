//! The requests on connections beyond the listener's limit. Sites are refused there, and operators are served.

use std::time::Duration;

use http::request::Parts;
use moefed_https_server::ConnectionInfo;
use moefed_protocol::admin::Role;
use moefed_protocol::{ApiError, ErrorCode};
use parking_lot::Mutex;
use tokio::time::Instant;

/// How long the status reports the limit after the last request beyond it.
const REPORT_DURATION: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(crate) struct ConnectionLimit {
    last_excess: Mutex<Option<(usize, Instant)>>,
}

pub(crate) fn describe_exceeded_limit(node_name: &str, limit: usize) -> String {
    format!("{node_name} has reached its limit of {limit} connections: raise its limit on open files, or add nodes.")
}

impl ConnectionLimit {
    pub fn admit_request(&self, parts: &Parts, role: Role) -> Result<(), ApiError> {
        if let Some(limit) = parts.extensions.get::<ConnectionInfo>().and_then(|info| info.exceeded_limit) {
            *self.last_excess.lock() = Some((limit, Instant::now()));
            if role == Role::Site {
                return Err(ApiError::new(ErrorCode::Overloaded, describe_exceeded_limit("the node", limit)));
            }
        }
        Ok(())
    }

    /// Returns the limit if it was exceeded recently.
    pub fn get_exceeded_limit(&self) -> Option<usize> {
        self.last_excess
            .lock()
            .filter(|(_, exceeded_at)| exceeded_at.elapsed() < REPORT_DURATION)
            .map(|(limit, _)| limit)
    }
}
