//! Binary serialization: MessagePack for messages, with a format version and a checksum for stored records.
//!
//! A record is `BLAKE3 of the remainder (32 bytes) | format version (u32, little-endian) | MessagePack`. Versions start
//! at 1, and a release reads every version up to the one that it writes.

mod lengths;

use std::io::Write;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::lengths::CheckedWriter;
pub use crate::lengths::{MAX_LENGTH, narrow_length};

#[derive(Debug, thiserror::Error)]
pub enum RecordError {
    #[error("record is truncated or its checksum does not match")]
    Corrupt,
    #[error("record has format version {actual}, but this release reads up to version {expected}: upgrade moefed")]
    UnsupportedFormat { actual: u32, expected: u32 },
    #[error("cannot decode message: {0}")]
    Malformed(#[from] rmp_serde::decode::Error),
    #[error("the message has other fields than this release writes (unknown: {unknown_fields:?})")]
    Inexact { unknown_fields: Vec<String> },
}

/// Panics if a string or a collection in `value` exceeds [`MAX_LENGTH`]. The message as a whole may exceed it.
fn write_message<T: Serialize + ?Sized>(writer: &mut impl Write, value: &T) {
    rmp_serde::encode::write_named(&mut CheckedWriter::new(writer), value)
        .expect("serialization in memory cannot fail");
}

/// Encodes `value` with field names, so that a later release can add fields that have defaults.
pub fn append_message<T: Serialize + ?Sized>(mut prefix: Vec<u8>, value: &T) -> Vec<u8> {
    write_message(&mut prefix, value);
    prefix
}

pub fn encode_message<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    append_message(Vec::new(), value)
}

/// Returns the hash of [`encode_message`]'s result, without holding that in memory.
pub fn hash_message<T: Serialize + ?Sized>(value: &T) -> blake3::Hash {
    let mut writer = std::io::BufWriter::with_capacity(64 << 10, blake3::Hasher::new());
    write_message(&mut writer, value);
    writer.into_inner().expect("writing to a hasher cannot fail").finalize()
}

pub fn decode_message<'a, T: serde::Deserialize<'a>>(encoded: &'a [u8]) -> Result<T, RecordError> {
    Ok(rmp_serde::from_slice(encoded)?)
}

/// Decodes a message only if the value encodes to the same bytes, so that no field was dropped, added or reinterpreted.
pub fn decode_exact<T: Serialize + DeserializeOwned>(encoded: &[u8]) -> Result<T, RecordError> {
    let value = decode_message(encoded)?;
    let reencoded = append_message(Vec::with_capacity(encoded.len()), &value);
    if reencoded == encoded {
        return Ok(value);
    }
    let mut unknown_fields = Vec::new();
    let deserializer = &mut rmp_serde::Deserializer::from_read_ref(encoded);
    let _: T = serde_ignored::deserialize(deserializer, |path| unknown_fields.push(path.to_string()))?;
    unknown_fields.truncate(3);
    Err(RecordError::Inexact { unknown_fields })
}

pub fn encode_record<T: Serialize + ?Sized>(format_version: u32, value: &T) -> Vec<u8> {
    // Encoded in place, because a snapshot of the ledger takes megabytes.
    let mut record = append_message([&[0; blake3::OUT_LEN][..], &format_version.to_le_bytes()].concat(), value);
    let (checksum, body) = record.split_at_mut(blake3::OUT_LEN);
    checksum.copy_from_slice(blake3::hash(body).as_bytes());
    record
}

/// Verifies a record, and returns its format version and its message. A migration decodes each version as its own type.
pub fn split_record(encoded: &[u8]) -> Result<(u32, &[u8]), RecordError> {
    let (checksum, body) = encoded.split_first_chunk::<32>().ok_or(RecordError::Corrupt)?;
    if blake3::hash(body) != *checksum {
        return Err(RecordError::Corrupt);
    }
    let (version_bytes, message) = body.split_first_chunk::<4>().ok_or(RecordError::Corrupt)?;
    Ok((u32::from_le_bytes(*version_bytes), message))
}

/// Decodes versions 1 to `latest_version`, which must differ only by added fields that have defaults.
pub fn decode_record<T: DeserializeOwned>(latest_version: u32, encoded: &[u8]) -> Result<T, RecordError> {
    match split_record(encoded)? {
        (actual, message) if (1..=latest_version).contains(&actual) => decode_message(message),
        (actual, _) => Err(RecordError::UnsupportedFormat { actual, expected: latest_version }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_truncation_and_every_flipped_bit_is_reported_as_corruption() {
        let encoded = encode_record(1, &("round", 7));
        assert_eq!(decode_record::<(String, u32)>(1, &encoded).unwrap(), ("round".into(), 7));
        for index in 0..encoded.len() {
            assert!(matches!(decode_record::<(String, u32)>(1, &encoded[..index]), Err(RecordError::Corrupt)));
            for bit_index in 0..8 {
                let mut damaged = encoded.clone();
                damaged[index] ^= 1 << bit_index;
                assert!(matches!(decode_record::<(String, u32)>(1, &damaged), Err(RecordError::Corrupt)));
            }
        }
    }

    #[test]
    fn intact_record_of_another_format_is_not_reported_as_corruption() {
        let result = decode_record::<u32>(1, &encode_record(2, &7));
        assert!(matches!(result, Err(RecordError::UnsupportedFormat { actual: 2, expected: 1 })));
        assert_eq!(decode_record::<u32>(2, &encode_record(1, &7)).unwrap(), 7);
    }

    #[test]
    fn exact_decoding_rejects_a_dropped_field_and_an_added_one() {
        #[derive(Debug, PartialEq, Serialize, serde::Deserialize)]
        struct Previous {
            round: u32,
        }
        #[derive(Debug, Serialize, serde::Deserialize)]
        struct Next {
            round: u32,
            metric: Option<u32>,
        }
        let (previous, next) =
            (encode_message(&Previous { round: 7 }), encode_message(&Next { round: 7, metric: None }));
        assert_eq!(decode_exact::<Previous>(&previous).unwrap(), decode_message(&next).unwrap());
        assert!(decode_exact::<Previous>(&next).unwrap_err().to_string().contains("metric"));
        assert!(matches!(decode_exact::<Next>(&previous), Err(RecordError::Inexact { .. })));
    }
}
