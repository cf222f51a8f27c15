//! Identifies the caller by its bearer token and checks its role, before any body is read.
//!
//! A token is refused only on a current ledger, so a node that lags never rejects a valid one. A revocation takes
//! effect on a node when it applies the entry, and a node that receives no entries soon stops serving. A request
//! can outlast its token, so [`Credential`] checks that again for every write, and before a read's response.

use std::marker::PhantomData;
use std::sync::{Arc, OnceLock};

use axum::extract::FromRequestParts;
use http::header::AUTHORIZATION;
use http::request::Parts;
use moefed_https_server::ConnectionHandle;
use moefed_ledger::{Ledger, Operation, Outcome};
use moefed_protocol::admin::{Account, Role};
use moefed_protocol::api::{FEATURE_LEVEL_HEADER, LOG_INDEX_HEADER, RESTORED_VERSION_HEADER};
use moefed_protocol::schedule::FAILOVER_COUNT_HEADER;
use moefed_protocol::{ApiError, ErrorCode, FeatureLevel, Hash};

use super::error::HttpError;
use super::extractors::reserve_ledger_wait;
use crate::admission::RateLimiter;
use crate::divergence::{check_latest_version, is_version_check_due};
use crate::fencing::{check_client_restore, check_configured_nodes};
use crate::node::NodeContext;

/// Not a valid account name, so the ledger accepts no action under it.
const BOOTSTRAP_NAME: &str = "(bootstrap)";
/// The account whose share of memory all requests with tokens that this node does not know have together.
pub(super) const UNIDENTIFIED_NAME: &str = "(unidentified)";

/// The roles that an endpoint admits.
pub(crate) trait Access: Send {
    const ROLES: &'static [Role];
    /// If false, the endpoint answers from whatever ledger the node has, and admits the bootstrap token if it has none.
    const REQUIRES_CURRENT_LEDGER: bool = true;
    /// If false, the endpoint keeps answering on a node that has since lost the quorum.
    const REQUIRES_RECENT_QUORUM: bool = Self::REQUIRES_CURRENT_LEDGER;
    /// If false, the default study also admits the accounts that are not its members.
    const REQUIRES_MEMBERSHIP: bool = true;
}

macro_rules! define_access {
    ($($name:ident: $($role:ident),+;)+) => {$(
        pub(crate) struct $name;

        impl Access for $name {
            const ROLES: &'static [Role] = &[$(Role::$role),+];
        }
    )+};
}

define_access! {
    AnyRole: Site, Operator, StudyOperator, Auditor;
    Site: Site;
    Operator: Operator, StudyOperator;
    ClusterOperator: Operator;
    Auditor: Auditor;
    OperatorOrAuditor: Operator, StudyOperator, Auditor;
}

/// For the endpoints that diagnose, create or resume a cluster.
pub(crate) struct WithoutQuorum<A>(PhantomData<A>);

impl<A: Access> Access for WithoutQuorum<A> {
    const ROLES: &'static [Role] = A::ROLES;
    const REQUIRES_CURRENT_LEDGER: bool = false;
}

/// For the endpoints that tell nothing of the default study.
pub(crate) struct AnyAccount<A>(PhantomData<A>);

impl<A: Access> Access for AnyAccount<A> {
    const ROLES: &'static [Role] = A::ROLES;
    const REQUIRES_CURRENT_LEDGER: bool = A::REQUIRES_CURRENT_LEDGER;
    const REQUIRES_MEMBERSHIP: bool = false;
}

/// For a site's own receipt, which is final.
pub(crate) struct ReceiptOwner;

impl Access for ReceiptOwner {
    const ROLES: &'static [Role] = Site::ROLES;
    const REQUIRES_RECENT_QUORUM: bool = false;
}

/// The token with which a request was admitted.
#[derive(Clone, Copy)]
pub(crate) struct Credential {
    token_hash: Hash,
    requires_membership: bool,
}

