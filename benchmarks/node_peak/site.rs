//! A site that sends the requests of the real client, and neither encodes, decodes nor stores anything.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use moefed_platform::https::{Link, LinkShape};
use moefed_platform::{HttpsOptions, HttpsTransport, Lane, Transport, load_config};
use moefed_protocol::api::{ClusterInfo, FEATURE_LEVEL_HEADER, Precision, SubmissionState};
use moefed_protocol::config::SiteConfig;
use moefed_protocol::limits::{MAX_BATCHED_CHUNK_BYTES, MAX_BATCHED_CHUNK_COUNT, REPLICA_COUNT};
use moefed_protocol::privacy::{DeclaredNoise, PrivacyDeclaration, PrivacyMode};
use moefed_protocol::{ChunkInfo, FeatureLevel, Hash, Manifest, StripeIndex, TokenCounts, Version};
use moefed_simulator::synthetic::NOISE_DEVIATION;
use serde::de::DeserializeOwned;
use tokio::time::sleep;

use crate::pool::ChunkPool;

const CONCURRENT_DOWNLOAD_COUNT: usize = 8;

pub static RETRY_COUNT: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Copy)]
pub struct Download {
    pub stripe: StripeIndex,
    pub hash: Hash,
    pub held: Option<(Hash, Precision)>,
}

pub struct Site {
    pub index: usize,
    config: SiteConfig,
    transport: HttpsTransport,
    concurrent_upload_count: usize,
}

fn get_replica_address(cluster: &ClusterInfo, stripe: StripeIndex, replica_index: usize) -> &str {
    &cluster.nodes[cluster.stripe_replicas[stripe.to_usize()][replica_index].0 as usize].api_address
}

/// Small chunks that have the same first replica share a request.
fn batch_chunks<'a>(cluster: &'a ClusterInfo, chunks: &[ChunkInfo]) -> Vec<(&'a str, Vec<StripeIndex>)> {
    let (mut batches, mut open_batches) = (Vec::<(_, Vec<_>)>::new(), BTreeMap::<_, usize>::new());
    for chunk in chunks {
        let address = get_replica_address(cluster, chunk.stripe, 0);
        let is_small = chunk.length as usize <= MAX_BATCHED_CHUNK_BYTES;
        match open_batches.get(address).map(|index| &mut batches[*index].1) {
            Some(stripes) if is_small && stripes.len() < MAX_BATCHED_CHUNK_COUNT => stripes.push(chunk.stripe),
            _ => {
                open_batches.extend(is_small.then_some((address, batches.len())));
                batches.push((address, vec![chunk.stripe]));
            }
        }
    }
    batches
}

impl Site {
    pub fn open(index: usize, path: &Path, uplink_mbps: f64, concurrent_upload_count: usize) -> Result<Self> {
        let mut config: SiteConfig = load_config(path)?;
        config.resolve_paths(path.parent().context("a kit is in a directory")?);
        let shape =
            LinkShape { uplink_mbps: Some(uplink_mbps), downlink_mbps: None, round_trip: Duration::from_millis(30) };
        let options = HttpsOptions {
            ca_file: config.connection.ca_file.clone(),
            link: Some(Link::new(shape)),
            ..Default::default()
        };
        Ok(Self { index, config, transport: HttpsTransport::new(options)?, concurrent_upload_count })
    }

    async fn send_request(&self, method: &str, lane: Lane, address: &str, path: &str, body: Bytes) -> Result<Bytes> {
        let deadline = Instant::now() + Duration::from_secs(60);
        loop {
            let request = http::Request::builder()
                .method(method)
                .uri(format!("https://{address}/v1/{path}"))
                .header("authorization", format!("Bearer {}", self.config.token.0))
                .header(FEATURE_LEVEL_HEADER, u32::from(FeatureLevel::LATEST))
                .extension(lane);
            let response = self.transport.send(request.body(body.clone())?).await?;
            match response.status().as_u16() {
                200..300 => return Ok(response.into_body()),
                429 | 503 if Instant::now() < deadline => RETRY_COUNT.fetch_add(1, Ordering::Relaxed),
                _ => bail!("{method} {path} failed: {:?}", response.body()),
            };
            sleep(Duration::from_millis(100)).await;
        }
    }

