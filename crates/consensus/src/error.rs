//! The errors of the public API.

use std::path::PathBuf;

use moefed_record::RecordError;

#[derive(Debug, thiserror::Error)]
pub enum ConsensusError {
    /// A retry may succeed. A proposal that ends with this error may still commit.
    #[error("the ledger is unavailable: {0}")]
    Unavailable(String),
    #[error("archive record {0} is lost on every reachable node")]
    RecordLost(String),
    #[error("the cluster has already been created")]
    AlreadyCreated,
    #[error(
        "the nodes with peer addresses {0:?} run an earlier release, which cannot read a new ledger: upgrade every node first"
    )]
    OutdatedNodes(Vec<String>),
    #[error("the command has {actual_bytes} bytes, but the limit is {limit_bytes}")]
    CommandTooLarge { actual_bytes: usize, limit_bytes: usize },
    #[error("invalid consensus configuration: {0}")]
    InvalidConfig(String),
    #[error("cannot access {}: {source}", path.display())]
    Io { path: PathBuf, source: std::io::Error },
    /// The disk failed to read a log segment or the snapshot.
    #[error("cannot read {}: {source}", path.display())]
    Unreadable { path: PathBuf, source: std::io::Error },
    #[error("cannot read {}: {source}", path.display())]
    Format { path: PathBuf, source: RecordError },
}

impl ConsensusError {
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::Unavailable(_))
    }

    pub(crate) fn from_cause(cause: impl std::fmt::Display) -> Self {
        Self::Unavailable(cause.to_string())
    }

    /// Returns the message without the prefix of `Unavailable`, for use inside another message.
    pub(crate) fn into_cause(self) -> String {
        match self {
            Self::Unavailable(cause) => cause,
            other => other.to_string(),
        }
    }
}
