//! Latency of consensus alone, between node processes on loopback with TLS and fsync.
//!
//! `cargo bench -p moefed-consensus -- [failover] [saturated-disk] [learners]`. The nodes' directories are in `TMPDIR`.

mod node;

use std::io::{Seek, Write};
use std::process::{Child, Command};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use moefed_platform::{HttpsTransport, Transport};
use moefed_record::{decode_message, encode_message};
use node::{Latencies, Load, NodeStatus};
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

struct NodeProcess(Child);

impl Drop for NodeProcess {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

struct Cluster {
    processes: Vec<Option<NodeProcess>>,
    transport: HttpsTransport,
    directory: tempfile::TempDir,
}

impl Cluster {
    async fn start(node_count: u32) -> Self {
        let directory = tempfile::tempdir().unwrap();
        node::write_identity(directory.path());
        let transport = node::create_transport(directory.path(), None);
        let mut cluster = Self { processes: (0..node_count).map(|_| None).collect(), transport, directory };
        cluster.start_stopped_nodes();
        while cluster.call_node(0, "create", &node_count).await != Some(true) {
            sleep(POLL_INTERVAL).await;
        }
        cluster.wait_for_settled_roles().await;
        cluster
    }

    fn start_stopped_nodes(&mut self) {
        for (node_id, process) in self.processes.iter_mut().enumerate().filter(|(_, process)| process.is_none()) {
            let mut command = Command::new(std::env::current_exe().unwrap());
            command.arg("node").arg(self.directory.path()).arg(node_id.to_string());
            *process = Some(NodeProcess(command.spawn().unwrap()));
        }
    }

    async fn call_node<T: DeserializeOwned>(&self, node_id: u32, operation: &str, body: &impl Serialize) -> Option<T> {
        let uri = format!("https://{}/peer/consensus/{operation}", node::get_address(node_id));
        let response = self.transport.send(http::Request::post(uri).body(encode_message(body).into()).unwrap()).await;
        Some(decode_message(response.ok()?.body()).unwrap())
    }

    async fn get_status(&self, node_id: u32) -> Option<NodeStatus> {
        self.call_node(node_id, "status", &()).await
    }

    async fn get_leader(&self) -> u32 {
        self.get_status(0).await.unwrap().consensus.leader.unwrap()
    }

    async fn wait_for_settled_roles(&self) -> Duration {
        let started_at = Instant::now();
        for node_id in 0..self.processes.len() as u32 {
            while !self.get_status(node_id).await.is_some_and(|status| status.consensus.has_settled_role) {
                assert!(started_at.elapsed() < Duration::from_secs(60), "node {node_id} has no settled role");
                sleep(POLL_INTERVAL).await;
            }
        }
        started_at.elapsed()
    }

