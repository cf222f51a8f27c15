//! The study's package, and the state of its sites. A site writes its own state and reads none.

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use bytes::Bytes;
use http::StatusCode;
use moefed_ledger::{Ledger, Operation};
use moefed_protocol::limits::validate_name;
use moefed_protocol::package::{PACKAGE_BLOCK_BYTES, PackageOffer, format_package_block_key, format_study_identity};
use moefed_protocol::site_state::{AgentReport, MAX_LOG_BYTES, SiteList, SiteLog, SiteState};
use moefed_protocol::{ApiError, ErrorCode, FeatureLevel, Hash};

use super::authentication::{AnyRole, Caller, Operator, OperatorOrAuditor, Site};
use super::error::HttpResult;
use super::extractors::{Binary, Path, load_response, read_body, read_json};
use crate::idle_sites::collect_idle_sites;
use crate::node::NodeContext;
use crate::site_states::{SiteStates, fetch_contacts, fetch_site_log};

/// JSON needs at most six bytes for each byte of a log.
const MAX_REPORT_BYTES: usize = 8 * MAX_LOG_BYTES;

/// A site of an earlier release would charge its patients for a step that is then refused, and could not parse the reason.
/// So its sync fails. A generic HTTP client states no level.
pub(super) fn check_site_release(ledger: &Ledger, caller: &Caller<AnyRole>) -> Result<(), ApiError> {
    let is_outdated = caller.is_site() && (FeatureLevel::V2..FeatureLevel::V5).contains(&caller.feature_level);
    let Some(hash) = ledger.get_package_hash().filter(|_| is_outdated && !ledger.is_finished()) else { return Ok(()) };
    let message = format!("the study accepts only package {hash}: upgrade moefed, and run `moefed site agent`");
    Err(ApiError::new(ErrorCode::Conflict, message))
}

fn build_offer(context: &NodeContext) -> Result<PackageOffer, ApiError> {
    let report_interval_ms = context.site_contacts.table.lock().get_report_interval().as_millis() as u64;
    context.ledger.read(|ledger| {
        ledger.check_open()?;
        let (study, packages) = (
            format_study_identity(ledger.get_study_name(), ledger.get_ancestry().get_root().id),
            ledger.get_packages(),
        );
        Ok(PackageOffer { study, current: packages.current.clone(), next: packages.next.clone(), report_interval_ms })
    })
}

/// Get the study's current and next package, linearizably
#[utoipa::path(get, path = "/v1/package", tag = "any role", responses((status = 200, body = PackageOffer)))]
pub(super) async fn get_offer(
    caller: Caller<AnyRole>,
    State(context): State<NodeContext>,
) -> HttpResult<Json<PackageOffer>> {
    caller.check_rate(&context.admission.metadata_requests)?;
    context.ledger.wait_for_barrier().await?;
    Ok(Json(build_offer(&context)?))
}

/// Download a block of a package's archive
#[utoipa::path(
    get, path = "/v1/package/blocks/{hash}", tag = "any role",
    responses((status = 200, body = Binary, content_type = "application/octet-stream"))
)]
pub(super) async fn download_block(
    caller: Caller<AnyRole>,
    State(context): State<NodeContext>,
    Path(hash): Path<Hash>,
) -> HttpResult<Bytes> {
    caller.check_rate(&context.admission.metadata_requests)?;
    let create_error = || ApiError::new(ErrorCode::NotFound, format!("no package has block {hash}"));
    let is_stored = |ledger: &Ledger| ledger.get_packages().block_hashes.contains(&hash);
    context.ledger.read_or_catch_up(|ledger| is_stored(ledger).then_some(()).ok_or_else(create_error)).await?;
    let load_block =
        async || context.ledger.read_archive(&format_package_block_key(hash)).await?.ok_or_else(create_error);
    Ok(load_response(&context, &caller.name, PACKAGE_BLOCK_BYTES, load_block).await?)
}

