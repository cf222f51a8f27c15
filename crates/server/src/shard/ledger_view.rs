//! Read access to this node's copy of the ledger, and the catalog of blobs that it implies.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use moefed_aggregation::ClosingWeights;
use moefed_blobs::{Catalog, ExpectedBlobs};
use moefed_ledger::{Ledger, NodeState};
use moefed_platform::process::spawn_essential;
use moefed_protocol::{
    ApiError, ErrorCode, Hash, ManifestSummary, ModelLayout, NodeId, NodeSpec, StripeIndex, StripePlacement,
    SubmissionId,
};
use moefed_store::BlobKey;
use tokio::sync::watch;

use crate::problems::describe_missing_majority;

/// How long a request waits for this node to apply an entry that its sender has applied.
const APPLY_TIMEOUT: Duration = Duration::from_secs(2);
const SUBSTITUTION_POLL_INTERVAL: Duration = Duration::from_millis(100);
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(100);
const BARRIER_RETRY_DELAY: Duration = Duration::from_millis(100);

#[async_trait::async_trait]
pub trait LedgerView: Send + Sync {
    /// Calls `reader` once. No entry is applied during the call.
    fn read(&self, reader: &mut dyn FnMut(&Ledger));
    /// Changes after entries have been applied.
    fn subscribe_applied(&self) -> watch::Receiver<u64>;
    /// Returns once every entry that was committed before the call has been applied.
    async fn wait_for_read_barrier(&self) -> Result<u64, ApiError>;
    /// Returns the manifest if the ledger has moved it to the archive and not deleted it.
    async fn read_archived_manifest(&self, id: SubmissionId) -> Result<Option<Arc<ManifestSummary>>, ApiError>;

    /// Spawns an essential task that ends when the study is deleted.
    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        spawn_essential(task);
    }

    /// Returns a manifest from the state or the archive. The error's code is `Released` if no retry can succeed.
    async fn load_manifest(&self, id: SubmissionId) -> Result<Arc<ManifestSummary>, ApiError> {
        let mut manifest = None;
        self.read(&mut |ledger| manifest = ledger.get_submission(&id).map(|record| record.manifest.clone()));
        match manifest {
            Some(manifest) => Ok(manifest),
            None => self.read_archived_manifest(id).await?.ok_or_else(|| create_released_error(id)),
        }
    }
}

pub(super) struct LedgerReader(pub Arc<dyn LedgerView>, pub watch::Sender<ClosingWeights>);

impl LedgerReader {
    pub fn read<T>(&self, reader: impl FnOnce(&Ledger) -> T) -> T {
        let (mut reader, mut output) = (Some(reader), None);
        self.0.read(&mut |ledger| output = reader.take().map(|reader| reader(ledger)));
        output.expect("LedgerView::read calls its reader once")
    }

    /// Waits until `reader` returns a value.
    pub async fn wait_for<T>(&self, reader: impl Fn(&Ledger) -> Option<T>) -> T {
        let mut applied = self.0.subscribe_applied();
        loop {
            applied.mark_unchanged();
            if let Some(output) = self.read(&reader) {
                return output;
            }
            if applied.changed().await.is_err() {
                std::future::pending::<()>().await;
            }
        }
    }

    /// Like [`Self::wait_for`], for state that the sender of a request has already seen.
    pub async fn wait_for_entry<T>(
        &self,
        description: &str,
        reader: impl Fn(&Ledger) -> Option<T>,
    ) -> Result<T, ApiError> {
        if let Some(output) = self.read(&reader) {
            return Ok(output);
        }
        tokio::time::timeout(APPLY_TIMEOUT, self.wait_for(reader))
            .await
            .map_err(|_| ApiError::unavailable(format!("the replica's ledger does not contain {description}")))
    }

