//! Requests to a cluster, with failover between its nodes.
//!
//! [`retry`] drives one request, [`endpoints`] chooses the node for each attempt, [`probe`] finds out whether a silent
//! node is down, [`early_hedge`] whether it is slow, and [`transfers`] runs a set of transfers. Their
//! delays and windows come from the policy in [`crate::transfer`].

mod early_hedge;
mod endpoints;
mod headers;
mod node_refresh;
mod probe;
mod request;
mod retry;
#[cfg(test)]
mod slow_uplink_tests;
mod transfers;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use http::HeaderValue;
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use moefed_platform::{HttpsOptions, HttpsTransport, Lane, Link, TransferProgress, Transport, TransportError};
use moefed_protocol::api::{ClusterInfo, FEATURE_LEVEL_HEADER, LOG_INDEX_HEADER, RESTORED_VERSION_HEADER, RoundInfo};
use moefed_protocol::config::{ConnectionConfig, SiteConfig, Token};
use moefed_protocol::schedule::{FAILOVER_COUNT_HEADER, LATENESS_HEADER};
use moefed_protocol::study::{STUDY_ID_HEADER, format_study_path};
use moefed_protocol::{FeatureLevel, Hash, NodeId, StripeIndex, TimelineId, Version};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::sync::{Notify, Semaphore};
use tokio::time::Instant;

use self::endpoints::{EndpointIndex, Endpoints};
use self::node_refresh::ClusterInfoWriter;
pub use self::request::decode_body;
pub(crate) use self::request::{Request, build_path, parse_json, parse_response};
pub(crate) use crate::transfer::Direction;
use crate::transfer::link_estimate::LinkEstimate;
use crate::{ClientError, ClientOptions, Event, Result};

/// A long poll returns at least this often, which is when a waiting site maintains its spool.
const LONG_POLL_DURATION: Duration = Duration::from_secs(5);
/// The last nodes of an overloaded cluster drain their queues within this time of the others.
const OVERLOAD_LIFETIME: Duration = Duration::from_secs(10);
/// An upload may be this much faster than the measured rate.
const RATE_TOLERANCE: f64 = 1.05;
/// A request without a payload that takes this much longer than two round trips was stalled by the cluster.
const MIN_STALL_DURATION: Duration = Duration::from_millis(250);

/// The latest version that a response has named, and the deadline of the round that starts from it.
#[derive(Clone, Copy)]
struct KnownRound {
    version: Version,
    deadline: Option<Instant>,
}

pub(crate) struct Connection {
    pub options: ClientOptions,
    pub cluster_id: String,
    /// Every request concerns this study.
    pub study: String,
    /// The id of the named study that the site's results belong to, once it is known.
    pub study_id: Mutex<Option<TimelineId>>,
    pub token_hash: Hash,
    pub cluster_info_writer: OnceLock<ClusterInfoWriter>,
    transport: Arc<dyn Transport>,
    authorization: HeaderValue,
    /// The highest ledger index that any response has reported.
    log_index: AtomicU64,
    restored_version: AtomicU64,
    known_round: Mutex<Option<KnownRound>>,
    /// The total duration of the stalled requests since the known version last changed.
    stall_duration: Mutex<Duration>,
    /// The requests that have been repeated since then.
    failover_count: AtomicU64,
    /// A response has named a later placement than the known one.
    placement_change: Notify,
    /// The latest response said that the cluster is delaying requests.
    is_congested: AtomicBool,
    /// When a response last said that most nodes are, so that a repeated transfer would only add to their load.
    overloaded_at: Mutex<Option<Instant>>,
    /// When any transfer last sent or received new bytes.
    transferred_at: Mutex<Option<Instant>>,
    endpoints: Mutex<Endpoints>,
    early_hedge_permits: Arc<Semaphore>,
    uplink: Mutex<LinkEstimate>,
    downlink: Mutex<LinkEstimate>,
}

/// Adds to `stall_duration` when a request ends or is cancelled.
struct StallTimer<'a> {
    connection: &'a Connection,
    due_at: Instant,
}

