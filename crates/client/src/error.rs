//! The errors of site and operator calls. A refused submission is a [`moefed_protocol::Receipt`], not an error.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use moefed_package::PackageError;
use moefed_platform::ConfigError;
use moefed_protocol::{ApiError, ErrorCode, SubmissionId, Version};

pub type Result<T, E = ClientError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// An argument, a configuration file or a delta is invalid.
    #[error("{0}")]
    InvalidInput(String),
    /// The cluster answered with an error that a retry would repeat.
    #[error(transparent)]
    Api(#[from] ApiError),
    #[error("{request} made no progress for {}: {cause}", humantime::format_duration(*timeout))]
    Unavailable { request: String, timeout: Duration, cause: String },
    /// The caller waits for a version after the final one.
    #[error("the study is finished at version {0}")]
    StudyFinished(Version),
    #[error("the cluster has begun another study at version {0}: open the site again, with that study's model")]
    StudyReplaced(Version),
    #[error("state directory {} is in use by another process", .0.display())]
    StateLocked(PathBuf),
    #[error("cannot access {}: {cause}", path.display())]
    Storage { path: PathBuf, cause: io::Error },
    #[error("the spool of submission {0} is damaged; submit the same deltas again")]
    SpoolDamaged(SubmissionId),
    /// A [`crate::StripeSink`] failed.
    #[error("{0}")]
    Output(String),
    #[error("invalid response: {0}")]
    InvalidResponse(String),
}

impl From<ConfigError> for ClientError {
    fn from(error: ConfigError) -> Self {
        Self::InvalidInput(error.to_string())
    }
}

impl From<PackageError> for ClientError {
    fn from(error: PackageError) -> Self {
        match error {
            PackageError::Invalid(_) => Self::InvalidInput(error.to_string()),
            PackageError::Storage { path, cause } => Self::Storage { path, cause },
        }
    }
}

impl ClientError {
    /// Returns the cluster's error code, if the cluster answered with one.
    pub fn get_api_code(&self) -> Option<ErrorCode> {
        match self {
            Self::Api(error) => Some(error.code),
            _ => None,
        }
    }

    /// Returns a function for `map_err` that attaches `path` to an I/O error.
    pub(crate) fn wrap_io(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::Storage { path: path.to_owned(), cause }
    }
}