    pub async fn request_json<T: DeserializeOwned>(&self, method: &str, path: &str, body: Vec<u8>) -> Result<T> {
        let addresses = &self.config.connection.addresses;
        let address = &addresses[rand::random_range(0..addresses.len())];
        Ok(serde_json::from_slice(&self.send_request(method, Lane::Control, address, path, body.into()).await?)?)
    }

    pub async fn submit_chunks(
        &self,
        base_version: Version,
        tokens: &TokenCounts,
        pool: &ChunkPool,
        cluster: &ClusterInfo,
    ) -> Result<()> {
        let stripes = pool.layout.list_submission_stripes(tokens.iterate_experts());
        let mut chunks = Vec::from_iter(stripes.iter().map(|&stripe| {
            let chunk = pool.get_chunk(self.index, stripe);
            ChunkInfo { stripe, hash: chunk.hash, length: chunk.data.len() as u32 }
        }));
        let (gradient_deviation, delta_deviation) = (NOISE_DEVIATION, NOISE_DEVIATION);
        let noise = DeclaredNoise { gradient_deviation, delta_deviation, max_epsilon: 1.0, ..Default::default() };
        let privacy = pool.is_private.then_some(PrivacyDeclaration { mode: PrivacyMode::Public, noise: Some(noise) });
        let manifest = serde_json::to_vec(&serde_json::json!({
            "cluster_id": cluster.cluster_id, "site": self.config.site, "base_version": base_version,
            "tokens": tokens, "chunks": chunks, "nonce": 0, "privacy": privacy,
        }))?;
        let id = serde_json::from_slice::<Manifest>(&manifest)?.compute_id();
        self.request_json::<SubmissionState>("POST", "submissions", manifest).await?;
        let build_request = |(address, stripes): (&str, Vec<StripeIndex>)| {
            let get_data = |stripe: &StripeIndex| &pool.get_chunk(self.index, *stripe).data;
            let (query, data) = match &stripes[1..] {
                [] => (String::new(), get_data(&stripes[0]).clone()),
                others => {
                    let list = Vec::from_iter(others.iter().map(ToString::to_string)).join(",");
                    let parts = Vec::from_iter(stripes.iter().map(|stripe| &get_data(stripe)[..]));
                    (format!("?further_stripes={list}"), parts.concat().into())
                }
            };
            (address.to_owned(), format!("submissions/{id}/chunks/{}{query}", stripes[0]), data)
        };
        chunks.rotate_left(self.index * 7 % stripes.len());
        let mut uploads = stream::FuturesUnordered::new();
        for (address, path, data) in batch_chunks(cluster, &chunks).into_iter().map(build_request) {
            if uploads.len() == self.concurrent_upload_count {
                uploads.try_next().await?;
            }
            uploads.push(async move { self.send_request("PUT", Lane::Bulk, &address, &path, data).await });
        }
        while uploads.try_next().await?.is_some() {}
        let path = format!("submissions/{id}/commit?base_version={base_version}");
        match self.request_json("POST", &path, Vec::new()).await? {
            SubmissionState::Decided { receipt, .. } if receipt.round == Some(base_version.get_next()) => Ok(()),
            state => bail!("site {} is not in round {}: {state:?}", self.index, base_version.get_next()),
        }
    }

    /// Sites take turns in the replica that they ask, as those of three zones do. Each response goes to `consume`.
    pub async fn download_stripes<T>(
        &self,
        downloads: Vec<Download>,
        cluster: &ClusterInfo,
        consume: fn(Bytes) -> T,
    ) -> Result<BTreeMap<StripeIndex, T>> {
        let download_stripe = |Download { stripe, hash, held }| async move {
            let query = held.map(|(held, precision)| format!("&held={held}&held_precision={}", precision.0));
            let path = format!("weights/{stripe}/{hash}?format=quantized{}", query.unwrap_or_default());
            let address = get_replica_address(cluster, stripe, self.index % REPLICA_COUNT);
            Ok((stripe, consume(self.send_request("GET", Lane::Bulk, address, &path, Bytes::new()).await?)))
        };
        stream::iter(downloads).map(download_stripe).buffer_unordered(CONCURRENT_DOWNLOAD_COUNT).try_collect().await
    }
}
