//! Binary serialization: MessagePack for messages, with a format version and a checksum for stored records.
//!
//! A record is `BLAKE3 of the remainder (32 bytes) | format version (u32, little-endian) | MessagePack`.

use serde::Serialize;
use serde::de::DeserializeOwned;

#[derive(Debug, thiserror::Error)]
pub enum RecordError {
    #[error("record is truncated or its checksum does not match")]
    Corrupt,
    #[error("record has format version {actual}, but this release reads version {expected}")]
    UnsupportedFormat { actual: u32, expected: u32 },
    #[error("cannot decode message: {0}")]
    Malformed(#[from] rmp_serde::decode::Error),
}

/// Encodes `value` with field names, so that a later release can add fields that have defaults.
fn append_message<T: Serialize + ?Sized>(mut prefix: Vec<u8>, value: &T) -> Vec<u8> {
    rmp_serde::encode::write_named(&mut prefix, value).expect("serialization into a vector cannot fail");
    prefix
}

pub fn encode_message<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    append_message(Vec::new(), value)
}

pub fn decode_message<T: DeserializeOwned>(encoded: &[u8]) -> Result<T, RecordError> {
    Ok(rmp_serde::from_slice(encoded)?)
}

pub fn encode_record<T: Serialize + ?Sized>(format_version: u32, value: &T) -> Vec<u8> {
    // Encoded in place, because a snapshot of the ledger takes megabytes.
    let mut record = append_message([&[0; blake3::OUT_LEN][..], &format_version.to_le_bytes()].concat(), value);
    let (checksum, body) = record.split_at_mut(blake3::OUT_LEN);
    checksum.copy_from_slice(blake3::hash(body).as_bytes());
    record
}

pub fn decode_record<T: DeserializeOwned>(format_version: u32, encoded: &[u8]) -> Result<T, RecordError> {
    let (checksum, body) = encoded.split_first_chunk::<32>().ok_or(RecordError::Corrupt)?;
    if blake3::hash(body) != *checksum {
        return Err(RecordError::Corrupt);
    }
    let (version_bytes, message) = body.split_first_chunk::<4>().ok_or(RecordError::Corrupt)?;
    match u32::from_le_bytes(*version_bytes) {
        actual if actual == format_version => decode_message(message),
        actual => Err(RecordError::UnsupportedFormat { actual, expected: format_version }),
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
    }
}
