//! Reviewers' Ed25519 keys, and their signatures of packages.

use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use moefed_protocol::Hash;
use moefed_protocol::package::{PackageSignature, ReviewerKey, is_valid_epsilon};

use crate::error::ensure_valid;
use crate::{PackageError, Result};

/// A key file holds this prefix and the seed in hexadecimal.
const KEY_PREFIX: &str = "moefed_reviewer_key_";
const SIGNATURE_CONTEXT: &[u8] = b"moefed package approval 1";

pub struct SigningKey(Ed25519KeyPair);

impl SigningKey {
    /// Writes a new key to `path`, which must not exist.
    pub fn create(path: &Path) -> Result<Self> {
        let mut seed = Hash::default();
        aws_lc_rs::rand::fill(&mut seed.0).expect("the operating system provides random bytes");
        let write_key = || {
            let mut file = std::fs::OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
            writeln!(file, "{KEY_PREFIX}{seed}")?;
            file.sync_all()
        };
        write_key().map_err(PackageError::wrap_io(path))?;
        Ok(Self::from_seed(seed))
    }

    pub fn load(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path).map_err(PackageError::wrap_io(path))?;
        let seed = text.trim().strip_prefix(KEY_PREFIX).and_then(|seed| seed.parse().ok());
        seed.map(Self::from_seed)
            .ok_or_else(|| PackageError::Invalid(format!("{} is not a reviewer's key", path.display())))
    }

    pub fn from_seed(seed: Hash) -> Self {
        Self(Ed25519KeyPair::from_seed_unchecked(&seed.0).expect("any 32 bytes are a seed"))
    }

    pub fn get_public_key(&self) -> ReviewerKey {
        ReviewerKey(Hash(self.0.public_key().as_ref().try_into().expect("a public key has 32 bytes")))
    }

    pub fn sign_package(
        &self,
        cluster_id: &str,
        study: &str,
        package_hash: Hash,
        max_epsilon: f64,
    ) -> Result<PackageSignature> {
        ensure_valid!(is_valid_epsilon(max_epsilon), "max_epsilon is {max_epsilon}, expected a positive number");
        let (cluster_id, study, public_key) = (cluster_id.into(), study.into(), self.get_public_key());
        let unsigned = PackageSignature { cluster_id, study, package_hash, max_epsilon, public_key, signature: vec![] };
        let signature = self.0.sign(&encode_signed_fields(&unsigned));
        Ok(PackageSignature {
            signature: signature.as_ref().as_chunks().0.iter().copied().map(Hash).collect(),
            ..unsigned
        })
    }
}

/// Each field has a little-endian u64 length before it.
fn encode_signed_fields(signature: &PackageSignature) -> Vec<u8> {
    let PackageSignature { cluster_id, study, package_hash, max_epsilon, public_key, signature: _ } = signature;
    let fields = [
        SIGNATURE_CONTEXT,
        cluster_id.as_bytes(),
        study.as_bytes(),
        &package_hash.0,
        &max_epsilon.to_le_bytes(),
        &public_key.0.0,
    ];
    fields.iter().flat_map(|field| [&(field.len() as u64).to_le_bytes(), *field].concat()).collect()
}

/// Returns whether `signature` is its key's approval of exactly this cluster, study and package. The caller decides
/// whether to trust that key.
pub fn verify_signature(signature: &PackageSignature, cluster_id: &str, study: &str, package_hash: Hash) -> bool {
    let public_key = UnparsedPublicKey::new(&ED25519, signature.public_key.0.0);
    (signature.cluster_id.as_str(), signature.study.as_str(), signature.package_hash)
        == (cluster_id, study, package_hash)
        && is_valid_epsilon(signature.max_epsilon)
        && signature.get_bytes().is_ok_and(|bytes| public_key.verify(&encode_signed_fields(signature), &bytes).is_ok())
}
