//! One node's share of the full-size peak, as one of four survivors, on one Linux machine. docs/sizing.md has the results.
//!
//!     cargo build --release && cargo run --release -p moefed-simulator --example node_peak -- --help
//!
//! Real nodes run on disjoint cores, and the first is measured. All sites upload at the same time, over TLS and shaped
//! links. Their chunks come from a small pool of synthetic ones, because encoding would take more cores than the nodes
//! do. A node cannot profit from that: it decodes and stores each chunk separately. The published version must equal its
//! recomputation.
//!
//! With `--discard-segments`, full segments are replaced by holes, so that one machine has the space for the full size.
//! That destroys the copies from which a replica fetches a chunk that it missed, so such a run ends after the upload.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use clap::Parser;
use futures::{StreamExt, TryStreamExt, stream};
use moefed_codec::DeltaOptions;
use moefed_merge::AuditSum;
use moefed_platform::https::{Link, LinkShape};
use moefed_platform::{HttpsOptions, HttpsTransport, Lane, Transport, load_config};
use moefed_protocol::api::{ClusterInfo, SubmissionState, VersionManifest};
use moefed_protocol::config::{NodeResources, SiteConfig};
use moefed_protocol::{
    ChunkInfo, Encoding, ExpertIndex, Group, Hash, Manifest, ModelLayout, StripeIndex, TokenCounts, Version,
};
use moefed_provision::{LocalCluster, LocalClusterOptions};
use moefed_simulator::synthetic::{NOISE_DEVIATION, SyntheticGenerator, build_layout};
use moefed_simulator::workload::ModelShape;
use moefed_simulator::{Usage, read_usage};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use rustix::fs::{FallocateFlags, fallocate};
use rustix::thread::{CpuSet, sched_setaffinity};
use serde::de::DeserializeOwned;
use tempfile::TempDir;
use tokio::time::sleep;

const VARIANT_COUNT: usize = 4;
/// That of the real client on a healthy link.
const CONCURRENT_CHUNK_COUNT: usize = 3;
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
    #[arg(long, default_value_t = 400)]
    sites: usize,
    /// With 256 and `discard_segments`, the four nodes need 66 GB of memory.
    #[arg(long, default_value_t = 256)]
    experts: u32,
    #[arg(long, default_value_t = 25)]
    experts_per_site: usize,
    #[arg(long, default_value_t = 40_000_000)]
    expert_bytes: u64,
    /// 400 sites at 20 Mbps offer a node 750 MB/s, less their framing. A faster link shows its headroom.
    #[arg(long, default_value_t = 24.0)]
    uplink_mbps: f64,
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

struct PooledChunk {
    data: Bytes,
    hash: Hash,
    deltas: Vec<f32>,
}

/// [`VARIANT_COUNT`] chunks for each stripe of the gate and of one expert.
struct ChunkPool {
    layout: ModelLayout,
    chunks: Vec<Vec<PooledChunk>>,
}

impl ChunkPool {
    fn generate(layout: ModelLayout, is_private: bool) -> Self {
        let options =
            DeltaOptions { noise_deviation: is_private.then_some(NOISE_DEVIATION), ..Encoding::Quantized.into() };
        let generate_chunk = |stripe, variant| {
            let (generator, parts) = (SyntheticGenerator::new(1, is_private), layout.get_stripe(stripe));
            let [base, mut shared, mut deltas] = [(); 3].map(|()| vec![0.0; parts.parameter_count]);
            generator.fill_shared_update(Version(1), stripe, &mut shared);
            generator.fill_delta(Version(1), variant, stripe, &base, &shared, &mut deltas);
            let data = moefed_codec::encode_slices(&deltas, None, &parts.slices, options);
            moefed_codec::decode_delta(&data, None, &mut deltas).expect("an encoding decodes");
            PooledChunk { hash: Hash::compute(&data), data: data.into(), deltas }
        };
        let generate_variants = |stripe| (0..VARIANT_COUNT).map(|variant| generate_chunk(stripe, variant)).collect();
        let chunks = layout.list_submission_stripes([ExpertIndex(0)]).into_iter().map(generate_variants).collect();
        Self { layout, chunks }
    }

    fn get_chunk(&self, site: usize, stripe: StripeIndex) -> &PooledChunk {
        let gate_count = self.layout.iterate_group_stripes(Group::Gate).len();
        let offset = stripe.to_usize().checked_sub(gate_count);
        let index = offset.map_or(stripe.to_usize(), |offset| gate_count + offset % (self.chunks.len() - gate_count));
        &self.chunks[index][site % VARIANT_COUNT]
    }

