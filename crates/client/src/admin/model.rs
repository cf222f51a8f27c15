//! Imports a model into a new cluster, and exports a published version. Both stream it stripe by stripe.

use std::sync::Arc;

use bytes::Bytes;
use moefed_platform::process::run_compute;
use moefed_protocol::admin::{AccountSpec, Genesis, PreviousStudy};
use moefed_protocol::{Group, Hash, ModelLayout, NodeSpec, Settings, StripeIndex, Version};

use super::Admin;
use crate::connection::{Direction, Request};
use crate::stripe_io::{map_stripes, read_source};
use crate::weights::{StripeKey, collect_hashes, compute_weights_hash, fetch_manifest, hold_version_during};
use crate::{ClientError, Event, Result, StripeSink, StripeSource};

/// What a cluster is created from, besides the weights.
#[derive(Clone)]
pub struct ClusterSpec {
    pub layout: ModelLayout,
    pub nodes: Vec<NodeSpec>,
    pub accounts: Vec<AccountSpec>,
    pub settings: Settings,
}

/// Returns the hash of an imported stripe. A NaN weight would stay NaN through every merge.
fn hash_imported_stripe(model: &dyn StripeSource, layout: &ModelLayout, stripe: StripeIndex) -> Result<Hash> {
    let weights = read_source(model, layout, stripe)?;
    let is_merged = layout.get_stripe(stripe).group != Group::Frozen;
    if let Some(position) = weights.iter().position(|weight| weight.is_nan()).filter(|_| is_merged) {
        let (tensor, offset) = layout.locate_parameter(stripe, position);
        return Err(ClientError::InvalidInput(format!("element {offset} of tensor {} is NaN", tensor.name)));
    }
    Ok(compute_weights_hash(&weights))
}

pub(super) async fn hash_model(layout: &Arc<ModelLayout>, model: &Arc<dyn StripeSource>) -> Result<Vec<Hash>> {
    let hash_stripe = |stripe| {
        let (layout, model) = (layout.clone(), model.clone());
        run_compute(move || hash_imported_stripe(&*model, &layout, stripe))
    };
    map_stripes(layout, layout.iterate_stripes().collect(), hash_stripe).await
}

impl Admin {
    /// Creates the cluster on nodes that are waiting for one, imports `model` as version 0 and opens the first round.
    /// The operator token must be the nodes' bootstrap token. After an interruption, the same call completes it.
    pub async fn create_cluster(&self, spec: ClusterSpec, model: Arc<dyn StripeSource>) -> Result<()> {
        self.import_model(spec, None, model).await
    }

    pub(super) async fn import_model(
        &self,
        spec: ClusterSpec,
        previous_study: Option<PreviousStudy>,
        model: Arc<dyn StripeSource>,
    ) -> Result<()> {
        let connection = self.get_operator()?;
        let layout = Arc::new(spec.layout.clone());
        let genesis = Genesis {
            cluster_id: connection.cluster_id.clone(),
            layout: spec.layout,
            stripe_hashes: hash_model(&layout, &model).await?,
            nodes: spec.nodes,
            accounts: spec.accounts,
            settings: spec.settings,
            previous_study,
            timeline: None,
        };
        self.send_creation_request(&Request::post_json("/v1/cluster".into(), &genesis)).await?;
        self.complete_import(&layout, &genesis.stripe_hashes, model).await
    }

    /// Uploads the files and weights of a new study's model, and opens the first round.
    pub(super) async fn complete_import(
        &self,
        layout: &Arc<ModelLayout>,
        hashes: &[Hash],
        model: Arc<dyn StripeSource>,
    ) -> Result<()> {
        self.import_file_blocks(model.get_file_blocks()).await?;
        self.import_weights(layout, hashes, model).await?;
        self.open_cluster().await
    }

    /// Uploads every stripe of a version that the ledger lists with `hashes`.
    pub(super) async fn import_weights(
        &self,
        layout: &Arc<ModelLayout>,
        hashes: &[Hash],
        model: Arc<dyn StripeSource>,
    ) -> Result<()> {
        let connection = self.get_operator()?;
        connection.fetch_cluster_info().await?;
        let get_bytes = |stripe| layout.get_stripe(stripe).get_f32_bytes() as u64;
        let total_bytes = layout.iterate_stripes().map(get_bytes).sum();
        connection.emit_event(Event::UploadStarted { total_bytes, missing_bytes: total_bytes });
        let transfer = |stripe: StripeIndex| {
            let (layout, model, hash) = (layout.clone(), model.clone(), hashes[stripe.to_usize()]);
            async move {
                let read_bytes = move || {
                    read_source(&*model, &layout, stripe)
                        .map(|weights| Bytes::copy_from_slice(bytemuck::cast_slice(&weights)))
                };
                let body = run_compute(read_bytes).await?;
                let encoded_bytes = body.len() as u64;
                connection
                    .send_request(&Request::put(format!("/v1/weights/{stripe}/{hash}"), body).with_stripe(stripe))
                    .await?;
                connection.emit_event(Event::ChunkUploaded { stripe, encoded_bytes });
                Ok(encoded_bytes)
            }
        };
        let items = layout.iterate_stripes().map(|stripe| (stripe, get_bytes(stripe))).collect();
        connection.run_transfers(Direction::Upload, items, transfer).await.map(drop)
    }

    pub(super) async fn open_cluster(&self) -> Result<()> {
        self.get_operator()?.send_request(&Request::post("/v1/cluster/open".into())).await.map(drop)
    }

    /// Returns the hash of every stripe of a retained version.
    pub async fn get_stripe_hashes(&self, version: Version) -> Result<Vec<Hash>> {
        let manifest = fetch_manifest(&self.reader, Some(version), None, None, None);
        let (layout, manifest) = tokio::try_join!(biased; self.get_layout(), manifest)?;
        Ok(collect_hashes(&layout, &manifest, None)?.into_values().collect())
    }

    /// Writes every stripe of a retained version to `sink`, each verified against its hash.
    pub async fn export_model(&self, version: Version, sink: Arc<dyn StripeSink>) -> Result<()> {
        self.export_stripes(version, None, sink).await
    }

    /// Like [`Self::export_model`], for `stripes` if they are given.
    pub(super) async fn export_stripes(
        &self,
        version: Version,
        stripes: Option<&[StripeIndex]>,
        sink: Arc<dyn StripeSink>,
    ) -> Result<()> {
        let (hashes, _) = tokio::try_join!(biased; self.get_stripe_hashes(version), self.reader.fetch_cluster_info())?;
        let layout = &self.get_layout().await?;
        let stripes = stripes.map_or_else(|| layout.iterate_stripes().collect(), <[_]>::to_vec);
        self.reader.emit_event(Event::DownloadStarted { version, stripe_count: stripes.len() });
        let transfer = |key: StripeKey| {
            let sink = sink.clone();
            async move {
                let (weights, byte_count) = key.download_weights(&self.reader, layout, version).await?;
                run_compute(move || sink.write_stripe(key.stripe, &weights)).await.map_err(ClientError::Output)?;
                Ok(byte_count)
            }
        };
        let keys = stripes.into_iter().map(|stripe| StripeKey::for_exact_weights(stripe, hashes[stripe.to_usize()]));
        let items = keys.map(|key| (key, key.estimate_encoded_bytes(layout, false))).collect();
        let download = self.reader.run_transfers(Direction::Download, items, transfer);
        hold_version_during(&self.reader, version, download).await.map(drop)
    }
}
