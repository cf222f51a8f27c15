//! Path, query and body parsing whose errors are [`ApiError`]s, and responses that count against a memory budget.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::FromRequestParts;
use bytes::Bytes;
use futures::StreamExt;
use http::Method;
use http::header::CONTENT_LENGTH;
use http::request::Parts;
use moefed_blobs::CacheReservation;
pub(super) use moefed_blobs::attach_reservation;
use moefed_platform::process::run_compute;
use moefed_protocol::limits::{MAX_REQUEST_BYTES, MAX_STRIPE_BYTES};
use moefed_protocol::{ApiError, ErrorCode, StripeIndex};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout};

use super::error::HttpError;
use crate::admission::Reservation;
use crate::node::NodeContext;

/// A body may take any time in total, as long as some of it arrives within each such period.
const BODY_PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);
/// The progress of a body is recorded once it has taken this long.
const SLOW_BODY_DURATION: Duration = Duration::from_secs(1);
/// A request's task, headers and HTTP/2 stream.
const REQUEST_BYTES: usize = 12 << 10;
/// An upload has a task for each replica too.
const UPLOAD_REQUEST_BYTES: usize = 3 * REQUEST_BYTES;
/// A parser's message may quote the input.
const MAX_MESSAGE_LENGTH: usize = 400;

/// Describes a body of raw bytes in the OpenAPI document.
#[derive(utoipa::ToSchema)]
#[schema(value_type = String, format = Binary)]
pub(super) struct Binary(#[expect(dead_code, reason = "only the schema is used")] Vec<u8>);

fn create_parse_error(cause: impl std::fmt::Display) -> ApiError {
    ApiError::invalid_input(format!("{:.MAX_MESSAGE_LENGTH$}", cause.to_string()))
}

pub(super) fn convert_json_error(error: serde_json::Error) -> ApiError {
    create_parse_error(format_args!("invalid JSON body: {error}"))
}

macro_rules! define_extractor {
    ($name:ident) => {
        pub(super) struct $name<T>(pub T);

        impl<T: DeserializeOwned + Send> FromRequestParts<NodeContext> for $name<T> {
            type Rejection = HttpError;

            async fn from_request_parts(parts: &mut Parts, context: &NodeContext) -> Result<Self, HttpError> {
                let result = axum::extract::$name::from_request_parts(parts, context).await;
                Ok(Self(result.map_err(|rejection| create_parse_error(rejection.body_text()))?.0))
            }
        }
    };
}

define_extractor!(Path);
define_extractor!(Query);

/// A request body's share of `upload_memory_bytes`, and the memory that the cache has given up for it.
pub(super) type BodyReservation = (Reservation, CacheReservation);

fn reserve_body_bytes(
    context: &NodeContext,
    account: &Arc<str>,
    size_bytes: usize,
) -> Result<BodyReservation, ApiError> {
    let budget_share = context.admission.uploads.try_reserve_bytes(account, size_bytes)?;
    Ok((budget_share, context.shard.replica.cache.reserve_bytes(size_bytes + UPLOAD_REQUEST_BYTES)))
}

/// Reserves the memory of a request that waits for the ledger before it reads its body. The connection buffers that
/// meanwhile, up to about the size of a stripe, which an upload without a declared length is assumed to have.
pub(super) fn reserve_ledger_wait(
    context: &NodeContext,
    account: &Arc<str>,
    parts: &Parts,
) -> Result<BodyReservation, ApiError> {
    let body_bytes = parts.headers.get(CONTENT_LENGTH).and_then(|value| value.to_str().ok()?.parse::<usize>().ok());
    match body_bytes.or((parts.method == Method::PUT).then_some(usize::MAX)) {
        Some(body_bytes @ 1..) => reserve_body_bytes(context, account, body_bytes.min(MAX_STRIPE_BYTES as usize)),
        // A commit must not be refused because the uploads of other sites fill their budget.
        _ => {
            let budget_share = context.admission.ledger_waits.try_reserve_bytes(account, REQUEST_BYTES)?;
            Ok((budget_share, context.shard.replica.cache.reserve_bytes(REQUEST_BYTES)))
        }
    }
}

/// Reads a body of at most `max_bytes`. Its memory is reserved before the first byte is read.
pub(super) async fn read_body(
    context: &NodeContext,
    account: &Arc<str>,
    body: Body,
    max_bytes: usize,
) -> Result<(Bytes, BodyReservation), ApiError> {
    let create_size_error =
        || ApiError::new(ErrorCode::TooLarge, format!("the request body exceeds {max_bytes} bytes"));
    let declared_bytes = body.size_hint().exact();
    if declared_bytes.is_some_and(|declared_bytes| declared_bytes > max_bytes as u64) {
        return Err(create_size_error());
    }
    let capacity_bytes = declared_bytes.map_or(max_bytes, |declared_bytes| declared_bytes as usize);
    let reservation = reserve_body_bytes(context, account, capacity_bytes)?;
    let (mut frames, mut data) = (body.into_data_stream(), Vec::with_capacity(capacity_bytes));
    let started_at = Instant::now();
    loop {
        let cause = match timeout(BODY_PROGRESS_TIMEOUT, frames.next()).await {
            Ok(None) => return Ok((data.into(), reservation)),
            Ok(Some(Ok(frame))) if data.len() + frame.len() > capacity_bytes => return Err(create_size_error()),
            Ok(Some(Ok(frame))) => {
                data.extend_from_slice(&frame);
                if started_at.elapsed() >= SLOW_BODY_DURATION {
                    context.admission.body_received_at.lock().insert(account.clone(), Instant::now());
                }
                continue;
            }
            Ok(Some(Err(error))) => error.to_string(),
            Err(_) => format!("no progress for {BODY_PROGRESS_TIMEOUT:?}"),
        };
        return Err(ApiError::unavailable(format!("the request body stopped after {} bytes: {cause}", data.len())));
    }
}

pub(super) async fn read_json<T: DeserializeOwned + Send + 'static>(
    context: &NodeContext,
    account: &Arc<str>,
    body: Body,
    max_bytes: usize,
) -> Result<(T, BodyReservation), ApiError> {
    // Parsing less than this takes under a millisecond, which a wait behind merges would exceed.
    const MAX_INLINE_BYTES: usize = 256 << 10;
    let (data, reservation) = read_body(context, account, body, max_bytes).await?;
    let is_small = data.len() <= MAX_INLINE_BYTES;
    let parse = move || serde_json::from_slice(data.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&data));
    let result = if is_small { parse() } else { run_compute(parse).await };
    Ok((result.map_err(convert_json_error)?, reservation))
}

