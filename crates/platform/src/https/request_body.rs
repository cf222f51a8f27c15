//! A buffered request body that reports how much of it the connection has taken.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll};

use bytes::Bytes;
use hyper::body::{Body, Frame, SizeHint};

use crate::TransferProgress;

/// Granularity of [`TransferProgress::sent_bytes`], which leads the socket by up to three such frames. With its
/// 9-byte HTTP/2 header, a frame fills exactly four TLS records.
pub(super) const PROGRESS_FRAME_BYTES: usize = (64 << 10) - 9;

pub(super) struct RequestBody {
    pub unsent: Bytes,
    pub progress: Option<TransferProgress>,
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(mut self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let mut byte_count = self.unsent.len();
        if let Some(progress) = &self.progress {
            byte_count = byte_count.min(PROGRESS_FRAME_BYTES);
            progress.sent_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
        }
        Poll::Ready((byte_count > 0).then(|| Ok(Frame::data(self.unsent.split_to(byte_count)))))
    }

    fn is_end_stream(&self) -> bool {
        self.unsent.is_empty()
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.unsent.len() as u64)
    }
}
