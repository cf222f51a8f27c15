//! Keeps several requests to one peer in flight, and yields their responses in order.
//!
//! The window follows the latency, so the queue in front of a heartbeat stays near 100 ms on any link.

use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{BoxStream, FuturesOrdered};
use futures::{Stream, StreamExt};
use openraft::errors::Unreachable;
use tokio::time::{Instant, sleep_until};

use crate::config::PAGE_BYTES;
use crate::raft_types::Types;

const INITIAL_WINDOW_BYTES: usize = 2 * PAGE_BYTES;
const MIN_WINDOW_BYTES: usize = 64 << 10;
const MAX_WINDOW_BYTES: usize = 16 << 20;
/// A response that takes this much longer than twice the fastest one shrinks the window.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);
const MAX_REQUEST_COUNT: usize = 64;
/// Entries form a batch for this long behind a request in flight. On a local network its response arrives sooner.
const BATCH_INTERVAL: Duration = Duration::from_millis(4);

/// The bytes that may be in flight before another request is sent.
pub(crate) struct SendWindow {
    limit_bytes: usize,
    /// The lowest latency since that of the last request which had no other in front of it.
    min_latency: Duration,
}

impl Default for SendWindow {
    fn default() -> Self {
        Self { limit_bytes: INITIAL_WINDOW_BYTES, min_latency: Duration::MAX }
    }
}

impl SendWindow {
    /// `queued_bytes` were in flight once the request of `byte_count` had been sent.
    fn record_response(&mut self, byte_count: usize, queued_bytes: usize, latency: Duration) {
        self.min_latency = if queued_bytes == byte_count { latency } else { self.min_latency.min(latency) };
        if latency > 2 * self.min_latency + MAX_QUEUE_DELAY {
            self.limit_bytes = self.limit_bytes.saturating_sub(byte_count).max(MIN_WINDOW_BYTES);
        } else if 2 * queued_bytes >= self.limit_bytes {
            self.limit_bytes = (self.limit_bytes + byte_count).min(MAX_WINDOW_BYTES);
        }
    }
}

pub(crate) type ResponseFuture<'a, Response> = BoxFuture<'a, Result<Response, Unreachable<Types>>>;

/// What [`send_pipelined`] needs to know of one kind of request.
pub(crate) trait PipelinedSender<'a>: Copy + Send + Sync + 'a {
    type Request: Send;
    type Response: Send + 'a;

    fn count_bytes(request: &Self::Request) -> usize;

    /// Returns whether the peer restores the order of requests that overtake each other.
    fn is_peer_ordering(&self) -> bool;

    /// Returns the earliest time of the next request.
    fn get_next_send_time(&self) -> Instant {
        Instant::now()
    }

    /// `preceding_bytes` is `None` unless earlier requests are in flight.
    fn send_request(
        &self,
        request: Self::Request,
        preceding_bytes: Option<usize>,
    ) -> ResponseFuture<'a, Self::Response>;
}

/// Takes a request from `requests` only when it can be sent at once, so that it is as large and as recent as possible.
pub(crate) fn send_pipelined<'a, S: PipelinedSender<'a>>(
    sender: S,
    window: &'a mut SendWindow,
    requests: impl Stream<Item = S::Request> + Unpin + Send + 'a,
) -> BoxStream<'a, Result<S::Response, Unreachable<Types>>> {
    let state = (window, requests.fuse(), FuturesOrdered::new(), 0, Instant::now());
    futures::stream::unfold(state, move |(window, mut requests, mut in_flight, mut queued_bytes, mut batch_end)| async move {
        loop {
            let is_idle = in_flight.is_empty();
            let has_capacity =
                sender.is_peer_ordering() && queued_bytes < window.limit_bytes && in_flight.len() < MAX_REQUEST_COUNT;
            let can_send = !requests.is_done() && (is_idle || has_capacity);
            let send_at = if is_idle { sender.get_next_send_time() } else { sender.get_next_send_time().max(batch_end) };
            let take_request = async {
                if Instant::now() < send_at {
                    sleep_until(send_at).await;
                }
                requests.next().await
            };
            tokio::select! {
                biased;
                Some(completion) = in_flight.next() => {
                    let (result, byte_count, peak_bytes, latency): (Result<_, _>, usize, _, _) = completion;
                    queued_bytes -= byte_count;
                    match result.is_ok() {
                        true => window.record_response(byte_count, peak_bytes, latency),
                        false => window.limit_bytes = (window.limit_bytes / 2).max(MIN_WINDOW_BYTES),
                    }
                    return Some((result, (window, requests, in_flight, queued_bytes, batch_end)));
                }
                Some(request) = take_request, if can_send => {
                    let (byte_count, sent_at) = (S::count_bytes(&request), Instant::now());
                    let response = sender.send_request(request, (!is_idle).then_some(queued_bytes));
                    queued_bytes += byte_count;
                    batch_end = if byte_count < PAGE_BYTES { sent_at + BATCH_INTERVAL } else { sent_at };
                    in_flight.push_back(async move { (response.await, byte_count, queued_bytes, sent_at.elapsed()) });
                }
                else => return None,
            }
        }
    })
    .boxed()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_shrinks_behind_a_queue_and_recovers_from_a_longer_route() {
        let mut window = SendWindow::default();
        window.record_response(100, 100, Duration::from_millis(1));
        (0..4).for_each(|_| window.record_response(PAGE_BYTES, 2 * PAGE_BYTES, Duration::from_millis(200)));
        assert_eq!(window.limit_bytes, MIN_WINDOW_BYTES);
        window.record_response(PAGE_BYTES, PAGE_BYTES, Duration::from_millis(200));
        (0..40).for_each(|_| window.record_response(PAGE_BYTES, MAX_WINDOW_BYTES, Duration::from_millis(200)));
        assert_eq!(window.limit_bytes, MAX_WINDOW_BYTES);
    }
}
