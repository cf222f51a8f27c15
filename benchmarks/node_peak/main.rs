//! One node's cost of an upload, a publication and the sync after it, on one Linux machine. By default it is one of four
//! survivors at the full-size peak. docs/sizing.md and journal/ingest-roofline.md have the results.
//!
//!     cargo build --release && cargo run --release -p moefed-simulator --example node_peak -- --help
//!
//! Real nodes run on disjoint cores, and the first is measured. All sites upload at the same time, over TLS and shaped
//! links, and download their experts at the same time. Their chunks come from a small pool of synthetic ones, because
//! encoding would take more cores than the nodes do. A node cannot profit from that: it decodes and stores each chunk
//! separately. Each version and each download must equal its recomputation.
//!
//! With `--discard-segments`, full segments are replaced by holes, so that one machine has the space for the full size.
//! That destroys the copies from which a replica fetches a chunk that it missed, so such a run ends after the upload.

mod pool;
mod site;

use std::collections::BTreeMap;
use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use moefed_protocol::api::{ClusterInfo, VersionManifest};
use moefed_protocol::config::NodeResources;
use moefed_protocol::limits::REPLICA_COUNT;
use moefed_protocol::{ExpertIndex, Hash, StripeIndex, TokenCounts, Version};
use moefed_provision::{LocalCluster, LocalClusterOptions};
use moefed_simulator::synthetic::build_layout;
use moefed_simulator::workload::ModelShape;
use moefed_simulator::{Usage, read_usage};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::fs::{FallocateFlags, fallocate};
use rustix::thread::{CpuSet, sched_setaffinity};
use tempfile::TempDir;
use tokio::task::JoinSet;

use crate::pool::{ChunkPool, VersionRecord, parse_precision};
use crate::site::{Download, RETRY_COUNT, Site};

const SEGMENT_BYTES: u64 = 64 << 20;
const MEASURED_NODE: &str = "node-0";

#[derive(Parser)]
struct Options {
    #[arg(long, default_value = "target/release/moefed")]
    binary: PathBuf,
    /// Holds the measured node's store, which takes 50 GB at full size. Without it, that store is like the others.
    #[arg(long)]
    store_directory: Option<PathBuf>,
    /// Holds the other nodes' stores, and every ledger.
    #[arg(long, default_value = "/dev/shm")]
    peer_directory: PathBuf,
    /// Replaces the full segments outside `store_directory` by holes, and neither publishes nor verifies the round.
    #[arg(long)]
    discard_segments: bool,
    /// Sends the chunks of private steps.
    #[arg(long)]
    private: bool,
    /// The first round also pays for the first use of the sums' memory.
    #[arg(long, default_value_t = 1, conflicts_with = "discard_segments")]
    rounds: u64,
    /// The time from a sync to the next upload, in which a node preloads its weights at 60 MB/s.
    #[arg(long, default_value_t = 0)]
    training_seconds: u64,
    #[arg(long, default_value_t = 400)]
    sites: usize,
    /// With 256 and `discard_segments`, the four nodes need 66 GB of memory.
    #[arg(long, default_value_t = 256)]
    experts: u32,
    #[arg(long, default_value_t = 25)]
    experts_per_site: usize,
    #[arg(long, default_value_t = 40_000_000)]
    expert_bytes: u64,
    /// Three quarters of it are the router, which is sent losslessly. The default is a quarter of an expert.
    #[arg(long)]
    gate_bytes: Option<u64>,
    /// 400 sites at 20 Mbps offer a node 750 MB/s, less their framing. A faster link shows its headroom.
    #[arg(long, default_value_t = 24.0)]
    uplink_mbps: f64,
    /// A site's requests in flight. The real client has 3 at 20 Mbps, and more on a faster link.
    #[arg(long, default_value = "3")]
    concurrent_uploads: NonZeroUsize,
    /// A site's count for an expert is up to this, and at least a thousandth of it.
    #[arg(long, default_value_t = 1e6)]
    max_tokens: f64,
    /// The cores of each node, the measured one first, followed by those of the sites.
    #[arg(long, value_delimiter = ',', default_value = "8,7,7,6,4")]
    core_counts: Vec<usize>,
    #[arg(long, default_value_t = 0)]
    first_core: usize,
}

