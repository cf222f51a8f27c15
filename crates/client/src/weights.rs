//! Version manifests and the download of single stripes, for sites and operators alike.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use moefed_platform::process::run_compute;
use moefed_protocol::api::{Precision, VersionManifest, WeightsFormat};
use moefed_protocol::round::compute_version_hash;
use moefed_protocol::version_query::{HeldHashes, format_expert_bitmap};
use moefed_protocol::weights_batch::{FurtherStripe, split_stripes};
use moefed_protocol::{ExpertIndex, Group, Hash, ModelLayout, StripeIndex, Version};
use tokio::time::sleep;

use crate::connection::{Connection, Request, build_path};
use crate::{ClientError, Event, Result};

/// A longer selection is sent as a bitmap, which nodes of release 0.3.1 ignore.
const MAX_LISTED_EXPERT_COUNT: usize = 512;
/// A longer bitmap is not put in the query, where it could exceed a proxy's limit on the request line.
const MAX_BITMAP_LENGTH: usize = 4096;
/// A hold takes effect only once its version is superseded, so this must be shorter than the retention.
const HOLD_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) type StripeHashes = BTreeMap<StripeIndex, Hash>;

pub(crate) fn compute_weights_hash(weights: &[f32]) -> Hash {
    Hash::compute(bytemuck::cast_slice(weights))
}

fn list_groups(layout: &ModelLayout, experts: Option<&BTreeSet<ExpertIndex>>) -> Vec<Group> {
    let selected = layout.iterate_experts().filter(|expert| experts.is_none_or(|experts| experts.contains(expert)));
    [Group::Gate].into_iter().chain(selected.map(Group::Expert)).chain([Group::Frozen]).collect()
}

/// Returns the stripes of the gate, of `experts` (`None` selects all) and of the frozen tensors.
pub fn list_model_stripes(layout: &ModelLayout, experts: Option<&BTreeSet<ExpertIndex>>) -> Vec<StripeIndex> {
    list_groups(layout, experts).into_iter().flat_map(|group| layout.iterate_group_stripes(group)).collect()
}

/// The hashes of [`list_model_stripes`] in one version, against which a node can encode a manifest.
pub(crate) struct HeldManifest {
    pub layout: Arc<ModelLayout>,
    pub version: Version,
    pub hashes: Vec<Hash>,
}

/// Returns `None` if the request must select all experts.
fn format_selection(experts: &BTreeSet<ExpertIndex>) -> Option<String> {
    if experts.len() <= MAX_LISTED_EXPERT_COUNT {
        return Some(format!("experts={}", experts.iter().map(ToString::to_string).collect::<Vec<_>>().join(",")));
    }
    let bitmap = format_expert_bitmap(experts);
    (bitmap.len() <= MAX_BITMAP_LENGTH).then(|| format!("expert_bitmap={bitmap}"))
}

/// Fetches the manifest of `version`, or of the latest version with a long poll for `minimum`. `held` is for `experts`.
pub(crate) async fn fetch_manifest(
    connection: &Arc<Connection>,
    version: Option<Version>,
    minimum: Option<Version>,
    experts: Option<&BTreeSet<ExpertIndex>>,
    held: Option<&HeldManifest>,
) -> Result<VersionManifest> {
    let held_hashes = held.map(|it| HeldHashes { version: it.version, checksum: compute_version_hash(&it.hashes) });
    let parameters = [
        experts.and_then(format_selection),
        held_hashes.map(|it| format!("since={it}")),
        Some("message_pack=true".into()),
    ];
    let query = Vec::from_iter(parameters.into_iter().flatten()).join("&");
    let path = format!("/v1/versions/{}", version.map_or("latest".into(), |version| version.to_string()));
    let request = connection.build_long_poll(&path, Some(query), minimum);
    let mut manifest: VersionManifest = connection.request_json(request).await?;
    connection.observe_round(&manifest.round);
    if let Some(HeldManifest { layout, hashes, .. }) = held.filter(|_| manifest.is_difference) {
        let mut remaining_hashes = &hashes[..];
        for group in list_groups(layout, experts) {
            let held_hashes = remaining_hashes.split_off(..layout.get_group_range(group).len());
            let group_hashes = manifest.get_hashes_mut(group);
            if group_hashes.is_empty() {
                group_hashes.extend(held_hashes.expect("the held manifest has these groups"));
            }
        }
    }
    Ok(manifest)
}

