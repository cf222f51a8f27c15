//! Reads the text files that accompany a checkpoint.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use crate::error::{CheckpointError, Result};

/// Reads a UTF-8 file of at most `max_bytes`, without its byte order mark.
pub(crate) fn read_text(path: &Path, max_bytes: u64) -> Result<String> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take(max_bytes + 1).read_to_end(&mut bytes))
        .map_err(CheckpointError::from_read(path))?;
    if bytes.len() as u64 > max_bytes {
        return Err(CheckpointError::invalid_file(path, format!("the file exceeds the limit of {max_bytes} bytes")));
    }
    let text = str::from_utf8(&bytes)
        .map_err(|error| CheckpointError::invalid_file(path, format!("the file is not UTF-8 text: {error}")))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}
