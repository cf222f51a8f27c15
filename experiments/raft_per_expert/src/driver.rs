//! Starts the nodes, uploads one round of synthetic deltas, and verifies every expert's sum.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use moefed_consensus::StateMachine;
use moefed_platform::{HttpsOptions, HttpsTransport, Transport};
use moefed_protocol::Encoding;
use serde::Deserialize;
use tokio::process::Child;

use crate::expert::{BASE, Command, Expert, draw_normal};
use crate::node::list_replicas;

const DISTINCT_DELTA_COUNT: usize = 61;
const UPLOADS_PER_SITE: usize = 2;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(180);

#[derive(clap::Args)]
pub struct Options {
    /// Output of `moefed simulate --print-workload`. Every expert counts as 1 MB, and the gate is left out.
    workload: PathBuf,
    #[arg(long)]
    data_directory: PathBuf,
    #[arg(long, default_value_t = 5)]
    node_count: usize,
    #[arg(long, default_value_t = 800)]
    election_timeout_ms: u64,
    /// Kills the busiest expert's leader once half of the deltas are acknowledged.
    #[arg(long)]
    kill_leader: bool,
    /// Each site pauses for this long after each delta: 265 is about one delta's time on a 20 Mbps uplink.
    #[arg(long, default_value_t = 0)]
    pause_ms: u64,
}

#[derive(Deserialize)]
struct Workload {
    model: Model,
    rounds: Vec<Round>,
}

#[derive(Deserialize)]
struct Model {
    expert_count: u32,
}

#[derive(Deserialize)]
struct Round {
    submissions: Vec<Submission>,
}

#[derive(Deserialize)]
struct Submission {
    site: usize,
    tokens: BTreeMap<u32, u32>,
}

struct Client<'a> {
    transport: HttpsTransport,
    addresses: &'a [String],
}

impl<'a> Client<'a> {
    fn new(directory: &Path, addresses: &'a [String]) -> Result<Self> {
        let client_identity = Some((directory.join("certificate.pem"), directory.join("key.pem")));
        let options =
            HttpsOptions { ca_file: Some(directory.join("certificate.pem")), client_identity, ..Default::default() };
        Ok(Self { transport: HttpsTransport::new(options)?, addresses })
    }

    /// Tries the expert's first `replica_count` replicas in turn until one succeeds.
    async fn send_request(&self, expert: u32, replica_count: usize, operation: &str, body: Bytes) -> Result<String> {
        let started_at = Instant::now();
        for replica in list_replicas(expert, self.addresses.len())[..replica_count].iter().cycle() {
            let request = http::Request::post(format!("https://{}/{expert}/{operation}", self.addresses[*replica]));
            match self.transport.send(request.body(body.clone())?).await {
                Ok(response) if response.status().is_success() => {
                    return Ok(String::from_utf8(response.body().to_vec())?);
                }
                result if started_at.elapsed() > REQUEST_TIMEOUT => {
                    bail!("{operation} of expert {expert} failed: {result:?}")
                }
                _ => tokio::time::sleep(Duration::from_millis(20)).await,
            }
        }
        unreachable!("a cycle does not end")
    }
}

/// Returns the CPU seconds of all `process_ids` and the largest peak resident set in bytes, skipping dead processes.
fn measure_usage(process_ids: &[u32]) -> (f64, u64) {
    let read_usage = |process_id| {
        let stat = std::fs::read_to_string(format!("/proc/{process_id}/stat")).ok()?;
        let ticks: f64 = stat.split(' ').skip(13).take(2).filter_map(|field| field.parse::<f64>().ok()).sum();
        let status = std::fs::read_to_string(format!("/proc/{process_id}/status")).ok()?;
        let kibibytes: u64 = status.split("VmHWM:").nth(1)?.split_whitespace().next()?.parse().ok()?;
        Some((ticks / 100.0, kibibytes * 1024))
    };
    process_ids
        .iter()
        .filter_map(read_usage)
        .fold((0.0, 0), |(seconds, peak), usage| (seconds + usage.0, peak.max(usage.1)))
}

fn start_nodes(options: &Options, directory: &Path, expert_count: u32) -> Result<(Vec<String>, Vec<Child>)> {
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()])?;
    std::fs::write(directory.join("certificate.pem"), identity.cert.pem())?;
    std::fs::write(directory.join("key.pem"), identity.signing_key.serialize_pem())?;
    let listeners =
        (0..options.node_count).map(|_| std::net::TcpListener::bind("127.0.0.1:0")).collect::<Result<Vec<_>, _>>()?;
    let addresses =
        listeners.into_iter().map(|listener| Ok(listener.local_addr()?.to_string())).collect::<Result<Vec<_>>>()?;
    let start_node = |node_id: usize| {
        let mut command = tokio::process::Command::new(std::env::current_exe()?);
        let numbers =
            [node_id as u64, expert_count.into(), options.election_timeout_ms].map(|number| number.to_string());
        command.arg("node").arg(directory).args(numbers).args(&addresses).kill_on_drop(true).spawn()
    };
    let nodes = (0..options.node_count).map(start_node).collect::<Result<_, _>>()?;
    Ok((addresses, nodes))
}