impl Options {
    /// Pins the calling thread, and the threads and processes that it starts, to entry `index` of `core_counts`.
    fn pin_thread(&self, index: usize) -> Result<()> {
        let (start, mut cores) = (self.first_core + self.core_counts[..index].iter().sum::<usize>(), CpuSet::new());
        (start..start + self.core_counts[index]).for_each(|core| cores.set(core));
        Ok(sched_setaffinity(None, &cores)?)
    }

    /// Experts have Zipf popularity.
    fn generate_tokens(&self, random: &mut StdRng) -> Result<TokenCounts> {
        let get_popularity = |index| 1.0 / (index + 1) as f64;
        let experts =
            rand::seq::index::sample_weighted(random, self.experts as usize, get_popularity, self.experts_per_site)?;
        let mut generate_count = || (self.max_tokens / 1000f64.powf(random.random())).ceil() as u32;
        Ok(TokenCounts(experts.iter().map(|index| (ExpertIndex(index as u32), generate_count())).collect()))
    }
}

fn discard_full_segments(directory: &Path) -> Result<()> {
    for entry in fs::read_dir(directory)? {
        let file = fs::File::options().write(true).open(entry?.path())?;
        if let length @ SEGMENT_BYTES.. = file.metadata()?.len() {
            fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, length)?;
        }
    }
    Ok(())
}

fn start_cluster(options: &Options, directory: &Path, store_directory: Option<&Path>) -> Result<LocalCluster> {
    let node_count = options.core_counts.len() - 1;
    let cluster = LocalCluster::start_nodes(LocalClusterOptions {
        node_count,
        site_count: options.sites,
        resources: NodeResources { scrub_bytes_per_second: 0, ..Default::default() },
        timeout: Duration::from_secs(600),
        ..LocalClusterOptions::new(&options.binary, directory)
    })?;
    cluster.stop()?;
    if let Some(store_directory) = store_directory {
        let store_path = cluster.get_node_data_directory(MEASURED_NODE).join("store");
        fs::create_dir_all(&store_path).and_then(|()| fs::remove_dir_all(&store_path))?;
        std::os::unix::fs::symlink(store_directory, store_path)?;
    }
    for (index, name) in cluster.list_node_names().iter().enumerate() {
        options.pin_thread(index)?;
        cluster.start_node(name)?;
        let store_path = cluster.get_node_data_directory(name).join("store");
        if options.discard_segments && (name != MEASURED_NODE || store_directory.is_none()) {
            std::thread::spawn(move || {
                loop {
                    // The node creates and deletes files meanwhile.
                    let _ = discard_full_segments(&store_path);
                    std::thread::sleep(Duration::from_millis(200));
                }
            });
        }
    }
    options.pin_thread(node_count)?;
    Ok(cluster)
}

/// The wall time and the measured node's CPU time since the previous reading.
struct PhaseTimer {
    pid: u32,
    started_at: Instant,
    usage: Usage,
}

impl PhaseTimer {
    fn start(pid: u32) -> Result<Self> {
        Ok(Self { pid, started_at: Instant::now(), usage: read_usage(pid).context("node 0 has exited")? })
    }

    /// Returns the seconds of both.
    fn end_phase(&mut self) -> Result<(f64, f64)> {
        let start = std::mem::replace(self, Self::start(self.pid)?);
        Ok(((self.started_at - start.started_at).as_secs_f64(), self.usage.cpu_seconds - start.usage.cpu_seconds))
    }
}

struct Benchmark {
    cluster: LocalCluster,
    info: ClusterInfo,
    pool: ChunkPool,
    sites: Vec<Site>,
}

