//! The format of a segment file: records, then a footer once the segment is sealed.
//!
//! ```text
//! record = length (u32) | header | zeros up to 512 bytes | payload | zeros up to a block boundary
//! footer = zeros | all headers | length (u32), ending at a block boundary
//! ```
//!
//! Headers and the footer are versioned and checksummed by `moefed_record`. Both hold the segment's random
//! salt, so a payload that imitates one is never mistaken for it. A footer is written only after the records that it
//! lists are durable. No block is written twice, so a torn write cannot damage an earlier record.

use std::io;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use moefed_platform::File;
use moefed_platform::file_system::BLOCK_BYTES;
use moefed_protocol::Hash;
pub use moefed_protocol::limits::get_record_bytes;
use moefed_protocol::limits::{RECORD_BLOCK_BYTES, RECORD_HEADER_BYTES as HEADER_BYTES};
use moefed_record::{RecordError, decode_record, encode_record, narrow_length};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::buffer::{allocate_blocks, read_blocks};
use crate::key::{BlobClass, BlobKey};

const FORMAT_VERSION: u32 = 1;
const LENGTH_BYTES: usize = 4;
const _: () = assert!(RECORD_BLOCK_BYTES == BLOCK_BYTES);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SegmentId {
    /// Orders segments by creation.
    pub sequence_number: u64,
    pub salt: u64,
    pub class: BlobClass,
}

impl SegmentId {
    pub fn get_path(&self, directory: &Path) -> PathBuf {
        directory.join(format!("{:012}-{:016x}.{}", self.sequence_number, self.salt, self.class.get_file_extension()))
    }

    pub fn parse_file_name(name: &str) -> Option<Self> {
        let (stem, extension) = name.split_once('.')?;
        let (sequence_number, salt) = stem.split_once('-')?;
        Some(Self {
            sequence_number: sequence_number.parse().ok()?,
            salt: u64::from_str_radix(salt, 16).ok()?,
            class: BlobClass::ALL.into_iter().find(|class| class.get_file_extension() == extension)?,
        })
    }
}

/// Where a payload is within its segment, and its hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub offset: u64,
    pub payload_bytes: usize,
    pub hash: Hash,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum ReadError {
    /// The stored bytes are unknown, and may be intact.
    #[error(transparent)]
    Io(io::Error),
    #[error(transparent)]
    Record(#[from] RecordError),
}

impl ReadError {
    /// Returns whether a later read may succeed. That includes `NotFound`, because the file or its mount may return.
    pub fn may_be_transient(&self) -> bool {
        matches!(self, Self::Io(_))
    }
}

impl From<io::Error> for ReadError {
    fn from(error: io::Error) -> Self {
        if error.kind() == io::ErrorKind::UnexpectedEof { RecordError::Corrupt.into() } else { Self::Io(error) }
    }
}

pub(crate) type RecordHeader = (BlobKey, Extent);

/// Fills `output`, whose length is [`get_record_bytes`] of the payload.
pub(crate) fn encode_blob_record(salt: u64, header: &RecordHeader, payload: &[u8], output: &mut [u8]) {
    let encoded = encode_record(FORMAT_VERSION, &(salt, header));
    let (header_area, payload_area) = output.split_at_mut(HEADER_BYTES);
    header_area.fill(0);
    header_area[..LENGTH_BYTES].copy_from_slice(&narrow_length(encoded.len()).to_le_bytes());
    header_area[LENGTH_BYTES..][..encoded.len()].copy_from_slice(&encoded);
    payload_area[..payload.len()].copy_from_slice(payload);
    payload_area[payload.len()..].fill(0);
}

/// Returns the payload at `extent` if it is readable and has the expected hash.
pub(crate) fn read_payload(file: &dyn File, extent: &Extent) -> Result<Bytes, ReadError> {
    let record = read_blocks(file, extent.offset, get_record_bytes(extent.payload_bytes))?;
    let payload = record.slice(HEADER_BYTES..HEADER_BYTES + extent.payload_bytes);
    if Hash::compute(&payload) == extent.hash { Ok(payload) } else { Err(RecordError::Corrupt.into()) }
}

/// Reads only the header and the last block of the record at `extent`.
pub(crate) fn check_record(file: &dyn File, salt: u64, extent: &Extent) -> Result<(), ReadError> {
    read_header(file, salt, extent.offset)?;
    read_blocks(file, extent.offset + (get_record_bytes(extent.payload_bytes) - BLOCK_BYTES) as u64, BLOCK_BYTES)?;
    Ok(())
}

pub(crate) fn read_header(file: &dyn File, salt: u64, offset: u64) -> Result<RecordHeader, ReadError> {
    let block = read_blocks(file, offset, BLOCK_BYTES)?;
    let encoded = block[LENGTH_BYTES..HEADER_BYTES].get(..decode_length(&block[..LENGTH_BYTES]));
    let header: RecordHeader = decode_salted_record(salt, encoded.ok_or(RecordError::Corrupt)?)?;
    if header.1.offset == offset { Ok(header) } else { Err(RecordError::Corrupt.into()) }
}

/// Writes a footer at `offset` and returns the new file length. It needs no sync: without it, recovery scans the file.
pub(crate) fn write_footer(file: &dyn File, salt: u64, headers: &[RecordHeader], offset: u64) -> io::Result<u64> {
    let mut encoded = encode_record(FORMAT_VERSION, &(salt, headers));
    encoded.extend(narrow_length(encoded.len()).to_le_bytes());
    let footer_bytes = encoded.len().next_multiple_of(BLOCK_BYTES);
    let (mut allocation, range) = allocate_blocks(footer_bytes);
    let footer = &mut allocation[range];
    footer[footer_bytes - encoded.len()..].copy_from_slice(&encoded);
    file.write_all_at(footer, offset)?;
    Ok(offset + footer_bytes as u64)
}

/// Reads the footer that ends at `end_offset`, a block boundary.
pub(crate) fn read_footer(file: &dyn File, salt: u64, end_offset: u64) -> Result<Vec<RecordHeader>, ReadError> {
    let read_tail = |byte_count: usize| {
        let block_bytes = byte_count.next_multiple_of(BLOCK_BYTES);
        let offset = end_offset.checked_sub(block_bytes as u64).ok_or(RecordError::Corrupt)?;
        let blocks = read_blocks(file, offset, block_bytes)?;
        Ok::<_, ReadError>(blocks.slice(block_bytes - byte_count..))
    };
    let length = decode_length(&read_tail(LENGTH_BYTES)?);
    Ok(decode_salted_record(salt, &read_tail(length + LENGTH_BYTES)?[..length])?)
}

fn decode_length(encoded: &[u8]) -> usize {
    u32::from_le_bytes(encoded.try_into().expect("a length has 4 bytes")) as usize
}

fn decode_salted_record<T: DeserializeOwned>(salt: u64, encoded: &[u8]) -> Result<T, RecordError> {
    let (actual_salt, value): (u64, T) = decode_record(FORMAT_VERSION, encoded)?;
    if actual_salt == salt { Ok(value) } else { Err(RecordError::Corrupt) }
}
