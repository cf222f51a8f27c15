//! Identifiers. Each is a distinct type, so that one cannot be passed for another.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use utoipa::ToSchema;

macro_rules! define_integer_identifier {
    ($(#[$documentation:meta])* $name:ident($integer:ty)) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
        #[serde(transparent)]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl FromStr for $name {
            type Err = std::num::ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    };
}

define_integer_identifier!(
    /// A model version, and the round that publishes it: round `r` starts from version `r - 1`.
    Version(u64)
);
define_integer_identifier!(
    /// An expert. A model with several MoE layers numbers its experts consecutively across layers.
    ExpertIndex(u32)
);
define_integer_identifier!(
    /// A stripe of the model: the gate's come first, then each expert's, then the frozen ones.
    StripeIndex(u32)
);
define_integer_identifier!(
    /// A node. The id survives restarts and is never given to another node.
    NodeId(u32)
);
define_integer_identifier!(
    /// A study, within the nodes. The API has its name instead.
    StudyIndex(u16)
);

impl Version {
    pub fn get_next(self) -> Self {
        Self(self.0 + 1)
    }

    pub fn get_previous(self) -> Option<Self> {
        self.0.checked_sub(1).map(Self)
    }
}

impl StripeIndex {
    pub fn to_usize(self) -> usize {
        self.0 as usize
    }
}

/// A BLAKE3 hash: 64 hexadecimal digits in JSON, 32 bytes in binary formats.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, ToSchema)]
#[schema(value_type = String, pattern = "^[0-9a-f]{64}$")]
pub struct Hash(pub [u8; 32]);

impl Hash {
    pub fn compute(data: &[u8]) -> Self {
        blake3::hash(data).into()
    }
}

/// The order of the bytes. The derived one calls `memcmp`, which takes most of the time of a search in a tree.
impl Ord for Hash {
    #[inline]
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        let [words, other_words] =
            [self, other].map(|hash| hash.0.as_chunks().0.iter().copied().map(u64::from_be_bytes));
        words.cmp(other_words)
    }
}

impl PartialOrd for Hash {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

impl From<blake3::Hash> for Hash {
    fn from(hash: blake3::Hash) -> Self {
        Self(hash.into())
    }
}

impl fmt::Display for Hash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&blake3::Hash::from(self.0).to_hex())
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{self:.16}")
    }
}

impl FromStr for Hash {
    type Err = blake3::HexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        blake3::Hash::from_hex(text).map(Self::from)
    }
}

impl Serialize for Hash {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() { serializer.collect_str(self) } else { serializer.serialize_bytes(&self.0) }
    }
}

struct HashVisitor;

impl de::Visitor<'_> for HashVisitor {
    type Value = Hash;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a hash of 64 hexadecimal digits")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Hash, E> {
        text.parse().map_err(E::custom)
    }

    fn visit_bytes<E: de::Error>(self, bytes: &[u8]) -> Result<Hash, E> {
        bytes.try_into().map(Hash).map_err(|_| E::invalid_length(bytes.len(), &self))
    }
}

impl<'de> Deserialize<'de> for Hash {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_str(HashVisitor)
    }
}

/// The hash of a submission's manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
#[serde(transparent)]
pub struct SubmissionId(pub Hash);

impl fmt::Display for SubmissionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl FromStr for SubmissionId {
    type Err = blake3::HexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hash_round_trips_as_hexadecimal_json_and_as_binary() {
        let hash = Hash::compute(b"stripe");
        let json = serde_json::to_string(&hash).unwrap();
        assert_eq!(json, format!("\"{}\"", blake3::hash(b"stripe").to_hex()));
        assert_eq!(serde_json::from_str::<Hash>(&json).unwrap(), hash);
        let binary = rmp_serde::to_vec(&hash).unwrap();
        assert_eq!(binary.len(), 34);
        assert_eq!(rmp_serde::from_slice::<Hash>(&binary).unwrap(), hash);
        assert!(serde_json::from_str::<Hash>("\"abc\"").is_err());
    }
}
