//! The immutable files of the archive. Functions block.
//!
//! ```text
//! HASH         a loose file: one record that holds the value with this hash
//! pack-HASH    table length (u32, little-endian) | a record with each value's hash and length | the values
//! ```

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use moefed_platform::{File, OpenMode};
use moefed_record::{RecordError, decode_record, encode_record, narrow_length};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::disk::Directory;
use crate::ConsensusError;

const FILE_FORMAT: u32 = 1;
const PACK_PREFIX: &str = "pack-";
const TABLE_OFFSET: u64 = 4;

/// The BLAKE3 hash of a value. It is serialized in hexadecimal.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RecordHash(pub [u8; 32]);

impl RecordHash {
    pub fn compute(value: &[u8]) -> Self {
        Self(blake3::hash(value).into())
    }

    fn parse_hex(text: &str) -> Result<Self, blake3::HexError> {
        blake3::Hash::from_hex(text).map(|hash| Self(hash.into()))
    }
}

impl Serialize for RecordHash {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&blake3::Hash::from(self.0).to_hex())
    }
}

impl<'de> Deserialize<'de> for RecordHash {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::parse_hex(<&str>::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct RecordLocation {
    pub file_name: Arc<str>,
    /// The offset and the length in a pack; `None` in a loose file.
    extent: Option<(u64, u32)>,
}

pub(super) type FileRecords = Vec<(RecordHash, RecordLocation)>;

pub(super) fn is_archive_file(name: &str) -> bool {
    RecordHash::parse_hex(name.strip_prefix(PACK_PREFIX).unwrap_or(name)).is_ok()
}

pub(super) fn is_loose_file(name: &str) -> bool {
    !name.starts_with(PACK_PREFIX)
}

/// Returns the name and the contents of the file that holds `records`.
pub(super) fn encode_file(records: &[(RecordHash, Bytes)]) -> (Arc<str>, Bytes) {
    if let [(hash, value)] = records {
        return (blake3::Hash::from(hash.0).to_string().into(), encode_record(FILE_FORMAT, value).into());
    }
    let table = encode_record(FILE_FORMAT, &Vec::from_iter(iterate_table(records)));
    let table_length = narrow_length(table.len()).to_le_bytes();
    let parts = [&table_length[..], &table].into_iter().chain(records.iter().map(|(_, value)| &value[..]));
    (format!("{PACK_PREFIX}{}", blake3::hash(&table)).into(), Vec::from_iter(parts).concat().into())
}

fn iterate_table(records: &[(RecordHash, Bytes)]) -> impl Iterator<Item = (RecordHash, u32)> {
    records.iter().map(|(hash, value)| (*hash, narrow_length(value.len())))
}

/// Returns the locations of `records` in the file that [`encode_file`] made of them.
pub(super) fn locate_encoded(records: &[(RecordHash, Bytes)], name: &Arc<str>, file_bytes: usize) -> FileRecords {
    let value_bytes: usize = records.iter().map(|(_, value)| value.len()).sum();
    assign_locations(iterate_table(records), name, (file_bytes - value_bytes) as u64)
}

fn assign_locations(
    table: impl IntoIterator<Item = (RecordHash, u32)>,
    name: &Arc<str>,
    mut offset: u64,
) -> FileRecords {
    let locations = table.into_iter().map(|(hash, length)| {
        let extent = (!is_loose_file(name)).then_some((offset, length));
        offset += u64::from(length);
        (hash, RecordLocation { file_name: name.clone(), extent })
    });
    locations.collect()
}

/// Returns what the file `name` claims to hold, without reading a value. A foreign file holds nothing.
pub(super) fn list_file_records(directory: &Directory, name: &Arc<str>) -> Result<FileRecords, ConsensusError> {
    if is_loose_file(name) {
        return Ok(assign_locations(RecordHash::parse_hex(name).map(|hash| (hash, 0)), name, 0));
    }
    let encoded = filter_absent(directory.open_file(name, OpenMode::ReadOnly).and_then(|file| read_table(&*file)));
    let encoded = encoded.map_err(|error| directory.describe_io_error(name, error))?.unwrap_or_default();
    let table: Result<Vec<_>, RecordError> = decode_record(FILE_FORMAT, &encoded);
    let table = table.map_err(|error| directory.describe_format_error(name, error))?;
    Ok(assign_locations(table, name, TABLE_OFFSET + encoded.len() as u64))
}

fn read_table(file: &dyn File) -> io::Result<Vec<u8>> {
    let mut length = [0; TABLE_OFFSET as usize];
    file.read_exact_at(&mut length, 0)?;
    // A corrupt length must not cause a large allocation.
    let mut table = vec![0; file.get_length()?.min(u32::from_le_bytes(length).into()) as usize];
    file.read_exact_at(&mut table, TABLE_OFFSET)?;
    Ok(table)
}

/// Returns `None` for a deleted or truncated file. Any other error may be transient.
fn filter_absent(result: io::Result<Vec<u8>>) -> io::Result<Option<Vec<u8>>> {
    match result {
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof) => Ok(None),
        result => result.map(Some),
    }
}

/// Returns `None` if the value at `location` is truncated or does not have `hash`. An absent file is an error.
pub(super) fn read_stored_value(
    directory: &Directory,
    hash: RecordHash,
    location: &RecordLocation,
) -> io::Result<Option<Bytes>> {
    let value: Option<Bytes> = match location.extent {
        None => decode_record(FILE_FORMAT, &directory.read_file(&location.file_name)?).ok(),
        Some((offset, length)) => {
            let mut value = vec![0; length as usize];
            let file = directory.open_file(&location.file_name, OpenMode::ReadOnly)?;
            let result = file.read_exact_at(&mut value, offset);
            filter_absent(result.map(|()| value))?.map(Bytes::from)
        }
    };
    Ok(value.filter(|value| RecordHash::compute(value) == hash))
}
