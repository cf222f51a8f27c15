//! Disk space, from feature level 5 on; see journal/storage-account.md.
//!
//! Invariants:
//! - The [`account`] bounds the records that each node must store, and reserves one further version for the next
//!   publication. The only measured inputs are each node's [`NodeStorage`] and the [`leases`] of pending submissions.
//! - The entry that needs space also frees it, in the order of [`release`]. No history is released unless that suffices.
//! - A refused submission changes nothing, so neither retention nor the placement can react to it.
//! - Each study has its own account, within its [`shares`] of the nodes.
//! - An entry's work is linear in the sites plus the stripes. Only the entry that creates the account reads every
//!   manifest.

mod account;
mod admission;
mod leases;
mod release;
mod shares;

use std::collections::BTreeMap;

use moefed_protocol::NodeId;
use serde::{Deserialize, Serialize};

pub use self::account::count_stripe_bytes;
pub(crate) use self::account::{ChunkClass, StorageAccount, StripeBytes};
pub use self::release::ReleaseCounts;
use crate::{Ledger, Outcome, Response};

/// What a node declares of its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStorage {
    /// The size of the file system.
    pub disk_bytes: u64,
    /// `disk_bytes` without the files of other programs and of the ledger.
    pub storage_bytes: u64,
    /// The part of `storage_bytes` that submissions leave free, for compaction and for the growth of the ledger.
    pub reserved_bytes: u64,
    /// The node is up and has no write error.
    pub is_available: bool,
}

impl NodeStorage {
    /// Returns the space that remains beside `used_bytes` and the reserve.
    pub fn count_free_bytes(&self, used_bytes: u64) -> i128 {
        i128::from(self.storage_bytes) - i128::from(self.reserved_bytes) - i128::from(used_bytes)
    }
}

impl Ledger {
    pub(crate) fn declare_storage(&mut self, declarations: &BTreeMap<NodeId, NodeStorage>) -> Response {
        for (node, storage) in declarations {
            if let Some(record) = self.nodes.get_mut(node) {
                record.storage = Some(*storage);
            }
        }
        Ok(Outcome::Applied)
    }
}
