//! Several small stripes in one download, from feature level 3 on.
//!
//! The query parameter `further_stripes` lists those after the first. Each stripe of the response follows its length.

use std::fmt;
use std::str::FromStr;

use crate::api::Precision;
use crate::{ApiError, Hash, StripeIndex, quote_excerpt};

pub const MAX_BATCHED_STRIPE_COUNT: usize = 16;
/// As raw f32.
pub const MAX_BATCHED_STRIPE_BYTES: usize = 256 << 10;

/// An element of `further_stripes`: `STRIPE.HASH[.HELD[.HELD_PRECISION]]`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FurtherStripe {
    pub stripe: StripeIndex,
    pub hash: Hash,
    pub held: Option<Hash>,
    pub held_precision: Option<Precision>,
}

impl fmt::Display for FurtherStripe {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.stripe, self.hash)?;
        let Some(held) = self.held else { return Ok(()) };
        write!(formatter, ".{held}")?;
        self.held_precision.map_or(Ok(()), |precision| write!(formatter, ".{}", precision.0))
    }
}

impl FromStr for FurtherStripe {
    type Err = ApiError;

    fn from_str(text: &str) -> Result<Self, ApiError> {
        let mut fields = text.trim().splitn(4, '.');
        let mut parse_fields = || {
            Some(Self {
                stripe: fields.next()?.parse().ok()?,
                hash: fields.next()?.parse().ok()?,
                held: fields.next().map(str::parse).transpose().ok()?,
                held_precision: fields.next().map(str::parse).transpose().ok()?.map(Precision),
            })
        };
        parse_fields().ok_or_else(|| {
            let text = quote_excerpt(text);
            ApiError::invalid_input(format!(
                "further_stripes contains {text}, expected STRIPE.HASH[.HELD[.HELD_PRECISION]]"
            ))
        })
    }
}

pub fn join_stripes(stripes: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let encode_length = |length| u32::try_from(length).expect("a stripe is below MAX_STRIPE_BYTES").to_le_bytes();
    let lengths = Vec::from_iter(stripes.iter().map(|stripe| encode_length(stripe.as_ref().len())));
    Vec::from_iter(lengths.iter().zip(stripes).flat_map(|(length, stripe)| [length, stripe.as_ref()])).concat()
}

/// Returns `None` unless `response` consists of exactly `stripe_count` stripes.
pub fn split_stripes(mut response: &[u8], stripe_count: usize) -> Option<Vec<&[u8]>> {
    let take_stripe = |_| {
        let length;
        (length, response) = response.split_first_chunk()?;
        response.split_off(..u32::from_le_bytes(*length) as usize)
    };
    (0..stripe_count).map(take_stripe).collect::<Option<_>>().filter(|_| response.is_empty())
}
