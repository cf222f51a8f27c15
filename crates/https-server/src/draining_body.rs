//! An HTTP/1.1 request body whose unread remainder is discarded in the background.
//!
//! hyper closes a connection whose handler drops the body. A sender that is still writing, such as a reverse proxy, then
//! gets a reset instead of the response, and regards the node as failed.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Limited};
use hyper::body::{Body, Frame, Incoming, SizeHint};
use moefed_platform::process::spawn;

/// The largest body that any endpoint accepts.
const MAX_DRAINED_BYTES: usize = 64 << 20;
const DRAIN_TIMEOUT: Duration = Duration::from_secs(30);

/// Holds `None` once the body has ended or failed.
pub(super) struct DrainingBody(pub Option<Incoming>);

impl Body for DrainingBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let Some(body) = &mut self.0 else { return Poll::Ready(None) };
        let frame = ready!(Pin::new(body).poll_frame(context));
        if !matches!(frame, Some(Ok(_))) {
            self.0 = None;
        }
        Poll::Ready(frame)
    }

    fn size_hint(&self) -> SizeHint {
        self.0.as_ref().map_or(SizeHint::with_exact(0), Body::size_hint)
    }
}

impl Drop for DrainingBody {
    fn drop(&mut self) {
        if let Some(body) = self.0.take().filter(|body| !body.is_end_stream()) {
            let mut body = Limited::new(body, MAX_DRAINED_BYTES);
            let drain = async move { while let Some(Ok(_)) = body.frame().await {} };
            spawn(async { tokio::time::timeout(DRAIN_TIMEOUT, drain).await });
        }
    }
}
