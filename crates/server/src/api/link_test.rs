//! Discards and returns filler bytes, so that `moefed site check` can measure a site's link.

use axum::body::Body;
use axum::extract::State;
use bytes::Bytes;
use moefed_protocol::ApiError;
use moefed_protocol::limits::{MAX_STRIPE_BYTES, get_max_chunk_bytes};
use serde::Deserialize;
use utoipa::IntoParams;

use super::authentication::{AnyAccount, AnyRole, Caller};
use super::error::HttpResult;
use super::extractors::{Binary, Query, get_max_manifest_bytes, load_response, read_body};
use crate::node::NodeContext;

const MAX_RESPONSE_BYTES: usize = 1 << 20;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct LinkTestQuery {
    /// At most 1048576. The default is 0.
    #[serde(default)]
    response_bytes: usize,
}

/// Discard the request body and return pseudorandom bytes
#[utoipa::path(
    post, path = "/v1/link-test", tag = "any role", params(LinkTestQuery),
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses((status = 200, body = Binary, content_type = "application/octet-stream"))
)]
pub(super) async fn test_link(
    caller: Caller<AnyAccount<AnyRole>>,
    State(context): State<NodeContext>,
    Query(LinkTestQuery { response_bytes }): Query<LinkTestQuery>,
    body: Body,
) -> HttpResult<Bytes> {
    caller.check_rate(&context.admission.metadata_requests)?;
    if response_bytes > MAX_RESPONSE_BYTES {
        let message = format!("response_bytes is {response_bytes}, expected at most {MAX_RESPONSE_BYTES}");
        return Err(ApiError::invalid_input(message).into());
    }
    let max_body_bytes = get_max_manifest_bytes(&context).max(get_max_chunk_bytes(MAX_STRIPE_BYTES as usize / 4));
    read_body(&context, &caller.name, body, max_body_bytes).await?;
    let generate = async || {
        let mut data = vec![0; response_bytes];
        blake3::Hasher::new().finalize_xof().fill(&mut data);
        Ok(context.shard.replica.cache.reserve_for(data.into()))
    };
    Ok(load_response(&context, &caller.name, response_bytes, generate).await?)
}
