//! Fixed limits on input. Anything beyond them is refused before it is processed.

use crate::{ApiError, quote_excerpt};

/// A delta's magnitude must be below this value.
pub const MAX_ABS_DELTA: f32 = 1024.0;
/// The same for a delta of a statistic. It exceeds the variance of unnormalized 16-bit inputs.
pub const MAX_ABS_STATISTIC_DELTA: f32 = (1u64 << 36) as f32;
pub const MAX_EXPERT_COUNT: u32 = 65_536;
pub const MAX_TENSOR_COUNT: usize = 262_144;
/// A stripe index takes 21 of its 32 bits, which leaves the store's keys room for 2,048 studies. The hashes of one
/// version take 71 MB in a ledger entry, and 141 MB in JSON.
pub const MAX_STRIPE_COUNT: usize = 1 << 21;
/// The limit below feature level 5.
pub const MAX_LEVEL_4_STRIPE_COUNT: usize = 1 << 18;
pub const MAX_STRIPE_BYTES: u32 = 4 << 20;
/// Limit on a JSON request body, other than the one that creates a cluster. A manifest may also have up to
/// [`crate::ModelLayout::estimate_manifest_bytes`].
pub const MAX_REQUEST_BYTES: usize = 4 << 20;
/// Chunks up to this size may share a request, from feature level 2 on.
pub const MAX_BATCHED_CHUNK_BYTES: usize = 40 << 10;
/// The chunks in one request of a site.
pub const MAX_BATCHED_CHUNK_COUNT: usize = 8;
pub const MAX_GENESIS_BYTES: usize = 256 << 20;
pub const MAX_NAME_LENGTH: usize = 64;
/// The metrics of one site for one version.
pub const MAX_METRIC_COUNT: usize = 64;
pub const MAX_PENDING_PER_BASE: usize = 2;
/// The highest value of the setting `max_staleness`.
pub const MAX_STALENESS: u64 = 16;
pub const REPLICA_COUNT: usize = 3;
/// The part of `reserved_disk_bytes` that a publication must leave to the ledger is one in this many.
pub const PUBLICATION_RESERVE_DIVISOR: u64 = 4;
pub const RECORD_HEADER_BYTES: usize = 512;
pub const RECORD_BLOCK_BYTES: usize = 4096;

/// Returns the disk space of a blob in a node's store, with its header and padding. The ledger's account uses it too.
pub const fn get_record_bytes(payload_bytes: usize) -> usize {
    (RECORD_HEADER_BYTES + payload_bytes).next_multiple_of(RECORD_BLOCK_BYTES)
}

/// Returns the largest valid encoding of a stripe with `parameter_count` parameters: raw f32 and a header.
pub const fn get_max_chunk_bytes(parameter_count: usize) -> usize {
    4 * parameter_count + 64
}

/// Checks the name of a site, account, node or zone. Valid names are safe in paths, URLs and metric labels.
pub fn validate_name(kind: &str, name: &str) -> Result<(), ApiError> {
    let is_valid = name.len() <= MAX_NAME_LENGTH
        && name.starts_with(|character: char| character.is_ascii_alphanumeric())
        && name.chars().all(|character| character.is_ascii_alphanumeric() || "-_.".contains(character));
    if is_valid {
        return Ok(());
    }
    Err(ApiError::invalid_input(format!(
        "{kind} name {} must have 1 to {MAX_NAME_LENGTH} characters from A-Z, a-z, 0-9, '-', '_' and '.', \
         and begin with a letter or digit",
        quote_excerpt(name)
    )))
}
