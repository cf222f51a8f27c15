//! TCP relays in front of every listener, which let the simulator partition a node without privileges.
//!
//! While a node is isolated, no byte passes to it or from it, and no connection is closed, as when packets are lost.
//! The relays cost CPU and latency, so they exist only for workloads that use `isolate`.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Instant;
use std::{fs, io};

use moefed_protocol::NodeId;
use moefed_protocol::config::NodeConfig;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

const BUFFER_BYTES: usize = 64 << 10;

struct IsolatedNode {
    pid: u32,
    config: NodeConfig,
    /// The process's connections, and when their listing began. All relays share it, because a listing takes long and
    /// suspends each connection that waits for it.
    connections: Mutex<Option<(Instant, BTreeSet<PortPair>)>>,
}

type IsolatedNodes = BTreeMap<NodeId, Arc<IsolatedNode>>;

/// A connection's local and remote port.
type PortPair = (u16, u16);

#[derive(Clone, Copy)]
struct Route {
    source: SocketAddr,
    relay: SocketAddr,
    destination: SocketAddr,
    accepted_at: Instant,
}

impl IsolatedNode {
    fn is_endpoint_of(&self, route: Route) -> bool {
        let is_peer_route = self.config.nodes.iter().any(|node| node.peer_address == route.relay.to_string());
        [self.config.api_listen_address, self.config.peer_listen_address].contains(&route.destination)
            || (is_peer_route && self.is_source_of(route))
    }

    fn is_source_of(&self, route: Route) -> bool {
        let mut connections = self.connections.lock();
        connections.take_if(|(listed_at, _)| *listed_at <= route.accepted_at);
        let (_, port_pairs) =
            connections.get_or_insert_with(|| (Instant::now(), list_connections(self.pid).unwrap_or_default()));
        port_pairs.contains(&(route.source.port(), route.relay.port()))
    }
}

/// Returns the TCP connections of process `pid`. It fails if the process has ended.
fn list_connections(pid: u32) -> io::Result<BTreeSet<PortPair>> {
    let links = fs::read_dir(format!("/proc/{pid}/fd"))?.filter_map(|entry| fs::read_link(entry.ok()?.path()).ok());
    let links: BTreeSet<String> = links.map(|link| link.to_string_lossy().into_owned()).collect();
    let parse_port = |address: &str| u16::from_str_radix(address.split_once(':')?.1, 16).ok();
    // The columns are documented in proc_net(5): 1 and 2 are the addresses, and 9 is the inode.
    let parse_line = |line: &str| match line.split_whitespace().collect::<Vec<_>>()[..] {
        [_, local, remote, _, _, _, _, _, _, inode, ..] if links.contains(&format!("socket:[{inode}]")) => {
            parse_port(local).zip(parse_port(remote))
        }
        _ => None,
    };
    Ok(fs::read_to_string(format!("/proc/{pid}/net/tcp"))?.lines().filter_map(parse_line).collect())
}

/// Dropping it closes the relays and their connections.
#[derive(Default)]
pub(crate) struct Relays {
    isolated_nodes: watch::Sender<IsolatedNodes>,
    listeners: Mutex<JoinSet<io::Result<()>>>,
}

impl Relays {
    /// Starts a relay to `destination`, and returns its address.
    pub fn add_relay(&self, destination: SocketAddr) -> io::Result<SocketAddr> {
        let socket = tokio::net::TcpSocket::new_v4()?;
        socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
        let listener = socket.listen(4096)?;
        let address = listener.local_addr()?;
        self.listeners.lock().spawn(accept_connections(listener, destination, self.isolated_nodes.subscribe()));
        Ok(address)
    }

    pub fn isolate_node(&self, pid: u32, config: &NodeConfig) {
        let node = Arc::new(IsolatedNode { pid, config: config.clone(), connections: Mutex::default() });
        self.isolated_nodes.send_modify(|nodes| drop(nodes.insert(config.node_id, node)));
    }

    pub fn reconnect_node(&self, node_id: NodeId) {
        self.isolated_nodes.send_modify(|nodes| drop(nodes.remove(&node_id)));
    }
}

async fn accept_connections(
    listener: TcpListener,
    destination: SocketAddr,
    isolated_nodes: watch::Receiver<IsolatedNodes>,
) -> io::Result<()> {
    let mut connections = JoinSet::new();
    loop {
        let (stream, source) = listener.accept().await?;
        let route = Route { source, relay: listener.local_addr()?, destination, accepted_at: Instant::now() };
        connections.spawn(relay_connection(stream, route, isolated_nodes.clone()));
        while connections.try_join_next().is_some() {}
    }
}

async fn relay_connection(
    mut inbound: TcpStream,
    route: Route,
    mut isolated_nodes: watch::Receiver<IsolatedNodes>,
) -> io::Result<()> {
    let mut transfer = std::pin::pin!(async {
        let mut outbound = TcpStream::connect(route.destination).await?;
        inbound.set_nodelay(true)?;
        outbound.set_nodelay(true)?;
        tokio::io::copy_bidirectional_with_sizes(&mut inbound, &mut outbound, BUFFER_BYTES, BUFFER_BYTES)
            .await
            .map(drop)
    });
    loop {
        let nodes = isolated_nodes.borrow_and_update().clone();
        let is_blocked = !nodes.is_empty()
            && tokio::task::spawn_blocking(move || nodes.values().any(|node| node.is_endpoint_of(route))).await?;
        tokio::select! {
            biased;
            result = isolated_nodes.changed() => result.map_err(io::Error::other)?,
            result = &mut transfer, if !is_blocked => return result,
        }
    }
}
