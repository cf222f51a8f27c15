//! TCP relays in front of the nodes' listeners, which partition a node and delay traffic between zones without privileges.
//!
//! While a node is isolated, no byte passes to it or from it, and no connection is closed, as when packets are lost.
//! While it is stopped, its relays refuse connections. The relays cost CPU and latency, so a listener has one only if the
//! run needs it. A site delays its own traffic to other zones.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use moefed_platform::{Link, LinkShape};
use moefed_provision::PortReservation;
use moefed_provision::local_cluster::ListenerKind;
use parking_lot::Mutex;
use tokio::io::copy_bidirectional_with_sizes;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};

use super::connection_owners::ConnectionOwners;
use crate::zones::Zones;

const BUFFER_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum NodeFault {
    Isolated,
    Stopped,
}

/// By node index.
type NodeFaults = BTreeMap<usize, NodeFault>;

struct Network {
    zones: Zones,
    /// Carries every connection between nodes of different zones.
    zone_link: Arc<Link>,
    owners: ConnectionOwners,
    faults: watch::Sender<NodeFaults>,
}

#[derive(Clone, Copy)]
struct Destination {
    node_index: usize,
    kind: ListenerKind,
    address: SocketAddr,
}

/// Dropping it closes the relays and their connections.
pub(crate) struct Relays {
    network: Arc<Network>,
    supports_isolation: bool,
    listeners: Mutex<JoinSet<io::Result<()>>>,
}

impl Relays {
    /// `pid_paths` has the file with each node's process id.
    pub fn new(zones: Zones, supports_isolation: bool, pid_paths: Vec<PathBuf>) -> Self {
        let zone_link = Link::new(LinkShape { round_trip: zones.round_trip, ..LinkShape::default() });
        let network =
            Network { zones, zone_link, owners: ConnectionOwners::new(pid_paths), faults: Default::default() };
        Self { network: Arc::new(network), supports_isolation, listeners: Mutex::default() }
    }

    /// Returns the address that others connect to instead of `address`, and starts its relay if the run needs one.
    pub fn map_address(&self, node_index: usize, kind: ListenerKind, address: SocketAddr) -> io::Result<SocketAddr> {
        if !(self.supports_isolation || (kind == ListenerKind::Peer && self.network.zones.count > 1)) {
            return Ok(address);
        }
        let port = PortReservation::reserve_any()?;
        let (relay_address, destination) = (port.address, Destination { node_index, kind, address });
        self.listeners.lock().spawn(self.network.clone().run_relay(port, destination));
        Ok(relay_address)
    }

    /// Returns the socket bytes between nodes of different zones so far.
    pub fn get_cross_zone_bytes(&self) -> u64 {
        self.network.zone_link.get_sent_bytes() + self.network.zone_link.get_received_bytes()
    }

    pub(super) fn set_fault(&self, node_index: usize, fault: Option<NodeFault>) {
        self.network.faults.send_modify(|faults| match fault {
            Some(fault) => _ = faults.insert(node_index, fault),
            None => _ = faults.remove(&node_index),
        });
    }
}

fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(4096)
}

impl Network {
    async fn run_relay(self: Arc<Self>, port: PortReservation, destination: Destination) -> io::Result<()> {
        let (mut connections, mut faults) = (JoinSet::new(), self.faults.subscribe());
        let is_stopped = |faults: &NodeFaults| faults.get(&destination.node_index) == Some(&NodeFault::Stopped);
        loop {
            faults.wait_for(|faults| !is_stopped(faults)).await.map_err(io::Error::other)?;
            let listener = bind_listener(port.address)?;
            loop {
                let (stream, _) = tokio::select! {
                    biased;
                    _ = faults.wait_for(is_stopped) => break,
                    result = listener.accept() => result?,
                };
                connections.spawn(self.clone().relay_connection(stream, destination));
                while connections.try_join_next().is_some() {}
            }
        }
    }

    async fn relay_connection(self: Arc<Self>, mut inbound: TcpStream, destination: Destination) -> io::Result<()> {
        inbound.set_nodelay(true)?;
        let source_index = match destination.kind {
            ListenerKind::Api => None,
            ListenerKind::Peer => {
                let (network, ports) = (self.clone(), (inbound.peer_addr()?.port(), inbound.local_addr()?.port()));
                let owner = spawn_blocking(move || network.owners.find_owner(ports.0, ports.1)).await?;
                let owner = owner.inspect_err(|error| eprintln!("cannot find the node of a connection: {error}"))?;
                Some(owner.ok_or_else(|| io::Error::other("the connection's node has closed it"))?)
            }
        };
        let mut transfer = std::pin::pin!(async {
            let mut outbound = TcpStream::connect(destination.address).await?;
            outbound.set_nodelay(true)?;
            if source_index.is_some_and(|index| self.zones.are_different(index, destination.node_index)) {
                let mut outbound = self.zone_link.attach_stream(outbound).await?;
                return copy_bidirectional_with_sizes(&mut inbound, &mut outbound, BUFFER_BYTES, BUFFER_BYTES).await;
            }
            copy_bidirectional_with_sizes(&mut inbound, &mut outbound, BUFFER_BYTES, BUFFER_BYTES).await
        });
        let mut faults = self.faults.subscribe();
        loop {
            let mut node_indexes = source_index.into_iter().chain([destination.node_index]);
            let is_blocked = node_indexes.any(|index| faults.borrow().get(&index) == Some(&NodeFault::Isolated));
            tokio::select! {
                biased;
                result = faults.changed() => result.map_err(io::Error::other)?,
                result = &mut transfer, if !is_blocked => return result.map(drop),
            }
        }
    }
}
