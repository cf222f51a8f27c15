//! Hedged requests: while no attempt has succeeded, further ones start beside it.

use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, timeout};

/// Starts the first group of attempts, and the next whenever an attempt fails or `hedge_delay` passes without a result.
///
/// Returns the first success, its latency, and a future that completes the other started attempts. The error is that of
/// the last attempt, or `None` if there was none.
pub async fn run_hedged_attempts<T, E, F: Future<Output = Result<T, E>>>(
    mut groups: impl Iterator<Item = Vec<F>>,
    hedge_delay: Duration,
) -> Result<(T, Duration, impl Future<Output = ()>), Option<E>> {
    let (mut attempts, mut last_error) = (FuturesUnordered::new(), None);
    loop {
        let started_at = Instant::now();
        for attempt in groups.next().unwrap_or_default() {
            attempts.push(attempt.map(move |result| (result, started_at.elapsed())));
        }
        match timeout(hedge_delay, attempts.next()).await {
            Ok(Some((Ok(value), latency))) => return Ok((value, latency, attempts.count().map(drop))),
            Ok(Some((Err(error), _))) => last_error = Some(error),
            Ok(None) => return Err(last_error),
            Err(_) => {}
        }
    }
}
