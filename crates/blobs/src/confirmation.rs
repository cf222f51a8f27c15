//! Establishes, with one request per node, which blobs of a set are durable on a majority.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use moefed_protocol::{ApiError, NodeId, StripeIndex, StripePlacement};
use tokio::time::Instant;

use crate::peers::Peers;

const CONFIRM_TIMEOUT: Duration = Duration::from_secs(4);

type StripeSet = BTreeSet<StripeIndex>;

/// The replicas' answers about a set of blobs, which has one for each stripe of `placements`.
struct Confirmations<'a> {
    placements: &'a [(StripeIndex, StripePlacement)],
    durable_stripes: BTreeMap<NodeId, StripeSet>,
}

impl Confirmations<'_> {
    fn is_stored_on(&self, stripe: StripeIndex, node: NodeId) -> bool {
        self.durable_stripes.get(&node).is_some_and(|stripes| stripes.contains(&stripe))
    }

    fn iterate_missing(&self) -> impl Iterator<Item = StripeIndex> {
        self.iterate_without_majority(|stripe, node| self.is_stored_on(stripe, node))
    }

    fn iterate_unanswered(&self) -> impl Iterator<Item = StripeIndex> {
        self.iterate_without_majority(|_, node| self.durable_stripes.contains_key(&node))
    }

    fn iterate_without_majority(
        &self,
        predicate: impl Fn(StripeIndex, NodeId) -> bool,
    ) -> impl Iterator<Item = StripeIndex> {
        self.placements
            .iter()
            .filter(move |(stripe, placement)| !placement.has_majority(|node| predicate(*stripe, node)))
            .map(|(stripe, _)| *stripe)
    }
}

/// Returns the stripes whose blob is not durable on a majority. Fails unless a majority of every stripe's replicas answers.
///
/// `confirm` asks a node to fetch the blobs of the given stripes from its peers, and then to list those that it holds.
/// After `early_deadline`, neither such a fetch nor the answer of a minority is awaited.
pub async fn list_missing_stripes<F: Future<Output = Result<StripeSet, ApiError>>>(
    peers: &Peers,
    placements: &[(StripeIndex, StripePlacement)],
    early_deadline: Option<Instant>,
    confirm: impl Fn(NodeId, StripeSet) -> F,
) -> Result<Vec<StripeIndex>, ApiError> {
    let mut confirmations =
        collect_confirmations(peers, placements, early_deadline, |node| confirm(node, StripeSet::new())).await?;
    // A copy between replicas spares the site's uplink, as when a leader died halfway through a fan-out.
    let has_copy = |stripe: &_| confirmations.durable_stripes.values().any(|stripes| stripes.contains(stripe));
    let stripes_to_fetch: StripeSet = confirmations.iterate_missing().filter(has_copy).collect();
    if !stripes_to_fetch.is_empty() {
        let fetch = collect_confirmations(peers, placements, None, |node| confirm(node, stripes_to_fetch.clone()));
        tokio::select! {
            biased;
            result = fetch => confirmations = result?,
            () = wait_for_deadline(early_deadline) => {}
        }
    }
    Ok(confirmations.iterate_missing().collect())
}

/// Returns the stripes for which every holder that is up has answered by `deadline` that it lacks the blob.
pub async fn list_absent_stripes<F: Future<Output = Result<StripeSet, ApiError>>>(
    peers: &Peers,
    placements: &[(StripeIndex, StripePlacement)],
    deadline: Instant,
    list_blobs: impl Fn(NodeId) -> F,
) -> StripeSet {
    let mut nodes = BTreeSet::from_iter(placements.iter().flat_map(|(_, placement)| placement.iterate_holders()));
    nodes.retain(|node| !peers.is_down(*node));
    let calls = FuturesUnordered::from_iter(nodes.iter().map(|node| list_blobs(*node).map(|result| (*node, result))));
    let answers: BTreeMap<_, _> = calls.take_until(tokio::time::sleep_until(deadline)).collect().await;
    let is_absent = |(stripe, placement): &&(StripeIndex, StripePlacement)| {
        let mut holders = placement.iterate_holders().filter(|node| nodes.contains(node)).peekable();
        holders.peek().is_some()
            && holders.all(|node| matches!(answers.get(&node), Some(Ok(stripes)) if !stripes.contains(stripe)))
    };
    placements.iter().filter(is_absent).map(|(stripe, _)| *stripe).collect()
}

async fn wait_for_deadline(deadline: Option<Instant>) {
    match deadline {
        Some(deadline) => tokio::time::sleep_until(deadline).await,
        None => std::future::pending().await,
    }
}

async fn collect_confirmations<'a, F: Future<Output = Result<StripeSet, ApiError>>>(
    peers: &Peers,
    placements: &'a [(StripeIndex, StripePlacement)],
    early_deadline: Option<Instant>,
    confirm: impl Fn(NodeId) -> F,
) -> Result<Confirmations<'a>, ApiError> {
    let mut confirmations = Confirmations { placements, durable_stripes: BTreeMap::new() };
    let mut outstanding: BTreeSet<_> =
        placements.iter().flat_map(|(_, placement)| placement.iterate_holders()).collect();
    let call = |node| confirm(node).map(move |result| (node, result));
    let mut calls: FuturesUnordered<_> = outstanding.iter().copied().map(call).collect();
    let mut timeout = std::pin::pin!(tokio::time::sleep(CONFIRM_TIMEOUT));
    while confirmations.iterate_missing().next().is_some() {
        let is_decidable = confirmations.iterate_unanswered().next().is_none();
        let answer = tokio::select! {
            biased;
            answer = calls.next() => answer,
            () = peers.wait_until_down(&outstanding), if is_decidable => None,
            () = wait_for_deadline(early_deadline), if is_decidable => None,
            () = &mut timeout => None,
        };
        let Some((node, result)) = answer else { break };
        outstanding.remove(&node);
        confirmations.durable_stripes.extend(result.map(|stripes| (node, stripes)));
    }
    let unanswered: Vec<_> = confirmations.iterate_unanswered().collect();
    if unanswered.is_empty() {
        return Ok(confirmations);
    }
    let has_answered = |_, node| confirmations.durable_stripes.contains_key(&node);
    Err(ApiError::unavailable(peers.catalog.describe_missing_majority(&unanswered, &has_answered)))
}
