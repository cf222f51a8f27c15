//! One connection to each node, behind a link whose sockets take turns to send or receive one packet.
//!
//! The packet sizes and the receive buffer are those of crates/platform/src/https/link.rs. There is no round-trip delay.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use mio::{Events, Poll, Token};

use crate::connection::Connection;
use crate::frame::{FrameBuffer, Header};
use crate::handshake::Credentials;
use crate::workload::{NODE_COUNT, SiteLink};

const PACKET_DURATION: Duration = Duration::from_millis(10);
const MAX_PACKET_BYTES: usize = 96 << 10;
const RECEIVE_BUFFER_BYTES: usize = 256 << 10;
/// A link that is late by up to this time catches up.
const MAX_LATENESS: Duration = Duration::from_millis(10);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(60);

struct Direction {
    bytes_per_second: f64,
    packet_bytes: usize,
    next_packet_time: Instant,
    last_node: usize,
}

impl Direction {
    fn new(mbps: Option<f64>) -> Self {
        let bytes_per_second = mbps.map_or(f64::INFINITY, |mbps| mbps * 1e6 / 8.0);
        let packet_bytes = MAX_PACKET_BYTES.min((bytes_per_second * PACKET_DURATION.as_secs_f64()) as usize);
        Self { bytes_per_second, packet_bytes, next_packet_time: Instant::now(), last_node: 0 }
    }

    /// Returns the next node in round-robin order that satisfies `is_ready`, and the time until its packet is due.
    fn select_node(&self, is_ready: impl Fn(usize) -> bool) -> Option<(usize, Duration)> {
        let node = (1..=NODE_COUNT).map(|step| (self.last_node + step) % NODE_COUNT).find(|node| is_ready(*node))?;
        Some((node, self.next_packet_time.saturating_duration_since(Instant::now())))
    }

    fn record_packet(&mut self, node: usize, byte_count: usize) {
        let serialization_time = Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second);
        self.next_packet_time = self.next_packet_time.max(Instant::now() - MAX_LATENESS) + serialization_time;
        self.last_node = node;
    }
}

pub enum Progress<'a> {
    /// The last byte of the frames that were queued for this node is in its socket.
    Sent {
        node: usize,
    },
    Received {
        node: usize,
        header: Header,
        payload: &'a [u8],
    },
}

pub struct Client {
    poll: Poll,
    pub connections: Vec<Connection>,
    frames: Vec<FrameBuffer>,
    is_blocked: [bool; NODE_COUNT],
    uplink: Direction,
    downlink: Direction,
    read_buffer: Vec<u8>,
}

impl Client {
    pub fn connect_nodes(credentials: &Credentials, ports: &[u16], link: Option<&SiteLink>) -> Result<Self> {
        let poll = Poll::new()?;
        let mut connections = Vec::new();
        for (node, port) in ports.iter().enumerate() {
            let connection = Connection::new(credentials.connect_session(*port)?, true, &poll, Token(node))?;
            if link.is_some() {
                rustix::net::sockopt::set_socket_recv_buffer_size(&connection.stream, RECEIVE_BUFFER_BYTES)?;
            }
            connections.push(connection);
        }
        let downlink = Direction::new(link.map(|link| link.downlink_mbps));
        Ok(Self {
            poll,
            connections,
            frames: ports.iter().map(|_| FrameBuffer::new()).collect(),
            is_blocked: [false; NODE_COUNT],
            uplink: Direction::new(link.map(|link| link.uplink_mbps)),
            read_buffer: vec![0; downlink.packet_bytes],
            downlink,
        })
    }

    /// Transfers one packet, or waits for an event or for the time of the next packet.
    pub fn advance_link(&mut self, mut handle_progress: impl FnMut(Progress) -> Result<()>) -> Result<()> {
        let send = self.uplink.select_node(|node| self.connections[node].has_output() && !self.is_blocked[node]);
        let receive = self.downlink.select_node(|node| self.connections[node].is_readable);
        if let Some((node, Duration::ZERO)) = send {
            let byte_count = self.connections[node].write_output(self.uplink.packet_bytes)?;
            self.is_blocked[node] = byte_count == 0;
            self.uplink.record_packet(node, byte_count);
            if !self.connections[node].has_output() {
                handle_progress(Progress::Sent { node })?;
            }
        } else if let Some((node, Duration::ZERO)) = receive {
            let mut input = self.connections[node].read_input(&mut self.read_buffer)?;
            self.downlink.record_packet(node, input.len());
            while let Some((header, payload)) =
                self.connections[node].decrypt_frame(&mut input, &mut self.frames[node])?
            {
                handle_progress(Progress::Received { node, header, payload })?;
            }
        } else {
            let delay = send.into_iter().chain(receive).map(|(_, delay)| delay).min();
            let mut events = Events::with_capacity(NODE_COUNT);
            self.poll.poll(&mut events, Some(delay.unwrap_or(RESPONSE_TIMEOUT)))?;
            ensure!(delay.is_some() || !events.is_empty(), "no node responded within {RESPONSE_TIMEOUT:?}");
            for event in &events {
                self.connections[event.token().0].is_readable |= event.is_readable();
                self.is_blocked[event.token().0] &= !event.is_writable();
            }
        }
        Ok(())
    }

    /// Returns the payload of the next frame of each node.
    pub fn collect_responses(&mut self) -> Result<Vec<Vec<u8>>> {
        let mut responses = vec![None; NODE_COUNT];
        while responses.contains(&None) {
            self.advance_link(|progress| {
                if let Progress::Received { node, payload, .. } = progress {
                    responses[node] = Some(payload.to_vec());
                }
                Ok(())
            })?;
        }
        Ok(responses.into_iter().flatten().collect())
    }
}
