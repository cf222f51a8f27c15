//! The router for sites, operators and auditors, and its OpenAPI description.
//!
//! Every handler's first parameter is a [`authentication::Caller`], whose type states the roles that it admits.

mod accounting;
mod administration;
mod authentication;
mod backup;
pub(crate) mod bootstrap_token;
mod early_chunks;
mod enrolment;
mod error;
mod evaluations;
mod extractors;
mod fit;
mod holds;
mod link_test;
mod lost_receipts;
mod model;
mod monitoring;
mod omitted_settings;
mod packages;
mod privacy;
mod records;
mod restore;
pub(crate) mod restored_version;
mod round_views;
mod studies;
mod submissions;
mod version_manifest;

use axum::Router;
use axum::extract::{MatchedPath, Request, State};
use axum::handler::Handler;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use moefed_protocol::api::{LOG_INDEX_HEADER, PLACEMENT_EPOCH_HEADER};
use moefed_protocol::schedule::LOW_MEMORY_HEADER;
use moefed_protocol::{ApiError, ErrorCode};
use tokio::time::Instant;
use utoipa::OpenApi;
use utoipa::openapi::schema::{AdditionalProperties, AllOf, ArrayItems, ObjectBuilder, OneOf, Schema, Type};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, RefOr, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub(crate) use self::error::HttpError;
use crate::node::NodeContext;
use crate::studies::StudyRouters;

#[derive(OpenApi)]
#[openapi(
    info(title = "moefed", description = "Federated aggregation for mixture-of-experts models. See docs/api.md."),
    components(schemas(ApiError, moefed_protocol::api::Precision, moefed_protocol::api::WeightsFormat)),
    security(("token" = []))
)]
struct ApiDescription;

fn collect_routes() -> OpenApiRouter<NodeContext> {
    OpenApiRouter::with_openapi(ApiDescription::openapi())
        .routes(routes!(model::get_cluster, administration::create_cluster))
        .routes(routes!(studies::list_studies, studies::create_study))
        .routes(routes!(model::get_liveness))
        .routes(routes!(link_test::test_link))
        .routes(routes!(model::get_layout))
        .routes(routes!(model::get_round))
        .routes(routes!(version_manifest::get_version))
        .routes(routes!(holds::hold_version))
        .routes(routes!(model::download_weights, administration::import_weights))
        .routes(routes!(submissions::begin_submission))
        .routes(routes!(submissions::get_submission))
        .routes(routes!(submissions::upload_chunk, records::download_chunk))
        .routes(routes!(early_chunks::upload_early_chunk))
        .routes(routes!(submissions::commit_submission))
        .routes(routes!(privacy::witness_charges))
        .routes(routes!(packages::get_offer))
        .routes(routes!(packages::download_block, packages::upload_block))
        .routes(routes!(packages::report_state))
        .routes(routes!(packages::list_sites))
        .routes(routes!(packages::get_site_log))
        .routes(routes!(fit::report_fit))
        .routes(routes!(evaluations::report_metrics, evaluations::list_evaluations))
        .routes(routes!(administration::open_cluster))
        .routes(routes!(administration::execute_action, records::list_actions))
        .routes(routes!(administration::resume_consensus))
        .routes(routes!(backup::get_backup))
        .routes(routes!(backup::download_records, backup::import_records))
        .routes(routes!(backup::list_lost_records, backup::repair_record))
        .routes(routes!(backup::download_record, backup::import_record))
        .routes(routes!(restore::restore_cluster))
        .routes(routes!(enrolment::enrol_site))
        .routes(routes!(records::list_accounts))
        .routes(routes!(records::list_revoked_tokens))
        .routes(routes!(records::list_receipts))
        .routes(routes!(records::list_own_receipts))
        .routes(routes!(records::get_round_record))
        .routes(routes!(records::get_round_activity))
        .routes(routes!(round_views::get_round_summary))
        .routes(routes!(round_views::list_expert_shares))
        .routes(routes!(records::get_manifest))
        .routes(routes!(monitoring::get_status))
        .routes(routes!(monitoring::get_metrics))
        .routes(routes!(monitoring::check_health))
        .routes(routes!(monitoring::check_readiness))
        .routes(routes!(monitoring::check_caught_up))
        .routes(routes!(monitoring::get_openapi))
}

