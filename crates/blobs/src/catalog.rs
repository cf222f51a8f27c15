//! Which blobs the cluster expects, and on which nodes.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::BoxFuture;
use moefed_protocol::{
    ApiError, Hash, ManifestSummary, ModelLayout, NodeId, NodeSpec, Placement, StripeIndex, StripePlacement,
    SubmissionId, Version,
};
use moefed_store::BlobKey;

/// The catalog's contents at one revision.
pub struct ExpectedBlobs {
    pub placement: Placement,
    pub layout: Arc<ModelLayout>,
    /// The stripe hashes of each retained version.
    pub versions: BTreeMap<Version, Arc<[Hash]>>,
    /// Each retained submission with the version that it is part of. Without one, its chunks are still being uploaded.
    pub submissions: Vec<(SubmissionId, Option<Version>)>,
    /// The manifests that are in memory. The others need [`Catalog::load_manifest`].
    pub manifests: BTreeMap<SubmissionId, Arc<ManifestSummary>>,
}

#[async_trait::async_trait]
pub trait Catalog: Send + Sync {
    /// Returns a number that increases whenever the result of any other method changes.
    fn get_revision(&self) -> u64;
    fn find_node(&self, node: NodeId) -> Option<NodeSpec>;
    /// Returns whether the node has failed and an operator has removed it, which gives up its copies.
    fn is_node_abandoned(&self, node: NodeId) -> bool;
    fn get_placement(&self, stripe: StripeIndex) -> StripePlacement;
    /// Returns the size of the stripe's weights.
    fn get_stripe_bytes(&self, stripe: StripeIndex) -> usize;
    fn list_expected_blobs(&self) -> ExpectedBlobs;
    /// The error's code is `Released` if no retry can succeed.
    async fn load_manifest(&self, submission: SubmissionId) -> Result<Arc<ManifestSummary>, ApiError>;
    /// Calls `release` with each of `keys` that `node` should not hold. The catalog does not change during the call.
    fn visit_released_keys(&self, node: NodeId, keys: &[BlobKey], release: &mut dyn FnMut(&BlobKey));
    /// Returns a future that completes once many blobs may have been released since this call.
    fn watch_releases(&self) -> BoxFuture<'_, ()>;
    async fn wait_for_placement_change(&self, placement_epoch: u64);
    /// Names, for an error message, the groups of `stripes` and their holders that did not answer.
    fn describe_missing_majority(
        &self,
        stripes: &[StripeIndex],
        has_answered: &dyn Fn(StripeIndex, NodeId) -> bool,
    ) -> String;
}
