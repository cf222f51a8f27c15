//! The reasons for which bytes fail to decode.

use crate::frame::FORMAT_VERSION;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CodecError {
    #[error("the encoding is truncated in its {section}")]
    Truncated { section: &'static str },
    #[error("the encoding has format version {0}, but this release reads version {FORMAT_VERSION}")]
    UnsupportedVersion(u8),
    #[error("the encoding has unknown method {0}")]
    UnknownMethod(u8),
    #[error("the encoding holds {actual} parameters, expected {expected}")]
    ParameterCountMismatch { actual: usize, expected: usize },
    #[error("the raw encoding has {actual} bytes of values, expected {expected}")]
    RawLengthMismatch { actual: usize, expected: usize },
    #[error("the encoding is relative to base weights, but none were given")]
    MissingBase,
    #[error("the base has {actual} parameters, expected {expected}")]
    BaseLengthMismatch { actual: usize, expected: usize },
    #[error("the encoding's code table is not a complete prefix code")]
    InvalidCodeTable,
    #[error("the encoding's block at parameter {position} has an invalid length or step")]
    InvalidBlock { position: usize },
    #[error("the encoding's exact values have method {0}, expected 0 to 5")]
    NestedLevels(u8),
    #[error("the encoding's bit stream is truncated, corrupt, or relative to different base weights")]
    InvalidStream,
    #[error("the encoding's contents have CRC-32 {actual:08x}, expected {expected:08x}")]
    ChecksumMismatch { actual: u32, expected: u32 },
}
