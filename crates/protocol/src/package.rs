//! A study's package as the cluster knows it: a hash, the blocks of its archive, and reviewers' signatures.
//!
//! The cluster never opens an archive and never checks a signature. Each site does both, and trusts neither the operator
//! nor the nodes for them.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::limits::validate_name;
use crate::{ApiError, Hash, TimelineId};

/// The limit on a package's archive, and therefore on its extracted files.
pub const MAX_PACKAGE_BYTES: usize = 64 << 20;
pub const PACKAGE_BLOCK_BYTES: usize = 256 << 10;
pub const MAX_SIGNATURE_COUNT: usize = 512;

/// An Ed25519 public key, as 64 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(transparent)]
pub struct ReviewerKey(pub Hash);

/// An entry of a kit's `[[reviewers]]`: someone whose signature approves a package for this hospital.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Reviewer {
    pub name: String,
    pub public_key: ReviewerKey,
}

/// A reviewer's approval of one package for one study of one cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PackageSignature {
    pub cluster_id: String,
    pub study: String,
    pub package_hash: Hash,
    pub max_epsilon: f64,
    pub public_key: ReviewerKey,
    /// The two halves of the Ed25519 signature of the fields above.
    pub signature: Vec<Hash>,
}

/// [`PublishedPackage::validate`] refuses a `max_epsilon` that is NaN.
impl Eq for PackageSignature {}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PublishedPackage {
    pub hash: Hash,
    /// The hashes of the archive's blocks, in order.
    pub block_hashes: Vec<Hash>,
    pub signatures: Vec<PackageSignature>,
}

impl PublishedPackage {
    pub fn validate(&self) -> Result<(), ApiError> {
        let (block_count, max_block_count) = (self.block_hashes.len(), MAX_PACKAGE_BYTES / PACKAGE_BLOCK_BYTES);
        if !(1..=max_block_count).contains(&block_count) {
            let message = format!("the package has {block_count} blocks, expected 1 to {max_block_count}");
            return Err(ApiError::invalid_input(message));
        }
        let keys = BTreeSet::from_iter(self.signatures.iter().map(|signature| signature.public_key));
        if keys.len() < self.signatures.len() || keys.len() > MAX_SIGNATURE_COUNT {
            let message = format!("a package has at most {MAX_SIGNATURE_COUNT} signatures, and one for each key");
            return Err(ApiError::invalid_input(message));
        }
        self.signatures.iter().try_for_each(|signature| {
            validate_name("cluster", &signature.cluster_id)?;
            signature.study.splitn(2, '@').try_for_each(|part| validate_name("study", part))?;
            if signature.package_hash == self.hash && is_valid_epsilon(signature.max_epsilon) {
                return signature.get_bytes().map(drop);
            }
            Err(ApiError::invalid_input(format!(
                "a signature has package_hash {} and max_epsilon {}, expected {} and a positive number",
                signature.package_hash, signature.max_epsilon, self.hash
            )))
        })
    }
}

impl PackageSignature {
    pub fn get_bytes(&self) -> Result<Vec<u8>, ApiError> {
        match self.signature[..] {
            [first, second] => Ok([first.0, second.0].concat()),
            _ => Err(ApiError::invalid_input(format!("a signature has {} parts, expected 2", self.signature.len()))),
        }
    }
}

pub fn is_valid_epsilon(epsilon: f64) -> bool {
    epsilon.is_finite() && epsilon > 0.0
}

/// Returns the text to which approvals and signatures are bound. A later study of the same name has another `root_id`,
/// and so needs approvals of its own. A restore keeps it.
pub fn format_study_identity(name: &str, root_id: TimelineId) -> String {
    format!("{name}@{root_id}")
}

/// The inverse of [`format_study_identity`].
pub fn parse_study_identity(identity: &str) -> Option<(&str, TimelineId)> {
    let (name, root_id) = identity.split_once('@')?;
    let root_id = root_id.parse().ok()?;
    (validate_name("study", name).is_ok() && identity == format_study_identity(name, root_id))
        .then_some((name, root_id))
}

/// Returns the archive key of the block with `hash`.
pub fn format_package_block_key(hash: Hash) -> String {
    format!("package-{hash:.40}")
}

/// What the ledger and a backup hold of a study's packages.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PackageCatalog {
    /// The blocks of every package, so that the code of each version can be downloaded.
    pub block_hashes: BTreeSet<Hash>,
    /// The disk space of those blocks.
    pub stored_bytes: u64,
    pub current: Option<PublishedPackage>,
    pub next: Option<PublishedPackage>,
}

/// The packages that a study asks its sites to run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PackageOffer {
    /// The result of [`format_study_identity`].
    pub study: String,
    /// That of the open round.
    pub current: Option<PublishedPackage>,
    /// Replaces `current` when the next round opens.
    pub next: Option<PublishedPackage>,
    /// An agent that does not report its state this often becomes `silent`.
    pub report_interval_ms: u64,
}

impl PackageOffer {
    pub fn get_report_interval(&self) -> Duration {
        Duration::from_millis(self.report_interval_ms)
    }

    pub fn iterate_packages(&self) -> impl DoubleEndedIterator<Item = &PublishedPackage> {
        self.current.iter().chain(&self.next)
    }
}