/// Runs `download` while asking the cluster to retain `version`.
pub(crate) async fn hold_version_during<T>(
    connection: &Arc<Connection>,
    version: Version,
    download: impl Future<Output = T>,
) -> T {
    let renew_hold = async {
        let request = Request::post(format!("/v1/versions/{version}/hold"));
        loop {
            sleep(HOLD_INTERVAL).await;
            // `download` itself finds out if the version is released.
            if let Err(error) = connection.send_request(&request).await {
                tracing::debug!(%version, %error, "cannot hold the version");
            }
        }
    };
    tokio::select! {
        biased;
        output = download => output,
        never = renew_hold => never,
    }
}

/// Returns the hashes of [`list_model_stripes`].
pub(crate) fn collect_hashes(
    layout: &ModelLayout,
    manifest: &VersionManifest,
    experts: Option<&BTreeSet<ExpertIndex>>,
) -> Result<StripeHashes> {
    let mut hashes = StripeHashes::new();
    for group in list_groups(layout, experts) {
        let group_hashes = match group {
            Group::Gate => &manifest.gate[..],
            Group::Expert(expert) => manifest.experts.get(&expert).map_or(&[][..], Vec::as_slice),
            Group::Frozen => &manifest.frozen[..],
        };
        let stripes = layout.iterate_group_stripes(group);
        if stripes.len() != group_hashes.len() {
            return Err(ClientError::InvalidResponse(format!(
                "version {} lists {} stripes for {group}, expected {}",
                manifest.version,
                group_hashes.len(),
                stripes.len()
            )));
        }
        hashes.extend(stripes.zip(group_hashes.iter().copied()));
    }
    Ok(hashes)
}

/// The published weights of one stripe, in one format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct StripeKey {
    pub stripe: StripeIndex,
    /// The hash of the f32 master weights, whatever the format.
    pub hash: Hash,
    pub format: WeightsFormat,
    /// That of a quantized copy. In a request, `None` leaves the choice to the node.
    pub precision: Option<Precision>,
}

/// A stripe, with the weights that its response may be a difference from.
#[derive(Clone, Copy)]
pub(crate) struct StripeRequest {
    pub key: StripeKey,
    pub held: Option<StripeKey>,
}

/// Fetches `requests` with one request. If there are several, they have one format and leave the precision to the node.
pub(crate) async fn fetch_batch(
    connection: &Arc<Connection>,
    version: Version,
    requests: &[StripeRequest],
) -> Result<Vec<Bytes>> {
    let (first, others) = requests.split_first().expect("a batch is not empty");
    if others.is_empty() {
        return Ok(vec![first.key.fetch_encoded(connection, version, first.held).await?]);
    }
    let format_stripe = |&StripeRequest { key: StripeKey { stripe, hash, .. }, held }| {
        let (held, held_precision) = (held.map(|held| held.hash), held.and_then(|held| held.precision));
        FurtherStripe { stripe, hash, held, held_precision }.to_string()
    };
    let request = first.key.build_request(first.held, Some(Vec::from_iter(others.iter().map(format_stripe)).join(",")));
    let description =
        format!("GET /v1/weights/{}/{} and {} further stripes", first.key.stripe, first.key.hash, others.len());
    let request = Request { description, ..request };
    let response = connection.send_request(&request).await?;
    let stripes = split_stripes(&response, requests.len()).ok_or_else(|| {
        ClientError::InvalidResponse(format!("{}: the response has another number of stripes", request.description))
    })?;
    requests
        .iter()
        .zip(&stripes)
        .for_each(|(request, encoded)| request.key.announce_download(connection, version, encoded));
    Ok(stripes.into_iter().map(|encoded| response.slice_ref(encoded)).collect())
}

impl StripeKey {
    pub fn for_exact_weights(stripe: StripeIndex, hash: Hash) -> Self {
        Self { stripe, hash, format: WeightsFormat::F32, precision: None }
    }

    /// Frozen stripes hold raw bytes, so they ignore `format`.
    pub fn new(layout: &ModelLayout, stripe: StripeIndex, hash: Hash, format: WeightsFormat) -> Self {
        let is_frozen = layout.get_stripe(stripe).group == Group::Frozen;
        Self { stripe, hash, format: if is_frozen { WeightsFormat::F32 } else { format }, precision: None }
    }

