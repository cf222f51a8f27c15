//! The ledger's side of a backup and of its import. The weights pass through the ordinary download and import.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use http::StatusCode;
use moefed_consensus::MAX_COMMAND_BYTES;
use moefed_ledger::archive::{
    MetricRecord, SiteHistories, decode_value, encode_metrics, encode_value, format_evaluation_key,
    parse_evaluation_key, parse_history_key,
};
use moefed_ledger::{Ledger, Operation};
use moefed_platform::process::get_unix_millis;
use moefed_protocol::backup::{Backup, LOST_RECORD, RecordQuery, encode_lost_record};
use moefed_protocol::limits::{MAX_REQUEST_BYTES, validate_name};
use moefed_protocol::{ApiError, ErrorCode, FeatureLevel, Hash};
use moefed_record::{decode_message, encode_message};
use serde::Deserialize;
use utoipa::IntoParams;

use super::authentication::{Caller, Operator};
use super::error::HttpResult;
use super::extractors::{Binary, Path, Query, read_body, read_json};
use crate::node::NodeContext;
use crate::replicated_ledger::convert_consensus_error;

/// A page ends with the record that reaches this size.
const PAGE_BYTES: usize = 4 << 20;
const CONCURRENT_READ_COUNT: usize = 4;

/// Get the ledger as of its latest published version
///
/// A finished study refuses metrics and charges from then on, because the next study starts from this backup.
/// A caller whose feature level would make its backup incomplete gets `conflict`.
#[utoipa::path(get, path = "/v1/backup", tag = "operator", responses((status = 200, body = Backup)))]
pub(super) async fn get_backup(
    caller: Caller<Operator>,
    State(context): State<NodeContext>,
) -> HttpResult<Json<Backup>> {
    context.ledger.wait_for_barrier().await?;
    loop {
        let backup = context.ledger.read(|ledger| {
            check_caller_level(ledger, caller.feature_level)?;
            ledger.is_ready_for_backup().then(|| create_backup(ledger)).transpose()
        })?;
        if let Some(backup) = backup {
            return Ok(Json(backup));
        }
        context.ledger.propose(Operation::SetStudyReadOnly).await?;
    }
}

/// An earlier release silently omits the fields that it does not know from the backup's index. Without the timelines'
/// ids, no receipt would be in the restored model. A generic HTTP client states no level.
fn check_caller_level(ledger: &Ledger, caller_level: FeatureLevel) -> Result<(), ApiError> {
    let has_level_5_fields = ledger.get_ancestry().current.id.is_random()
        || ledger.iterate_studies().count() > 1
        || ledger.get_members().sites.is_some();
    let min_level = if has_level_5_fields { FeatureLevel::V5 } else { FeatureLevel::V4 };
    if !(FeatureLevel::V2..min_level).contains(&caller_level) {
        return Ok(());
    }
    let message = format!(
        "this client has feature level {caller_level}, but a complete backup of this cluster needs level {min_level}: \
         upgrade `moefed` on this machine"
    );
    Err(ApiError::new(ErrorCode::Conflict, message))
}

fn create_backup(ledger: &Ledger) -> Result<Backup, ApiError> {
    let backup = ledger.create_backup(get_unix_millis())?;
    let encode_record = |version| Some((format_evaluation_key(version), ledger.encode_open_metrics(version)?));
    Ok(Backup {
        open_metrics: ledger.iterate_evaluated_versions(backup.version).map_while(encode_record).collect(),
        ..backup
    })
}

/// Download a record that a backup lists
#[utoipa::path(
    get, path = "/v1/archive/{key}", tag = "operator",
    responses((status = 200, body = Binary, content_type = "application/octet-stream"))
)]
pub(super) async fn download_record(
    _: Caller<Operator>,
    State(context): State<NodeContext>,
    Path(key): Path<String>,
) -> HttpResult<Vec<u8>> {
    context.ledger.wait_for_barrier().await?;
    Ok(load_record(&context, &key).await?)
}

async fn load_record(context: &NodeContext, key: &str) -> Result<Vec<u8>, ApiError> {
    // This also refuses the longer keys of manifests, which only auditors may read.
    validate_name("archive record", key)?;
    let base_version = parse_history_key(key);
    let unarchived_histories = context.ledger.read(|ledger| {
        let base_version = base_version.filter(|base_version| *base_version >= ledger.get_min_base());
        ledger.check_open().map(|()| base_version.map(|base_version| ledger.collect_histories(base_version)))
    })?;
    if let Some(histories) = unarchived_histories {
        return Ok(encode_value(&histories));
    }
    let evaluated_version = parse_evaluation_key(key);
    if let Some(value) = context.ledger.read(|ledger| ledger.encode_open_metrics(evaluated_version?)) {
        return Ok(value);
    }
    let value = context.ledger.read_encoded_record(key).await.map_err(convert_consensus_error)?;
    // Histories and metrics are maps by site, and an empty one is not stored.
    let value = value.or_else(|| base_version.or(evaluated_version).map(|_| encode_value(&SiteHistories::new())));
    value.ok_or_else(|| ApiError::new(ErrorCode::NotFound, format!("the archive has no record {key}")))
}

