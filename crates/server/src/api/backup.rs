//! The ledger's side of a backup and of its import. The weights pass through the ordinary download and import.

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use http::StatusCode;
use moefed_ledger::archive::{encode_value, parse_history_key};
use moefed_ledger::{Ledger, Operation};
use moefed_platform::process::get_unix_millis;
use moefed_protocol::backup::Backup;
use moefed_protocol::limits::validate_name;
use moefed_protocol::{ApiError, ErrorCode};

use super::authentication::{Caller, Operator};
use super::error::HttpResult;
use super::extractors::{Binary, Path, read_body};
use crate::node::NodeContext;
use crate::replicated_ledger::convert_consensus_error;

/// Get the ledger as of its latest published version
#[utoipa::path(get, path = "/v1/backup", tag = "operator", responses((status = 200, body = Backup)))]
pub(super) async fn get_backup(_: Caller<Operator>, State(context): State<NodeContext>) -> HttpResult<Json<Backup>> {
    context.ledger.wait_for_barrier().await?;
    Ok(Json(context.ledger.read(|ledger| ledger.create_backup(get_unix_millis()))?))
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
    validate_name("archive record", &key)?;
    context.ledger.wait_for_barrier().await?;
    if let Some(base_version) = parse_history_key(&key) {
        let collect =
            |ledger: &Ledger| (base_version >= ledger.get_min_base()).then(|| ledger.collect_histories(base_version));
        return Ok(match context.ledger.read(collect) {
            Some(histories) => encode_value(&histories),
            None => encode_value(&context.ledger.read_histories(base_version).await?),
        });
    }
    let value = context.ledger.consensus.read_archive(&key).await.map_err(convert_consensus_error)?;
    Ok(value.ok_or_else(|| ApiError::new(ErrorCode::NotFound, format!("the archive has no record {key}")))?)
}

/// Import a record of the backup that is being restored
#[utoipa::path(
    put, path = "/v1/archive/{key}", tag = "operator",
    request_body(content = Binary, content_type = "application/octet-stream"), responses((status = 204))
)]
pub(super) async fn import_record(
    caller: Caller<Operator>,
    State(context): State<NodeContext>,
    Path(key): Path<String>,
    body: Body,
) -> HttpResult<StatusCode> {
    validate_name("archive record", &key)?;
    let (value, _reservation) = read_body(&context, &caller.name, body, moefed_consensus::MAX_COMMAND_BYTES).await?;
    context.ledger.propose(Operation::ImportArchiveRecord { key, value }).await?;
    Ok(StatusCode::NO_CONTENT)
}