    pub fn estimate_encoded_bytes(&self, layout: &ModelLayout, is_difference: bool) -> u64 {
        let bit_count = match (self.format, is_difference) {
            (WeightsFormat::Quantized, true) => 3,
            (WeightsFormat::Quantized, false) => 12,
            _ => 24,
        };
        bit_count * layout.get_stripe(self.stripe).parameter_count as u64 / 8
    }

    /// Fetches the encoded weights, which may be a difference from the weights `held`.
    pub async fn fetch_encoded(
        self,
        connection: &Arc<Connection>,
        version: Version,
        held: Option<Self>,
    ) -> Result<Bytes> {
        let encoded = connection.send_request(&self.build_request(held, None)).await?;
        self.announce_download(connection, version, &encoded);
        Ok(encoded)
    }

    fn announce_download(self, connection: &Connection, version: Version, encoded: &[u8]) {
        let Self { stripe, hash, .. } = self;
        connection.emit_event(Event::StripeDownloaded { version, stripe, hash, encoded_bytes: encoded.len() as u64 });
    }

    fn build_request(self, held: Option<Self>, further_stripes: Option<String>) -> Request {
        let Self { stripe, hash, format, precision } = self;
        let parameters = [
            held.map(|held| format!("held={}", held.hash)),
            held.and_then(|held| held.precision).map(|precision| format!("held_precision={}", precision.0)),
            (format == WeightsFormat::Bf16).then(|| "format=bf16".into()),
            (format == WeightsFormat::Quantized).then(|| "format=quantized".into()),
            precision.map(|precision| format!("precision={}", precision.0)),
            further_stripes.map(|list| format!("further_stripes={list}")),
        ];
        Request::get(build_path(&format!("/v1/weights/{stripe}/{hash}"), parameters)).with_stripe(stripe)
    }

    /// Returns the hash of the weights in `response`, and their encoding. A quantized key gets the response's
    /// precision, or becomes exact if nothing was rounded.
    pub fn parse_response<'a>(&mut self, layout: &ModelLayout, response: &'a [u8]) -> Result<(Hash, &'a [u8])> {
        let (key, mut checksum, mut encoded) = (*self, self.hash, response);
        let build_length_error = |_| key.build_error(layout, "the response is truncated");
        if self.format != WeightsFormat::F32 {
            encoded.try_copy_to_slice(&mut checksum.0).map_err(build_length_error)?;
        }
        if self.format == WeightsFormat::Quantized {
            self.precision = Some(Precision(encoded.try_get_u64_le().map_err(build_length_error)?));
            if checksum == self.hash {
                *self = Self::for_exact_weights(self.stripe, checksum);
            }
        }
        Ok((checksum, encoded))
    }

    /// Decodes and verifies the result of [`Self::parse_response`].
    pub fn decode_weights(
        self,
        layout: &ModelLayout,
        (checksum, encoded): (Hash, &[u8]),
        held: Option<&[f32]>,
    ) -> Result<Vec<f32>> {
        let mut weights = vec![0.0; layout.get_stripe(self.stripe).parameter_count];
        moefed_codec::decode_weights(encoded, held, &mut weights).map_err(|error| self.build_error(layout, error))?;
        if compute_weights_hash(&weights) != checksum {
            return Err(self.build_error(layout, format_args!("the weights do not have hash {checksum}")));
        }
        Ok(weights)
    }

    fn build_error(self, layout: &ModelLayout, cause: impl std::fmt::Display) -> ClientError {
        let (stripe, group) = (self.stripe, layout.get_stripe(self.stripe).group);
        ClientError::InvalidResponse(format!("stripe {stripe} of {group}: {cause}"))
    }

    /// Returns the verified weights and their encoded size.
    pub async fn download_weights(
        mut self,
        connection: &Arc<Connection>,
        layout: &Arc<ModelLayout>,
        version: Version,
    ) -> Result<(Vec<f32>, u64)> {
        let (encoded, layout) = (self.fetch_encoded(connection, version, None).await?, layout.clone());
        run_compute(move || {
            let response = self.parse_response(&layout, &encoded)?;
            Ok((self.decode_weights(&layout, response, None)?, encoded.len() as u64))
        })
        .await
    }
}