/// Store a block of a package's archive, before the action `publish_package`
#[utoipa::path(
    put, path = "/v1/package/blocks/{hash}", tag = "operator",
    request_body(content = Binary, content_type = "application/octet-stream"), responses((status = 204))
)]
pub(super) async fn upload_block(
    caller: Caller<Operator>,
    State(context): State<NodeContext>,
    Path(hash): Path<Hash>,
    body: Body,
) -> HttpResult<StatusCode> {
    let (block, _reservation) = read_body(&context, &caller.name, body, PACKAGE_BLOCK_BYTES).await?;
    if Hash::compute(&block) != hash {
        return Err(ApiError::invalid_input(format!("the body does not have the hash {hash}")).into());
    }
    caller.credential.propose_operation(&context, Operation::StorePackageBlock(block)).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Report the state of the site's agent, and get the study's packages
///
/// The report does not enter the ledger. Repeat it every `report_interval_ms`.
#[utoipa::path(
    put, path = "/v1/site-state", tag = "site", request_body = AgentReport,
    responses((status = 200, body = PackageOffer))
)]
pub(super) async fn report_state(
    caller: Caller<Site>,
    State(context): State<NodeContext>,
    body: Body,
) -> HttpResult<Json<PackageOffer>> {
    caller.check_rate(&context.admission.metadata_requests)?;
    let (report, _reservation) = read_json::<AgentReport>(&context, &caller.name, body, MAX_REPORT_BYTES).await?;
    if matches!(report.state, SiteState::NeverConnected | SiteState::Silent) {
        return Err(
            ApiError::invalid_input(format!("a site cannot report the state {}", report.state.get_name())).into()
        );
    }
    if report.log.is_some() && report.state != SiteState::Failed {
        return Err(ApiError::invalid_input("only a report with the state failed may have a log").into());
    }
    context.site_contacts.table.lock().record_report(&caller.name, report);
    Ok(Json(build_offer(&context)?))
}

/// List the study's active sites with their states
#[utoipa::path(get, path = "/v1/sites", tag = "operator or auditor", responses((status = 200, body = SiteList)))]
pub(super) async fn list_sites(
    _: Caller<OperatorOrAuditor>,
    State(context): State<NodeContext>,
) -> HttpResult<Json<SiteList>> {
    let (barrier, idle_sites, ()) =
        tokio::join!(biased; context.ledger.wait_for_barrier(), collect_idle_sites(&context), fetch_contacts(&context));
    barrier?;
    Ok(Json(SiteList { sites: SiteStates::collect(&context, &idle_sites).sites }))
}

/// Get the log of a site's last report
#[utoipa::path(get, path = "/v1/sites/{name}/log", tag = "operator", responses((status = 200, body = SiteLog)))]
pub(super) async fn get_site_log(
    _: Caller<Operator>,
    State(context): State<NodeContext>,
    Path(name): Path<String>,
) -> HttpResult<Json<SiteLog>> {
    validate_name("site", &name)?;
    let (log, ()) = tokio::join!(biased; fetch_site_log(&context, &name), fetch_contacts(&context));
    let sites = SiteStates::collect(&context, &Default::default()).sites;
    let (code, message) = match (sites.iter().find(|site| site.name == name), log) {
        (Some(site), Some(log)) if site.has_log => return Ok(Json(log)),
        (Some(site), None) if site.has_log && site.state == SiteState::Failed => {
            (ErrorCode::Unavailable, format!("no reachable node has the log of site {name} until its next report"))
        }
        (Some(_), _) => {
            let remedy = "After a run on its patients, only the hospital can release one, with `moefed site failure`";
            (ErrorCode::NotFound, format!("the cluster has no log of site {name}. {remedy}"))
        }
        (None, _) => (ErrorCode::NotFound, format!("the study has no active site {name}")),
    };
    Err(ApiError::new(code, message).into())
}
