//! Lists and creates studies, and passes each request under `/v1/studies/{name}/` to that study's router.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{FromRequestParts, Request, State};
use axum::response::Response;
use axum::{Json, Router};
use http::Uri;
use http::request::Parts;
use moefed_ledger::{Ledger, Operation, create_study_error};
use moefed_platform::process::{generate_random_u64, get_unix_millis};
use moefed_protocol::backup::choose_first_version;
use moefed_protocol::limits::MAX_GENESIS_BYTES;
use moefed_protocol::private_settings::flatten_private_settings;
use moefed_protocol::study::{DEFAULT_STUDY_NAME, NewStudy, STUDY_ID_HEADER, StudyInfo, StudySource, parse_study_path};
use moefed_protocol::{ApiError, Hash, TimelineId, Version};
use tokio::time::timeout;
use tower_service::Service;

use super::authentication::{AnyAccount, AnyRole, Caller, ClusterOperator, parse_bearer_token};
use super::error::HttpResult;
use super::extractors::{read_json, reserve_ledger_wait};
use crate::node::NodeContext;
use crate::studies::StudyRouters;

/// How long a request waits for the components of a study whose creation this node has applied.
const START_TIMEOUT: Duration = Duration::from_secs(2);

/// List the studies that the caller can use
///
/// `/v1/studies/{name}/PATH` is `/v1/PATH` of that study. A path without this prefix means the study `default`.
#[utoipa::path(get, path = "/v1/studies", tag = "any role", responses((status = 200, body = Vec<StudyInfo>)))]
pub(super) async fn list_studies(
    caller: Caller<AnyAccount<AnyRole>>,
    State(context): State<NodeContext>,
) -> HttpResult<Json<Vec<StudyInfo>>> {
    caller.check_rate(&context.admission.metadata_requests)?;
    context.ledger.wait_for_barrier().await?;
    let list_studies = |cluster: &Ledger| cluster.get_account(&caller.name).map(|it| cluster.list_studies(it));
    Ok(Json(context.ledger.read_cluster(list_studies)?))
}

/// Create a study from a model or a backup
///
/// Import its records and weights afterwards, and open it, all under its prefix. Repeating the request has no effect.
#[utoipa::path(
    post, path = "/v1/studies", tag = "operator", request_body = NewStudy, responses((status = 200, body = StudyInfo))
)]
pub(super) async fn create_study(
    caller: Caller<ClusterOperator>,
    State(context): State<NodeContext>,
    body: Body,
) -> HttpResult<Json<StudyInfo>> {
    let (mut study, _reservation) = read_json::<NewStudy>(&context, &caller.name, body, MAX_GENESIS_BYTES).await?;
    match &mut study.source {
        StudySource::Model { settings, .. } => {
            settings.training_config = settings.training_config.take().map(flatten_private_settings).transpose()?;
        }
        StudySource::Backup { restore } => {
            context.ledger.wait_for_barrier().await?;
            let restored_version = context.ledger.read_cluster(Ledger::get_last_restored_version).unwrap_or_default();
            let known_version = restore.known_version.max(restore.backup.version).max(restored_version);
            if restore.version == Version(0) {
                restore.version = choose_first_version(known_version, get_unix_millis());
            }
        }
    }
    let (name, timeline) = (study.name.clone(), TimelineId::from_random_bits(generate_random_u64()));
    let operation = Operation::CreateStudy { operator: caller.name.to_string(), study: Arc::new(study), timeline };
    caller.credential.propose_operation(&context, operation).await?;
    context.ledger.wait_for_barrier().await?;
    let study = context.ledger.read_cluster(|cluster| cluster.find_study(&name).map(|(_, it)| it.describe_study()));
    tracing::info!(study = name, operator = &*caller.name, "study created");
    Ok(Json(study.ok_or_else(|| ApiError::unavailable(format!("study {name} has been deleted meanwhile")))?))
}

#[derive(Clone)]
pub(super) struct Dispatcher {
    /// That of the default study.
    pub context: NodeContext,
    pub default_router: Router,
    pub routers: StudyRouters,
}

impl Dispatcher {
    /// Only a member's request reaches a named study's router, so no answer tells another caller that the study exists. A
    /// refusal needs a current ledger.
    async fn find_router(&self, name: &str, parts: &mut Parts) -> HttpResult<Router> {
        if name == DEFAULT_STUDY_NAME {
            return Ok(self.default_router.clone());
        }
        let (ledger, token_hash) = (&self.context.ledger, Hash::compute(parse_bearer_token(parts)?.as_bytes()));
        let expected_id = parts.headers.get(STUDY_ID_HEADER).cloned();
        let find_index = |cluster: &Ledger| {
            let account = cluster.authenticate_token(&token_hash)?;
            let study = cluster.find_study(name).filter(|(_, study)| study.is_member(account));
            let (index, study) = study.ok_or_else(|| create_study_error(account, name))?;
            if expected_id.as_ref().is_some_and(|id| *id != study.get_ancestry().get_root().id.to_string()) {
                let remedy = "open the site again, with the new study's model";
                return Err(ApiError::invalid_input(format!("study {name} was deleted and created again: {remedy}")));
            }
            Ok(index)
        };
        let index = match ledger.read(find_index) {
            Ok(index) => index,
            Err(_) => {
                let caller = Caller::<AnyAccount<AnyRole>>::from_request_parts(parts, &self.context).await?;
                let _reservation = reserve_ledger_wait(&self.context, &caller.name, parts)?;
                ledger.read_or_catch_up(find_index).await?
            }
        };
        let mut routers = self.routers.subscribe();
        let router = timeout(START_TIMEOUT, routers.wait_for(|routers| routers.contains_key(&index))).await;
        let router = router.ok().and_then(Result::ok).map(|routers| routers[&index].clone());
        Ok(router.ok_or_else(|| ApiError::unavailable("this node has not started the study yet"))?)
    }
}

/// Handles every request that has no route in the default study.
pub(super) async fn dispatch_request(State(dispatcher): State<Dispatcher>, request: Request) -> HttpResult<Response> {
    let (mut parts, body) = request.into_parts();
    let uri = parts.uri.clone();
    let mut router = match parse_study_path(uri.path()) {
        Some((name, path)) => {
            let path = uri.query().map(|query| format!("{path}?{query}")).unwrap_or(path);
            parts.uri = Uri::try_from(path).map_err(|error| ApiError::invalid_input(error.to_string()))?;
            dispatcher.find_router(name, &mut parts).await?
        }
        None => dispatcher.default_router,
    };
    let Ok(response) = router.call(Request::from_parts(parts, body)).await;
    Ok(response)
}
