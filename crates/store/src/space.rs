//! The rule for disk space: a write must leave free what every write of a higher priority needs.

use moefed_protocol::limits::PUBLICATION_RESERVE_DIVISOR;

/// In the order in which writes are refused as the disk fills.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WritePriority {
    /// A download, which can be encoded again.
    Cache,
    /// A copy for a move, or of an old version or a published round.
    Repair,
    /// A chunk of an unpublished round.
    Upload,
    /// Weights of the closing round or of the latest version.
    Publication,
    /// Weights of a round that has waited for space in vain. The caller leaves half of the free space to the ledger.
    BlockedPublication,
    /// It may use any free space, because it returns that space after every few records.
    Compaction,
}

/// The space that the node expects to need. Lengths of blobs include their headers and padding.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SpaceReserve {
    /// `reserved_disk_bytes`, for the ledger and for compaction.
    pub configured_bytes: u64,
    /// One version of every stripe on this node.
    pub publication_bytes: u64,
    /// Chunks of pending submissions that have yet to arrive.
    pub upload_bytes: u64,
    /// Blobs that this node should hold and lacks.
    pub repair_bytes: u64,
}

impl SpaceReserve {
    /// Returns the free space that must remain after a write of `priority`.
    pub fn get_min_free_bytes(&self, priority: WritePriority) -> u64 {
        let upload_minimum = self.configured_bytes.saturating_add(self.publication_bytes);
        match priority {
            WritePriority::Compaction | WritePriority::BlockedPublication => 0,
            WritePriority::Publication => self.configured_bytes / PUBLICATION_RESERVE_DIVISOR,
            WritePriority::Upload => upload_minimum,
            WritePriority::Repair => upload_minimum.saturating_add(self.upload_bytes),
            // The margin lets uploads continue while the cache is deleted and segments are compacted.
            WritePriority::Cache => {
                upload_minimum.saturating_mul(2).saturating_add(self.upload_bytes + self.repair_bytes)
            }
        }
    }
}