impl Benchmark {
    /// Runs `task` for each of the first `site_count` sites, and returns the results in no order.
    async fn run_sites<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        self: &Arc<Self>,
        site_count: usize,
        task: impl Fn(Arc<Self>, usize) -> F,
    ) -> Result<Vec<T>> {
        JoinSet::from_iter((0..site_count).map(|index| task(self.clone(), index)))
            .join_all()
            .await
            .into_iter()
            .collect()
    }

    fn is_measured_replica(&self, stripe: StripeIndex) -> bool {
        self.info.stripe_replicas[stripe.to_usize()].contains(&self.info.nodes[0].id)
    }

    async fn count_added_bytes(&self) -> Result<u64> {
        let report = self.cluster.connect_admin()?.get_status().await?.nodes.swap_remove(0).shard;
        let report = report.context("node 0 is silent")?;
        ensure!(report.hash_mismatch_count == 0, "node 0 computed other weights than its peers");
        Ok(report.received_chunk_bytes)
    }

    async fn measure_upload(self: &Arc<Self>, round: Version, tokens: &[TokenCounts], pid: u32) -> Result<()> {
        let (mut share_bytes, mut parameter_count, mut chunk_count) = (0.0, 0.0, 0.0);
        for (index, tokens) in tokens.iter().enumerate() {
            let stripes = self.pool.layout.list_submission_stripes(tokens.iterate_experts());
            for stripe in stripes.into_iter().filter(|stripe| self.is_measured_replica(*stripe)) {
                let chunk = self.pool.get_chunk(index, stripe);
                share_bytes += chunk.data.len() as f64;
                parameter_count += chunk.deltas.len() as f64;
                chunk_count += 1.0;
            }
        }
        let (initial_bytes, mut timer) = (self.count_added_bytes().await?, PhaseTimer::start(pid)?);
        let submit_chunks = |run: Arc<Self>, index: usize| {
            let tokens = tokens[index].clone();
            async move { run.sites[index].submit_chunks(Version(round.0 - 1), &tokens, &run.pool, &run.info).await }
        };
        self.run_sites(tokens.len(), submit_chunks).await?;
        let added_bytes = (self.count_added_bytes().await? - initial_bytes) as f64;
        let ((seconds, cpu_seconds), added_share) = (timer.end_phase()?, added_bytes / share_bytes);
        println!(
            "round {round} upload: {:.0} MB added on arrival, of {:.0} MB, in {seconds:.2} s on {:.2} cores, with {} refused \
             requests; {:.0} us a chunk; {:.0} MB and {:.3} billion parameters for each CPU-second",
            added_bytes / 1e6,
            share_bytes / 1e6,
            cpu_seconds / seconds,
            RETRY_COUNT.swap(0, Ordering::Relaxed),
            1e6 * cpu_seconds / (added_share * chunk_count),
            added_bytes / 1e6 / cpu_seconds,
            added_share * parameter_count / 1e9 / cpu_seconds,
        );
        Ok(())
    }

    async fn fetch_hashes(&self, version: Version) -> Result<Vec<Hash>> {
        let path = format!("versions/{version}?wait_ms=60000");
        let manifest: VersionManifest = self.sites[0].request_json("GET", &path, Vec::new()).await?;
        Ok(manifest.gate.into_iter().chain(manifest.experts.into_values().flatten()).collect())
    }

    /// Closes the round of `tokens`, if there is one, and downloads the version after `versions`.
    async fn measure_publication(
        self: &Arc<Self>,
        versions: &[VersionRecord],
        tokens: Vec<TokenCounts>,
        pid: u32,
    ) -> Result<VersionRecord> {
        let (version, mut timer) = (Version(versions.len() as u64), PhaseTimer::start(pid)?);
        if !tokens.is_empty() {
            self.cluster.connect_admin()?.close_round().await?;
        }
        let hashes = self.fetch_hashes(version).await?;
        let (publication_seconds, publication_cpu_seconds) = timer.end_phase()?;
        let find_download = |stripe: StripeIndex| {
            let index = stripe.to_usize();
            let held = versions.iter().rfind(|version| !version.downloads[index].is_empty());
            let held = held.map(|version| (version.hashes[index], parse_precision(&version.downloads[index])));
            held.is_none_or(|(hash, _)| hash != hashes[index]).then_some(Download { stripe, hash: hashes[index], held })
        };
        let sync_experts = |run: Arc<Self>, index: usize| {
            let stripes = run.pool.layout.list_submission_stripes(tokens[index].iterate_experts());
            let downloads = stripes.into_iter().filter_map(find_download).collect();
            async move { run.sites[index].download_stripes(downloads, &run.info, |data| data.len()).await }
        };
        let lengths = self.run_sites(tokens.len(), sync_experts).await?;
        let (sync_seconds, sync_cpu_seconds) = timer.end_phase()?;
        let changed_downloads = Vec::from_iter(self.pool.layout.iterate_stripes().filter_map(find_download));
        if !tokens.is_empty() {
            let stripe_count = changed_downloads.iter().filter(|it| self.is_measured_replica(it.stripe)).count();
            println!(
                "round {version} publication of {stripe_count} stripes: {publication_seconds:.2} s and \
                 {publication_cpu_seconds:.2} CPU s; sync of {:.0} MB: {sync_seconds:.2} s and {sync_cpu_seconds:.2} CPU s",
                lengths.iter().flat_map(BTreeMap::values).sum::<usize>() as f64 / 1e6,
            );
        }
        // In each zone, some site downloads the other experts while it trains.
        let download_model = |run: Arc<Self>, index: usize| {
            let downloads = changed_downloads.clone();
            async move { run.sites[index].download_stripes(downloads, &run.info, |data| data).await }
        };
        let mut models = self.run_sites(REPLICA_COUNT, download_model).await?;
        ensure!(models.iter().all(|model| *model == models[0]), "the replicas of version {version} sent other bytes");
        let take_download = |stripe| models[0].remove(&stripe).unwrap_or_default();
        Ok(VersionRecord { tokens, hashes, downloads: self.pool.layout.iterate_stripes().map(take_download).collect() })
    }
}

