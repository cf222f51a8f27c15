//! Admits proposals by their bytes, and lets the repetitions of one share its entry.
//!
//! A burst of large commands waits here, not in the log. There it would delay every small command, and stay after its
//! proposer has given up.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use moefed_platform::process;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

use crate::ConsensusError;

/// Smaller commands never wait.
const MIN_COUNTED_BYTES: usize = 1 << 10;
/// The bytes that the leader has appended and not yet applied: about three round trips of a connection.
const MAX_UNAPPLIED_BYTES: usize = 12 << 20;

/// Limits the bytes of the commands in progress, in order of arrival.
pub(crate) struct ByteBudget {
    semaphore: Arc<Semaphore>,
    limit_bytes: usize,
}

impl ByteBudget {
    pub fn new(limit_bytes: usize) -> Self {
        Self { semaphore: Arc::new(Semaphore::new(limit_bytes)), limit_bytes }
    }

    pub async fn reserve_bytes(&self, byte_count: usize) -> Option<OwnedSemaphorePermit> {
        if byte_count < MIN_COUNTED_BYTES {
            return None;
        }
        self.semaphore.clone().acquire_many_owned(byte_count.min(self.limit_bytes) as u32).await.ok()
    }
}

/// The encoded response and the log index.
type WriteResult = Result<(Bytes, u64), String>;

pub(crate) struct ProposalQueue {
    budget: ByteBudget,
    /// The proposals that wait or are in the log, by [`crate::StateMachine::compute_proposal_key`].
    results: Mutex<BTreeMap<[u8; 32], watch::Sender<Option<WriteResult>>>>,
}

impl ProposalQueue {
    pub fn new() -> Arc<Self> {
        Arc::new(Self { budget: ByteBudget::new(MAX_UNAPPLIED_BYTES), results: Mutex::default() })
    }

    /// Runs `write` unless a proposal with the same `key` is in progress, or every proposer leaves before its admission.
    pub async fn submit_proposal(
        self: &Arc<Self>,
        key: Option<[u8; 32]>,
        byte_count: usize,
        write: impl Future<Output = WriteResult> + Send + 'static,
    ) -> Result<(Bytes, u64), ConsensusError> {
        let Some(key) = key else {
            let _permit = self.budget.reserve_bytes(byte_count).await;
            return write.await.map_err(ConsensusError::Unavailable);
        };
        let mut receiver = {
            let mut results = self.results.lock();
            let sender = results.entry(key).or_insert_with(|| {
                let sender = watch::Sender::default();
                process::spawn(self.clone().run_proposal(key, byte_count, sender.clone(), write));
                sender
            });
            sender.subscribe()
        };
        let result = receiver.wait_for(Option::is_some).await.map_err(ConsensusError::from_cause)?.clone();
        result.expect("the wait ends at a result").map_err(ConsensusError::Unavailable)
    }

    async fn run_proposal(
        self: Arc<Self>,
        key: [u8; 32],
        byte_count: usize,
        sender: watch::Sender<Option<WriteResult>>,
        write: impl Future<Output = WriteResult>,
    ) {
        let _permit = self.budget.reserve_bytes(byte_count).await;
        {
            // Proposers subscribe under this lock.
            let mut results = self.results.lock();
            if sender.is_closed() {
                return drop(results.remove(&key));
            }
        }
        let result = write.await;
        self.results.lock().remove(&key);
        sender.send_replace(Some(result));
    }
}
