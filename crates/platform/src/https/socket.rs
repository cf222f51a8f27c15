//! A TCP socket with the options that every connection needs, and byte counters.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// Bounds the unsent bytes in the kernel, so that keep-alive pings and progress reports stay timely on a slow link.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 256 << 10;

#[derive(Debug, Default)]
pub struct ByteCounters {
    pub sent_bytes: AtomicU64,
    pub received_bytes: AtomicU64,
}

pub struct Socket {
    stream: TcpStream,
    counters: Arc<ByteCounters>,
}

impl Socket {
    pub fn new(stream: TcpStream, counters: Arc<ByteCounters>) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&stream).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
        Ok(Self { stream, counters })
    }
}

impl AsyncRead for Socket {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context<'_>, output: &mut ReadBuf) -> Poll<io::Result<()>> {
        let previous_bytes = output.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, output))?;
        self.counters.received_bytes.fetch_add((output.filled().len() - previous_bytes) as u64, Ordering::Relaxed);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, data: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(data)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let byte_count = ready!(Pin::new(&mut self.stream).poll_write_vectored(context, slices))?;
        self.counters.sent_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
        Poll::Ready(Ok(byte_count))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

/// A socket, shaped or not.
pub trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> ByteStream for T {}
