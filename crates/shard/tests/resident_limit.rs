//! A shard's response to the resident set of its process. No other test may share that process.
#![cfg(target_os = "linux")]

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use moefed_ledger::Ledger;
use moefed_platform::{OsFileSystem, Transport, TransportError};
use moefed_protocol::config::NodeResources;
use moefed_protocol::{ApiError, Manifest, NodeId, SubmissionId};
use moefed_shard::{LedgerView, Shard, ShardConfig};
use moefed_store::{Store, StoreOptions};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// The ledger and the peers of a node whose cluster has not been created.
#[derive(Default)]
struct AbsentCluster(watch::Sender<u64>);

#[async_trait::async_trait]
impl LedgerView for AbsentCluster {
    fn read(&self, reader: &mut dyn FnMut(&Ledger)) {
        reader(&Ledger::default());
    }

    fn subscribe_applied(&self) -> watch::Receiver<u64> {
        self.0.subscribe()
    }

    async fn read_archived_manifest(&self, _: SubmissionId) -> Result<Option<Arc<Manifest>>, ApiError> {
        Ok(None)
    }

    async fn wait_for_read_barrier(&self) -> Result<u64, ApiError> {
        Err(ApiError::unavailable("no leader"))
    }
}

#[async_trait::async_trait]
impl Transport for AbsentCluster {
    async fn send(&self, _: http::Request<Bytes>) -> Result<http::Response<Bytes>, TransportError> {
        Err(TransportError::Connect("no peers".into()))
    }
}

async fn wait_for_admissible_bytes(shard: &Shard, expected_bytes: u64) {
    let poll = async {
        while shard.get_admissible_bytes() != expected_bytes {
            sleep(Duration::from_millis(10)).await;
        }
    };
    let result = timeout(Duration::from_secs(120), poll).await;
    assert!(result.is_ok(), "{} bytes are admissible, expected {expected_bytes}", shard.get_admissible_bytes());
}

#[tokio::test]
async fn other_allocations_reduce_the_buffer_memory_until_they_are_freed() {
    let (directory, cluster) = (tempfile::tempdir().unwrap(), Arc::<AbsentCluster>::default());
    let store = Store::open(Arc::new(OsFileSystem), directory.path().into(), StoreOptions::default()).await.unwrap();
    let resources = NodeResources { buffer_memory_bytes: 64 << 20, ..Default::default() };
    let shard = Shard::start(ShardConfig { node_id: NodeId(0), resources }, store, cluster.clone(), cluster);
    let initial_bytes = shard.get_admissible_bytes();

    let allocation = std::hint::black_box(vec![1_u8; 256 << 20]);
    wait_for_admissible_bytes(&shard, initial_bytes / 4).await;
    drop(allocation);
    wait_for_admissible_bytes(&shard, initial_bytes).await;
}