/// Returns each version from 0 on, or none if the segments are discarded.
async fn run_rounds(
    options: &Options,
    cluster: LocalCluster,
    pool: ChunkPool,
) -> Result<(Arc<Benchmark>, Vec<VersionRecord>)> {
    cluster.initialize(pool.layout.clone(), Arc::new(pool.generator)).await?;
    cluster.wait_until_ready().await?;
    let open_site = |index| {
        Site::open(index, &cluster.get_site_config_path(index), options.uplink_mbps, options.concurrent_uploads.get())
    };
    let sites = (0..options.sites).map(open_site).collect::<Result<Vec<_>>>()?;
    let info = sites[0].request_json("GET", "cluster", Vec::new()).await?;
    let pid = cluster.get_node(MEASURED_NODE)?.get_pid().context("node 0 has exited")?;
    let (run, mut random) = (Arc::new(Benchmark { cluster, info, pool, sites }), StdRng::seed_from_u64(1));
    let mut versions = Vec::new();
    if !options.discard_segments {
        versions.push(run.measure_publication(&[], Vec::new(), pid).await?);
    }
    for round in (1..=options.rounds).map(Version) {
        let tokens = (0..options.sites).map(|_| options.generate_tokens(&mut random)).collect::<Result<Vec<_>>>()?;
        tokio::time::sleep(Duration::from_secs(options.training_seconds * u64::from(round.0 > 1))).await;
        run.measure_upload(round, &tokens, pid).await?;
        if !options.discard_segments {
            versions.push(run.measure_publication(&versions, tokens, pid).await?);
        }
    }
    run.count_added_bytes().await?;
    println!("{:.2} GB of peak resident memory", PhaseTimer::start(pid)?.usage.peak_rss_bytes as f64 / 1e9);
    Ok((run, versions))
}

fn main() -> Result<()> {
    let options = Options::parse();
    ensure!(options.sites >= REPLICA_COUNT, "--sites is {}, expected at least {REPLICA_COUNT}", options.sites);
    moefed_platform::raise_open_file_limit();
    // The recomputation uses every core, so its threads start before this one is pinned.
    rayon::ThreadPoolBuilder::new().build_global()?;
    let Options { experts: expert_count, expert_bytes, .. } = options;
    let gate_bytes = options.gate_bytes.unwrap_or(expert_bytes.div_ceil(16) * 4);
    let layout = build_layout(&ModelShape { expert_count, expert_bytes, gate_bytes, stripe_bytes: None })?;
    let pool = ChunkPool::generate(layout, options.private);
    let directory = TempDir::new_in(&options.peer_directory)?;
    let store_directory = options.store_directory.as_ref().map(TempDir::new_in).transpose()?;
    let cluster = start_cluster(&options, directory.path(), store_directory.as_ref().map(TempDir::path))?;
    let (run, versions) = tokio::runtime::Runtime::new()?.block_on(run_rounds(&options, cluster, pool))?;
    run.cluster.stop()?;
    if versions.is_empty() {
        println!("the round is not verified, because its segments were discarded");
        return Ok(());
    }
    run.pool.verify_versions(&versions)?;
    println!("each version and download equals its recomputation");
    Ok(())
}
