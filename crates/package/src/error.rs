//! The errors of this crate.

use std::io;
use std::path::{Path, PathBuf};

use crate::escape_text;

pub type Result<T, E = PackageError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum PackageError {
    /// The message may quote an untrusted package.
    #[error("{}", escape_text(.0.as_bytes()))]
    Invalid(String),
    #[error("cannot access {}: {cause}", path.display())]
    Storage { path: PathBuf, cause: io::Error },
}

impl PackageError {
    /// Returns a function for `map_err` that attaches `path` to an I/O error.
    pub(crate) fn wrap_io(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::Storage { path: path.to_owned(), cause }
    }
}

/// Returns [`PackageError::Invalid`] with the formatted message unless the condition holds.
macro_rules! ensure_valid {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err($crate::PackageError::Invalid(format!($($message)+)));
        }
    };
}
pub(crate) use ensure_valid;

/// Returns `None` if the file does not exist.
pub(crate) fn read_optional_file(
    file_system: &dyn moefed_platform::FileSystem,
    path: &Path,
) -> Result<Option<Vec<u8>>> {
    match file_system.read_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).map_err(PackageError::wrap_io(path)),
    }
}
