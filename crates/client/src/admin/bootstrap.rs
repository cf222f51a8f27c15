//! Sends the request that creates a ledger with the one token that empty nodes accept.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::select_ok;
use moefed_protocol::status::ClusterStatus;
use moefed_protocol::{ApiError, ErrorCode, FeatureLevel};

use super::Admin;
use crate::Result;
use crate::connection::{Connection, Request};

impl Admin {
    /// Adds the `operator_token` of `candidate` as one that may be the nodes' bootstrap token. It authenticates only the
    /// request that creates the ledger, in which this client's own token must be an active operator's.
    pub fn with_bootstrap_candidate(mut self, candidate: Self) -> Self {
        self.bootstrap_candidates.extend(candidate.operator);
        self
    }

    /// Returns the connection whose token the nodes accept. It sends no request unless there is a candidate.
    async fn select_bootstrap_connection(&self) -> Result<&Arc<Connection>> {
        let own_connection = self.get_operator()?;
        if self.bootstrap_candidates.is_empty() {
            return Ok(own_connection);
        }
        let (request, mut probes) = (&Request::get("/v1/status".into()), Vec::new());
        for connection in [own_connection].into_iter().chain(&self.bootstrap_candidates) {
            probes.push(Box::pin(async move { connection.send_request(request).await.map(|_| connection) }));
        }
        Ok(select_ok(probes).await?.0)
    }

    pub(super) async fn send_creation_request(&self, request: &Request) -> Result<Bytes> {
        let (own_connection, connection) = (self.get_operator()?, self.select_bootstrap_connection().await?);
        match connection.send_request(request).await {
            // A retry gets these codes if the first attempt has created a ledger in which the candidate is inactive.
            Err(error)
                if !Arc::ptr_eq(connection, own_connection)
                    && matches!(error.get_api_code(), Some(ErrorCode::Unauthenticated | ErrorCode::Forbidden)) =>
            {
                own_connection.send_request(request).await
            }
            result => result,
        }
    }

    /// Fails if a node of an earlier release would ignore the revoked tokens in the request of `operation`.
    pub(super) async fn require_current_nodes(&self, operation: &str) -> Result<()> {
        let connection = self.select_bootstrap_connection().await?;
        let status: ClusterStatus = connection.request_json(Request::get("/v1/status".into())).await?;
        let min_level = Some(FeatureLevel::V5.into());
        let Some(node) = status.nodes.iter().find(|node| node.is_reachable && node.feature_level < min_level) else {
            return Ok(());
        };
        let message = format!("node {} runs a release before 0.4.0: upgrade every node before {operation}", node.name);
        Err(ApiError::new(ErrorCode::Conflict, message).into())
    }
}
