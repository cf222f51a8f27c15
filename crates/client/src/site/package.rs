//! The package that a site declares in its manifests.

use moefed_protocol::Hash;

use super::Site;
use crate::{ClientError, Result};

impl Site {
    /// Applies to the submissions that are prepared from now on. A spooled one keeps its declaration.
    pub fn declare_package(&self, package_hash: Option<Hash>) {
        *self.rounds.package_hash.lock() = package_hash;
    }

    /// Precedes a charge, which a refusal would waste. Returns false if the study has replaced the declared package.
    pub(super) fn check_package(&self) -> Result<bool> {
        let expected_hash = self.rounds.get_last_round().and_then(|round| round.package_hash);
        match (expected_hash, *self.rounds.package_hash.lock()) {
            (Some(expected), None) => Err(ClientError::InvalidInput(format!(
                "the study accepts only package {expected}, which `moefed site agent` runs; nothing was charged"
            ))),
            (Some(expected), Some(declared)) if expected != declared => {
                tracing::warn!(%expected, %declared, "nothing is computed or charged, because the study has another package");
                Ok(false)
            }
            _ => Ok(true),
        }
    }
}