/// Download a page of the records that a backup lists
///
/// The response is a MessagePack array for a nonempty prefix of the queries: each record's bytes, nil if it has the
/// known hash, or the bytes `lost` if no node has it. For a caller from feature level 4 on, the record's original
/// 32-byte hash follows `lost` if it is known.
#[utoipa::path(
    post, path = "/v1/archive", tag = "operator", request_body = Vec<RecordQuery>,
    responses((status = 200, body = Binary, content_type = "application/octet-stream"))
)]
pub(super) async fn download_records(
    caller: Caller<Operator>,
    State(context): State<NodeContext>,
    body: Body,
) -> HttpResult<Vec<u8>> {
    let (queries, _reservation) =
        read_json::<Vec<RecordQuery>>(&context, &caller.name, body, MAX_REQUEST_BYTES).await?;
    context.ledger.wait_for_barrier().await?;
    let mut values = stream::iter(queries)
        .map(|query| answer_query(&context, query, caller.feature_level))
        .buffered(CONCURRENT_READ_COUNT);
    let (mut page, mut page_bytes) = (Vec::new(), 0);
    while page_bytes < PAGE_BYTES
        && let Some(value) = values.try_next().await?
    {
        page_bytes += value.as_ref().map_or(0, Bytes::len);
        page.push(value);
    }
    Ok(encode_message(&page))
}

async fn answer_query(
    context: &NodeContext,
    RecordQuery { key, known_hash }: RecordQuery,
    caller_level: FeatureLevel,
) -> Result<Option<Bytes>, ApiError> {
    let lost_hash = context.ledger.read(|ledger| *ledger.get_lost_records().get(&key)?);
    let archive_hash = context.ledger.get_record_hash(&key);
    if known_hash.is_some() && [lost_hash, archive_hash].contains(&known_hash) {
        return Ok(None);
    }
    let value = match load_record(context, &key).await {
        Err(error) if error.code == ErrorCode::Released => LOST_RECORD.to_vec(),
        result => result?,
    };
    if value == LOST_RECORD
        && caller_level >= FeatureLevel::V4
        && let Some(hash) = lost_hash.or(archive_hash).filter(|hash| *hash != Hash::compute(LOST_RECORD))
    {
        return Ok(Some(encode_lost_record(hash).into()));
    }
    Ok(known_hash.is_none_or(|hash| hash != Hash::compute(&value)).then(|| value.into()))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct ImportQuery {
    /// The caller has verified that the body is this key's final record, so a lost one with an unknown hash accepts it.
    #[serde(default)]
    is_verified: bool,
}

/// Import a record of the backup that is being restored
#[utoipa::path(
    put, path = "/v1/archive/{key}", tag = "operator", params(ImportQuery),
    request_body(content = Binary, content_type = "application/octet-stream"), responses((status = 204))
)]
pub(super) async fn import_record(
    caller: Caller<Operator>,
    State(context): State<NodeContext>,
    Path(key): Path<String>,
    Query(query): Query<ImportQuery>,
    body: Body,
) -> HttpResult<StatusCode> {
    validate_name("archive record", &key)?;
    let (value, _reservation) = read_body(&context, &caller.name, body, MAX_COMMAND_BYTES).await?;
    context.ledger.wait_for_barrier().await?;
    if !query.is_verified && context.ledger.read(|ledger| ledger.lacks_lost_record_hash(&key)) {
        return Ok(StatusCode::NO_CONTENT);
    }
    caller.credential.propose_operation(&context, Operation::ImportArchiveRecord { key, value }).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Import a page of records of the backup that is being restored
///
/// The body is a MessagePack array of pairs of a key and the record's bytes.
#[utoipa::path(
    put, path = "/v1/archive", tag = "operator",
    request_body(content = Binary, content_type = "application/octet-stream"), responses((status = 204))
)]
pub(super) async fn import_records(
    caller: Caller<Operator>,
    State(context): State<NodeContext>,
    body: Body,
) -> HttpResult<StatusCode> {
    let (page, _reservation) = read_body(&context, &caller.name, body, MAX_COMMAND_BYTES).await?;
    let records = decode_message(&page)
        .map_err(|error| ApiError::invalid_input(format!("invalid page of records: {:.200}", error.to_string())))?;
    caller.credential.propose_operation(&context, Operation::ImportArchiveRecords(records)).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// List the keys of the archive records that no reachable node has, or that a restore could not import
#[utoipa::path(get, path = "/v1/lost-records", tag = "operator", responses((status = 200, body = Vec<String>)))]
pub(super) async fn list_lost_records(_: Caller<Operator>, State(context): State<NodeContext>) -> Json<Vec<Arc<str>>> {
    let mut keys = context.ledger.list_lost_keys();
    context.ledger.read(|ledger| keys.extend(ledger.get_lost_records().keys().map(|key| key.as_str().into())));
    Json(keys)
}

/// Supply the bytes of a lost archive record
///
/// Bytes that do not have the hash of a record which the node lacks are ignored.
#[utoipa::path(
    put, path = "/v1/lost-records", tag = "operator",
    request_body(content = Binary, content_type = "application/octet-stream"), responses((status = 204))
)]
pub(super) async fn repair_record(
    caller: Caller<Operator>,
    State(context): State<NodeContext>,
    body: Body,
) -> HttpResult<StatusCode> {
    let (value, _reservation) = read_body(&context, &caller.name, body, MAX_COMMAND_BYTES).await?;
    // A backup from before the metrics were archived may have them in the earlier format.
    if let Ok(record) = decode_value::<MetricRecord>(&value) {
        context
            .ledger
            .consensus
            .repair_archive_record(encode_metrics(&record.into(), FeatureLevel::LATEST).into())
            .await;
    }
    context.ledger.consensus.repair_archive_record(value).await;
    Ok(StatusCode::NO_CONTENT)
}
