//! The operations that replicas offer to each other under `/peer/shard/`.
//!
//! An operation with a payload has its parameters in the path, so that the payload is never copied into a message.

use std::str::FromStr;

use bytes::Bytes;
use moefed_platform::Lane;
use moefed_protocol::{ApiError, ErrorCode, NodeId, quote_excerpt};
use moefed_record::{decode_message, encode_message};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Shard;
use crate::blobs::BlobId;

/// The form of [`REPORT_CHUNKS`] at feature level 1, whose response has no magnitudes.
pub(crate) const CONFIRM_CHUNKS: &str = "confirm-chunks";
pub(crate) const REPORT_CHUNKS: &str = "report-chunks";
pub(crate) const REPORT_HASHES: &str = "report-hashes";
pub(crate) const ENCODE_WEIGHTS: &str = "encode-weights";

pub(crate) fn format_store_operation(blob: BlobId) -> String {
    format!("store/{}", format_blob(blob))
}

pub(crate) fn format_read_operation(blob: BlobId) -> String {
    format!("read/{}", format_blob(blob))
}

fn format_blob(blob: BlobId) -> String {
    match blob.submission {
        Some(submission) => format!("{}/{}/{submission}", blob.stripe, blob.hash),
        None => format!("{}/{}", blob.stripe, blob.hash),
    }
}

fn parse_blob(stripe: &str, hash: &str, submission: &[&str]) -> Result<BlobId, ApiError> {
    fn parse_segment<T: FromStr>(segment: &str) -> Result<T, ApiError> {
        segment.parse().map_err(|_| ApiError::invalid_input(format!("invalid path segment {}", quote_excerpt(segment))))
    }
    let submission = submission.first().map(|segment| parse_segment(segment)).transpose()?;
    Ok(BlobId { stripe: parse_segment(stripe)?, hash: parse_segment(hash)?, submission })
}

fn decode_body<T: DeserializeOwned>(body: &[u8]) -> Result<T, ApiError> {
    decode_message(body).map_err(|error| ApiError::unavailable(error.to_string()))
}

impl Shard {
    pub async fn handle_peer_request(&self, operation: &str, body: Bytes) -> Result<Bytes, ApiError> {
        match operation.split('/').collect::<Vec<_>>()[..] {
            ["store", stripe, hash, ref submission @ ..] => {
                let _reservation = self.reserve_cache_bytes(body.len());
                self.accept_replicated_blob(parse_blob(stripe, hash, submission)?, body).await?;
                Ok(Bytes::new())
            }
            ["read", stripe, hash, ref submission @ ..] => {
                let blob = parse_blob(stripe, hash, submission)?;
                let data = self.store.get(&blob.get_key()).await.map(|data| self.attach_cache_reservation(data));
                data.ok_or_else(|| ApiError::unavailable(format!("no reachable replica holds {blob}")))
            }
            [CONFIRM_CHUNKS] => Ok(encode_message(&self.confirm_chunks(decode_body(&body)?).await?.stripes).into()),
            [REPORT_CHUNKS] => Ok(encode_message(&self.confirm_chunks(decode_body(&body)?).await?).into()),
            [REPORT_HASHES] => Ok(encode_message(&self.report_hashes(decode_body(&body)?).await?).into()),
            [ENCODE_WEIGHTS] => self.serve_forwarded_download(decode_body(&body)?).await,
            _ => {
                Err(ApiError::new(ErrorCode::NotFound, format!("unknown shard operation {}", quote_excerpt(operation))))
            }
        }
    }

    /// Exchanges messages with `node`, which may be this node.
    pub(crate) async fn call_replica<R: DeserializeOwned>(
        &self,
        node: NodeId,
        operation: &str,
        request: &impl Serialize,
    ) -> Result<R, ApiError> {
        let body = encode_message(request).into();
        let response = if node == self.node_id {
            self.handle_peer_request(operation, body).await?
        } else {
            self.peers.send_request(node, operation, body, Lane::Control).await?
        };
        decode_body(&response)
    }
}
