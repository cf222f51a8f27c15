//! The error of every operation in this crate.

use std::io;
use std::path::{Path, PathBuf};

use moefed_protocol::layout::LayoutError;

pub(crate) type Result<T> = std::result::Result<T, CheckpointError>;

#[derive(Debug, thiserror::Error)]
pub enum CheckpointError {
    #[error("cannot read {}: {error}", path.display())]
    Read { path: PathBuf, error: io::Error },
    #[error("cannot write {}: {error}", path.display())]
    Write { path: PathBuf, error: io::Error },
    #[error("{}: {message}", path.display())]
    InvalidFile { path: PathBuf, message: String },
    #[error("tensor {name} {message}")]
    InvalidTensor { name: String, message: String },
    #[error(
        "the checkpoint is quantised ({evidence}), and packed or scaled weights cannot be averaged. \
         Use the model's bf16 or f32 release, or dequantise it (model.dequantize() in transformers) and save it again"
    )]
    Quantised { evidence: String },
    #[error(transparent)]
    InvalidLayout(#[from] LayoutError),
    #[error("{0}")]
    InvalidTokens(String),
    #[error("invalid export: {0}")]
    InvalidExport(String),
    #[error("the read was cancelled")]
    Cancelled,
}

impl CheckpointError {
    /// Returns whether the caller's files or options are at fault, as opposed to the output device.
    pub fn is_bad_input(&self) -> bool {
        !matches!(self, Self::Write { .. })
    }

    pub(crate) fn from_read(path: &Path) -> impl Fn(io::Error) -> Self {
        move |error| Self::Read { path: path.to_owned(), error }
    }

    pub(crate) fn from_write(path: &Path) -> impl Fn(io::Error) -> Self {
        move |error| Self::Write { path: path.to_owned(), error }
    }

    pub(crate) fn invalid_file(path: &Path, message: impl Into<String>) -> Self {
        Self::InvalidFile { path: path.to_owned(), message: message.into() }
    }

    pub(crate) fn invalid_tensor(name: &str, message: impl Into<String>) -> Self {
        Self::InvalidTensor { name: name.to_owned(), message: message.into() }
    }
}
