//! A node: one thread, one epoll loop, blocking disk writes.
//!
//! Invariants:
//! - Connections are in this order: the other nodes by index, the sites by index, the driver.
//! - A chunk is acknowledged to its site only after two replicas have verified, decoded, validated and synced it.

use std::collections::{HashMap, VecDeque};
use std::net::{Ipv4Addr, TcpListener};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use mio::{Events, Poll, Token};
use serde::{Deserialize, Serialize};

use crate::connection::{Connection, READ_BUFFER_BYTES};
use crate::frame::{FrameBuffer, Header, Kind};
use crate::handshake::Credentials;
use crate::meter::{Phase, charge_phase, take_usage};
use crate::replica::Replica;
use crate::segment::SegmentWriter;
use crate::variant::Variant;
use crate::workload::{NODE_COUNT, REPLICA_COUNT, Workload, list_replicas, load_workload};

/// Bounds the delay of an acknowledgement when the sockets are never empty.
const MAX_UNSYNCED_CHUNK_COUNT: usize = 24;

#[derive(Serialize, Deserialize)]
pub struct NodeConfig {
    pub directory: PathBuf,
    pub variant: Variant,
    /// The ports of the nodes with a lower index. Their count is this node's index.
    pub peer_ports: Vec<u16>,
}

struct Node {
    index: usize,
    variant: Variant,
    workload: Workload,
    connections: Vec<Connection>,
    /// For each connection, the download requests that wait for its output buffer to drain.
    download_queues: Vec<VecDeque<Header>>,
    replica: Replica,
    segment: SegmentWriter,
    unsynced_chunks: Vec<Header>,
    /// By round, site and stripe, until all replicas have reported.
    durable_counts: HashMap<(u32, u32, u32), usize>,
    round_chunk_count: u32,
    close_request: Option<Header>,
}

/// Prints the node's port, accepts its connections, and serves them until the process is killed.
pub fn run_node(NodeConfig { directory, variant, peer_ports }: NodeConfig) -> Result<()> {
    let (index, (workload, layout)) = (peer_ports.len(), load_workload()?);
    let (credentials, poll) = (Credentials::load_files(&directory)?, Poll::new()?);
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let mut sessions = peer_ports.iter().map(|port| credentials.connect_session(*port)).collect::<Result<Vec<_>>>()?;
    println!("{}", listener.local_addr()?.port());
    while sessions.len() < NODE_COUNT + workload.sites.len() {
        sessions.push(credentials.accept_session(&listener)?);
    }
    let connections = (sessions.into_iter().enumerate())
        .map(|(token, session)| Connection::new(session, variant.use_rustls_records, &poll, Token(token)))
        .collect::<Result<Vec<_>>>()?;
    let node = Node {
        index,
        variant,
        download_queues: vec![VecDeque::new(); connections.len()],
        connections,
        replica: Replica::new(layout, index),
        segment: SegmentWriter::create_file(&directory, index, variant.recycle_segments)?,
        workload,
        unsynced_chunks: Vec::new(),
        durable_counts: HashMap::new(),
        round_chunk_count: 0,
        close_request: None,
    };
    node.run_event_loop(poll)
}

impl Node {
    fn run_event_loop(mut self, mut poll: Poll) -> Result<()> {
        let mut events = Events::with_capacity(self.connections.len());
        let mut frames: Vec<_> = self.connections.iter().map(|_| FrameBuffer::new()).collect();
        let mut read_buffer = vec![0; READ_BUFFER_BYTES];
        let mut next_iteration = Instant::now();
        // The first report tells the driver that the handshakes are over.
        self.send_usage()?;
        loop {
            if let Some(interval) = self.variant.poll_interval {
                std::thread::sleep(next_iteration.saturating_duration_since(Instant::now()));
                next_iteration = Instant::now() + interval;
            }
            poll.poll(&mut events, self.variant.poll_interval.map(|_| Duration::ZERO))?;
            charge_phase(Phase::Wakeup);
            for event in &events {
                let Token(source) = event.token();
                if event.is_readable() {
                    self.receive_frames(source, &mut frames[source], &mut read_buffer)?;
                }
                self.flush_connection(source)?;
            }
            self.commit_chunks()?;
            if let Some(request) = self.close_request.take_if(|request| request.argument == self.round_chunk_count) {
                self.round_chunk_count = 0;
                let hashes = self.replica.merge_round(request.round, &mut self.segment)?;
                self.segment.rewind_file()?;
                self.send_frame(self.connections.len() - 1, request, hashes.as_flattened())?;
            }
        }
    }

