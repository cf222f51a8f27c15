//! Why a node cannot start.

use moefed_consensus::ConsensusError;
use moefed_platform::HttpsSetupError;
use moefed_store::StoreError;

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error("invalid node configuration: {0}")]
    InvalidConfig(String),
    #[error("cannot {action}: {source}")]
    Io { action: String, source: std::io::Error },
    #[error("{0}")]
    Diverged(String),
    #[error(transparent)]
    Consensus(#[from] ConsensusError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Https(#[from] HttpsSetupError),
}
