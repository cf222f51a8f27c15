//! A package's files as an uncompressed tar archive, so that they are never larger than what was downloaded.

use std::io::{self, Read};

use tar::{Archive, Builder, EntryType, Header};

use crate::package::{Files, validate_size};
use crate::{PackageError, Result};

const TAR_BLOCK_BYTES: u64 = 512;

/// Returns the length of [`encode_archive`]'s result.
pub(crate) fn count_archive_bytes(files: &Files) -> u64 {
    let block_counts = files.values().map(|contents| 1 + (contents.len() as u64).div_ceil(TAR_BLOCK_BYTES));
    TAR_BLOCK_BYTES * (block_counts.sum::<u64>() + 2)
}

/// Equal files give equal bytes.
pub(crate) fn encode_archive(files: &Files) -> Vec<u8> {
    let mut builder = Builder::new(Vec::new());
    for (path, contents) in files {
        let mut header = Header::new_ustar();
        header.set_entry_type(EntryType::Regular);
        header.set_mode(0o644);
        header.set_size(contents.len() as u64);
        builder.append_data(&mut header, path, contents.as_slice()).expect("the path was validated");
    }
    builder.into_inner().expect("writing to memory cannot fail")
}

/// Accepts only regular files: no link, device, sparse file or extension header.
pub(crate) fn decode_archive(archive: &[u8]) -> Result<Files> {
    validate_size(0, archive.len() as u64)?;
    read_entries(archive).map_err(|error| PackageError::Invalid(format!("invalid archive: {error}")))
}

fn read_entries(archive: &[u8]) -> io::Result<Files> {
    let mut files = Files::new();
    for entry in Archive::new(archive).entries()?.raw(true) {
        let mut entry = entry?;
        let (path, mut contents) = (String::from_utf8_lossy(&entry.path_bytes()).into_owned(), Vec::new());
        if entry.header().entry_type() != EntryType::Regular || files.contains_key(&path) {
            return Err(io::Error::other(format!("{path:?} is repeated or is not a regular file")));
        }
        entry.read_to_end(&mut contents)?;
        files.insert(path, contents);
    }
    Ok(files)
}
