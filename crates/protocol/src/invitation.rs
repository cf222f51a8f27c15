//! Invitations: secrets that a site can exchange once for a token of its own, and that permit nothing else.
//!
//! An invited site is an account whose `token_hash` is an invitation's id. Revocations, rotations and backups therefore
//! treat an invitation like any token. An id is 8 zero bytes, the Unix time of the expiry in milliseconds as 8 big-endian
//! bytes, and the first 16 bytes of the secret's hash. No bearer token has such a hash.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Hash;
use crate::config::Token;

const SECRET_PREFIX: &str = "moefed_invitation_";

/// The body of `POST /v1/enrolment`, whose bearer token is an invitation's secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EnrolmentRequest {
    /// The hash of the token that the site has created.
    pub token_hash: Hash,
}

pub fn format_invitation_secret(expires_at_ms: u64, random_bytes: [u8; 32]) -> Token {
    Token(format!("{SECRET_PREFIX}{expires_at_ms}_{}", Hash(random_bytes)))
}

/// Returns `None` if `secret` is not that of an invitation.
pub fn compute_invitation_id(secret: &str) -> Option<Hash> {
    let expires_at_ms = secret.strip_prefix(SECRET_PREFIX)?.split_once('_')?.0.parse().ok()?;
    let mut id = Hash([0; 32]);
    id.0[16..].copy_from_slice(&Hash::compute(secret.as_bytes()).0[..16]);
    Some(replace_invitation_expiry(id, expires_at_ms))
}

/// No secret has the returned id, unless the expiry is unchanged: the hash covers the expiry.
pub fn replace_invitation_expiry(mut id: Hash, expires_at_ms: u64) -> Hash {
    id.0[8..16].copy_from_slice(&expires_at_ms.to_be_bytes());
    id
}

/// Returns the expiry in Unix milliseconds, or `None` if `token_hash` is that of a token.
pub fn find_invitation_expiry(token_hash: &Hash) -> Option<u64> {
    Some(u64::from_be_bytes(*token_hash.0.strip_prefix(&[0; 8])?.first_chunk()?))
}