impl Drop for StallTimer<'_> {
    fn drop(&mut self) {
        let delay = self.due_at.elapsed();
        if delay >= MIN_STALL_DURATION + 2 * self.connection.endpoints.lock().get_round_trip() {
            *self.connection.stall_duration.lock() += delay;
        }
    }
}

/// Returns the HTTPS transport for `config`. It honours `HTTPS_PROXY` and `NO_PROXY`.
pub fn create_transport(config: &ConnectionConfig, link: Option<Arc<Link>>) -> Result<Arc<dyn Transport>> {
    let options =
        HttpsOptions { ca_file: config.ca_file.clone(), use_proxy_environment: true, link, ..Default::default() };
    let transport = HttpsTransport::new(options).map_err(|error| ClientError::InvalidInput(error.to_string()))?;
    for address in &config.addresses {
        transport.check_proxy(address.trim()).map_err(ClientError::InvalidInput)?;
    }
    Ok(Arc::new(transport))
}

impl Connection {
    pub fn open_for_site(
        config: &SiteConfig,
        options: ClientOptions,
        transport: Arc<dyn Transport>,
    ) -> Result<Arc<Self>> {
        Self::new(&config.cluster_id, config.get_study(), &config.connection, &config.token, options, transport)
    }

    pub fn new(
        cluster_id: &str,
        study: &str,
        config: &ConnectionConfig,
        token: &Token,
        options: ClientOptions,
        transport: Arc<dyn Transport>,
    ) -> Result<Arc<Self>> {
        moefed_protocol::limits::validate_name("study", study)
            .map_err(|error| ClientError::InvalidInput(error.message))?;
        let mut authorization = HeaderValue::try_from(format!("Bearer {}", token.0.trim()))
            .map_err(|_| ClientError::InvalidInput("the token contains a control character".into()))?;
        authorization.set_sensitive(true);
        // Each client starts at another address, and at the same one in every run.
        let [low, high, ..] = Hash::compute(token.0.as_bytes()).0;
        let endpoints = Endpoints::new(config, u16::from_le_bytes([low, high]).into(), options.max_direct_nodes)?;
        let mut uplink = LinkEstimate::new(Direction::Upload, Instant::now());
        uplink.limit_initial_rate(options.get_max_uplink_rate());
        Ok(Arc::new(Self {
            options,
            cluster_id: cluster_id.into(),
            study: study.into(),
            study_id: Mutex::default(),
            transport,
            authorization,
            token_hash: token.compute_hash(),
            cluster_info_writer: OnceLock::new(),
            log_index: AtomicU64::new(0),
            restored_version: AtomicU64::new(0),
            known_round: Mutex::default(),
            stall_duration: Mutex::default(),
            failover_count: AtomicU64::new(0),
            placement_change: Notify::new(),
            overloaded_at: Mutex::default(),
            transferred_at: Mutex::default(),
            is_congested: AtomicBool::new(false),
            endpoints: Mutex::new(endpoints),
            early_hedge_permits: Arc::new(Semaphore::new(early_hedge::PERMIT_COUNT)),
            uplink: Mutex::new(uplink),
            downlink: Mutex::new(LinkEstimate::new(Direction::Download, Instant::now())),
        }))
    }

    pub fn emit_event(&self, event: Event<'_>) {
        if let Some(observer) = &self.options.observer {
            observer.observe(&event);
        }
    }

    pub async fn request_json<T: DeserializeOwned>(self: &Arc<Self>, request: Request) -> Result<T> {
        let _timer = StallTimer { connection: self, due_at: Instant::now() + request.server_wait };
        parse_json(&request, &self.send_request(&request).await?)
    }

    /// Fetches the nodes and the placement, and routes later requests by them.
    pub async fn fetch_cluster_info(self: &Arc<Self>) -> Result<ClusterInfo> {
        let info: ClusterInfo = self.request_json(Request::get("/v1/cluster".into())).await?;
        if info.cluster_id != self.cluster_id {
            return Err(ClientError::InvalidInput(format!(
                "the configured addresses belong to cluster {:?}, but cluster_id is {:?}",
                info.cluster_id, self.cluster_id
            )));
        }
        self.set_cluster_info(&info);
        Ok(info)
    }

