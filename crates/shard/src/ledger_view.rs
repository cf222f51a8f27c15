//! Read access to this node's copy of the ledger.

use std::sync::Arc;
use std::time::Duration;

use moefed_ledger::Ledger;
use moefed_protocol::{ApiError, Hash, Manifest, ModelLayout, NodeId, StripeIndex, StripePlacement, SubmissionId};
use tokio::sync::watch;

use crate::upload::create_released_error;

/// How long a request waits for this node to apply an entry that its sender has applied.
const APPLY_TIMEOUT: Duration = Duration::from_secs(2);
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
    async fn read_archived_manifest(&self, id: SubmissionId) -> Result<Option<Arc<Manifest>>, ApiError>;

    /// Returns a manifest from the state or the archive. The error's code is `Released` if no retry can succeed.
    async fn load_manifest(&self, id: SubmissionId) -> Result<Arc<Manifest>, ApiError> {
        let mut manifest = None;
        self.read(&mut |ledger| manifest = ledger.get_submission(&id).map(|record| record.manifest.clone()));
        match manifest {
            Some(manifest) => Ok(manifest),
            None => self.read_archived_manifest(id).await?.ok_or_else(|| create_released_error(id)),
        }
    }
}

#[derive(Clone)]
pub(crate) struct LedgerReader(Arc<dyn LedgerView>);

impl LedgerReader {
    pub fn new(view: Arc<dyn LedgerView>) -> Self {
        Self(view)
    }

    pub fn read<T>(&self, reader: impl FnOnce(&Ledger) -> T) -> T {
        let (mut reader, mut output) = (Some(reader), None);
        self.0.read(&mut |ledger| output = reader.take().map(|reader| reader(ledger)));
        output.expect("LedgerView::read calls its reader once")
    }

    pub async fn load_manifest(&self, id: SubmissionId) -> Result<Arc<Manifest>, ApiError> {
        self.0.load_manifest(id).await
    }

    pub fn get_applied_index(&self) -> u64 {
        *self.0.subscribe_applied().borrow()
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
        tokio::time::timeout(APPLY_TIMEOUT, self.wait_for(reader))
            .await
            .map_err(|_| ApiError::unavailable(format!("the replica's ledger does not contain {description}")))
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
pub(crate) fn get_layout(ledger: &Ledger) -> Arc<ModelLayout> {
    ledger.get_layout().expect("the ledger has applied its first entry").clone()
}

/// Returns the placement of `stripe` if `hash` is its weights in a retained version.
pub(crate) fn find_retained_weights(ledger: &Ledger, stripe: StripeIndex, hash: Hash) -> Option<&StripePlacement> {
    let is_retained = ledger.iterate_versions().any(|(_, hashes)| hashes.get(stripe.to_usize()) == Some(&hash));
    is_retained.then(|| ledger.get_placement().get_stripe(stripe))
}

/// The stripes that one node holds, copied so that long scans do not block the ledger.
pub(crate) struct HeldStripes(Vec<bool>);

impl HeldStripes {
    pub fn new(ledger: &Ledger, node: NodeId) -> Self {
        Self(ledger.get_placement().stripes.iter().map(|placement| placement.is_held_by(node)).collect())
    }

    pub fn contains(&self, stripe: StripeIndex) -> bool {
        self.0[stripe.to_usize()]
    }

    pub fn iterate_stripes(&self) -> impl Iterator<Item = StripeIndex> {
        (0..self.0.len() as u32).map(StripeIndex).filter(|stripe| self.contains(*stripe))
    }
}

/// Describes, for an error message, the groups that `stripes` belong to and the nodes that did not answer.
pub(crate) fn describe_missing_majority(
    ledger: &Ledger,
    stripes: &[StripeIndex],
    has_answered: impl Fn(StripeIndex, NodeId) -> bool,
) -> String {
    const MAX_LISTED_GROUPS: usize = 8;
    let layout = get_layout(ledger);
    let mut groups: Vec<_> = stripes.iter().map(|stripe| layout.get_stripe(*stripe).group).collect();
    groups.dedup();
    let mut group_names: Vec<_> = groups.iter().take(MAX_LISTED_GROUPS).map(ToString::to_string).collect();
    if groups.len() > MAX_LISTED_GROUPS {
        group_names.push(format!("{} more", groups.len() - MAX_LISTED_GROUPS));
    }
    let mut node_names = std::collections::BTreeSet::new();
    for stripe in stripes {
        let holders = ledger.get_placement().get_stripe(*stripe).iterate_holders();
        let nodes = holders.filter(|node| !has_answered(*stripe, *node)).filter_map(|node| ledger.get_node(node));
        node_names.extend(nodes.map(|node| node.name.as_str()));
    }
    format!(
        "no majority of replicas for {}: waiting for {}",
        group_names.join(", "),
        Vec::from_iter(node_names).join(", ")
    )
}