/// Returns the description of every endpoint, as `GET /v1/openapi.json` serves it.
pub fn build_openapi() -> utoipa::openapi::OpenApi {
    let mut description = collect_routes().into_openapi();
    let token_scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    let components = description.components.get_or_insert_default();
    components.add_security_scheme("token", token_scheme);
    components.schemas.values_mut().for_each(correct_integer_keys);
    let error_content = Content::new(Some(Ref::from_schema_name("ApiError")));
    let error_response =
        ResponseBuilder::new().description("An error").content("application/json", error_content).build();
    for path in description.paths.paths.values_mut() {
        for operation in [&mut path.get, &mut path.put, &mut path.post].into_iter().flatten() {
            operation.responses.responses.insert("default".to_owned(), RefOr::T(error_response.clone()));
        }
    }
    description
}

/// utoipa gives the keys of a map their Rust type, but a JSON key is always a string.
fn correct_integer_keys(schema: &mut RefOr<Schema>) {
    match schema {
        RefOr::T(Schema::Object(object)) => {
            if let Some(Schema::Object(key)) = object.property_names.as_deref_mut()
                && key.schema_type == Type::Integer.into()
            {
                let builder = ObjectBuilder::new().schema_type(Type::String).pattern(Some("^[0-9]+$"));
                *key = builder.description(key.description.take()).build();
            }
            if let Some(AdditionalProperties::RefOr(value)) = object.additional_properties.as_deref_mut() {
                correct_integer_keys(value);
            }
            object.properties.values_mut().for_each(correct_integer_keys);
        }
        RefOr::T(Schema::Array(array)) => {
            if let ArrayItems::RefOrSchema(item) = &mut array.items {
                correct_integer_keys(item);
            }
        }
        RefOr::T(Schema::OneOf(OneOf { items, .. }) | Schema::AllOf(AllOf { items, .. })) => {
            items.iter_mut().for_each(correct_integer_keys);
        }
        _ => {}
    }
}

pub(crate) fn build_router(context: NodeContext, routers: StudyRouters) -> Router {
    let default_router = build_study_router(context.clone());
    let dispatcher = studies::Dispatcher { context, default_router: default_router.clone(), routers };
    default_router.fallback_service(studies::dispatch_request.with_state(dispatcher))
}

/// Returns the router of one study, whose paths lack the study's prefix.
pub(crate) fn build_study_router(context: NodeContext) -> Router {
    Router::from(collect_routes())
        .merge(crate::dashboard::build_router())
        .fallback(refuse_unknown_endpoint)
        .method_not_allowed_fallback(refuse_unknown_endpoint)
        .layer(from_fn_with_state(context.clone(), accounting::account_request))
        .layer(from_fn_with_state(context.clone(), crate::shutdown::refuse_during_shutdown))
        .layer(from_fn_with_state(context.clone(), finish_response))
        .with_state(context)
}

async fn refuse_unknown_endpoint(request: Request) -> HttpError {
    let message = format!("no endpoint {:.16} {:.200}", request.method().as_str(), request.uri().path());
    ApiError::new(ErrorCode::NotFound, message).into()
}

/// Adds this node's log index and placement epoch, the slow and the down nodes and any congestion to every response, and counts it.
async fn finish_response(State(context): State<NodeContext>, request: Request, next: Next) -> Response {
    let (started_at, route) = (Instant::now(), request.extensions().get::<MatchedPath>().cloned());
    let mut response = next.run(request).await;
    response.headers_mut().insert(LOG_INDEX_HEADER, context.ledger.get_applied_index().into());
    let placement_epoch = context.ledger.read(|ledger| ledger.get_placement().epoch);
    response.headers_mut().insert(PLACEMENT_EPOCH_HEADER, placement_epoch.into());
    context.view.insert_headers(response.headers_mut());
    context.load.insert_headers(response.headers_mut());
    if !context.admission.uploads.is_half_free() {
        response.headers_mut().insert(LOW_MEMORY_HEADER, 1.into());
    }
    let route = route.as_ref().map_or("unknown", MatchedPath::as_str);
    context.metrics.record_response(route, response.status().as_u16(), started_at.elapsed());
    if let Some(error) = response.extensions().get::<ApiError>() {
        tracing::debug!(route, code = ?error.code, %error, "request refused");
    }
    response
}