    /// Sites with the same chunks are added as one, with the sums of their counts.
    fn recompute_hashes(&self, tokens: &[TokenCounts]) -> Vec<Hash> {
        let mut totals = vec![TokenCounts(BTreeMap::new()); VARIANT_COUNT];
        for (site, counts) in tokens.iter().enumerate() {
            counts
                .0
                .iter()
                .for_each(|(expert, count)| *totals[site % VARIANT_COUNT].0.entry(*expert).or_default() += count);
        }
        let recompute_hash = |stripe| {
            let mut sum = AuditSum::new(&self.layout, stripe, Default::default());
            totals
                .iter()
                .enumerate()
                .for_each(|(variant, counts)| sum.add(counts, &self.get_chunk(variant, stripe).deltas));
            Hash::compute(bytemuck::cast_slice(
                &sum.compute_weights(&vec![0.0; self.layout.get_stripe(stripe).parameter_count]),
            ))
        };
        Vec::from_iter(self.layout.iterate_stripes()).into_par_iter().map(recompute_hash).collect()
    }
}

static RETRY_COUNT: AtomicU64 = AtomicU64::new(0);

struct Site {
    config: SiteConfig,
    transport: HttpsTransport,
}

impl Site {
    fn open(path: &Path, uplink_mbps: f64) -> Result<Self> {
        let mut config: SiteConfig = load_config(path)?;
        config.resolve_paths(path.parent().context("a kit is in a directory")?);
        let shape =
            LinkShape { uplink_mbps: Some(uplink_mbps), downlink_mbps: None, round_trip: Duration::from_millis(30) };
        let options = HttpsOptions {
            ca_file: config.connection.ca_file.clone(),
            link: Some(Link::new(shape)),
            ..Default::default()
        };
        Ok(Self { config, transport: HttpsTransport::new(options)? })
    }

    async fn send_request(&self, method: &str, address: &str, path: &str, body: Bytes) -> Result<Bytes> {
        let deadline = Instant::now() + Duration::from_secs(60);
        loop {
            let request = http::Request::builder()
                .method(method)
                .uri(format!("https://{address}/v1/{path}"))
                .header("authorization", format!("Bearer {}", self.config.token.0))
                .extension(if method == "PUT" { Lane::Bulk } else { Lane::Control });
            let response = self.transport.send(request.body(body.clone())?).await?;
            match response.status().as_u16() {
                200..300 => return Ok(response.into_body()),
                429 | 503 if Instant::now() < deadline => RETRY_COUNT.fetch_add(1, Ordering::Relaxed),
                _ => bail!("{method} {path} failed: {:?}", response.body()),
            };
            sleep(Duration::from_millis(100)).await;
        }
    }

    async fn request_json<T: DeserializeOwned>(&self, method: &str, path: &str, body: Vec<u8>) -> Result<T> {
        let addresses = &self.config.connection.addresses;
        let address = &addresses[rand::random_range(0..addresses.len())];
        Ok(serde_json::from_slice(&self.send_request(method, address, path, body.into()).await?)?)
    }

