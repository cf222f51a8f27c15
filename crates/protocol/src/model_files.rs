//! The configuration and tokenizer files that were imported with the model.
//!
//! The layout lists the hashes of each file's blocks. Each block is a record of the ledger's archive, so it is replicated
//! and backed up like any other record, and no site downloads it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Hash;
use crate::limits::validate_name;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ModelFiles {
    /// The text of `config.json`, with which sites compare their model.
    pub config: String,
    /// The hashes of each file's blocks, by file name.
    pub block_hashes: BTreeMap<String, Vec<Hash>>,
}

impl ModelFiles {
    /// An export writes the files under these names, so none may be a path.
    pub(crate) fn validate_names(&self) -> Result<(), String> {
        self.block_hashes.keys().try_for_each(|name| validate_name("file", name)).map_err(|error| error.message)
    }

    pub fn iterate_block_keys(&self) -> impl Iterator<Item = String> {
        self.block_hashes.values().flatten().copied().map(format_block_key)
    }
}

/// Returns the archive key of the block with `hash`.
pub fn format_block_key(hash: Hash) -> String {
    format!("file-{hash:.56}")
}
