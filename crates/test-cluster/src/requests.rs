//! Requests to a node's routers: from the simulated network, or single ones without the client's checks and retries.

use axum::Router;
use axum::body::Body;
use bytes::Bytes;
use moefed_platform::simulation::{SimulatedNetwork, SimulatedProcess};
use moefed_protocol::{ApiError, NodeSpec};
use moefed_server::Node;
use serde::de::DeserializeOwned;
use tower_service::Service;

use crate::hosts::HostedNode;

/// Its service is the API's router.
pub type TestNode = HostedNode<Router>;
pub type Reply<T = Bytes> = Result<T, ApiError>;

impl TestNode {
    pub async fn send_request(&self, request: http::Request<Body>) -> http::Response<Body> {
        let Ok(response) = self.process.run(self.service.clone().call(request)).await.expect("the node is running");
        response
    }

    /// `endpoint` is a method and a path. An empty `token` is omitted. Every error must be an [`ApiError`].
    pub async fn call(&self, token: &str, endpoint: &str, body: impl Into<Body>) -> Reply {
        let (head, body) = self.send_request(build_request(token, endpoint, body.into())).await.into_parts();
        let body = axum::body::to_bytes(body, usize::MAX).await.unwrap();
        if head.status.is_success() {
            return Ok(body);
        }
        let error: ApiError = serde_json::from_slice(&body).unwrap_or_else(|_| panic!("{endpoint}: {head:?} {body:?}"));
        assert_eq!(head.status, error.code.get_http_status());
        Err(error)
    }

    pub async fn call_json<T: DeserializeOwned>(&self, token: &str, endpoint: &str, body: impl Into<Body>) -> Reply<T> {
        Ok(serde_json::from_slice(&self.call(token, endpoint, body).await?).unwrap())
    }
}

pub fn build_request(token: &str, endpoint: &str, body: Body) -> http::Request<Body> {
    let (method, path) = endpoint.split_once(' ').unwrap();
    let builder = http::Request::builder().method(method).uri(path);
    let builder = if token.is_empty() { builder } else { builder.header("authorization", format!("Bearer {token}")) };
    builder.body(body).unwrap()
}

/// Serves both routers of `node` at the addresses of `spec` until `process` ends.
pub fn serve_node(network: &SimulatedNetwork, process: &SimulatedProcess, spec: &NodeSpec, node: &Node) {
    for (address, router) in [(&spec.api_address, node.get_api_router()), (&spec.peer_address, node.get_peer_router())]
    {
        network.serve(address, process, move |request| {
            let response = router.clone().call(request.map(Body::from));
            async move {
                let Ok(response) = response.await;
                let (head, body) = response.into_parts();
                http::Response::from_parts(
                    head,
                    axum::body::to_bytes(body, usize::MAX).await.expect("bodies are buffered"),
                )
            }
        });
    }
}
