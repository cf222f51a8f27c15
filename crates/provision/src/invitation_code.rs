//! The text that an operator sends to a site: an invitation's secret, and all that the site needs to reach the cluster.
//!
//! It has the authority's whole certificate, so the site never opens a connection that it cannot verify.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::{STANDARD, URL_SAFE_NO_PAD};
use moefed_protocol::Hash;
use moefed_protocol::config::Token;
use moefed_protocol::invitation::compute_invitation_id;
use moefed_protocol::limits::validate_name;
use serde::{Deserialize, Serialize};

use crate::InputError;

/// The number is the format's version.
const PREFIX: &str = "moefed1_";
const CHECKSUM_BYTES: usize = 4;

/// After [`PREFIX`], base64url of: a checksum of the rest, these fields as one line of JSON, and the certificates.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InvitationCode {
    pub cluster_id: String,
    pub site: String,
    pub(crate) secret: Token,
    pub(crate) addresses: Vec<String>,
    pub(crate) connect_to_nodes: bool,
    /// The DER certificates of the authorities, concatenated. If it is empty, the site trusts its operating system's.
    #[serde(skip)]
    pub(crate) certificates: Vec<u8>,
}

impl InvitationCode {
    pub(crate) fn get_invitation_id(&self) -> Hash {
        compute_invitation_id(&self.secret.0).expect("a code has the secret of an invitation")
    }

    /// Returns `None` if the bytes are not a sequence of certificates.
    pub(crate) fn format_certificates(&self) -> Option<String> {
        let (mut remaining, mut pem) = (self.certificates.as_slice(), String::new());
        while !remaining.is_empty() {
            let rest = x509_parser::parse_x509_certificate(remaining).ok()?.0;
            let lines = remaining[..remaining.len() - rest.len()].chunks(48).map(|line| STANDARD.encode(line) + "\n");
            pem += &format!("-----BEGIN CERTIFICATE-----\n{}-----END CERTIFICATE-----\n", String::from_iter(lines));
            remaining = rest;
        }
        Some(pem)
    }

    fn decode_text(text: &str) -> Option<Self> {
        let bytes = URL_SAFE_NO_PAD.decode(text.strip_prefix(PREFIX)?).ok()?;
        let (checksum, payload) = bytes.split_at_checked(CHECKSUM_BYTES)?;
        let (fields, certificates) = payload.split_at(payload.iter().position(|byte| *byte == b'\n')?);
        let code = Self { certificates: certificates[1..].into(), ..serde_json::from_slice(fields).ok()? };
        // The site's name becomes part of a path.
        let is_valid = Hash::compute(payload).0.starts_with(checksum)
            && [&code.site, &code.cluster_id].iter().all(|name| validate_name("code", name).is_ok())
            && compute_invitation_id(&code.secret.0).is_some()
            && code.format_certificates().is_some();
        is_valid.then_some(code)
    }
}

impl fmt::Display for InvitationCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let fields = serde_json::to_vec(self).expect("strings and a boolean have a JSON form");
        let payload = [&fields[..], b"\n", &self.certificates].concat();
        let bytes = [&Hash::compute(&payload).0[..CHECKSUM_BYTES], &payload].concat();
        write!(formatter, "{PREFIX}{}", URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl FromStr for InvitationCode {
    type Err = InputError;

    /// Ignores white space, which mail programs insert.
    fn from_str(text: &str) -> Result<Self, InputError> {
        Self::decode_text(&String::from_iter(text.split_whitespace())).ok_or_else(|| {
            InputError(format!("the invitation code is incomplete or damaged: copy all of it, from {PREFIX} on"))
        })
    }
}
