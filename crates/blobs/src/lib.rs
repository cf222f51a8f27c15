//! Keeps immutable, hashed blobs on a majority of their stripe's replicas.
//!
//! A blob passes through `replication` (the copies) and `confirmation` (the check before its commit). `replica` reads
//! it from this node or a peer. `repair`, `release` and `scrub` remove any difference between the store and the
//! [`Catalog`], which is all that this crate knows of the cluster.

mod background;
mod batching;
mod blob_id;
mod cache;
mod catalog;
mod confirmation;
mod disk_report;
mod fetch_locks;
mod inventory;
mod memory;
mod peers;
mod release;
mod repair;
mod repair_rate;
mod replica;
mod replication;
mod replication_delays;
mod scrub;
mod send_window;
mod weights;

pub use background::BackgroundLimits;
pub use batching::STORE_BATCH;
pub use blob_id::BlobId;
pub use cache::{Cache, CacheReservation, attach_reservation};
pub use catalog::{Catalog, ExpectedBlobs};
pub use confirmation::{list_absent_stripes, list_missing_stripes};
pub use disk_report::DiskReport;
pub use moefed_store::{WritePriority, get_record_bytes};
pub use peers::{PeerHealth, Peers, READ_BLOB, STORE_BLOB};
pub use release::run_release;
pub use repair::{Repairer, WeightsSource};
pub use replica::{CopyError, Replica};
pub use replication::Replicator;
pub use scrub::Scrubber;
pub use weights::Weights;