impl Credential {
    /// `ledger` is that of the request's study.
    fn authenticate_account(self, ledger: &Ledger) -> Result<&Account, ApiError> {
        ledger.check_not_deleted()?;
        let account = ledger.authenticate_token(&self.token_hash)?;
        if self.requires_membership { ledger.check_member(account).map(|()| account) } else { Ok(account) }
    }

    /// Uses the local ledger. Without one, the token is the bootstrap token.
    pub fn check_token(self, context: &NodeContext) -> Result<(), ApiError> {
        context
            .ledger
            .read(|ledger| ledger.get_layout().map_or(Ok(()), |_| self.authenticate_account(ledger).map(drop)))
    }

    /// Proposes `operation`, which takes effect only if the token is still valid.
    pub async fn propose_operation(self, context: &NodeContext, operation: Operation) -> Result<Outcome, ApiError> {
        if context.ledger.read(Ledger::get_feature_level) >= FeatureLevel::V4 {
            return context
                .ledger
                .propose(Operation::CheckToken { token_hash: self.token_hash, operation: operation.into() })
                .await;
        }
        // An entry of an earlier level cannot carry the token.
        context.ledger.wait_for_barrier().await?;
        self.check_token(context)?;
        context.ledger.propose(operation).await
    }
}

/// Request extension in which the handler's [`Caller`] leaves a copy of itself.
pub(super) type CallerSlot = Arc<OnceLock<Caller<AnyRole>>>;

/// An active account with one of the roles of `A`.
pub(crate) struct Caller<A> {
    pub name: Arc<str>,
    /// The response must hold no setting or enum value of a higher level.
    pub feature_level: FeatureLevel,
    /// Whether the client has repeated a request in this round. It is `None` if the client does not say.
    pub has_failed_over: Option<bool>,
    pub credential: Credential,
    role: Role,
    access: PhantomData<fn() -> A>,
}

impl<A: Access> Caller<A> {
    pub fn is_site(&self) -> bool {
        self.role == Role::Site
    }

    /// The listener limits an account's connections and requests in each study separately.
    fn format_owner(&self, context: &NodeContext) -> Arc<str> {
        if context.is_default_study() {
            self.name.clone()
        } else {
            format!("{}/{}", self.name, context.ledger.study).into()
        }
    }

    /// Only sites are limited.
    pub fn check_rate(&self, limiter: &RateLimiter) -> Result<(), ApiError> {
        if self.is_site() { limiter.admit_request(&self.name) } else { Ok(()) }
    }

    fn identify_caller(
        context: &NodeContext,
        ledger: &Ledger,
        token_hash: Hash,
        feature_level: FeatureLevel,
        has_failed_over: Option<bool>,
    ) -> Result<Self, ApiError> {
        let credential =
            Credential { token_hash, requires_membership: A::REQUIRES_MEMBERSHIP || !ledger.is_default_study() };
        if ledger.get_layout().is_none() {
            if !A::REQUIRES_CURRENT_LEDGER && token_hash == context.config.bootstrap_token_hash {
                return Ok(Self {
                    name: BOOTSTRAP_NAME.into(),
                    feature_level,
                    has_failed_over,
                    credential,
                    role: Role::Operator,
                    access: PhantomData,
                });
            }
            return Err(ApiError::unavailable(
                "the cluster has not been created, so it knows no accounts yet; a creation or a restore needs the \
                 token of bootstrap_token_hash in node.toml",
            ));
        }
        let account = credential.authenticate_account(ledger)?;
        Ok(Self {
            name: account.spec.name.as_str().into(),
            feature_level,
            has_failed_over,
            credential,
            role: account.spec.role,
            access: PhantomData,
        })
    }
}

