//! The agent's side of [`moefed_client::broker`]: a program's only way to the cluster and to the patients' budgets.
//!
//! A request passes [`routes`], then [`releases`] if it carries anything of the site's, and is sent by [`upstream`] with
//! the token. [`tracker`] learns from the answers where the program is in its round. In a synthetic run, the budgets are
//! temporary and [`synthetic`] answers every request that is not a read.

mod budget;
mod releases;
mod routes;
mod synthetic;
mod tracker;
mod upstream;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use http::{Response, Uri};
use moefed_client::broker::{
    AgentReceipts, Opening, RequestEvent, RequestHead, list_headers, read_frame, read_message, write_frame,
    write_message,
};
use moefed_client::{ClientError, decode_body};
use moefed_package::Approvals;
use moefed_platform::process::run_blocking;
use moefed_platform::{OsFileSystem, TransferProgress, TransportError};
use moefed_protocol::api::SubmissionState;
use moefed_protocol::config::SiteConfig;
use moefed_protocol::package::parse_study_identity;
use moefed_protocol::privacy::PrivacyMode;
use moefed_protocol::study::{DEFAULT_STUDY_NAME, format_study_id, parse_study_path};
use moefed_protocol::{ApiError, ErrorCode, Hash, Receipt};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::io::AsyncReadExt;
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, interval_at};

use self::budget::ProgramBudget;
use self::routes::{Route, find_route};
use self::tracker::RoundTracker;
pub(crate) use self::tracker::{Activity, RoundClock};
use self::upstream::Upstream;
use crate::program::ProgramEnd;
use crate::study::{ApprovedPackage, Study};

/// Above a client's transfer windows. Further connections wait.
const MAX_CONNECTION_COUNT: usize = 512;
/// Above the largest chunk, the largest manifest and the identifiers of a million patients.
const MAX_BODY_BYTES: usize = 64 << 20;
/// The shortest interval at which a client checks a request's progress.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(25);

pub(crate) struct Broker {
    config: Arc<SiteConfig>,
    approvals: Approvals,
    study_identity: String,
    /// The `cluster_id` of a manifest, which no other study accepts.
    study_id: String,
    package_hash: Hash,
    is_synthetic: bool,
    budget: ProgramBudget,
    upstream: Upstream,
    tracker: RoundTracker,
    receipts: Arc<Mutex<AgentReceipts>>,
}

/// A request whose route is allowed.
struct ProgramRequest {
    head: RequestHead,
    uri: Uri,
    route: Route,
    body: Bytes,
}

fn create_json_response(status: u16, body: &impl Serialize) -> Response<Bytes> {
    let body = serde_json::to_vec(body).expect("wire types serialize to JSON");
    Response::builder().status(status).body(body.into()).expect("the status is valid")
}

fn create_refusal(cause: impl std::fmt::Display) -> ApiError {
    ApiError::new(ErrorCode::Forbidden, format!("the site's agent refuses the request: {cause}"))
}

impl Broker {
    /// With `synthetic_directory`, nothing but reads reaches the cluster, and the budgets are in that directory.
    pub fn new(
        study: &Study,
        approved: &ApprovedPackage,
        synthetic_directory: Option<&Path>,
        activity: watch::Sender<Activity>,
    ) -> Result<Self> {
        let (package_hash, is_synthetic) = (approved.package.get_hash(), synthetic_directory.is_some());
        let (_, root_id) = parse_study_identity(&approved.study_identity).context("the study's identity is invalid")?;
        let is_differential = !is_synthetic && study.config.privacy.get_mode() == PrivacyMode::Differential;
        Ok(Self {
            config: study.config.clone(),
            approvals: study.approvals.clone(),
            study_identity: approved.study_identity.clone(),
            study_id: format_study_id(&study.config.cluster_id, study.config.study.as_deref(), root_id),
            package_hash,
            is_synthetic,
            budget: ProgramBudget::new(study, approved.max_epsilon, synthetic_directory),
            upstream: Upstream::new(study, root_id)?,
            tracker: RoundTracker::new(root_id, package_hash, is_synthetic, is_differential, activity),
            receipts: Arc::new(Mutex::new(AgentReceipts::new(&study.config, Arc::new(OsFileSystem)))),
        })
    }

    /// Returns once the program should be stopped. Dropping the future cancels all of its requests.
    pub async fn serve(self, listener: UnixListener) -> Result<ProgramEnd> {
        let (broker, mut connections) = (Arc::new(self), JoinSet::new());
        loop {
            tokio::select! {
                accepted = listener.accept(), if connections.len() < MAX_CONNECTION_COUNT => {
                    connections.spawn(broker.clone().serve_connection(accepted?.0));
                }
                // A program that has closed a connection needs no answer.
                Some(_) = connections.join_next() => {}
                end = broker.tracker.wait_for_end() => return Ok(end),
            }
        }
    }

