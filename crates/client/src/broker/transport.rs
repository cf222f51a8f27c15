//! Sends each request through the agent.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use http::{Request, Response};
use moefed_platform::{MaxConnectionCount, TransferProgress, Transport, TransportError};
use tokio::net::UnixStream;

use super::{
    MAX_FRAME_BYTES, Opening, RequestEvent, RequestHead, list_headers, read_frame, read_message, write_frame,
    write_message,
};

pub(crate) struct BrokeredTransport {
    pub socket_path: PathBuf,
}

impl BrokeredTransport {
    async fn exchange(&self, request: Request<Bytes>) -> io::Result<Result<Response<Bytes>, TransportError>> {
        let head = RequestHead {
            method: request.method().to_string(),
            uri: request.uri().to_string(),
            headers: list_headers(request.headers()),
            lane: request.extensions().get().copied().unwrap_or_default(),
            max_connection_count: request.extensions().get().map_or(1, |MaxConnectionCount(count)| *count),
        };
        let (mut reader, mut writer) = UnixStream::connect(&self.socket_path).await?.into_split();
        write_message(&mut writer, &Opening::Request(head)).await?;
        write_frame(&mut writer, request.body()).await?;

        let progress: TransferProgress = request.extensions().get().cloned().unwrap_or_default();
        let writer = Arc::new(writer);
        let weak_writer = Arc::downgrade(&writer);
        progress.set_stall_handler(move || _ = weak_writer.upgrade().map(|writer| writer.try_write(&[0])));
        loop {
            match read_message(&mut reader, MAX_FRAME_BYTES).await? {
                RequestEvent::Progress { sent_bytes, received_bytes } => {
                    progress.sent_bytes.store(sent_bytes, Ordering::Relaxed);
                    progress.received_bytes.store(received_bytes, Ordering::Relaxed);
                }
                RequestEvent::Response { status, headers } => {
                    let builder = Response::builder().status(status);
                    let builder =
                        headers.into_iter().fold(builder, |builder, (name, value)| builder.header(name, value));
                    let body = read_frame(&mut reader, MAX_FRAME_BYTES).await?;
                    return builder.body(body.into()).map(Ok).map_err(io::Error::other);
                }
                RequestEvent::Failure(error) => return Ok(Err(error)),
            }
        }
    }
}

#[async_trait::async_trait]
impl Transport for BrokeredTransport {
    async fn send(&self, request: Request<Bytes>) -> Result<Response<Bytes>, TransportError> {
        let result = self.exchange(request).await;
        result.map_err(|error| TransportError::Interrupted(format!("the site's agent does not answer: {error}")))?
    }
}
