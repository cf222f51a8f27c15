//! Rebuilds the index at start-up.
//!
//! A sealed segment contributes the records that its footer lists. Any other segment is scanned: a record counts only
//! if its payload has the hash in its header, and only after an fsync, because the previous process may have written it
//! without one. The segment is then sealed, so that it is scanned once. After an I/O error it is neither sealed nor
//! deleted until a later scan succeeds, because the records that the error hides may be the last copies.

use std::io;
use std::path::Path;

use moefed_platform::file_system::BLOCK_BYTES;
use moefed_platform::{File, FileSystem, OpenMode};
use moefed_record::RecordError;

use crate::StoreError;
use crate::index::Index;
use crate::locations::Location;
use crate::segment::{
    ReadError, RecordHeader, SegmentId, get_record_bytes, read_footer, read_header, read_payload, write_footer,
};
use crate::writer::require_sync_success;

const BLOCK_LENGTH: u64 = BLOCK_BYTES as u64;
/// A scan ends after this many I/O errors, because each may keep a faulty disk busy for seconds.
const MAX_IO_ERROR_COUNT: usize = 16;

pub(crate) fn lock_directory(
    file_system: &dyn FileSystem,
    directory: &Path,
) -> Result<Box<dyn Send + Sync>, StoreError> {
    let lock = file_system.create_directory(directory).and_then(|()| file_system.lock_file(&directory.join("lock")));
    lock.map_err(|error| match error.kind() {
        io::ErrorKind::WouldBlock => StoreError::Locked(directory.into()),
        _ => StoreError::from_io(directory, error),
    })
}

pub(crate) fn recover_index(file_system: &dyn FileSystem, directory: &Path) -> Result<Index, StoreError> {
    let names = file_system.list_directory(directory).map_err(|error| StoreError::from_io(directory, error))?;
    let mut index = Index::default();
    // The names sort by sequence number, so of two copies of a blob the one in the newer segment stays.
    for segment in names.iter().filter_map(|name| SegmentId::parse_file_name(name)) {
        let path = segment.get_path(directory);
        if !segment.class.is_durable() {
            file_system.remove_file(&path).map_err(|error| StoreError::from_io(&path, error))?;
            continue;
        }
        let mut headers = Vec::new();
        let file_bytes = match recover_segment(file_system, &path, segment.salt, &mut headers) {
            Err(error @ StoreError::Io { .. }) => {
                tracing::warn!(%error, "keeping an unreadable segment; it can be deleted once this node is ready");
                index.mark_segment_unreadable(segment);
                index.corrupt_blob_count += 1;
                0
            }
            result => result?,
        };
        for (key, extent) in headers {
            index.insert_blob(key, Location { segment, extent });
        }
        index.record_segment(segment, file_bytes);
    }
    require_sync_success(file_system.sync_directory(directory), directory);
    Ok(index)
}

/// Returns the length of a segment, and sets `headers` to its durable records. After an error, those may be incomplete.
pub(crate) fn recover_segment(
    file_system: &dyn FileSystem,
    path: &Path,
    salt: u64,
    headers: &mut Vec<RecordHeader>,
) -> Result<u64, StoreError> {
    let convert_error = |error| StoreError::from_io(path, error);
    let file = file_system.open_direct(path, OpenMode::Existing).map_err(convert_error)?;
    let file_bytes = file.get_length().map_err(convert_error)?;
    let end_offset = file_bytes - file_bytes % BLOCK_LENGTH;
    // Data of another format version is intact, and must not be treated as lost and then deleted. Only offset 0 is
    // certain to hold a header: elsewhere a payload could imitate one.
    if let Err(ReadError::Record(RecordError::UnsupportedFormat { actual, expected })) = read_header(&*file, salt, 0) {
        return Err(StoreError::UnsupportedFormat { path: path.into(), actual, expected });
    }
    if let Ok(listed_headers) = read_footer(&*file, salt, end_offset) {
        *headers = listed_headers;
        return Ok(file_bytes);
    }
    let result = scan_records(&*file, path, salt, end_offset, headers);
    require_sync_success(file.sync(), path);
    result.map_err(convert_error)?;
    // On a full disk the segment stays unsealed, which costs only another scan.
    let sealed_bytes = write_footer(&*file, salt, headers, file_bytes.next_multiple_of(BLOCK_LENGTH));
    Ok(sealed_bytes.unwrap_or(file_bytes))
}

/// Appends every intact record before `end_offset`. After a damaged one, the search continues at the next block.
fn scan_records(
    file: &dyn File,
    path: &Path,
    salt: u64,
    end_offset: u64,
    headers: &mut Vec<RecordHeader>,
) -> io::Result<()> {
    let (mut errors, mut offset, mut skipped_bytes) = (Vec::new(), 0, 0);
    while offset < end_offset && errors.len() < MAX_IO_ERROR_COUNT {
        match read_header(file, salt, offset).and_then(|header| read_payload(file, &header.1).map(|_| header)) {
            Ok(header) => {
                offset += get_record_bytes(header.1.payload_bytes) as u64;
                headers.push(header);
                continue;
            }
            Err(ReadError::Io(error)) => errors.push(error),
            Err(ReadError::Record(_)) => {}
        }
        offset += BLOCK_LENGTH;
        skipped_bytes += BLOCK_LENGTH;
    }
    if skipped_bytes > 0 {
        tracing::warn!(skipped_bytes, path = %path.display(), "skipped incomplete or corrupt records");
    }
    errors.pop().map_or(Ok(()), Err)
}
