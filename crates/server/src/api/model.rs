//! What every role may read: the placement, the layout, the round and weights.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use bytes::Bytes;
use futures::future::try_join_all;
use moefed_ledger::Ledger;
use moefed_platform::process::get_unix_millis;
use moefed_protocol::api::{ClusterInfo, Liveness, NodeEndpoint, Precision, RoundInfo, WeightsFormat};
use moefed_protocol::instructions::partition_reserved_experts;
use moefed_protocol::layout::LayoutSpec;
use moefed_protocol::weights_batch::{FurtherStripe, MAX_BATCHED_STRIPE_BYTES, MAX_BATCHED_STRIPE_COUNT, join_stripes};
use moefed_protocol::{ApiError, ErrorCode, FeatureLevel, Hash, ModelLayout, StripeIndex, Version};
use serde::Deserialize;
use utoipa::IntoParams;

use super::authentication::{AnyAccount, AnyRole, Caller, WithoutQuorum};
use super::error::HttpResult;
use super::extractors::{Binary, Path, Query, get_stripe_bytes, load_response};
use crate::node::NodeContext;
use crate::shard::DownloadRequest;

const LOST_CHUNK_CHECK_INTERVAL: Duration = Duration::from_millis(250);
const MAX_WAIT_MS: u64 = 60_000;

pub(super) fn get_layout_of(ledger: &Ledger) -> Result<&Arc<ModelLayout>, ApiError> {
    ledger.get_layout().ok_or_else(|| ApiError::unavailable("the cluster has not been created"))
}

/// Get the nodes and the replicas of each stripe
#[utoipa::path(get, path = "/v1/cluster", tag = "any role", responses((status = 200, body = ClusterInfo)))]
pub(super) async fn get_cluster(caller: Caller<AnyRole>, State(context): State<NodeContext>) -> HttpResult<Response> {
    caller.check_rate(&context.admission.metadata_requests)?;
    Ok(context.ledger.read(|ledger| {
        let placement = ledger.get_placement();
        context.responses.cluster.get_or_encode(placement.epoch, || ClusterInfo {
            cluster_id: ledger.get_cluster_id().to_owned(),
            first_version: ledger.get_first_version(),
            nodes: (ledger.iterate_nodes().map(|node| &node.spec))
                .map(|spec| NodeEndpoint {
                    id: spec.id,
                    name: spec.name.clone(),
                    api_address: spec.api_address.clone(),
                    zone: Some(spec.zone.clone().unwrap_or_default()),
                })
                .collect(),
            placement_epoch: placement.epoch,
            stripe_replicas: placement
                .stripes
                .iter()
                .map(|stripe| [&stripe.replicas[..], &stripe.substitutes].concat())
                .collect(),
        })
    }))
}

/// Get the answering node's view of which nodes are down
#[utoipa::path(get, path = "/v1/liveness", tag = "any role", responses((status = 200, body = Liveness)))]
pub(super) async fn get_liveness(
    caller: Caller<AnyAccount<WithoutQuorum<AnyRole>>>,
    State(context): State<NodeContext>,
) -> Json<Liveness> {
    let view = context.view.get_current();
    let received_at = context.admission.body_received_at.lock().get(&caller.name).copied();
    let upload_idle_ms = received_at.map(|time| time.elapsed().as_millis() as u64);
    let peer_round_trip_ms = context.rpc.round_trips.get_max_round_trip().as_millis() as u64;
    Json(Liveness { down_nodes: view.down_nodes.clone(), upload_idle_ms, peer_round_trip_ms })
}

