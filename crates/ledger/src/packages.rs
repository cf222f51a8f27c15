//! The study's package, and the check of the hash that a submission declares. From feature level 5 on.
//!
//! A package replaces another when a round opens, or at once while the open round is empty. Training that began before
//! a site could know of the change stays acceptable until its base is stale, with one exception: in a round whose package
//! was replaced, only a private step is, because its charge cannot be refunded.

use bytes::Bytes;
use moefed_protocol::limits::get_record_bytes;
use moefed_protocol::package::{PACKAGE_BLOCK_BYTES, PackageCatalog, PublishedPackage, format_package_block_key};
use moefed_protocol::{ApiError, ErrorCode, Hash, ManifestSummary, Version};
use serde::{Deserialize, Serialize};

use crate::archive::{ArchiveRecords, encode_value};
use crate::state::create_conflict;
use crate::{Ledger, Outcome, Response};

/// Every node keeps all of a study's packages, outside the storage account.
const MAX_STORED_BYTES: u64 = 1 << 30;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReplacedPackage {
    /// `None` stands for the time before the study's first package.
    hash: Option<Hash>,
    /// It is acceptable for the bases below this one.
    end_base: Version,
    /// The same for a private step.
    private_end_base: Version,
}

impl Ledger {
    pub fn get_packages(&self) -> &PackageCatalog {
        &self.packages
    }

    /// Returns the hash of the open round's package.
    pub fn get_package_hash(&self) -> Option<Hash> {
        self.packages.current.as_ref().map(|package| package.hash)
    }

    pub(crate) fn store_package_block(&mut self, block: &Bytes, archive: &mut ArchiveRecords) -> Response {
        if block.len() > PACKAGE_BLOCK_BYTES {
            let message = format!("the block has {} bytes, expected at most {PACKAGE_BLOCK_BYTES}", block.len());
            return Err(ApiError::invalid_input(message));
        }
        let hash = Hash::compute(block);
        if self.packages.block_hashes.contains(&hash) {
            return Ok(Outcome::Applied);
        }
        let stored_bytes = self.packages.stored_bytes + get_record_bytes(block.len()) as u64;
        if stored_bytes > MAX_STORED_BYTES {
            let message = format!("the study's packages would exceed {MAX_STORED_BYTES} bytes in total");
            return Err(ApiError::new(ErrorCode::TooLarge, message));
        }
        self.packages.stored_bytes = stored_bytes;
        self.packages.block_hashes.insert(hash);
        archive.push((format_package_block_key(hash), encode_value(block)));
        Ok(Outcome::Applied)
    }

    /// A package that is current or next keeps its signatures, apart from those of the same keys.
    pub(crate) fn publish_package(&mut self, package: &PublishedPackage) -> Result<(), ApiError> {
        package.validate()?;
        if let Some(hash) = package.block_hashes.iter().find(|hash| !self.packages.block_hashes.contains(hash)) {
            return Err(create_conflict(format!("block {hash} of the package has not been uploaded")));
        }
        let previous = self.packages.current.iter().chain(&self.packages.next).filter(|it| it.hash == package.hash);
        let kept_signatures = previous
            .flat_map(|previous| &previous.signatures)
            .filter(|previous| package.signatures.iter().all(|signature| signature.public_key != previous.public_key));
        let signatures = kept_signatures.chain(&package.signatures).cloned().collect();
        let package = PublishedPackage { signatures, ..package.clone() };
        package.validate()?;
        if self.get_package_hash() == Some(package.hash) {
            (self.packages.current, self.packages.next) = (Some(package), None);
            return Ok(());
        }
        self.packages.next = Some(package);
        if self.is_open() && self.get_acknowledged_count() == 0 {
            // The first round of a study that begins with a package accepts nothing else.
            let has_begun = self.packages.current.is_some() || self.latest_version > self.first_version;
            self.activate_next_package(has_begun.then(|| self.latest_version.get_next()));
        }
        Ok(())
    }

    /// Gives the open round, which is empty, the study's latest package.
    pub(crate) fn activate_next_package(&mut self, private_end_base: Option<Version>) {
        if let Some(next) = self.packages.next.take() {
            let hash = self.packages.current.replace(next).map(|package| package.hash);
            let end_base = self.open_round.get_previous().unwrap_or_default();
            let private_end_base = private_end_base.unwrap_or(end_base);
            self.replaced_packages.retain(|replaced| replaced.hash != hash);
            self.replaced_packages.push(ReplacedPackage { hash, end_base, private_end_base });
        }
        self.replaced_packages.retain(|replaced| replaced.private_end_base > self.min_base);
        self.get_open_round_mut().package_hash = self.get_package_hash();
    }

    pub(crate) fn has_wrong_package(&self, manifest: &ManifestSummary) -> bool {
        let is_acceptable = |replaced: &ReplacedPackage| {
            let end_base = if manifest.get_noise().is_some() { replaced.private_end_base } else { replaced.end_base };
            replaced.hash == manifest.package_hash && manifest.base_version < end_base
        };
        manifest.package_hash != self.get_package_hash() && !self.replaced_packages.iter().any(is_acceptable)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn study_at_its_limit_accepts_only_the_blocks_that_it_has() {
        let (mut ledger, mut archive) = (Ledger::default(), ArchiveRecords::new());
        ledger.packages.stored_bytes = MAX_STORED_BYTES - get_record_bytes(1) as u64;
        let codes = ["a", "a", "b"]
            .map(|block| ledger.store_package_block(&block.into(), &mut archive).err().map(|it| it.code));
        assert_eq!((codes, archive.len()), ([None, None, Some(ErrorCode::TooLarge)], 1));
    }
}