    /// Loads `node_id`, and prints the latencies, the leader's CPU use and traffic, and the number of elections.
    async fn measure_load(&self, name: &str, node_id: u32, load: Load) {
        let leader_id = self.get_leader().await;
        let before = self.get_status(leader_id).await.unwrap();
        print_latencies(name, self.call_node(node_id, "load", &load).await.unwrap());
        let after = self.get_status(leader_id).await.unwrap();
        let core_count = (after.cpu_seconds - before.cpu_seconds) / f64::from(load.seconds);
        let megabytes_per_second = (after.sent_bytes - before.sent_bytes) / u64::from(load.seconds) / 1_000_000;
        let term_count = after.consensus.term - before.consensus.term;
        println!("    leader: {core_count:.2} cores, sends {megabytes_per_second} MB/s; {term_count} new terms");
    }
}

fn print_latencies(name: &str, latencies: Latencies) {
    let format_percentiles = |mut samples: Vec<Duration>| {
        samples.sort();
        let get_millis = |percent: usize| samples[(samples.len() - 1) * percent / 100].as_secs_f64() * 1e3;
        format!("{:.1}/{:.1}/{:.0}", get_millis(50), get_millis(99), get_millis(100))
    };
    let [proposal, apply_lag, barrier] =
        [latencies.proposals, latencies.apply_lags, latencies.barriers].map(format_percentiles);
    let error_count = latencies.error_count;
    println!(
        "{name}: p50/p99/max ms: proposal {proposal}, apply lag {apply_lag}, barrier {barrier}; {error_count} errors"
    );
}

async fn measure_failover() {
    let mut cluster = Cluster::start(5).await;
    cluster.measure_load("no fault", (cluster.get_leader().await + 1) % 5, Load { rate: 100, seconds: 3 }).await;
    for (name, signal) in [[("leader killed", Signal::KILL); 5], [("leader paused", Signal::STOP); 5]].concat() {
        let leader_id = cluster.get_leader().await;
        let pid = Pid::from_child(&cluster.processes[leader_id as usize].as_ref().unwrap().0);
        let load = cluster.call_node((leader_id + 1) % 5, "load", &Load { rate: 100, seconds: 3 });
        let (latencies, ()) = tokio::join!(load, async {
            sleep(Duration::from_secs(1)).await;
            kill_process(pid, signal).unwrap();
        });
        print_latencies(name, latencies.unwrap());
        cluster.processes[leader_id as usize] = None;
        cluster.start_stopped_nodes();
        println!("    settled after restart: {:.2?}", cluster.wait_for_settled_roles().await);
    }
    for restart_count in [1, 2, 3, 5].repeat(3) {
        let leader_id = cluster.get_leader().await as usize;
        (1..=restart_count).for_each(|offset| cluster.processes[(leader_id + offset) % 5] = None);
        cluster.start_stopped_nodes();
        println!(
            "{restart_count} of 5 restarted, followers first: settled after {:.2?}",
            cluster.wait_for_settled_roles().await
        );
    }
}

/// Runs the load beside 16 threads that each write and fsync 4 MiB at a time on the nodes' file system.
async fn measure_saturated_disk() {
    let cluster = Cluster::start(5).await;
    static IS_DONE: AtomicBool = AtomicBool::new(false);
    let write_chunks = |mut file: std::fs::File| {
        let (chunk, mut chunk_count) = (vec![1; 4 << 20], 0);
        while !IS_DONE.load(Ordering::Relaxed) {
            if chunk_count % 32 == 0 {
                file.set_len(0).and_then(|()| file.rewind()).unwrap();
            }
            file.write_all(&chunk).and_then(|()| file.sync_data()).unwrap();
            chunk_count += 1;
        }
        chunk_count * chunk.len()
    };
    let files = (0..16).map(|_| tempfile::tempfile_in(cluster.directory.path()).unwrap());
    let writers: Vec<_> = files.map(|file| std::thread::spawn(move || write_chunks(file))).collect();
    cluster.measure_load("saturated disk", (cluster.get_leader().await + 1) % 5, Load { rate: 100, seconds: 20 }).await;
    IS_DONE.store(true, Ordering::Relaxed);
    let written_bytes: usize = writers.into_iter().map(|writer| writer.join().unwrap()).sum();
    println!("    chunk writes: {} MB/s", written_bytes / 20_000_000);
}

async fn measure_learners() {
    for node_count in [6, 100] {
        let cluster = Cluster::start(node_count).await;
        for rate in [10, 500] {
            let name = format!("{} learners, {rate} entries/s", node_count - 5);
            cluster.measure_load(&name, node_count - 1, Load { rate, seconds: 10 }).await;
        }
    }
}

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).filter(|argument| argument != "--bench").collect();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build().unwrap();
    runtime.block_on(async {
        if let [command, directory, node_id] = arguments.as_slice()
            && command == "node"
        {
            return node::run_node(directory.into(), node_id.parse().unwrap()).await;
        }
        let is_selected = |name: &str| arguments.is_empty() || arguments.iter().any(|argument| argument == name);
        if is_selected("failover") {
            measure_failover().await;
        }
        if is_selected("saturated-disk") {
            measure_saturated_disk().await;
        }
        if is_selected("learners") {
            measure_learners().await;
        }
    });
}