    pub fn set_cluster_info(&self, info: &ClusterInfo) {
        self.endpoints.lock().set_cluster_info(info);
    }

    /// Returns the replica that gets the stripe's transfers unless its queue is long.
    pub fn get_first_replica(&self, stripe: StripeIndex) -> Option<NodeId> {
        self.endpoints.lock().get_first_replica(stripe)
    }

    /// Builds a GET request for `path` with `query`, which the node holds for a while unless `minimum` is published.
    pub fn build_long_poll(&self, path: &str, query: Option<String>, minimum: Option<Version>) -> Request {
        let duration = LONG_POLL_DURATION.min(self.options.timeout / 2);
        let wait_query = minimum.map(|minimum| format!("min_version={minimum}&wait_ms={}", duration.as_millis()));
        let request = Request::get(build_path(path, [query, wait_query]));
        if minimum.is_some() { request.with_server_wait(duration) } else { request }
    }

    /// Returns the state of the rounds, which is older than `minimum` if the long poll ended first.
    pub async fn poll_round(self: &Arc<Self>, minimum: Option<Version>) -> Result<RoundInfo> {
        let round = self.request_json(self.build_long_poll("/v1/round", None, minimum)).await?;
        self.observe_round(&round);
        Ok(round)
    }

    /// From now on, no node from before `restores` serves this client.
    pub fn observe_restores(&self, restores: &BTreeMap<Version, Version>) {
        self.observe_restored_version(restores.keys().next_back().copied().unwrap_or_default());
    }

    pub fn observe_restored_version(&self, version: Version) {
        self.restored_version.fetch_max(version.0, Ordering::Relaxed);
    }

    pub fn observe_round(&self, round: &RoundInfo) {
        self.observe_restores(&round.restores);
        self.endpoints.lock().set_reported_down(&round.down_nodes);
        let remaining_ms = round.remaining_ms.filter(|_| round.open_round == round.version.get_next());
        let deadline = remaining_ms.map(|remaining_ms| Instant::now() + Duration::from_millis(remaining_ms));
        let previous_round = self.known_round.lock().replace(KnownRound { version: round.version, deadline });
        if previous_round.is_some_and(|previous_round| previous_round.version != round.version) {
            *self.stall_duration.lock() = Duration::ZERO;
            self.failover_count.store(0, Ordering::Relaxed);
        }
        self.emit_event(Event::VersionSeen { version: round.version });
    }

    pub fn get_deadline(&self, base_version: Version) -> Option<Instant> {
        self.known_round.lock().filter(|round| round.version == base_version)?.deadline
    }

    /// Returns by how much an upload of `byte_count` that starts now misses its deadline at the planner's rate,
    /// less the time for which the cluster has stalled this site in the round.
    pub fn estimate_lateness(&self, base_version: Version, byte_count: u64) -> Duration {
        let max_rate = self.options.get_max_uplink_rate();
        let rate = self.get_link_rates().uplink_bytes_per_second.map_or(max_rate, |rate| rate.min(max_rate)).max(1.0);
        let upload_duration = Duration::from_secs_f64(byte_count as f64 / rate / RATE_TOLERANCE);
        let end = Instant::now() + upload_duration + self.endpoints.lock().get_round_trip();
        let lateness = self.get_deadline(base_version).map_or(Duration::ZERO, |deadline| end - deadline);
        lateness.saturating_sub(*self.stall_duration.lock())
    }

    pub fn has_unreachable_endpoint(&self) -> bool {
        let endpoints = self.endpoints.lock();
        endpoints.iterate_current().any(|endpoint| !endpoints.is_up(endpoint))
    }

    fn is_overloaded(&self) -> bool {
        self.overloaded_at.lock().is_some_and(|time| time.elapsed() < OVERLOAD_LIFETIME)
    }

    fn is_congested(&self) -> bool {
        self.is_congested.load(Ordering::Relaxed)
    }