pub async fn run_round(options: Options) -> Result<()> {
    let Workload { model: Model { expert_count }, rounds } =
        serde_json::from_slice(&std::fs::read(&options.workload)?)?;
    let submissions = &rounds[0].submissions;
    let encode_delta = |seed| {
        let deltas: Vec<_> =
            BASE.iter().zip(draw_normal(seed, 0.0004)).map(|(base, noise)| (base + noise) - base).collect();
        Bytes::from(moefed_codec::encode_delta(&deltas, Some(&BASE), Encoding::Lossless))
    };
    let deltas: Vec<_> = (1..=DISTINCT_DELTA_COUNT as u64).map(encode_delta).collect();
    let get_delta = |site: usize, expert: u32| deltas[(7 * site + expert as usize) % DISTINCT_DELTA_COUNT].clone();
    let (mut expected, mut user_counts, mut node_loads) =
        (BTreeMap::<u32, Expert>::new(), BTreeMap::<u32, usize>::new(), vec![0; options.node_count]);
    for Submission { site, tokens } in submissions {
        for (expert, token_count) in tokens {
            let command =
                Command::AddDelta { site: *site, token_count: *token_count, encoded: get_delta(*site, *expert) };
            expected.entry(*expert).or_default().apply(0, command, &mut Vec::new());
            *user_counts.entry(*expert).or_default() += 1;
            list_replicas(*expert, options.node_count).into_iter().for_each(|node| node_loads[node] += 1);
        }
    }
    let delta_count: usize = user_counts.values().sum();
    let busiest_expert = user_counts.iter().max_by_key(|(_, count)| **count).map_or(0, |(expert, _)| *expert);

    let directory = tempfile::tempdir_in(&options.data_directory)?;
    let (addresses, nodes) = start_nodes(&options, directory.path(), expert_count)?;
    let process_ids: Vec<_> = nodes.iter().filter_map(Child::id).collect();
    let client = &Client::new(directory.path(), &addresses)?;
    let create_group = |expert| async move { client.send_request(expert, 1, "create", Bytes::new()).await.map(drop) };
    stream::iter(0..expert_count).map(Ok).try_for_each_concurrent(16, create_group).await?;
    tokio::time::sleep(Duration::from_secs(3)).await;
    let before_idle_seconds = measure_usage(&process_ids).0;
    tokio::time::sleep(Duration::from_secs(2)).await;
    let start_cpu_seconds = measure_usage(&process_ids).0;
    let victim: usize = client.send_request(busiest_expert, 3, "leader", Bytes::new()).await?.parse()?;

    let (started_at, acknowledged_count, nodes) = (Instant::now(), AtomicUsize::new(0), std::sync::Mutex::new(nodes));
    let upload_submission = async |Submission { site, tokens }: &Submission| {
        let client = Client::new(directory.path(), &addresses)?;
        let upload_delta = async |(expert, token_count): (&u32, &u32)| {
            let sent_at = Instant::now();
            client.send_request(*expert, 3, &format!("delta/{site}/{token_count}"), get_delta(*site, *expert)).await?;
            let latency = sent_at.elapsed();
            if acknowledged_count.fetch_add(1, Ordering::Relaxed) == delta_count / 2 && options.kill_leader {
                nodes.lock().unwrap()[victim].start_kill()?;
            }
            tokio::time::sleep(Duration::from_millis(options.pause_ms * UPLOADS_PER_SITE as u64)).await;
            anyhow::Ok(latency)
        };
        let mut uploads: Vec<_> = tokens.iter().collect();
        rand::seq::SliceRandom::shuffle(&mut uploads[..], &mut rand::rng());
        stream::iter(uploads)
            .map(|upload| upload_delta(upload))
            .buffer_unordered(UPLOADS_PER_SITE)
            .try_collect::<Vec<_>>()
            .await
    };
    let mut latencies =
        try_join_all(submissions.iter().map(|submission| upload_submission(submission))).await?.concat();
    let (ingest_seconds, (end_cpu_seconds, peak_rss_bytes)) =
        (started_at.elapsed().as_secs_f64(), measure_usage(&process_ids));
    latencies.sort();

    for (expert, state) in &expected {
        let actual_hash = client.send_request(*expert, 3, "hash", Bytes::new()).await?;
        ensure!(actual_hash == state.compute_hash().to_string(), "expert {expert} has the wrong sum");
    }
    let gigabytes = delta_count as f64 / 1000.0;
    let report = serde_json::json!({
        "delta_gigabytes": gigabytes,
        "ingest_seconds": ingest_seconds,
        "cpu_seconds_per_gigabyte": (!options.kill_leader).then_some((end_cpu_seconds - start_cpu_seconds) / gigabytes),
        "idle_core_count": (start_cpu_seconds - before_idle_seconds) / 2.0,
        "node_peak_rss_bytes": peak_rss_bytes,
        "node_load_max_over_mean": (node_loads.iter().max().unwrap_or(&0) * options.node_count) as f64 / (3 * delta_count) as f64,
        "p50_acknowledgement_seconds": latencies[delta_count / 2].as_secs_f64(),
        "max_acknowledgement_seconds": latencies[delta_count - 1].as_secs_f64(),
    });
    println!("{report}");
    Ok(())
}