/// Get the model's tensors and striping
#[utoipa::path(get, path = "/v1/model", tag = "any role", responses((status = 200, body = LayoutSpec)))]
pub(super) async fn get_layout(caller: Caller<AnyRole>, State(context): State<NodeContext>) -> HttpResult<Response> {
    caller.check_rate(&context.admission.metadata_requests)?;
    context.ledger.read(|ledger| {
        let layout = get_layout_of(ledger)?;
        Ok(context.responses.layout.get_or_encode(0, || layout))
    })
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct WaitQuery {
    /// Answer as soon as this version is published.
    min_version: Option<Version>,
    /// Answer after this time at the latest. Values above 60000 count as 60000.
    wait_ms: Option<u64>,
}

/// Returns once the cluster begins to report lost chunks, or while it lists one of `site`. A site checks its spool
/// between its polls, and the round waits for that.
async fn wait_for_lost_chunks(context: &NodeContext, site: &str) {
    let had_lost_chunks = !context.view.get_current().lost_chunks.is_empty();
    loop {
        tokio::time::sleep(LOST_CHUNK_CHECK_INTERVAL).await;
        let view = context.view.get_current();
        let has_own_chunk = |ledger: &Ledger| {
            let mut records = view.lost_chunks.iter().filter_map(|chunk| ledger.get_submission(&chunk.submission_id));
            records.any(|record| record.manifest.site == site)
        };
        if !view.lost_chunks.is_empty() && (!had_lost_chunks || context.ledger.read(has_own_chunk)) {
            return;
        }
    }
}

impl WaitQuery {
    pub(super) async fn wait_for_version(
        &self,
        context: &NodeContext,
        caller: &Caller<AnyRole>,
        requested: Option<Version>,
    ) -> Result<(), ApiError> {
        let max_wait = Duration::from_millis(self.wait_ms.unwrap_or(0).min(MAX_WAIT_MS));
        tokio::select! {
            biased;
            result = context.ledger.wait_for_version(self.min_version.max(requested).unwrap_or_default(), max_wait) => result?,
            () = wait_for_lost_chunks(context, &caller.name), if caller.is_site() => drop(context.ledger.wait_for_barrier().await?),
        }
        // A client that does not know `final_version` would repeat the poll for ever, so it gets an error.
        match context.ledger.read(Ledger::get_final_version) {
            Some(version) if caller.feature_level < FeatureLevel::V3 && self.min_version > Some(version) => {
                Err(ApiError::new(ErrorCode::Conflict, format!("the study is finished at version {version}")))
            }
            _ => Ok(()),
        }
    }
}

pub(super) fn build_round_info(
    context: &NodeContext,
    ledger: &Ledger,
    caller: &Caller<AnyRole>,
) -> Result<RoundInfo, ApiError> {
    ledger.check_open()?;
    let server_time_ms = get_unix_millis();
    let round = ledger.get_round(ledger.get_open_round()).expect("an open cluster has an open round");
    let [reserved_experts, excluded_experts] = partition_reserved_experts(&round.reservations, &caller.name);
    let mut settings = ledger.get_settings().restrict_to(caller.feature_level);
    settings.reservations.take_if(|_| caller.is_site());
    settings.automatic_reservations.take_if(|_| caller.is_site());
    let (layout, view) = (get_layout_of(ledger)?, context.view.get_current());
    let load_plan = context.load.get_state().get_plan_for(Duration::from_millis(round.duration_ms));
    Ok(RoundInfo {
        version: ledger.get_latest_version(),
        first_version: ledger.get_first_version(),
        final_version: ledger.get_final_version(),
        is_read_only: ledger.is_read_only(),
        open_round: ledger.get_open_round(),
        remaining_ms: ledger.get_remaining_ms(server_time_ms),
        duration_ms: Some(round.duration_ms).filter(|duration_ms| *duration_ms > 0),
        server_time_ms,
        acknowledged_count: ledger.get_acknowledged_count(),
        pending_count: ledger.get_pending_count(),
        settings,
        training_config: round.training_config.clone(),
        training_config_hash: Some(round.compute_config_hash()),
        package_hash: round.package_hash,
        reserved_experts,
        excluded_experts,
        routing: if caller.is_site() { ledger.build_routing_instructions(&caller.name) } else { Default::default() },
        schedule: load_plan.get_schedule(&caller.name, ledger.get_open_round()),
        feature_level: Some(ledger.get_feature_level().into()),
        republished_version: ledger.get_republished_version(),
        restores: ledger.get_restores().clone(),
        ancestry: Some(ledger.get_ancestry()),
        unconfirmed_restore: ledger.get_unconfirmed_restore().cloned(),
        earlier_first_versions: ledger.get_earlier_first_versions().clone(),
        placement_epoch: ledger.get_placement().epoch,
        down_nodes: view.down_nodes.clone(),
        incarnation_id: context.peer_filter.get_incarnation().filter(|id| *id != 0),
        layout_hash: Some(*context.responses.layout_hash.get_or_init(|| layout.compute_hash())),
        has_lost_chunks: !view.lost_chunks.is_empty(),
    })
}

/// Get the latest version and the open round, linearizably
#[utoipa::path(get, path = "/v1/round", tag = "any role", params(WaitQuery), responses((status = 200, body = RoundInfo)))]
pub(super) async fn get_round(
    caller: Caller<AnyRole>,
    State(context): State<NodeContext>,
    Query(query): Query<WaitQuery>,
) -> HttpResult<Json<RoundInfo>> {
    caller.check_rate(&context.admission.metadata_requests)?;
    if caller.is_site() {
        context.recent_syncs.record_request(&caller.name, None);
        context.site_contacts.table.lock().record_request(&caller.name);
    }
    query.wait_for_version(&context, &caller, None).await?;
    Ok(Json(context.ledger.read(|ledger| build_round_info(&context, ledger, &caller))?))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct WeightsQuery {
    /// The hash of this stripe's weights in the caller's cache. The response may be encoded against them.
    held: Option<Hash>,
    /// The precision of the caller's copy of `held`, if that copy is quantized.
    held_precision: Option<Precision>,
    format: Option<WeightsFormat>,
    /// With `format=quantized`, the precision of an earlier response, to get the same copy again.
    precision: Option<Precision>,
    /// Up to 15 comma-separated stripes of at most 256 KiB, each as `STRIPE.HASH[.HELD[.HELD_PRECISION]]`. They follow
    /// the first in the response, in which each stripe then follows its length, a little-endian u32.
    further_stripes: Option<String>,
}

/// Download the encoded weights of one stripe, or of several small ones
#[utoipa::path(
    get, path = "/v1/weights/{stripe}/{hash}", tag = "any role", params(WeightsQuery),
    responses((status = 200, body = Binary, content_type = "application/octet-stream"))
)]
pub(super) async fn download_weights(
    caller: Caller<AnyRole>,
    State(context): State<NodeContext>,
    Path((stripe, hash)): Path<(StripeIndex, Hash)>,
    Query(query): Query<WeightsQuery>,
) -> HttpResult<Bytes> {
    let WeightsQuery { held, held_precision, format, precision, further_stripes } = query;
    let (format, accepts_planes) = (format.unwrap_or_default(), caller.feature_level >= FeatureLevel::V5);
    let request = DownloadRequest { stripe, hash, held, format, precision, held_precision, accepts_planes };
    if let Some(list) = further_stripes {
        return Ok(download_batch(&context, &caller.name, request, &list).await?);
    }
    let read = || context.shard.downloads.read_weights(request);
    Ok(load_response(&context, &caller.name, get_stripe_bytes(&context, stripe)?, read).await?)
}

