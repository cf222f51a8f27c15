//! The endpoint at which an invited site registers the hash of its own token.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{FromRequestParts, State};
use http::StatusCode;
use http::request::Parts;
use moefed_ledger::Operation;
use moefed_platform::process::get_unix_millis;
use moefed_protocol::invitation::{EnrolmentRequest, compute_invitation_id};
use moefed_protocol::{ApiError, ErrorCode, Hash};

use super::authentication::{UNIDENTIFIED_NAME, check_incarnation, parse_bearer_token};
use super::error::{HttpError, HttpResult};
use super::extractors::{read_json, reserve_ledger_wait};
use crate::node::NodeContext;

const MAX_ENROLMENT_BYTES: usize = 1 << 10;

/// The holder of an invitation that the current ledger knows.
pub(super) struct Invitee {
    invitation_id: Hash,
    site: Arc<str>,
}

impl FromRequestParts<NodeContext> for Invitee {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, context: &NodeContext) -> Result<Self, HttpError> {
        let invitation_id = compute_invitation_id(parse_bearer_token(parts)?)
            .ok_or_else(|| ApiError::new(ErrorCode::Unauthenticated, "the token is not an invitation's secret"))?;
        let _reservation = reserve_ledger_wait(context, &UNIDENTIFIED_NAME.into(), parts)?;
        context.ledger.wait_for_barrier().await?;
        check_incarnation(context, parts)?;
        let site = context
            .ledger
            .read(|it| it.authenticate_invitation(&invitation_id).map(|it| it.spec.name.as_str().into()))?;
        Ok(Self { invitation_id, site })
    }
}

/// Exchange an invitation for a token
///
/// The bearer token is the invitation's secret. A repetition succeeds; another `token_hash` gets `conflict`.
#[utoipa::path(
    post, path = "/v1/enrolment", tag = "invited site", request_body = EnrolmentRequest, responses((status = 204))
)]
pub(super) async fn enrol_site(
    Invitee { invitation_id, site }: Invitee,
    State(context): State<NodeContext>,
    body: Body,
) -> HttpResult<StatusCode> {
    let (EnrolmentRequest { token_hash }, _reservation) = read_json(&context, &site, body, MAX_ENROLMENT_BYTES).await?;
    // An invitation therefore adds only its use and its first reuse to the log, however often it is presented.
    let check_enrolment =
        || context.ledger.read(|it| it.check_enrolment(&invitation_id, &token_hash, get_unix_millis()));
    if check_enrolment()? {
        context.ledger.propose(Operation::EnrolSite { invitation_id, token_hash }).await?;
        context.ledger.wait_for_barrier().await?;
        check_enrolment().inspect_err(|error| tracing::warn!(%site, %error, "enrolment refused"))?;
        tracing::info!(%site, "site enrolled");
    }
    Ok(StatusCode::NO_CONTENT)
}