    /// Sends `request` once to one endpoint, and records whether the endpoint answered.
    async fn send_attempt(
        &self,
        endpoint: EndpointIndex,
        request: &Request,
        progress: TransferProgress,
    ) -> Result<http::Response<Bytes>, TransportError> {
        let address = self.endpoints.lock().get_address(endpoint);
        let _transfer = request.stripe.map(|_| self.endpoints.lock().begin_transfer(endpoint));
        let started_at = Instant::now();
        let result = self.send_to_address(&address, request, progress).await;
        let elapsed = started_at.elapsed();
        let cause = result.as_ref().err().map(ToString::to_string).unwrap_or_default();
        let outcome = result.as_ref().map(|response| response.status().as_u16()).map_err(|_| cause.as_str());
        self.emit_event(Event::RequestEnded { request: &request.description, address: &address, elapsed, outcome });
        if request.stripe.is_some() && result.as_ref().is_ok_and(|response| response.status().is_success()) {
            self.endpoints.lock().record_delivery(endpoint);
        }
        match &result {
            Ok(_) => self.endpoints.lock().record_response(endpoint, request.lane, elapsed),
            Err(_) => self.endpoints.lock().mark_unreachable(endpoint),
        }
        result
    }

    pub async fn send_to_address(
        &self,
        address: &str,
        request: &Request,
        progress: TransferProgress,
    ) -> Result<http::Response<Bytes>, TransportError> {
        let sent_index = if request.sends_log_index { self.log_index.load(Ordering::Relaxed) } else { 0 };
        let mut builder = http::Request::builder()
            .method(request.method.clone())
            .uri(format!("https://{address}{}", format_study_path(Some(&self.study), &request.path)))
            .header(AUTHORIZATION, self.authorization.clone())
            .header(LOG_INDEX_HEADER, sent_index)
            .header(FEATURE_LEVEL_HEADER, u32::from(FeatureLevel::LATEST))
            .extension(request.lane)
            .extension(progress);
        if let restored_version @ 1.. = self.restored_version.load(Ordering::Relaxed) {
            builder = builder.header(RESTORED_VERSION_HEADER, restored_version);
        }
        // A read is how the site learns of a later study, and its charges belong to all studies.
        if request.method != http::Method::GET
            && request.path != "/v1/privacy"
            && let Some(study_id) = *self.study_id.lock()
        {
            builder = builder.header(STUDY_ID_HEADER, study_id.to_string());
        }
        if request.path.starts_with("/v1/submissions") {
            builder = builder.header(FAILOVER_COUNT_HEADER, self.failover_count.load(Ordering::Relaxed));
        }
        if !request.lateness.is_zero() {
            builder = builder.header(LATENESS_HEADER, request.lateness.as_millis() as u64);
        }
        if let Some(direction) = request.get_direction() {
            builder = builder.extension(self.get_max_connection_count(direction));
        }
        if !request.body.is_empty() {
            let content_type = if request.lane == Lane::Bulk { "application/octet-stream" } else { "application/json" };
            builder = builder.header(CONTENT_TYPE, content_type);
        }
        let http_request =
            builder.body(request.body.clone()).map_err(|error| TransportError::Dns(format!("{address}: {error}")))?;
        let response = self.transport.send(http_request).await?;
        if response.status().is_success() {
            self.observe_headers(address, response.headers());
        }
        let log_index = headers::parse_integer(response.headers(), LOG_INDEX_HEADER);
        match log_index {
            // A linearizable read answers with a lower index only after a restore, which starts a new log.
            Some(index)
                if index < sent_index
                    && response.status().is_success()
                    && request.path.starts_with("/v1/versions/") =>
            {
                self.log_index.store(index, Ordering::Relaxed);
            }
            index => drop(self.log_index.fetch_max(index.unwrap_or(0), Ordering::Relaxed)),
        }
        Ok(response)
    }

    pub fn has_reached_ledger(&self) -> bool {
        self.log_index.load(Ordering::Relaxed) > 0
    }
}
