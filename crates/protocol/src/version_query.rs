//! The query parameters that limit a [`crate::api::VersionManifest`] to what its caller lacks.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use crate::{ApiError, ExpertIndex, Hash, Version, quote_excerpt};

/// The stripe hashes that the caller has for the groups that it requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HeldHashes {
    pub version: Version,
    /// The [`crate::round::compute_version_hash`] of those hashes in stripe order. A version's number alone may belong to
    /// another study or timeline.
    pub checksum: Hash,
}

impl fmt::Display for HeldHashes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.version, self.checksum)
    }
}

impl FromStr for HeldHashes {
    type Err = ApiError;

    fn from_str(text: &str) -> Result<Self, ApiError> {
        let parse_parts = |(version, checksum): (&str, &str)| {
            Some(Self { version: version.parse().ok()?, checksum: checksum.parse().ok()? })
        };
        let create_error =
            || ApiError::invalid_input(format!("since is {}, expected VERSION.HASH", quote_excerpt(text)));
        text.split_once('.').and_then(parse_parts).ok_or_else(create_error)
    }
}

/// Parses comma-separated indexes.
pub fn parse_expert_list(list: &str) -> Result<BTreeSet<ExpertIndex>, ApiError> {
    let parse_expert = |text: &str| {
        text.parse().map_err(|_| ApiError::invalid_input(format!("unknown expert {text:.40}: expected an index")))
    };
    list.split(',').map(str::trim).filter(|text| !text.is_empty()).map(parse_expert).collect()
}

/// Returns hexadecimal digits in which bit `b` of digit `d` stands for expert `4 d + b`.
pub fn format_expert_bitmap(experts: &BTreeSet<ExpertIndex>) -> String {
    let mut digits = vec![0; experts.last().map_or(0, |expert| expert.0 as usize / 4 + 1)];
    experts.iter().for_each(|expert| digits[expert.0 as usize / 4] |= 1 << (expert.0 % 4));
    digits.into_iter().map(|digit| char::from_digit(digit, 16).expect("a digit has four bits")).collect()
}

pub fn parse_expert_bitmap(text: &str) -> Result<BTreeSet<ExpertIndex>, ApiError> {
    let digits = text.chars().map(|character| character.to_digit(16)).collect::<Option<Vec<_>>>().ok_or_else(|| {
        ApiError::invalid_input(format!("expert_bitmap is {}, expected hexadecimal digits", quote_excerpt(text)))
    })?;
    let list_experts =
        |(index, digit): (u32, u32)| (0..4).filter(move |bit| digit >> bit & 1 == 1).map(move |bit| 4 * index + bit);
    Ok((0..).zip(digits).flat_map(list_experts).map(ExpertIndex).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bitmap_has_four_experts_in_each_digit() {
        for (experts, expected) in [(&[][..], ""), (&[0, 3], "9"), (&[1, 8, 9, 10, 11], "20f")] {
            let experts = BTreeSet::from_iter(experts.iter().copied().map(ExpertIndex));
            assert_eq!(format_expert_bitmap(&experts), expected);
            assert_eq!(parse_expert_bitmap(expected), Ok(experts));
        }
        assert!(parse_expert_bitmap("1g").is_err());
    }
}
