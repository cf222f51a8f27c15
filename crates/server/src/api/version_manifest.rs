//! The stripe hashes of a version, limited to the groups that the caller selects and lacks.

use std::sync::Arc;

use axum::extract::State;
use axum::response::Response;
use http::HeaderValue;
use http::header::CONTENT_TYPE;
use moefed_ledger::Ledger;
use moefed_platform::process::run_sized_compute;
use moefed_protocol::api::{RoundInfo, VersionManifest};
use moefed_protocol::round::compute_version_hash;
use moefed_protocol::version_query::{HeldHashes, parse_expert_bitmap, parse_expert_list};
use moefed_protocol::{ApiError, ExpertIndex, Group, Hash, ModelLayout, Version, quote_excerpt};
use moefed_record::encode_message;
use serde::Deserialize;
use utoipa::IntoParams;

use super::authentication::{AnyRole, Caller};
use super::error::HttpResult;
use super::extractors::{Path, Query, load_response};
use super::model::{WaitQuery, build_round_info, get_layout_of};
use crate::node::NodeContext;
use crate::response_cache::{create_json_response, encode_json};

/// A hash in JSON, with its quotes and comma.
const JSON_HASH_BYTES: usize = 2 * size_of::<Hash>() + 3;
const MESSAGE_PACK_HASH_BYTES: usize = size_of::<Hash>() + 2;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct ManifestQuery {
    /// Comma-separated expert indexes. Absent for all experts; empty for none.
    experts: Option<String>,
    /// In place of `experts`: hexadecimal digits, in which bit `b` of digit `d` selects expert `4 d + b`.
    expert_bitmap: Option<String>,
    /// `VERSION.HASH`: the caller has that version's stripe hashes for the gate, the selected experts and the frozen
    /// tensors, and `HASH` is the BLAKE3 hash of their concatenation. The response may then omit the unchanged groups.
    since: Option<String>,
    /// Encodes the response as MessagePack, with each hash as 32 bytes.
    #[serde(default)]
    message_pack: bool,
}

impl ManifestQuery {
    /// Returns the selected groups in stripe order.
    fn parse_groups(&self, layout: &ModelLayout) -> Result<Vec<Group>, ApiError> {
        let experts = match (&self.experts, &self.expert_bitmap) {
            (Some(list), _) => parse_expert_list(list)?,
            (None, Some(bitmap)) => parse_expert_bitmap(bitmap)?,
            (None, None) => layout.iterate_experts().collect(),
        };
        if let Some(expert) = experts.range(ExpertIndex(layout.get_expert_count())..).next() {
            let last_expert = layout.get_expert_count() - 1;
            return Err(ApiError::invalid_input(format!("unknown expert {expert}: expected 0 to {last_expert}")));
        }
        Ok([Group::Gate].into_iter().chain(experts.into_iter().map(Group::Expert)).chain([Group::Frozen]).collect())
    }
}

/// What a manifest needs from the ledger. Copying it takes no time in the model's size.
struct ManifestSource {
    version: Version,
    hashes: Arc<[Hash]>,
    /// The hashes of the version that the caller holds, with the checksum that it states.
    held: Option<(Arc<[Hash]>, Hash)>,
    round: RoundInfo,
}

impl ManifestSource {
    fn build_manifest(self, layout: &ModelLayout, groups: &[Group]) -> VersionManifest {
        let ranges = Vec::from_iter(groups.iter().map(|group| layout.get_group_range(*group)));
        let held = self.held.filter(|(hashes, checksum)| {
            let selected_hashes = Vec::from_iter(ranges.iter().map(|range| &hashes[range.clone()])).concat();
            compute_version_hash(&selected_hashes) == *checksum
        });
        let (gate, frozen, experts) = Default::default();
        let (version, is_difference, round) = (self.version, held.is_some(), self.round);
        let mut manifest = VersionManifest { version, is_difference, gate, frozen, experts, round };
        for (group, range) in groups.iter().zip(ranges) {
            let hashes = &self.hashes[range.clone()];
            if held.as_ref().is_none_or(|(held_hashes, _)| held_hashes[range] != *hashes) {
                *manifest.get_hashes_mut(*group) = hashes.to_vec();
            }
        }
        manifest
    }
}

/// Get the stripe hashes of a version, linearizably
#[utoipa::path(
    get, path = "/v1/versions/{version}", tag = "any role",
    params(("version" = String, Path, description = "A version number or `latest`"), ManifestQuery, WaitQuery),
    responses((status = 200, body = VersionManifest))
)]
pub(super) async fn get_version(
    caller: Caller<AnyRole>,
    State(context): State<NodeContext>,
    Path(version): Path<String>,
    Query(query): Query<ManifestQuery>,
    Query(wait_query): Query<WaitQuery>,
) -> HttpResult<Response> {
    caller.check_rate(&context.admission.metadata_requests)?;
    let requested = (version != "latest").then(|| version.parse()).transpose();
    let requested = requested.map_err(|_| {
        ApiError::invalid_input(format!("version is {}, expected a number or \"latest\"", quote_excerpt(&version)))
    })?;
    let layout = context.ledger.read(|ledger| get_layout_of(ledger).cloned())?;
    let (groups, is_message_pack) = (query.parse_groups(&layout)?, query.message_pack);
    let held: Option<HeldHashes> = query.since.as_deref().map(str::parse).transpose()?;
    let stripe_count: usize = groups.iter().map(|group| layout.get_group_range(*group).len()).sum();
    let max_bytes = stripe_count * if is_message_pack { MESSAGE_PACK_HASH_BYTES } else { JSON_HASH_BYTES };
    wait_query.wait_for_version(&context, &caller, requested).await?;
    let read_source = |ledger: &Ledger| {
        let round = build_round_info(&context, ledger, &caller)?;
        super::packages::check_site_release(ledger, &caller)?;
        let version = requested.unwrap_or(round.version);
        let held = held.and_then(|held| Some((ledger.get_version(held.version)?.clone(), held.checksum)));
        Ok::<_, ApiError>(ManifestSource {
            version,
            hashes: ledger.get_retained_version(version)?.clone(),
            held,
            round,
        })
    };
    // Its size is proportional to the model, and a client may leave any number of responses unread.
    let encode = async || {
        let source = context.ledger.read(read_source)?;
        if caller.is_site() {
            context.recent_syncs.record_request(&caller.name, Some(source.version));
            context.site_contacts.table.lock().record_request(&caller.name);
        }
        let encoded = run_sized_compute(max_bytes, move || {
            let manifest = source.build_manifest(&layout, &groups);
            if is_message_pack { encode_message(&manifest).into_boxed_slice().into() } else { encode_json(&manifest) }
        });
        Ok(context.shard.replica.cache.reserve_for(encoded.await))
    };
    let mut response = create_json_response(load_response(&context, &caller.name, max_bytes, encode).await?);
    if is_message_pack {
        response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/vnd.msgpack"));
    }
    Ok(response)
}