async fn download_batch(
    context: &NodeContext,
    account: &Arc<str>,
    first: DownloadRequest,
    further_stripes: &str,
) -> Result<Bytes, ApiError> {
    let (mut requests, mut total_bytes) = (vec![first], get_stripe_bytes(context, first.stripe)?);
    for text in further_stripes.split_terminator(',') {
        let FurtherStripe { stripe, hash, held, held_precision } = text.parse()?;
        let size_bytes = get_stripe_bytes(context, stripe)?;
        if requests.len() == MAX_BATCHED_STRIPE_COUNT || size_bytes > MAX_BATCHED_STRIPE_BYTES {
            return Err(ApiError::invalid_input(format!(
                "further_stripes contains stripe {stripe} of {size_bytes} bytes, expected fewer than \
                 {MAX_BATCHED_STRIPE_COUNT} stripes of at most {MAX_BATCHED_STRIPE_BYTES} bytes"
            )));
        }
        total_bytes += size_bytes;
        requests.push(DownloadRequest { stripe, hash, held, precision: None, held_precision, ..first });
    }
    let read_stripes = || async {
        let reads = Vec::from_iter(requests.into_iter().map(|request| context.shard.downloads.read_weights(request)));
        Ok(context.shard.replica.cache.reserve_for(join_stripes(&try_join_all(reads).await?).into()))
    };
    load_response(context, account, total_bytes, read_stripes).await
}
