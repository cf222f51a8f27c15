//! Loopback ports that stay free while their server is down.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;

use tokio::net::TcpSocket;

/// Below the ephemeral range, so that no outgoing connection takes the port of a stopped node.
const PORT_RANGE: Range<u16> = 10_000..32_768;
const ATTEMPT_COUNT: usize = 1000;

/// Reserves a TCP port against other reservations, in any process, by binding the UDP port of the same number.
pub struct PortReservation {
    pub address: SocketAddr,
    _socket: UdpSocket,
}

impl PortReservation {
    pub fn reserve(address: SocketAddr) -> io::Result<Self> {
        let socket = UdpSocket::bind(address)?;
        // The probe does not listen, so a copy that a concurrent fork holds cannot conflict with the real listener.
        let probe = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        probe.set_reuseaddr(true)?;
        probe.bind(address)?;
        Ok(Self { address, _socket: socket })
    }

    pub fn reserve_any() -> io::Result<Self> {
        (0..ATTEMPT_COUNT)
            .find_map(|_| Self::reserve((Ipv4Addr::LOCALHOST, rand::random_range(PORT_RANGE)).into()).ok())
            .ok_or_else(|| io::Error::other(format!("no free loopback port in {PORT_RANGE:?}")))
    }
}
