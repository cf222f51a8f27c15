//! One measurement: starts the node processes, runs the sites as threads, closes each round and checks its hashes.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use crate::client::Client;
use crate::frame::{Header, Kind};
use crate::handshake::Credentials;
use crate::meter::Usage;
use crate::node::NodeConfig;
use crate::segment::get_segment_path;
use crate::site::Site;
use crate::traffic::{StripeHistory, Traffic};
use crate::variant::Variant;
use crate::workload::{NODE_COUNT, list_replicas};

/// Stripe-sized blocks come from the heap, which never shrinks, so that freed pages are reused without a fault.
const MALLOC_TUNABLES: &str =
    "glibc.malloc.mmap_threshold=0x2000000:glibc.malloc.trim_threshold=0x100000000:glibc.malloc.top_pad=0x4000000";

pub struct RoundResult {
    pub delta_bytes: usize,
    pub wall_time: Duration,
    pub latencies: Vec<Duration>,
    /// One for each node.
    pub usages: Vec<Usage>,
}

/// Kills its processes when it is dropped.
#[derive(Default)]
struct NodeProcesses(Vec<Child>);

impl NodeProcesses {
    /// Returns the nodes' ports.
    fn start_nodes(&mut self, directory: &Path, variant: Variant) -> Result<Vec<u16>> {
        let tunables = format!("{MALLOC_TUNABLES}:glibc.malloc.hugetlb={}", u8::from(variant.use_huge_pages));
        let mut config = NodeConfig { directory: directory.into(), variant, peer_ports: Vec::new() };
        for _ in 0..NODE_COUNT {
            let mut child = Command::new(std::env::current_exe()?)
                .args(["node", &serde_json::to_string(&config)?])
                .env("GLIBC_TUNABLES", &tunables)
                .stdout(Stdio::piped())
                .spawn()?;
            let stdout = child.stdout.take().context("the node has no stdout")?;
            self.0.push(child);
            let port = BufReader::new(stdout).lines().next().context("the node exited before printing its port")??;
            config.peer_ports.push(port.parse()?);
        }
        Ok(config.peer_ports)
    }
}

impl Drop for NodeProcesses {
    fn drop(&mut self) {
        // All are killed before the first wait, so that few notice a closed connection. An error means an earlier exit.
        for child in &mut self.0 {
            _ = child.kill();
        }
        for child in &mut self.0 {
            _ = child.wait();
        }
    }
}

pub fn measure_variant(work_directory: &Path, traffic: &Traffic, variant: Variant) -> Result<Vec<RoundResult>> {
    let directory = tempfile::tempdir_in(work_directory)?;
    Credentials::create_files(directory.path())?;
    let credentials = Credentials::load_files(directory.path())?;
    // The nodes are dropped before their clients, so that they do not report closed connections.
    let (mut sites, mut control) = (Vec::new(), None);
    let mut processes = NodeProcesses::default();
    let ports = processes.start_nodes(directory.path(), variant)?;
    for (index, link) in traffic.workload.sites.iter().enumerate() {
        let client = Client::connect_nodes(&credentials, &ports, (!variant.is_unthrottled).then_some(link))?;
        sites.push(Site::new(index, client, traffic));
    }
    let control = control.insert(Client::connect_nodes(&credentials, &ports, None)?);
    // The first reports cover the handshakes and the generation of version 0, which are not measured.
    control.collect_responses()?;
    request_usages(control)?;
    let mut results = Vec::new();
    for round in 0..traffic.workload.rounds.len() {
        let start = Instant::now();
        let latencies = std::thread::scope(|scope| {
            let threads: Vec<_> = sites.iter_mut().map(|site| scope.spawn(move || site.run_round(round))).collect();
            threads.into_iter().map(|thread| thread.join().expect("a site panicked")).collect::<Result<Vec<_>>>()
        })?;
        close_round(control, traffic, round)?;
        let (wall_time, usages) = (start.elapsed(), request_usages(control)?);
        let delta_bytes = traffic.count_delta_bytes(round);
        results.push(RoundResult { delta_bytes, wall_time, latencies: latencies.concat(), usages });
        // The driver truncates the segments, so the nodes' CPU time excludes the release of old rounds.
        if !variant.recycle_segments {
            for node in 0..NODE_COUNT {
                File::create(get_segment_path(directory.path(), node))?.sync_all()?;
            }
        }
    }
    Ok(results)
}

/// Fails unless every replica reports the hashes of the recomputed weights.
fn close_round(control: &mut Client, traffic: &Traffic, round: usize) -> Result<()> {
    let iterate_merged_stripes = |node: usize| {
        let stripes = (0..).zip(&traffic.stripes).filter(move |(stripe, _)| list_replicas(*stripe).contains(&node));
        stripes.map(|(_, history)| history).filter(|history| !history.chunks[round].is_empty())
    };
    for (node, connection) in control.connections.iter_mut().enumerate() {
        let argument = iterate_merged_stripes(node).map(|history| history.chunks[round].len() as u32).sum();
        connection
            .queue_frame(Header { kind: Kind::CLOSE, round: round as u32, argument, ..Header::default() }, &[])?;
    }
    let hash_weights = |history: &StripeHistory| {
        *blake3::hash(bytemuck::cast_slice(history.get_weights(history.count_changes(round + 1)))).as_bytes()
    };
    for (node, hashes) in control.collect_responses()?.into_iter().enumerate() {
        let is_equal = iterate_merged_stripes(node).flat_map(hash_weights).eq(hashes);
        ensure!(is_equal, "version {} of node {node} differs from its recomputation", round + 1);
    }
    Ok(())
}

fn request_usages(control: &mut Client) -> Result<Vec<Usage>> {
    for connection in &mut control.connections {
        connection.queue_frame(Header { kind: Kind::USAGE, ..Header::default() }, &[])?;
    }
    control.collect_responses()?.iter().map(|response| Ok(serde_json::from_slice(response)?)).collect()
}
