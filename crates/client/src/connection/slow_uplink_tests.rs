//! An upload whose body waits in a proxy in front of a slow uplink.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::pending;
use moefed_platform::{Transport, TransportError};
use moefed_protocol::StripeIndex;
use moefed_protocol::api::Liveness;
use moefed_protocol::config::{ConnectionConfig, Token};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::{Connection, Direction, Request};
use crate::{ClientError, ClientOptions, Result};

const CHUNK_BYTES: u64 = 4 << 20;

#[derive(Default)]
struct BufferingTransport {
    upload_duration: Duration,
    upload_idle_ms: Option<u64>,
    /// The latency of every answered probe but the first, which finds the queue empty.
    queue_delay: Duration,
    /// Whether probes of the node that got the first attempt are lost.
    drops_probes: bool,
    upload_hosts: Mutex<Vec<String>>,
    probe_count: AtomicUsize,
}

#[async_trait::async_trait]
impl Transport for BufferingTransport {
    async fn send(&self, request: http::Request<Bytes>) -> Result<http::Response<Bytes>, TransportError> {
        let host = request.uri().host().unwrap().to_owned();
        if !request.body().is_empty() {
            self.upload_hosts.lock().push(host);
            sleep(self.upload_duration).await;
            return Ok(http::Response::default());
        }
        if self.drops_probes && self.upload_hosts.lock().first() == Some(&host) {
            return pending().await;
        }
        if self.probe_count.fetch_add(1, Ordering::Relaxed) > 0 {
            sleep(self.queue_delay).await;
        }
        let liveness = Liveness { upload_idle_ms: self.upload_idle_ms, ..Default::default() };
        Ok(http::Response::new(serde_json::to_vec(&liveness).unwrap().into()))
    }
}

/// Returns the result, and the number of attempts.
async fn upload_chunk(transport: BufferingTransport) -> (Result<u64>, usize) {
    let (transport, token) = (Arc::new(transport), Token("token".into()));
    let addresses = vec!["first:1".into(), "second:1".into()];
    let config = ConnectionConfig { addresses, ca_file: None, connect_to_nodes: false };
    let options = ClientOptions { timeout: Duration::from_secs(60), ..Default::default() };
    let connection = Connection::new("test", "default", &config, &token, options, transport.clone()).unwrap();
    let request = Request::put("/chunk".into(), vec![0; CHUNK_BYTES as usize].into()).with_stripe(StripeIndex(0));
    let upload = async |()| connection.send_request(&request).await.map(|_| CHUNK_BYTES);
    let result = connection.run_transfers(Direction::Upload, vec![((), CHUNK_BYTES)], upload).await;
    (result, transport.upload_hosts.lock().len())
}

#[tokio::test(start_paused = true)]
async fn upload_is_hedged_and_times_out_only_if_its_node_reports_no_progress() {
    let create_transport = |upload_idle_ms| BufferingTransport {
        upload_duration: Duration::from_secs(150),
        upload_idle_ms,
        ..Default::default()
    };
    let (result, attempt_count) = upload_chunk(create_transport(Some(0))).await;
    assert_eq!((result.unwrap(), attempt_count), (CHUNK_BYTES, 1));
    let (result, attempt_count) = upload_chunk(create_transport(None)).await;
    assert!(matches!(result, Err(ClientError::Unavailable { .. })) && attempt_count > 1, "{result:?}, {attempt_count}");
}

#[tokio::test(start_paused = true)]
async fn lost_probes_end_an_attempt_only_if_the_uplink_has_no_queue() {
    for (queue_delay, expected_attempt_count) in [(Duration::from_secs(1), 1), (Duration::ZERO, 2)] {
        let upload_duration = Duration::from_secs(20);
        let transport = BufferingTransport { upload_duration, queue_delay, drops_probes: true, ..Default::default() };
        let (result, attempt_count) = upload_chunk(transport).await;
        assert_eq!((result.unwrap(), attempt_count), (CHUNK_BYTES, expected_attempt_count));
    }
}
