//! The check before a revert: whether some replica has each stripe of a version on its disk.
//!
//! The nodes' reports do not suffice, because a scrub may find a damaged segment only hours later.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, stream};
use moefed_blobs::{BlobId, Replica};
use moefed_platform::Lane;
use moefed_protocol::{ApiError, NodeId, Version};
use moefed_rpc::Method;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::Shard;
use super::ledger_view::get_latest_hash;

/// The answer for a blob is whether the node has it intact, or `None` if the node has yet to read it.
pub(super) const PROBE_BLOBS: Method<BlobProbe, Vec<Option<bool>>> = Method::new("shard/probe-blobs", Lane::Control);
/// A request begins reads of whole blobs for this long. The client's retry continues with the other blobs.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(2);
/// A verification starts anew after this long without a request. It covers the repetition of a command that timed out.
const PROGRESS_LIFETIME: Duration = Duration::from_secs(300);
const RETRY_AFTER_MS: u64 = 50;
const READ_CONCURRENCY: usize = 4;

/// The request carries the state of the caller's ledger, because the replica's can be stale.
#[derive(Serialize, Deserialize)]
pub(super) struct BlobProbe {
    blobs: Vec<BlobId>,
    /// The blobs that the latest version has too. They need no verification, because a revert does not change them.
    unchanged_blobs: BTreeSet<BlobId>,
    action_count: u64,
}

/// The copies that were found intact since the ledger's latest action, and so since the latest revert.
#[derive(Default)]
pub(super) struct VerificationProgress {
    action_count: u64,
    requested_at: Option<Instant>,
    intact_copies: BTreeSet<BlobId>,
}

pub(super) struct VersionChecker {
    pub replica: Arc<Replica>,
    pub progress: Mutex<VerificationProgress>,
}

impl VersionChecker {
    /// Reads the blobs that have not been found intact yet, for at most `VERIFICATION_TIMEOUT`.
    async fn verify_blobs(&self, BlobProbe { blobs, unchanged_blobs, action_count }: &BlobProbe) -> Vec<Option<bool>> {
        let verify_blob = |blob: BlobId| async move { self.replica.store.verify_blob(&blob.get_key()).await.is_some() };
        let mut answers = {
            let mut progress = self.progress.lock();
            let is_expired =
                progress.requested_at.replace(Instant::now()).is_some_and(|time| time.elapsed() >= PROGRESS_LIFETIME);
            if std::mem::replace(&mut progress.action_count, *action_count) != *action_count || is_expired {
                progress.intact_copies.clear();
            }
            let is_intact = |blob: &BlobId| unchanged_blobs.contains(blob) || progress.intact_copies.contains(blob);
            Vec::from_iter(blobs.iter().map(|blob| is_intact(blob).then_some(true)))
        };
        let unverified_indexes = Vec::from_iter((0..blobs.len()).filter(|index| answers[*index].is_none()));
        let reads = stream::iter(unverified_indexes)
            .take_until(sleep(VERIFICATION_TIMEOUT))
            .map(|index| verify_blob(blobs[index]).map(move |is_intact| (index, is_intact)));
        let mut reads = pin!(reads.buffer_unordered(READ_CONCURRENCY));
        while let Some((index, is_intact)) = reads.next().await {
            answers[index] = Some(is_intact);
            self.progress.lock().intact_copies.extend(is_intact.then_some(blobs[index]));
        }
        answers
    }

    /// Serves [`PROBE_BLOBS`].
    pub async fn probe_blobs(&self, probe: BlobProbe) -> Vec<Option<bool>> {
        let (store, answers) = (&self.replica.store, self.verify_blobs(&probe).await);
        let flags = store.probe_blobs(probe.blobs.iter().map(|blob| blob.get_key()).collect()).await;
        answers
            .into_iter()
            .zip(flags)
            .map(|(answer, is_present)| if is_present { answer } else { Some(false) })
            .collect()
    }
}

impl Shard {
    async fn probe_node(&self, node: NodeId, blobs: &[BlobId]) -> Result<Vec<Option<bool>>, ApiError> {
        let probe = self.rounds.ledger.read(|ledger| BlobProbe {
            blobs: blobs.to_vec(),
            unchanged_blobs: blobs.iter().copied().filter(|it| it.hash == get_latest_hash(ledger, it.stripe)).collect(),
            action_count: ledger.get_action_count(),
        });
        self.replica.peers.call_node(node, &PROBE_BLOBS, &probe).await
    }

    /// Returns whether a replica lacks some weights of `version`, and no holder that answers has them. Fails if no
    /// replica of some stripe answers, or if the verification is unfinished. The caller has waited for a read barrier.
    pub(crate) async fn has_missing_weights(&self, version: Version) -> Result<bool, ApiError> {
        let (peers, mut blobs_by_node) = (&self.replica.peers, BTreeMap::<NodeId, Vec<BlobId>>::new());
        let (mut unconfirmed_stripes, mut replicas) = (BTreeSet::new(), BTreeSet::new());
        self.rounds.ledger.read(|ledger| {
            let Some(hashes) = ledger.get_version(version) else { return };
            for (stripe, placement) in ledger.get_placement().iterate_stripes() {
                unconfirmed_stripes.insert(stripe);
                replicas.extend(placement.replicas.iter().map(|node| (stripe, *node)));
                for node in placement.iterate_holders().filter(|node| !peers.is_down(*node)) {
                    blobs_by_node.entry(node).or_default().push(BlobId::for_weights(stripe, hashes[stripe.to_usize()]));
                }
            }
            // The replicas of a stripe begin with different stripes, because one intact copy suffices.
            for (node, blobs) in &mut blobs_by_node {
                blobs.sort_by_key(|blob| {
                    let replicas = &ledger.get_placement().get_stripe(blob.stripe).replicas;
                    (replicas.iter().filter(|replica| *replica < node).count() + blob.stripe.to_usize())
                        % replicas.len()
                });
            }
        });
        let mut calls = FuturesUnordered::from_iter(
            (blobs_by_node.into_iter())
                .map(|(node, blobs)| async move { (node, self.probe_node(node, &blobs).await, blobs) }),
        );
        let (mut absent_stripes, mut unread_stripes) = (BTreeSet::new(), BTreeSet::new());
        while !unconfirmed_stripes.is_empty()
            && let Some((node, result, blobs)) = calls.next().await
        {
            let Ok(answers) = result else { continue };
            for (blob, answer) in blobs.into_iter().zip(answers) {
                match answer {
                    Some(true) => unconfirmed_stripes.remove(&blob.stripe),
                    // A substitute or an incoming node may not have fetched the blob yet.
                    Some(false) if !replicas.contains(&(blob.stripe, node)) => continue,
                    Some(false) => absent_stripes.insert(blob.stripe),
                    None => unread_stripes.insert(blob.stripe),
                };
            }
        }
        if unconfirmed_stripes.difference(&unread_stripes).any(|stripe| absent_stripes.contains(stripe)) {
            return Ok(true);
        }
        match unconfirmed_stripes.difference(&unread_stripes).next() {
            Some(stripe) => Err(ApiError::unavailable(format!(
                "cannot check the weights of version {version}: no replica of stripe {stripe} answers"
            ))),
            None if unconfirmed_stripes.is_empty() => Ok(false),
            None => {
                let message = format!(
                    "{} stripes of version {version} have yet to be verified; a repeated revert continues with them",
                    unconfirmed_stripes.len()
                );
                Err(ApiError::unavailable(message).with_retry_after_ms(RETRY_AFTER_MS))
            }
        }
    }
}