    async fn submit_chunks(
        self,
        index: usize,
        tokens: TokenCounts,
        pool: Arc<ChunkPool>,
        cluster: Arc<ClusterInfo>,
    ) -> Result<()> {
        let stripes = pool.layout.list_submission_stripes(tokens.iterate_experts());
        let chunks = Vec::from_iter(stripes.iter().map(|&stripe| {
            let chunk = pool.get_chunk(index, stripe);
            ChunkInfo { stripe, hash: chunk.hash, length: chunk.data.len() as u32 }
        }));
        let manifest = serde_json::to_vec(&serde_json::json!({
            "cluster_id": cluster.cluster_id, "site": self.config.site, "base_version": 0, "tokens": tokens,
            "chunks": chunks, "nonce": 0,
        }))?;
        let id = serde_json::from_slice::<Manifest>(&manifest)?.compute_id();
        self.request_json::<SubmissionState>("POST", "submissions", manifest).await?;
        let (site, pool, cluster) = (&self, &pool, &cluster);
        let upload_chunk = |stripe: StripeIndex| async move {
            let leader = &cluster.nodes[cluster.stripe_replicas[stripe.to_usize()][0].0 as usize];
            let (path, data) =
                (format!("submissions/{id}/chunks/{stripe}"), pool.get_chunk(index, stripe).data.clone());
            site.send_request("PUT", &leader.api_address, &path, data).await.map(drop)
        };
        let (mut stripes, stripe_count) = (stripes, chunks.len());
        stripes.rotate_left(index * 7 % stripe_count);
        stream::iter(stripes).map(Ok).try_for_each_concurrent(CONCURRENT_CHUNK_COUNT, upload_chunk).await?;
        match self.request_json("POST", &format!("submissions/{id}/commit?base_version=0"), Vec::new()).await? {
            SubmissionState::Decided { receipt, .. } if receipt.round == Some(Version(1)) => Ok(()),
            state => bail!("site {index} is not in round 1: {state:?}"),
        }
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

/// Returns the time, the chunk bytes that the measured node has added, and its usage.
async fn sample_node(cluster: &LocalCluster) -> Result<(Instant, u64, Usage)> {
    let report = cluster.connect_admin()?.get_status().await?.nodes.swap_remove(0).shard.context("node 0 is silent")?;
    ensure!(report.hash_mismatch_count == 0, "node 0 computed other weights than its peers");
    let usage = cluster.get_node(MEASURED_NODE)?.get_pid().and_then(read_usage).context("node 0 has exited")?;
    Ok((Instant::now(), report.received_chunk_bytes, usage))
}

/// Returns the hashes of version 1, unless the segments are discarded.
async fn run_round(
    options: &Options,
    cluster: &LocalCluster,
    pool: &Arc<ChunkPool>,
    tokens: &[TokenCounts],
) -> Result<Option<Vec<Hash>>> {
    let read_zeros = |_, output: &mut [f32]| {
        output.fill(0.0);
        Ok(())
    };
    cluster.initialize(pool.layout.clone(), Arc::new(read_zeros)).await?;
    cluster.wait_until_ready().await?;
    let open_site = |index| Site::open(&cluster.get_site_config_path(index), options.uplink_mbps);
    let observer = open_site(0)?;
    let info: Arc<ClusterInfo> = observer.request_json("GET", "cluster", Vec::new()).await?;
    let (mut submissions, (started_at, _, initial_usage)) = (tokio::task::JoinSet::new(), sample_node(cluster).await?);
    let (mut share_bytes, mut share_parameter_count) = (0, 0);
    for (index, tokens) in tokens.iter().enumerate() {
        submissions.spawn(open_site(index)?.submit_chunks(index, tokens.clone(), pool.clone(), info.clone()));
        let mut stripes = pool.layout.list_submission_stripes(tokens.iterate_experts());
        stripes.retain(|stripe| info.stripe_replicas[stripe.to_usize()].contains(&info.nodes[0].id));
        for chunk in stripes.into_iter().map(|stripe| pool.get_chunk(index, stripe)) {
            share_bytes += chunk.data.len();
            share_parameter_count += chunk.deltas.len();
        }
    }
    submissions.join_all().await.into_iter().collect::<Result<()>>()?;
    let (finished_at, added_bytes, usage) = sample_node(cluster).await?;
    let (seconds, cpu_seconds) =
        ((finished_at - started_at).as_secs_f64(), usage.cpu_seconds - initial_usage.cpu_seconds);
    let megabytes = added_bytes as f64 / 1e6;
    println!("{megabytes:.0} MB added on arrival, of a share of {:.0} MB", share_bytes as f64 / 1e6);
    println!("{seconds:.1} s from the first begin to the last receipt, with {RETRY_COUNT:?} refused requests");
    println!("{:.2} cores busy, {:.0} MB for each CPU-second", cpu_seconds / seconds, megabytes / cpu_seconds);
    let billions = share_parameter_count as f64 / 1e9 * added_bytes as f64 / share_bytes as f64;
    println!("{:.2} billion parameters for each CPU-second", billions / cpu_seconds);
    println!("{:.0} MB/s", megabytes / seconds);
    if options.discard_segments {
        return Ok(None);
    }
    let admin = cluster.connect_admin()?;
    admin.wait_for_version(admin.close_round().await?).await?;
    println!("{:.1} s from the close to the publication", finished_at.elapsed().as_secs_f64());
    println!("{:.1} GB of peak resident memory", sample_node(cluster).await?.2.peak_rss_bytes as f64 / 1e9);
    let version: VersionManifest = observer.request_json("GET", "versions/1", Vec::new()).await?;
    Ok(Some(version.gate.into_iter().chain(version.experts.into_values().flatten()).collect()))
}

fn main() -> Result<()> {
    let options = Options::parse();
    moefed_platform::raise_open_file_limit();
    // The recomputation uses every core, so its threads start before this one is pinned.
    rayon::ThreadPoolBuilder::new().build_global()?;
    let Options { experts: expert_count, expert_bytes, .. } = options;
    let pool = Arc::new(ChunkPool::generate(
        build_layout(&ModelShape { expert_count, expert_bytes, gate_bytes: expert_bytes / 4 })?,
        options.private,
    ));
    let mut random = StdRng::seed_from_u64(1);
    let tokens = (0..options.sites).map(|_| options.generate_tokens(&mut random)).collect::<Result<Vec<_>>>()?;
    let directory = TempDir::new_in(&options.peer_directory)?;
    let store_directory = options.store_directory.as_ref().map(TempDir::new_in).transpose()?;
    let cluster = start_cluster(&options, directory.path(), store_directory.as_ref().map(TempDir::path))?;
    let hashes = tokio::runtime::Runtime::new()?.block_on(run_round(&options, &cluster, &pool, &tokens))?;
    cluster.stop()?;
    let Some(hashes) = hashes else {
        println!("the round is not verified, because its segments were discarded");
        return Ok(());
    };
    ensure!(hashes == pool.recompute_hashes(&tokens), "version 1 differs from its recomputation");
    println!("version 1 equals its recomputation");
    Ok(())
}
