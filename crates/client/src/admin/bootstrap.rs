//! Sends the request that creates a ledger with the one token that empty nodes accept.

use bytes::Bytes;
use futures::future::select_ok;
use moefed_protocol::ErrorCode;

use super::Admin;
use crate::Result;
use crate::connection::Request;

impl Admin {
    /// Adds the `operator_token` of `candidate` as one that may be the nodes' bootstrap token. It authenticates only the
    /// request that creates the ledger, in which this client's own token must be an active operator's.
    pub fn with_bootstrap_candidate(mut self, candidate: Self) -> Self {
        self.bootstrap_candidates.extend(candidate.operator);
        self
    }

    pub(super) async fn send_creation_request(&self, request: &Request) -> Result<Bytes> {
        let own_connection = self.get_operator()?;
        if !self.bootstrap_candidates.is_empty() {
            let probe = &Request::get("/v1/status".into());
            let connections = [own_connection].into_iter().chain(&self.bootstrap_candidates);
            let mut probes = Vec::new();
            for connection in connections {
                probes.push(Box::pin(async move { connection.send_request(probe).await.map(|_| connection) }));
            }
            let connection = select_ok(probes).await?.0;
            match connection.send_request(request).await {
                // A retry gets these codes if the first attempt has created a ledger in which the candidate is inactive.
                Err(error)
                    if matches!(error.get_api_code(), Some(ErrorCode::Unauthenticated | ErrorCode::Forbidden)) => {}
                result => return result,
            }
        }
        own_connection.send_request(request).await
    }
}
