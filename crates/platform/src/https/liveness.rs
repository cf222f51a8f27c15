//! Detects stalled HTTP/2 connections sooner than their ping timeout, which a proxy's or a throttle's buffers prolong.
//!
//! Silence alone does not distinguish a buffered connection from a stalled one. A silent connection gets no new request
//! if it has none in flight, or if a caller, who knows the link's rate, has reported a stall. Its requests fail if an
//! unbuffered connection has timed out during its silence.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Interval, interval};

use super::socket::ByteStream;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const MIN_STALL_DURATION: Duration = Duration::from_secs(1);

/// The time of the latest ping timeout among a transport's unbuffered connections.
pub(super) type LastPingTimeout = Arc<Mutex<Option<Instant>>>;

#[derive(Clone)]
pub(crate) struct Liveness {
    received_at: Arc<Mutex<Instant>>,
    /// A caller has reported a stall, and nothing has been received since.
    is_stalled: Arc<AtomicBool>,
    ping_interval: Duration,
}

impl Liveness {
    pub fn new(ping_interval: Duration) -> Self {
        Self { received_at: Arc::new(Mutex::new(Instant::now())), is_stalled: Arc::default(), ping_interval }
    }

    /// Has no effect if anything has been received both since `sent_at` and within `MIN_STALL_DURATION`.
    pub fn mark_stalled(&self, sent_at: Instant) {
        let received_at = *self.received_at.lock();
        self.is_stalled
            .fetch_or(received_at <= sent_at || received_at.elapsed() >= MIN_STALL_DURATION, Ordering::Relaxed);
    }

    pub fn is_stalled(&self) -> bool {
        self.is_stalled.load(Ordering::Relaxed)
    }

    /// Returns whether a ping has been unanswered for half of `ping_interval`.
    pub fn is_silent(&self) -> bool {
        self.received_at.lock().elapsed() >= self.ping_interval * 3 / 2
    }
}

pub(super) struct MonitoredStream<S> {
    stream: S,
    liveness: Liveness,
    last_ping_timeout: LastPingTimeout,
    /// `None` for an unbuffered connection.
    check_timer: Option<Interval>,
}

impl<S> MonitoredStream<S> {
    pub fn new(stream: S, liveness: Liveness, last_ping_timeout: LastPingTimeout, is_buffered: bool) -> Self {
        Self { stream, liveness, last_ping_timeout, check_timer: is_buffered.then(|| interval(CHECK_INTERVAL)) }
    }
}

/// hyper drops the stream when a ping times out.
impl<S> Drop for MonitoredStream<S> {
    fn drop(&mut self) {
        if self.check_timer.is_none() && self.liveness.is_silent() {
            *self.last_ping_timeout.lock() = Some(Instant::now());
        }
    }
}

impl<S: ByteStream> AsyncRead for MonitoredStream<S> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context<'_>, output: &mut ReadBuf) -> Poll<io::Result<()>> {
        if let Poll::Ready(result) = Pin::new(&mut self.stream).poll_read(context, output) {
            *self.liveness.received_at.lock() = Instant::now();
            self.liveness.is_stalled.store(false, Ordering::Relaxed);
            return Poll::Ready(result);
        }
        while let Some(timer) = &mut self.check_timer {
            ready!(timer.poll_tick(context));
            let received_at = *self.liveness.received_at.lock();
            if self.liveness.is_silent() && *self.last_ping_timeout.lock() > Some(received_at) {
                let cause =
                    format!("no data for {:.0?}, and another connection's ping timed out", received_at.elapsed());
                return Poll::Ready(Err(io::Error::new(io::ErrorKind::TimedOut, cause)));
            }
        }
        Poll::Pending
    }
}

impl<S: ByteStream> AsyncWrite for MonitoredStream<S> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, data: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, data)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
