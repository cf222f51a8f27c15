//! The identity of a blob. In a peer's request it is part of the path, so that a large payload is never copied into a message.

use std::fmt;

use bytes::Bytes;
use moefed_platform::process::run_sized_compute;
use moefed_protocol::{ApiError, ChunkSummary, Hash, StripeIndex, SubmissionId, quote_excerpt};
use moefed_rpc::Payload;
use moefed_store::BlobKey;
use serde::{Deserialize, Serialize};

/// The `hash` of a chunk that is known from the ledger alone. No data has it, so such a blob can be read but not stored.
const UNKNOWN_HASH: Hash = Hash([0; 32]);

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

    pub fn for_chunk(submission: SubmissionId, chunk: impl Into<ChunkSummary>) -> Self {
        let ChunkSummary { stripe, hash, .. } = chunk.into();
        Self { stripe, hash: hash.unwrap_or(UNKNOWN_HASH), submission: Some(submission) }
    }

    /// From feature level 5 on, a replica sends any chunk that is requested by this id.
    pub fn for_unlisted_chunk(submission: SubmissionId, stripe: StripeIndex) -> Self {
        Self { stripe, hash: UNKNOWN_HASH, submission: Some(submission) }
    }

    fn lacks_hash(&self) -> bool {
        self.hash == UNKNOWN_HASH && self.submission.is_some()
    }

    /// Returns the response to a peer's read of this id. It ends with `stored_hash` if the peer does not know that.
    pub(crate) fn build_read_response(&self, stored_hash: Hash, data: Bytes) -> Bytes {
        if self.lacks_hash() { [&data[..], &stored_hash.0].concat().into() } else { data }
    }

    /// Takes the result of [`Self::build_read_response`], and returns the complete id with the verified data.
    pub(crate) async fn verify_read_response(mut self, mut data: Bytes) -> Result<(Self, Bytes), ApiError> {
        if self.lacks_hash()
            && let Some((payload, hash)) = data.split_last_chunk()
        {
            (self.hash, data) = (Hash(*hash), data.slice(..payload.len()));
        }
        self.verify_hash(&data).await.map(|()| (self, data))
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