impl<A: Access> FromRequestParts<NodeContext> for Caller<A> {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, context: &NodeContext) -> Result<Self, HttpError> {
        let token_hash = Hash::compute(parse_bearer_token(parts)?.as_bytes());
        check_incarnation(context, parts)?;
        let feature_level = FeatureLevel::negotiate_level(parse_integer_header(parts, FEATURE_LEVEL_HEADER)?);
        let has_failed_over = parts.headers.get(FAILOVER_COUNT_HEADER).map(|count| count != "0");
        let identify_caller =
            |ledger: &Ledger| Self::identify_caller(context, ledger, token_hash, feature_level, has_failed_over);
        let client_index =
            if A::REQUIRES_CURRENT_LEDGER { Some(parse_integer_header(parts, LOG_INDEX_HEADER)?) } else { None };
        let is_outdated = || A::REQUIRES_RECENT_QUORUM && !context.ledger.is_state_recent();
        let is_current = client_index
            .is_none_or(|index| context.ledger.has_applied(index) && !is_version_check_due(context))
            && !is_outdated();
        let connection = parts.extensions.get::<ConnectionHandle>();
        let claim_request =
            |caller: &Self| connection.is_none_or(|connection| connection.set_owner(&caller.format_owner(context)));
        let caller = match context.ledger.read(identify_caller).inspect(|caller| _ = claim_request(caller)) {
            Ok(caller) if is_current => caller,
            local_result => {
                let account = local_result.map_or_else(|_| UNIDENTIFIED_NAME.into(), |caller| caller.name);
                let _reservation = reserve_ledger_wait(context, &account, parts)?;
                if let Some(index) = client_index {
                    context.ledger.wait_for_client_index(index).await?;
                    check_latest_version(context).await?;
                }
                if is_outdated() {
                    context.ledger.wait_for_barrier().await?;
                }
                context.ledger.read_or_catch_up(identify_caller).await.map_err(|mut error| {
                    // Empty nodes have no leader before the creation request, so the wait's error omits the cause.
                    if !A::REQUIRES_CURRENT_LEDGER && context.ledger.read(|ledger| ledger.get_layout().is_none()) {
                        error.message +=
                            "; without a ledger, it accepts only the token of bootstrap_token_hash in node.toml";
                    }
                    error
                })?
            }
        };
        // A node without a ledger passes the first check, and may have received an old one during the wait.
        check_incarnation(context, parts)?;
        if !claim_request(&caller) {
            let message = format!("account {} has too many requests in progress on this node", caller.name);
            return Err(ApiError::new(ErrorCode::Overloaded, message).into());
        }
        context.admission.connection_limit.admit_request(parts, caller.role)?;
        if !A::ROLES.contains(&caller.role) {
            let message =
                format!("account {} has the role {:?}, but this needs one of {:?}", caller.name, caller.role, A::ROLES);
            return Err(ApiError::new(ErrorCode::Forbidden, message).into());
        }
        if let Some(slot) = parts.extensions.get::<CallerSlot>() {
            let Self { credential, role, .. } = caller;
            slot.get_or_init(|| Caller {
                name: caller.name.clone(),
                feature_level,
                has_failed_over,
                credential,
                role,
                access: PhantomData,
            });
        }
        Ok(caller)
    }
}

/// Fails if this node's ledger may be from before a restore.
pub(super) fn check_incarnation(context: &NodeContext, parts: &Parts) -> Result<(), ApiError> {
    check_client_restore(context, parse_integer_header(parts, RESTORED_VERSION_HEADER)?)?;
    // That handler makes the check itself, because an operator must be able to add a configured node.
    if (&parts.method, parts.uri.path()) != (&http::Method::POST, "/v1/actions") {
        check_configured_nodes(context)?;
    }
    Ok(())
}

pub(super) fn parse_bearer_token(parts: &Parts) -> Result<&str, ApiError> {
    let credentials = parts.headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    match credentials {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => Ok(token.trim()),
        _ => Err(ApiError::new(ErrorCode::Unauthenticated, "the request lacks the header Authorization: Bearer TOKEN")),
    }
}

/// Returns zero if the header is absent.
pub(super) fn parse_integer_header<T: Default + std::str::FromStr>(parts: &Parts, name: &str) -> Result<T, ApiError> {
    let Some(value) = parts.headers.get(name) else { return Ok(T::default()) };
    let number = value.to_str().ok().and_then(|text| text.parse().ok());
    number.ok_or_else(|| ApiError::invalid_input(format!("header {name} is not an unsigned integer")))
}