    /// Runs `request` to the replicas until `submission` leaves the ledger. A replica cannot tell that from its own lag,
    /// and its wait for `APPLY_TIMEOUT` would count as the cluster's delay although the site caused it.
    pub async fn run_until_released<T>(
        &self,
        submission: SubmissionId,
        request: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<T, ApiError> {
        let is_known =
            |ledger: &Ledger| ledger.get_submission(&submission).is_some() || ledger.is_manifest_archived(&submission);
        // Each entry of the ledger would otherwise wake every chunk in flight, which is quadratic in the sites.
        let wait_for_release = async {
            while self.read(is_known) {
                tokio::time::sleep(RELEASE_POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            result = request => result,
            () = wait_for_release => Err(create_released_error(submission)),
        }
    }

    /// Runs the request that `create_request` makes of the current holders, and a new one whenever some stripe gets
    /// substitutes. The earlier request would wait for the failed replicas until its timeout.
    pub async fn restart_on_substitution<F: Future>(&self, create_request: impl Fn() -> F) -> F::Output {
        loop {
            let epoch = self.read(|ledger| ledger.get_placement().epoch);
            let has_substitution = |ledger: &Ledger| {
                let placement = ledger.get_placement();
                let is_substituted = |stripe: &StripePlacement| stripe.epoch > epoch && !stripe.substitutes.is_empty();
                placement.epoch > epoch && placement.stripes.iterate_distinct().any(is_substituted)
            };
            let wait_for_substitution = async {
                while !self.read(has_substitution) {
                    tokio::time::sleep(SUBSTITUTION_POLL_INTERVAL).await;
                }
            };
            tokio::select! {
                biased;
                output = create_request() => return output,
                () = wait_for_substitution => {}
            }
        }
    }

    /// Waits until the cluster exists and this node has applied all that it could have applied before a restart.
    pub async fn wait_until_current(&self) {
        self.wait_for(|ledger| ledger.get_layout().map(drop)).await;
        while self.0.wait_for_read_barrier().await.is_err() {
            tokio::time::sleep(BARRIER_RETRY_DELAY).await;
        }
    }
}

/// Panics before the cluster's creation. Callers have found a submission, a round or a version in `ledger`.
pub(super) fn get_layout(ledger: &Ledger) -> Arc<ModelLayout> {
    ledger.get_layout().expect("the ledger has applied its first entry").clone()
}

/// Panics like [`get_layout`].
pub(super) fn get_latest_hash(ledger: &Ledger, stripe: StripeIndex) -> Hash {
    ledger.get_version(ledger.get_latest_version()).expect("the latest version is retained")[stripe.to_usize()]
}

/// Returns the placement of `stripe` if `hash` is its weights in a retained version.
pub(super) fn find_retained_weights(ledger: &Ledger, stripe: StripeIndex, hash: Hash) -> Option<&StripePlacement> {
    let is_retained = ledger.iterate_versions().any(|(_, hashes)| hashes.get(stripe.to_usize()) == Some(&hash));
    is_retained.then(|| ledger.get_placement().get_stripe(stripe))
}

pub(super) fn create_released_error(submission: SubmissionId) -> ApiError {
    ApiError::new(ErrorCode::Released, format!("the chunks of submission {submission} have been released"))
}

pub(super) fn is_expected(ledger: &Ledger, closing_weights: &ClosingWeights, node: NodeId, key: &BlobKey) -> bool {
    let is_held = |stripe: StripeIndex| {
        ledger.get_placement().stripes.get(stripe.to_usize()).is_some_and(|it| it.is_held_by(node))
    };
    let may_be_result = |stripe, hash| {
        ledger.get_closing_round().is_some_and(|round| closing_weights.may_be_result(round, stripe, hash))
    };
    match *key {
        BlobKey::Chunk { submission, stripe } => ledger.is_submission_retained(&submission) && is_held(stripe),
        BlobKey::Weights { stripe, hash } => {
            (find_retained_weights(ledger, stripe, hash).is_some() || may_be_result(stripe, hash)) && is_held(stripe)
        }
        BlobKey::Download { stripe, hash, .. } => {
            (get_latest_hash(ledger, stripe) == hash || may_be_result(stripe, hash)) && is_held(stripe)
        }
    }
}

#[async_trait::async_trait]
impl Catalog for LedgerReader {
    fn get_revision(&self) -> u64 {
        let applied_index = *self.0.subscribe_applied().borrow();
        applied_index + self.1.borrow().revision
    }

    fn find_node(&self, node: NodeId) -> Option<NodeSpec> {
        self.read(|ledger| ledger.get_node(node).cloned())
    }

    fn is_node_abandoned(&self, node: NodeId) -> bool {
        self.read(|ledger| {
            ledger.iterate_nodes().any(|it| it.spec.id == node && it.is_failed && it.state == NodeState::Removing)
        })
    }

    fn get_placement(&self, stripe: StripeIndex) -> StripePlacement {
        self.read(|ledger| ledger.get_placement().get_stripe(stripe).clone())
    }

    fn get_stripe_bytes(&self, stripe: StripeIndex) -> usize {
        self.read(get_layout).get_stripe(stripe).get_f32_bytes()
    }

    fn list_expected_blobs(&self) -> ExpectedBlobs {
        self.read(|ledger| {
            let submissions = ledger.iterate_submissions().map(|(id, record)| (*id, record.round));
            let archived = ledger.iterate_archived_submissions().map(|(id, round)| (id, Some(round)));
            ExpectedBlobs {
                placement: ledger.get_placement().clone(),
                layout: get_layout(ledger),
                versions: ledger.iterate_versions().map(|(version, hashes)| (version, hashes.clone())).collect(),
                submissions: submissions.chain(archived).collect(),
                manifests: ledger.iterate_submissions().map(|(id, record)| (*id, record.manifest.clone())).collect(),
            }
        })
    }

    async fn load_manifest(&self, submission: SubmissionId) -> Result<Arc<ManifestSummary>, ApiError> {
        self.0.load_manifest(submission).await
    }

    fn visit_released_keys(&self, node: NodeId, keys: &[BlobKey], release: &mut dyn FnMut(&BlobKey)) {
        self.read(|ledger| {
            let closing_weights = self.1.borrow();
            keys.iter().filter(|key| !is_expected(ledger, &closing_weights, node, key)).for_each(release);
        });
    }

    fn watch_releases(&self) -> BoxFuture<'_, ()> {
        let get_progress = |ledger: &Ledger| {
            let retention = (ledger.get_oldest_round(), ledger.iterate_versions().count());
            (ledger.get_latest_version(), ledger.get_placement().epoch, retention)
        };
        let (progress, mut closing_weights) = (self.read(get_progress), self.1.subscribe());
        Box::pin(async move {
            tokio::select! {
                biased;
                () = self.wait_for(move |ledger| (get_progress(ledger) != progress).then_some(())) => {}
                _ = closing_weights.changed() => {}
            }
        })
    }

    async fn wait_for_placement_change(&self, placement_epoch: u64) {
        self.wait_for(|ledger| (ledger.get_placement().epoch != placement_epoch).then_some(())).await;
    }

    fn describe_missing_majority(
        &self,
        stripes: &[StripeIndex],
        has_answered: &dyn Fn(StripeIndex, NodeId) -> bool,
    ) -> String {
        let description = self.read(|ledger| describe_missing_majority(ledger, stripes.iter().copied(), has_answered));
        description.unwrap_or_else(|| "the placement has changed during the request".into())
    }
}