    fn receive_frames(&mut self, source: usize, frame: &mut FrameBuffer, read_buffer: &mut [u8]) -> Result<()> {
        self.connections[source].is_readable = true;
        while self.connections[source].is_readable {
            let mut input = self.connections[source].read_input(read_buffer)?;
            charge_phase(Phase::TcpRead);
            loop {
                let decrypted = self.connections[source].decrypt_frame(&mut input, frame)?;
                charge_phase(Phase::Tls);
                let Some((header, payload)) = decrypted else { break };
                self.handle_frame(source, header, payload)?;
            }
        }
        if self.variant.use_low_watermark {
            self.connections[source].set_low_watermark(frame)?;
            charge_phase(Phase::TcpRead);
        }
        Ok(())
    }

    fn handle_frame(&mut self, source: usize, header: Header, payload: &[u8]) -> Result<()> {
        match header.kind {
            Kind::UPLOAD | Kind::REPLICATE => self.store_chunk(header, payload)?,
            Kind::ACKNOWLEDGE => self.count_durable_replica(header)?,
            Kind::DOWNLOAD => self.download_queues[source].push_back(header),
            Kind::CLOSE => self.close_request = Some(header),
            Kind::USAGE => self.send_usage()?,
            kind => bail!("connection {source} sent the unknown frame {kind:?}"),
        }
        Ok(())
    }

    fn store_chunk(&mut self, header: Header, chunk: &[u8]) -> Result<()> {
        ensure!(blake3::hash(chunk) == header.hash, "the chunk does not match the hash in {header:?}");
        charge_phase(Phase::Hash);
        self.segment.append_record(header, chunk)?;
        if header.kind == Kind::UPLOAD {
            for follower in &list_replicas(header.stripe)[1..] {
                self.send_frame(
                    self.get_peer_connection(*follower),
                    Header { kind: Kind::REPLICATE, ..header },
                    chunk,
                )?;
            }
        }
        let tokens = &self.workload.rounds[header.round as usize].submissions[header.site as usize].tokens;
        self.replica.add_chunk(header.stripe, tokens, chunk)?;
        self.round_chunk_count += 1;
        self.unsynced_chunks.push(header);
        if self.unsynced_chunks.len() == MAX_UNSYNCED_CHUNK_COUNT { self.commit_chunks() } else { Ok(()) }
    }

    /// Syncs the appended chunks, and sends their acknowledgements with one write for each leader.
    fn commit_chunks(&mut self) -> Result<()> {
        if self.unsynced_chunks.is_empty() {
            return Ok(());
        }
        self.segment.sync_records()?;
        while let Some(chunk) = self.unsynced_chunks.pop() {
            let acknowledgement = Header { kind: Kind::ACKNOWLEDGE, ..chunk };
            if chunk.kind == Kind::UPLOAD {
                self.count_durable_replica(acknowledgement)?;
            } else {
                let leader = self.get_peer_connection(list_replicas(chunk.stripe)[0]);
                self.connections[leader].queue_frame(acknowledgement, &[])?;
                charge_phase(Phase::Tls);
            }
        }
        (0..NODE_COUNT - 1).try_for_each(|peer| self.flush_connection(peer))
    }

    fn count_durable_replica(&mut self, acknowledgement: Header) -> Result<()> {
        let key = (acknowledgement.round, acknowledgement.site, acknowledgement.stripe);
        let durable_count = *self.durable_counts.entry(key).and_modify(|count| *count += 1).or_insert(1);
        if durable_count == REPLICA_COUNT {
            self.durable_counts.remove(&key);
        } else if durable_count == REPLICA_COUNT / 2 + 1 {
            self.send_frame(NODE_COUNT - 1 + acknowledgement.site as usize, acknowledgement, &[])?;
        }
        Ok(())
    }

    fn get_peer_connection(&self, node_index: usize) -> usize {
        node_index - usize::from(node_index > self.index)
    }

    fn send_usage(&mut self) -> Result<()> {
        let header = Header { kind: Kind::USAGE, ..Header::default() };
        self.send_frame(self.connections.len() - 1, header, &serde_json::to_vec(&take_usage())?)
    }

    fn send_frame(&mut self, destination: usize, header: Header, payload: &[u8]) -> Result<()> {
        self.connections[destination].queue_frame(header, payload)?;
        charge_phase(Phase::Tls);
        self.flush_connection(destination)
    }

    /// Writes output and requested downloads until none is left or the socket is full.
    fn flush_connection(&mut self, destination: usize) -> Result<()> {
        let connection = &mut self.connections[destination];
        loop {
            while connection.has_output() {
                let byte_count = connection.write_output(usize::MAX)?;
                charge_phase(Phase::TcpWrite);
                if byte_count == 0 {
                    return Ok(());
                }
            }
            let Some(request) = self.download_queues[destination].pop_front() else { return Ok(()) };
            connection.queue_frame(request, &self.replica.get_download(request.stripe, request.argument == 1))?;
            charge_phase(Phase::Tls);
        }
    }
}
