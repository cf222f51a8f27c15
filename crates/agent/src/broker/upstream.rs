//! Sends a program's request with the site's token, and only to the kit's addresses and the cluster's nodes.

use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::{HeaderValue, Request, Response};
use moefed_client::PackageClient;
use moefed_platform::{Lane, MaxConnectionCount, TransferProgress, TransportError};
use moefed_protocol::TimelineId;
use moefed_protocol::study::STUDY_ID_HEADER;

use super::ProgramRequest;
use super::routes::FORWARDED_HEADERS;
use crate::Kit;
use crate::study::Study;

/// Above what a client asks for on any link.
const MAX_CONNECTIONS_PER_NODE: usize = 64;

pub(super) struct Upstream {
    kit: Arc<Kit>,
    client: PackageClient,
    authorization: HeaderValue,
    /// That of the approved study. No write reaches a later one with the same name.
    root_id: TimelineId,
}

impl Upstream {
    pub fn new(study: &Study, root_id: TimelineId) -> Result<Self> {
        let authorization = HeaderValue::try_from(format!("Bearer {}", study.config.token.0.trim()));
        let mut authorization = authorization.context("the token contains a control character")?;
        authorization.set_sensitive(true);
        Ok(Self { kit: study.kit.clone(), client: study.client.clone(), authorization, root_id })
    }

    async fn check_address(&self, address: &str) -> Result<(), TransportError> {
        Err(TransportError::Connect(match self.kit.nodes.check_address(address, &self.client).await {
            Ok(true) => return Ok(()),
            Ok(false) => format!("the site's agent knows no node at {address}"),
            Err(error) => format!("the site's agent cannot list the nodes: {error:#}"),
        }))
    }

    pub async fn send_request(
        &self,
        request: &ProgramRequest,
        progress: TransferProgress,
    ) -> Result<Response<Bytes>, TransportError> {
        let ProgramRequest { head, uri, body, .. } = request;
        let address = uri.authority().map_or("", |authority| authority.as_str());
        self.check_address(address).await?;
        let path = uri.path_and_query().map_or("", |path| path.as_str());
        let mut builder = Request::builder()
            .method(head.method.as_str())
            .uri(format!("https://{address}{path}"))
            .header(AUTHORIZATION, self.authorization.clone())
            .extension(head.lane)
            .extension(MaxConnectionCount(head.max_connection_count.min(MAX_CONNECTIONS_PER_NODE)))
            .extension(progress);
        for name in FORWARDED_HEADERS {
            let value = head.headers.iter().find(|header| header.0 == name).and_then(|it| it.1.parse::<u64>().ok());
            builder = value.into_iter().fold(builder, |builder, value| builder.header(name, value));
        }
        if head.method.as_str() != "GET" {
            builder = builder.header(STUDY_ID_HEADER, self.root_id.to_string());
        }
        if !body.is_empty() {
            let content_type = if head.lane == Lane::Bulk { "application/octet-stream" } else { "application/json" };
            builder = builder.header(CONTENT_TYPE, content_type);
        }
        let request = builder.body(body.clone()).map_err(|error| TransportError::Dns(format!("{address}: {error}")))?;
        self.kit.transport.send(request).await
    }
}
