//! Tells a slow node from an overloaded cluster, by repeating a request on another node while the link is idle.
//!
//! If the repetition is much faster, the first node is slow and is avoided. Otherwise the bytes were wasted, and further
//! repetitions are rate-limited. journal/slow-nodes.md has the measurements.

use std::time::Duration;

use moefed_platform::process::spawn;
use moefed_protocol::StripeIndex;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep};

use super::Connection;
use super::endpoints::EndpointIndex;
use crate::transfer::hedging::is_early_hedge_due;

pub(super) const PERMIT_COUNT: usize = 3;
/// How long a hedge that gained nothing keeps its permit.
const PENALTY_DURATION: Duration = Duration::from_secs(3);

pub(super) struct EarlyHedge {
    suspect: EndpointIndex,
    /// The endpoint that gets the repetition.
    pub alternative: EndpointIndex,
    pub started_at: Instant,
    /// The age of the suspect's attempt at `started_at`.
    suspect_age: Duration,
    permit: OwnedSemaphorePermit,
}

impl Connection {
    /// Returns a hedge if one is due for the attempt at `suspect` that began at `attempted_at`, and during which the link
    /// was idle for `idle_duration`. None is due if the node that would get it has a backlog too.
    pub(super) fn begin_early_hedge(
        &self,
        stripe: Option<StripeIndex>,
        suspect: EndpointIndex,
        attempted_at: Instant,
        idle_duration: Duration,
    ) -> Option<EarlyHedge> {
        let peer_round_trip = self.uplink.lock().peer_round_trip;
        let mut endpoints = self.endpoints.lock();
        // The distance between the nodes explains no delay of a node that is known to be slow.
        let peer_round_trip = if endpoints.is_slow(suspect) { Duration::ZERO } else { peer_round_trip };
        if !is_early_hedge_due(idle_duration, endpoints.get_round_trip(), peer_round_trip) {
            return None;
        }
        let alternative = endpoints.select_endpoint(stripe, &[suspect]);
        if alternative == suspect
            || endpoints.is_slow(alternative)
            || !endpoints.has_drained_since(alternative, attempted_at)
        {
            return None;
        }
        let permit = self.early_hedge_permits.clone().try_acquire_owned().ok()?;
        Some(EarlyHedge {
            suspect,
            alternative,
            started_at: Instant::now(),
            suspect_age: attempted_at.elapsed(),
            permit,
        })
    }

    /// `has_overtaken` states whether the request was answered while the suspect's attempt was still outstanding.
    pub(super) fn end_early_hedge(&self, hedge: EarlyHedge, has_overtaken: bool) {
        if has_overtaken && hedge.started_at.elapsed() < hedge.suspect_age {
            self.endpoints.lock().mark_slow(hedge.suspect);
        } else {
            spawn(async move {
                sleep(PENALTY_DURATION).await;
                drop(hedge.permit);
            });
        }
    }
}
