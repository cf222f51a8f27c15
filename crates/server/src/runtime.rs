//! Runs a node on the operating system's disk and network.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use axum::extract::Request;
use axum::middleware::{Next, from_fn};
use moefed_https_server::{ServerTls, serve_https};
use moefed_platform::process::{enable_exit_on_panic, tolerate_panics};
use moefed_platform::{HttpsOptions, HttpsTransport, OsFileSystem};
use moefed_protocol::NodeId;
use moefed_protocol::config::{CertificateFiles, NodeConfig};
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::task::AbortOnDropHandle;

use crate::memory_limit::apply_memory_budget;
use crate::{Node, NodeError};

/// Serves until SIGTERM or SIGINT. It then drains the node, unless a second signal follows.
///
/// The clients' connections and requests run on `api_runtime`. However many there are, no task of the ledger, the
/// heartbeats or a publication waits in their queue.
pub async fn run_node(mut config: NodeConfig, api_runtime: Handle) -> Result<(), NodeError> {
    enable_exit_on_panic();
    apply_memory_budget(&mut config);
    let listen_for = |kind| signal(kind).map_err(|source| NodeError::Io { action: "handle signals".into(), source });
    let (mut terminate, mut interrupt) = (listen_for(SignalKind::terminate())?, listen_for(SignalKind::interrupt())?);
    let mut wait_for_signal = async || {
        tokio::select! {
            biased;
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    };
    let peer_tls = create_server_tls(&config.peer_certificate, Some(config.ca_file.clone()));
    let api_tls = create_server_tls(&config.api_certificate, None);
    let transport = HttpsTransport::new(HttpsOptions {
        ca_file: Some(config.ca_file.clone()),
        client_identity: Some((peer_tls.certificate_file.clone(), peer_tls.key_file.clone())),
        use_proxy_environment: false,
        control_runtime: Some(Handle::current()),
        ..HttpsOptions::default()
    })?;
    let (node_id, api_address, peer_address) = (config.node_id, config.api_listen_address, config.peer_listen_address);
    // The listeners open last: while the store loads, a refused connection sends clients to another node at once.
    let node = tokio::select! {
        biased;
        () = wait_for_signal() => {
            prepare_exit(node_id);
            return Ok(());
        }
        result = Node::start(config, Arc::new(OsFileSystem), Arc::new(transport)) => result?,
    };
    let api_listener = api_runtime.spawn(bind_listener(api_address)).await.expect("a panic ends the process")?;
    let peer_listener = bind_listener(peer_address).await?;
    tracing::info!(%node_id, %api_address, %peer_address, release = env!("CARGO_PKG_VERSION"), "node started");
    // A client repeats a failed request on the other nodes, so an exit after its panic would stop all of them.
    let api_router =
        node.get_api_router().layer(from_fn(|request: Request, next: Next| tolerate_panics(next.run(request))));
    let api_server = AbortOnDropHandle::new(api_runtime.spawn(serve_https(api_listener, api_tls, api_router)));
    let stop_node = async {
        wait_for_signal().await;
        tracing::info!(%node_id, "draining the node");
        tokio::select! {
            biased;
            () = wait_for_signal() => {}
            () = node.drain_requests() => {}
        }
    };
    tokio::select! {
        biased;
        () = stop_node => {}
        () = node.context.api_lag.measure_lag(&api_runtime) => {}
        result = serve_https(peer_listener, peer_tls, node.get_peer_router()) => result?,
        result = api_server => result.expect("a panic ends the process")?,
    }
    prepare_exit(node_id);
    Ok(())
}

fn prepare_exit(node_id: NodeId) {
    // A task may panic because the runtime shuts down.
    drop(std::panic::take_hook());
    tracing::info!(%node_id, "node stopped");
}

fn create_server_tls(files: &CertificateFiles, client_ca_file: Option<PathBuf>) -> ServerTls {
    ServerTls { certificate_file: files.certificate_file.clone(), key_file: files.key_file.clone(), client_ca_file }
}

async fn bind_listener(address: SocketAddr) -> Result<TcpListener, NodeError> {
    TcpListener::bind(address).await.map_err(|source| NodeError::Io { action: format!("listen on {address}"), source })
}
