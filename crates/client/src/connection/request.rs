//! One API request, and the interpretation of its response.

use std::time::Duration;

use bytes::Bytes;
use http::Method;
use http::header::RETRY_AFTER;
use moefed_platform::Lane;
use moefed_protocol::{ApiError, ErrorCode, StripeIndex, quote_excerpt};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::transfer::Direction;
use crate::{ClientError, Result};

pub(crate) struct Request {
    pub method: Method,
    pub path: String,
    /// The method and the path, for events and error messages.
    pub description: String,
    pub body: Bytes,
    pub lane: Lane,
    /// The stripe whose replicas should get the request.
    pub stripe: Option<StripeIndex>,
    /// How long the node may hold a long poll.
    pub server_wait: Duration,
    /// Whether the node must first apply every ledger entry that this client has seen.
    pub sends_log_index: bool,
    /// For a begin, by how much the upload will miss its deadline.
    pub lateness: Duration,
    /// The caller can do without the request, so a proxy's refusal of it is final.
    pub is_optional: bool,
}

impl Request {
    pub fn new(method: Method, path: String, body: Bytes) -> Self {
        let description = format!("{method} {path}");
        Self {
            method,
            path,
            description,
            body,
            lane: Lane::Control,
            stripe: None,
            server_wait: Duration::ZERO,
            sends_log_index: true,
            lateness: Duration::ZERO,
            is_optional: false,
        }
    }

    pub fn get(path: String) -> Self {
        Self::new(Method::GET, path, Bytes::new())
    }

    pub fn post(path: String) -> Self {
        Self::new(Method::POST, path, Bytes::new())
    }

    pub fn put_json(path: String, body: &impl Serialize) -> Self {
        Self { method: Method::PUT, ..Self::post_json(path, body) }
    }

    pub fn post_json(path: String, body: &impl Serialize) -> Self {
        Self::new(Method::POST, path, serde_json::to_vec(body).expect("wire types serialize to JSON").into())
    }

    pub fn put(path: String, body: Bytes) -> Self {
        Self::new(Method::PUT, path, body)
    }

    pub fn with_stripe(self, stripe: StripeIndex) -> Self {
        Self { lane: Lane::Bulk, stripe: Some(stripe), ..self }
    }

    pub fn with_server_wait(self, server_wait: Duration) -> Self {
        Self { server_wait, ..self }
    }

    pub fn with_zero_log_index(self) -> Self {
        Self { sends_log_index: false, ..self }
    }

    /// Returns the direction of a bulk request's payload.
    pub fn get_direction(&self) -> Option<Direction> {
        let direction = if self.body.is_empty() { Direction::Download } else { Direction::Upload };
        (self.lane == Lane::Bulk).then_some(direction)
    }
}

/// Appends the `name=value` parameters that are present to `path`.
pub(crate) fn build_path<const COUNT: usize>(path: &str, parameters: [Option<String>; COUNT]) -> String {
    let query = parameters.into_iter().flatten().collect::<Vec<_>>().join("&");
    if query.is_empty() { path.into() } else { format!("{path}?{query}") }
}

/// Also accepts a MessagePack map, with which a node may answer a request that asks for it.
pub fn decode_body<T: DeserializeOwned>(body: &[u8]) -> Result<T, String> {
    match body.first() {
        Some(0x80..=0x8f | 0xde) => moefed_record::decode_message(body).map_err(|error| error.to_string()),
        _ => serde_json::from_slice(body).map_err(|error| error.to_string()),
    }
}

pub(crate) fn parse_json<T: DeserializeOwned>(request: &Request, body: &[u8]) -> Result<T> {
    decode_body(body).map_err(|error| ClientError::InvalidResponse(format!("{}: {error}", request.description)))
}

/// Returns the body of a successful response. An error that is not the API's own comes from a reverse proxy.
pub(crate) fn parse_response(request: &Request, response: http::Response<Bytes>) -> Result<Bytes> {
    let (head, body) = response.into_parts();
    if head.status.is_success() {
        return Ok(body);
    }
    if let Ok(error) = serde_json::from_slice::<ApiError>(&body) {
        return Err(error.into());
    }
    let message = format!("a proxy answered {} with HTTP {}", request.description, head.status);
    match head.status.as_u16() {
        413 => {
            let advice = format!("raise its limit on request bodies above {} bytes", request.body.len());
            Err(ApiError::new(ErrorCode::TooLarge, format!("{message}; {advice}")).into())
        }
        408 | 429 | 500.. => {
            let seconds = head.headers.get(RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse::<u32>().ok());
            let retry_after_ms = seconds.map(|seconds| 1000 * u64::from(seconds));
            let code = if head.status == 429 { ErrorCode::Overloaded } else { ErrorCode::Unavailable };
            Err(ApiError { retry_after_ms, ..ApiError::new(code, message) }.into())
        }
        _ => {
            Err(ClientError::InvalidResponse(format!("{message}: {}", quote_excerpt(&String::from_utf8_lossy(&body)))))
        }
    }
}