    async fn serve_connection(self: Arc<Self>, mut stream: UnixStream) -> io::Result<()> {
        match read_message(&mut stream, MAX_BODY_BYTES).await? {
            Opening::Request(head) => self.serve_request(stream, head).await,
            Opening::BudgetSession => self.serve_budget_session(stream).await,
            Opening::BudgetCall(request) => self.serve_budget_call(stream, request).await,
        }
    }

    async fn serve_request(&self, mut stream: UnixStream, head: RequestHead) -> io::Result<()> {
        let body = read_frame(&mut stream, MAX_BODY_BYTES).await?.into();
        let ((mut reader, mut writer), progress) = (stream.split(), TransferProgress::default());
        let mut answer = std::pin::pin!(self.answer_request(head, body, progress.clone()));
        let mut timer = interval_at(Instant::now() + PROGRESS_INTERVAL, PROGRESS_INTERVAL);
        let mut reported_counts = (0, 0);
        let result = loop {
            tokio::select! {
                result = &mut answer => break result,
                stall = reader.read_u8() => stall.map(|_| progress.report_stall())?,
                _ = timer.tick() => {
                    let counts @ (sent_bytes, received_bytes) =
                        (progress.sent_bytes.load(Ordering::Relaxed), progress.received_bytes.load(Ordering::Relaxed));
                    if std::mem::replace(&mut reported_counts, counts) != counts {
                        // The read reports a closed connection, after any stall report that precedes the close.
                        _ = write_message(&mut writer, &RequestEvent::Progress { sent_bytes, received_bytes }).await;
                    }
                }
            }
        };
        let response = match result {
            Ok(response) => response,
            Err(error) => return write_message(&mut writer, &RequestEvent::Failure(error)).await,
        };
        let (status, headers) = (response.status().as_u16(), list_headers(response.headers()));
        write_message(&mut writer, &RequestEvent::Response { status, headers }).await?;
        write_frame(&mut writer, response.body()).await
    }

    fn parse_request(&self, head: RequestHead, body: Bytes) -> Result<ProgramRequest, ApiError> {
        let uri: Uri = head.uri.parse().map_err(create_refusal)?;
        let (study, path) = parse_study_path(uri.path()).unwrap_or((DEFAULT_STUDY_NAME, uri.path().into()));
        let route = find_route(&head.method, &path).filter(|_| study == self.config.get_study());
        let route = route.ok_or_else(|| create_refusal("its method and path are not those of this study's rounds"))?;
        Ok(ProgramRequest { head, uri, route, body })
    }

    async fn answer_request(
        &self,
        head: RequestHead,
        body: Bytes,
        progress: TransferProgress,
    ) -> Result<Response<Bytes>, TransportError> {
        if self.tracker.has_seen_other_study() {
            return std::future::pending().await;
        }
        let admit = async {
            let mut request = self.parse_request(head, body)?;
            self.admit_request(&mut request).await.map(|release| (request, release))
        };
        let (request, release) = match admit.await {
            Ok(admitted) => admitted,
            Err(error) => {
                let error = match error {
                    ClientError::Api(error) => error,
                    ClientError::Unavailable { .. } => ApiError::unavailable(error.to_string()),
                    error => create_refusal(error),
                };
                return Ok(create_json_response(error.code.get_http_status(), &error));
            }
        };
        self.tracker.observe_request(&request, &release);
        let response = match self.is_synthetic.then(|| synthetic::answer_write(request.route, &release)).flatten() {
            Some(response) => response,
            None => self.upstream.send_request(&request, progress).await?,
        };
        if matches!(request.route, Route::Begin | Route::SubmissionState(_))
            && let Ok(SubmissionState::Decided { receipt, .. }) = decode_body(response.body())
        {
            self.record_receipt(receipt).await;
        }
        match self.tracker.observe_response(request.route, &response) {
            Ok(true) => Ok(response),
            Ok(false) => std::future::pending().await,
            Err(cause) => {
                Err(TransportError::Interrupted(format!("the site's agent cannot read the response: {cause}")))
            }
        }
    }

    async fn record_receipt(&self, receipt: Receipt) {
        let (id, receipts) = (receipt.submission_id, self.receipts.clone());
        if let Some(ancestry) = self.tracker.get_ancestry().filter(|_| !self.is_synthetic)
            && let Err(error) = run_blocking(move || receipts.lock().append_receipt(receipt, &ancestry)).await
        {
            tracing::warn!(%error, "cannot save a receipt");
        }
        self.tracker.observe_decision(id);
    }
}