/// Returns the limit on a manifest, which admits a submission with every expert.
pub(super) fn get_max_manifest_bytes(context: &NodeContext) -> usize {
    MAX_REQUEST_BYTES
        .max(context.ledger.read(|ledger| ledger.get_layout().map_or(0, |layout| layout.estimate_manifest_bytes())))
}

/// Returns the size of a stripe as raw f32.
pub(super) fn get_stripe_bytes(context: &NodeContext, stripe: StripeIndex) -> Result<usize, ApiError> {
    let size_bytes = context.ledger.read(|ledger| {
        let layout = ledger.get_layout().filter(|layout| stripe.to_usize() < layout.get_stripe_count())?;
        Some(layout.get_stripe(stripe).get_f32_bytes())
    });
    size_bytes.ok_or_else(|| ApiError::new(ErrorCode::NotFound, format!("the model has no stripe {stripe}")))
}

/// Loads a response of about `size_bytes`, whose buffer `load` counts against the cache. Its share of
/// `download_memory_bytes` stays reserved until the connection has sent or dropped it.
pub(super) async fn load_response<F: Future<Output = Result<Bytes, ApiError>>>(
    context: &NodeContext,
    account: &Arc<str>,
    size_bytes: usize,
    load: impl FnOnce() -> F,
) -> Result<Bytes, ApiError> {
    let budget_share = context.admission.downloads.reserve_bytes(account, size_bytes).await?;
    let reservation = (budget_share, context.shard.replica.cache.reserve_bytes(REQUEST_BYTES));
    Ok(attach_reservation(load().await?, reservation))
}
