//! A throttled connection whose bytes wait in a proxy's buffers.

mod common;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use common::{Authority, build_request, start_server};
use moefed_platform::{HttpsOptions, HttpsTransport, Lane, Link, LinkShape, TransferProgress, Transport};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

struct RelayedClient {
    transport: HttpsTransport,
    link: Arc<Link>,
    relay_address: SocketAddr,
    /// While it is locked, the relay forwards nothing from the server.
    response_lock: tokio::sync::Mutex<()>,
    /// The most bytes by which the server has been ahead of the client's link.
    max_backlog_bytes: AtomicU64,
    /// The relay discards the responses on connections that it accepted in an earlier generation.
    generation: AtomicU64,
}

async fn connect_through_relay(authority: &Authority, shape: LinkShape) -> Arc<RelayedClient> {
    let (server, _) = start_server(authority.issue_server_tls(3000)).await;
    let (listener, link) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Link::new(shape));
    let client = Arc::new(RelayedClient {
        transport: HttpsTransport::new(HttpsOptions { link: Some(link.clone()), ..authority.build_options() }).unwrap(),
        link,
        relay_address: listener.local_addr().unwrap(),
        response_lock: Default::default(),
        max_backlog_bytes: Default::default(),
        generation: Default::default(),
    });
    let relay = client.clone();
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(relay_connection(relay.clone(), stream, server));
        }
    });
    client
}

async fn relay_connection(relay: Arc<RelayedClient>, stream: TcpStream, server: SocketAddr) {
    let generation = relay.generation.load(Ordering::Relaxed);
    let (mut client_reader, mut client_writer) = stream.into_split();
    let (mut server_reader, mut server_writer) = TcpStream::connect(server).await.unwrap().into_split();
    tokio::spawn(async move { tokio::io::copy(&mut client_reader, &mut server_writer).await });
    let (mut buffer, mut total_bytes) = (vec![0; 1 << 20], 0);
    while let Ok(byte_count @ 1..) = server_reader.read(&mut buffer).await {
        total_bytes += byte_count as u64;
        relay
            .max_backlog_bytes
            .fetch_max(total_bytes.saturating_sub(relay.link.get_received_bytes()), Ordering::Relaxed);
        let _response_guard = relay.response_lock.lock().await;
        if generation == relay.generation.load(Ordering::Relaxed) {
            let _ = client_writer.write_all(&buffer[..byte_count]).await;
        }
    }
}

async fn echo_bulk_body(client: &RelayedClient, byte_count: usize) {
    let mut request = build_request(client.relay_address, "/echo", vec![0; byte_count]);
    request.extensions_mut().insert(Lane::Bulk);
    assert_eq!(client.transport.send(request).await.unwrap().body().len(), byte_count);
}

#[tokio::test]
async fn bulk_connection_outlasts_a_ping_that_waits_in_a_buffer() {
    let authority = Authority::create();
    let client = connect_through_relay(&authority, LinkShape { uplink_mbps: Some(1.0), ..LinkShape::default() }).await;
    echo_bulk_body(&client, 1).await;
    let response_guard = client.response_lock.lock().await;
    let delay_responses = async {
        tokio::time::pause();
        tokio::time::sleep(Duration::from_secs(40)).await;
        tokio::time::resume();
        drop(response_guard);
    };
    tokio::join!(echo_bulk_body(&client, 1), delay_responses);
}

#[tokio::test]
async fn stalled_bulk_connection_fails_with_the_control_connection() {
    let authority = Authority::create();
    let client = connect_through_relay(&authority, LinkShape { uplink_mbps: Some(1.0), ..LinkShape::default() }).await;
    let mut request = build_request(client.relay_address, "/echo", vec![0]);
    request.extensions_mut().insert(Lane::Control);
    client.transport.send(request.clone()).await.unwrap();
    echo_bulk_body(&client, 1).await;
    client.generation.fetch_add(1, Ordering::Relaxed);
    request.extensions_mut().insert(Lane::Bulk);
    tokio::time::pause();
    let result = tokio::time::timeout(Duration::from_secs(40), client.transport.send(request)).await;
    assert!(matches!(result, Ok(Err(_))), "{result:?}");
    tokio::time::resume();
    echo_bulk_body(&client, 1).await;
}

/// The first request stays in flight, as beside a hedged attempt.
#[tokio::test]
async fn reported_stall_replaces_a_connection_only_if_that_has_been_silent() {
    let authority = Authority::create();
    let client = connect_through_relay(&authority, LinkShape { uplink_mbps: Some(1.0), ..LinkShape::default() }).await;
    let send_request = |progress: &TransferProgress| {
        let mut request = build_request(client.relay_address, "/echo", vec![0]);
        request.extensions_mut().insert(Lane::Bulk);
        request.extensions_mut().insert(progress.clone());
        Box::pin(client.transport.send(request))
    };
    let (answered_progress, stalled_progress) = Default::default();
    send_request(&answered_progress).await.unwrap();
    client.generation.fetch_add(1, Ordering::Relaxed);
    answered_progress.report_stall();
    let mut stalled_request = send_request(&stalled_progress);
    let result = tokio::time::timeout(Duration::from_millis(300), &mut stalled_request).await;
    assert!(result.is_err(), "a connection that had answered was replaced");
    stalled_progress.report_stall();
    tokio::time::timeout(Duration::from_secs(10), echo_bulk_body(&client, 1)).await.unwrap();
}

#[tokio::test]
async fn stalled_bulk_connection_is_not_reused() {
    let authority = Authority::create();
    let client = connect_through_relay(&authority, LinkShape { uplink_mbps: Some(1.0), ..LinkShape::default() }).await;
    echo_bulk_body(&client, 1).await;
    client.generation.fetch_add(1, Ordering::Relaxed);
    tokio::time::pause();
    // The server's own ping closes the connection after 90 s.
    tokio::time::sleep(Duration::from_secs(85)).await;
    tokio::time::resume();
    echo_bulk_body(&client, 1).await;
}

#[tokio::test]
async fn throttled_download_leaves_little_in_the_socket_buffers() {
    let authority = Authority::create();
    let client =
        connect_through_relay(&authority, LinkShape { downlink_mbps: Some(1.0), ..LinkShape::default() }).await;
    echo_bulk_body(&client, 400_000).await;
    let backlog_bytes = client.max_backlog_bytes.load(Ordering::Relaxed);
    assert!(backlog_bytes < 140_000, "{backlog_bytes}");
}
