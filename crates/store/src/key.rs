//! Blob keys and their classes.

use moefed_protocol::{Hash, StripeIndex, SubmissionId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum BlobKey {
    Chunk {
        submission: SubmissionId,
        stripe: StripeIndex,
    },
    Weights {
        stripe: StripeIndex,
        hash: Hash,
    },
    /// An encoding of weights for download. It can be recomputed, so it is not synced and does not survive a restart.
    Download {
        stripe: StripeIndex,
        hash: Hash,
        variant: Hash,
    },
}

/// Blobs of one class share segments, because they have similar lifetimes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum BlobClass {
    Chunk,
    Weights,
    Download,
}

impl BlobKey {
    pub const MIN: Self = Self::Chunk { submission: SubmissionId(Hash([0; 32])), stripe: StripeIndex(0) };
    /// Follows the keys of all chunks.
    pub const MIN_WEIGHTS: Self = Self::Weights { stripe: StripeIndex(0), hash: Hash([0; 32]) };

    pub fn get_stripe(&self) -> StripeIndex {
        let (Self::Chunk { stripe, .. } | Self::Weights { stripe, .. } | Self::Download { stripe, .. }) = self;
        *stripe
    }

    pub(crate) fn get_class(&self) -> BlobClass {
        match self {
            Self::Chunk { .. } => BlobClass::Chunk,
            Self::Weights { .. } => BlobClass::Weights,
            Self::Download { .. } => BlobClass::Download,
        }
    }
}

impl BlobClass {
    pub const ALL: [Self; 3] = [Self::Chunk, Self::Weights, Self::Download];

    pub fn get_file_extension(self) -> &'static str {
        match self {
            Self::Chunk => "chunks",
            Self::Weights => "weights",
            Self::Download => "downloads",
        }
    }

    pub fn is_durable(self) -> bool {
        self != Self::Download
    }
}
