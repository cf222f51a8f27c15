//! The identity of a blob. In a peer's request it is part of the path, so that a large payload is never copied into a message.

use std::fmt;

use bytes::Bytes;
use moefed_platform::process::run_sized_compute;
use moefed_protocol::{ApiError, ChunkInfo, Hash, StripeIndex, SubmissionId, quote_excerpt};
use moefed_rpc::Payload;
use moefed_store::BlobKey;
use serde::{Deserialize, Serialize};

/// A chunk of `submission` or, without one, a stripe's weights.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BlobId {
    pub stripe: StripeIndex,
    pub hash: Hash,
    pub submission: Option<SubmissionId>,
}

impl BlobId {
    pub fn for_weights(stripe: StripeIndex, hash: Hash) -> Self {
        Self { stripe, hash, submission: None }
    }

    pub fn for_chunk(submission: SubmissionId, chunk: &ChunkInfo) -> Self {
        Self { stripe: chunk.stripe, hash: chunk.hash, submission: Some(submission) }
    }

    pub fn build_payload(&self, body: Bytes) -> Payload {
        let submission = self.submission.map(|submission| format!("/{submission}")).unwrap_or_default();
        Payload { path_suffix: format!("{}/{}{submission}", self.stripe, self.hash), body }
    }

    pub fn parse_path(path: &str) -> Result<BlobId, ApiError> {
        let mut segments = path.split('/');
        let mut parse_segments = || {
            let (stripe, hash) = (segments.next()?.parse().ok()?, segments.next()?.parse().ok()?);
            Some(BlobId { stripe, hash, submission: segments.next().map(str::parse).transpose().ok()? })
        };
        parse_segments().ok_or_else(|| ApiError::invalid_input(format!("invalid blob path {}", quote_excerpt(path))))
    }

    pub fn get_key(&self) -> BlobKey {
        match self.submission {
            Some(submission) => BlobKey::Chunk { submission, stripe: self.stripe },
            None => BlobKey::Weights { stripe: self.stripe, hash: self.hash },
        }
    }

    pub async fn verify_hash(&self, data: &Bytes) -> Result<(), ApiError> {
        let data = data.clone();
        match run_sized_compute(data.len(), move || Hash::compute(&data)).await {
            actual if actual == self.hash => Ok(()),
            actual => Err(ApiError::invalid_input(format!("{self} has hash {actual}, expected {}", self.hash))),
        }
    }
}

impl fmt::Display for BlobId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.submission {
            Some(submission) => {
                write!(formatter, "the chunk of submission {submission:.16} for stripe {}", self.stripe)
            }
            None => write!(formatter, "the weights blob {:.16} of stripe {}", self.hash, self.stripe),
        }
    }
}
