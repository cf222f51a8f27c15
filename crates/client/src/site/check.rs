//! Diagnoses a site's connection stage by stage, measures its link against the round's length, and tests the file
//! system of its state directory.
//!
//! It neither locks nor reads the site's state, so it can run beside a training process.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use http::Method;
use moefed_platform::process::{generate_random_u64, get_unix_millis, run_blocking};
use moefed_platform::{FileSystem, Lane, Link, LinkShape, OsFileSystem, TransferProgress, TransportError};
use moefed_protocol::api::{LOG_INDEX_HEADER, RoundInfo};
use moefed_protocol::config::SiteConfig;
use moefed_protocol::limits::get_max_chunk_bytes;
use moefed_protocol::study::{DEFAULT_STUDY_NAME, StudyInfo, StudyState};
use moefed_protocol::{ErrorCode, Group, ModelLayout};
use serde::Serialize;
use tokio::time::{Instant, timeout};

use super::state_directory::StateDirectory;
use crate::connection::{Connection, Direction, Request, create_transport, parse_json, parse_response};
use crate::{ClientError, ClientOptions, Result};

/// Longer than the transport's timeout of one stage, whose error names the stage.
const ADDRESS_TIMEOUT: Duration = Duration::from_secs(35);
/// The protocol needs no synchronized clocks, but certificate validation does.
const MAX_CLOCK_OFFSET_SECONDS: f64 = 300.0;
const TEST_BODY_BYTES: usize = 256 << 10;
/// An upload that takes longer than it would at this rate has stalled.
const MIN_UPLINK_BYTES_PER_SECOND: usize = 16 << 10;
const MIN_TEST_DURATION: Duration = Duration::from_secs(2);
const MAX_TEST_BYTES: u64 = 16 << 20;
/// What the lossless coding takes for typical deltas and weight differences.
const TYPICAL_BYTES_PER_PARAMETER: f64 = 21.5 / 8.0;

/// The stages of a connection, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum CheckStage {
    Dns,
    Proxy,
    Tcp,
    Tls,
    Authentication,
    /// The address is reachable, but no working cluster answers at it.
    Cluster,
    Clock,
    /// Something on the way to the cluster refuses the largest request of a submission.
    BodyLimit,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct AddressCheck {
    pub address: String,
    /// The first stage that failed.
    pub failed_stage: Option<CheckStage>,
    pub detail: String,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct LinkCheck {
    pub uplink_mbps: f64,
    pub downlink_mbps: f64,
    pub round_seconds: f64,
    /// The estimated time to download and upload the gate.
    pub gate_seconds: f64,
    /// The same for one expert of average size.
    pub expert_seconds: f64,
    /// How many experts fit in a round besides the gate, with no time for training.
    pub max_expert_count: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct CheckReport {
    /// Every address and the state directory passed, and at least one expert fits in a round.
    pub passed: bool,
    pub addresses: Vec<AddressCheck>,
    /// Absent if no address reaches the cluster, or one refuses large requests.
    pub link: Option<LinkCheck>,
    /// Why the site could not use its state directory.
    pub state_directory_error: Option<String>,
}

/// Checks every address that the site may use, on the real network.
pub async fn check_site(config: &SiteConfig, options: ClientOptions, link_shape: LinkShape) -> Result<CheckReport> {
    let transport = create_transport(&config.connection, Some(Link::new(link_shape)))?;
    let connection = Connection::open_for_site(config, options, transport)?;
    let site_config = config.clone();
    let check_state_directory = move || {
        check_file_system(&OsFileSystem, &site_config.state_directory)?;
        let directory = StateDirectory::new(Arc::new(OsFileSystem), site_config.state_directory.clone());
        directory.check_identity(&site_config).map_err(|error| error.to_string())
    };
    let state_directory_error = run_blocking(check_state_directory).await.err();
    let check = |address: &String| check_address(&connection, address.trim().to_owned());
    let mut addresses = join_all(config.connection.addresses.iter().map(check)).await;
    if !addresses.iter().any(|check| matches!(check.failed_stage, None | Some(CheckStage::Clock))) {
        // An agent's kit names no study, and its site need not be in the default one.
        let is_refused = addresses.iter().any(|check| check.failed_stage == Some(CheckStage::Authentication));
        if is_refused
            && config.study.is_none()
            && let Some(study) = find_named_study(&connection).await
        {
            let config = SiteConfig { study: Some(study), ..config.clone() };
            return Box::pin(check_site(&config, connection.options.clone(), link_shape)).await;
        }
        return Ok(CheckReport { passed: false, addresses, link: None, state_directory_error });
    }
    let nodes = connection.fetch_cluster_info().await?.nodes;
    if config.connection.connect_to_nodes {
        let node_addresses = nodes.iter().map(|node| &node.api_address);
        let unchecked = node_addresses.filter(|address| !config.connection.addresses.contains(address));
        addresses.extend(join_all(unchecked.map(check)).await);
    }
    let layout: ModelLayout = connection.request_json(Request::get("/v1/model".into())).await?;
    // Direct connections to the nodes share the site's own proxy, so one of them stands for all.
    let tested_count = if config.connection.connect_to_nodes { 1 } else { usize::MAX };
    for check in addresses.iter_mut().filter(|check| check.failed_stage.is_none()).take(tested_count) {
        if let Err(detail) = send_largest_body(&connection, &layout, &check.address).await {
            (check.failed_stage, check.detail) = (Some(CheckStage::BodyLimit), detail);
            return Ok(CheckReport { passed: false, addresses, link: None, state_directory_error });
        }
    }
    let link = check_link(&connection, &layout).await?;
    let passed = state_directory_error.is_none()
        && link.max_expert_count > 0
        && addresses.iter().all(|check| check.failed_stage.is_none());
    Ok(CheckReport { passed, addresses, link: Some(link), state_directory_error })
}

/// Returns an open study of the site, unless the site is in the default study.
async fn find_named_study(connection: &Arc<Connection>) -> Option<String> {
    let studies: Vec<StudyInfo> = connection.request_json(Request::get("/v1/studies".into())).await.ok()?;
    let study = studies.into_iter().find(|study| study.state != StudyState::Importing)?;
    Some(study.name).filter(|name| name != DEFAULT_STUDY_NAME)
}

/// Runs the operations that a site needs in a temporary subdirectory of `state_directory` or, if that is yet to be
/// created, of its nearest ancestor. The check may run as another user than the site, so it leaves nothing behind.
fn check_file_system(file_system: &dyn FileSystem, state_directory: &Path) -> Result<(), String> {
    let parent = state_directory.ancestors().find(|path| path.exists()).unwrap_or(Path::new("."));
    let directory = parent.join(format!("moefed-check-{:016x}", generate_random_u64()));
    let run_operations = || {
        file_system.create_directory(&directory)?;
        let _lock = file_system.lock_file(&directory.join("lock"))?;
        file_system.write_file_atomically(&directory.join("record"), b"record")
    };
    run_operations().and(file_system.remove_directory(&directory)).map_err(|error| {
        format!(
            "cannot use {}: {error}; set state_directory to a writable directory on a file system with flock and fsync, \
             such as a local disk",
            parent.display()
        )
    })
}

async fn check_address(connection: &Connection, address: String) -> AddressCheck {
    let (failed_stage, detail) = match request_round(connection, &address).await {
        Ok(round) => {
            let offset_seconds = (get_unix_millis() as f64 - round.server_time_ms as f64) / 1e3;
            let detail = format!("version {}; this machine's clock is off by {offset_seconds:+.1} s", round.version);
            ((offset_seconds.abs() > MAX_CLOCK_OFFSET_SECONDS).then_some(CheckStage::Clock), detail)
        }
        Err((stage, detail)) => (Some(stage), detail),
    };
    AddressCheck { address, failed_stage, detail }
}

async fn request_round(connection: &Connection, address: &str) -> Result<RoundInfo, (CheckStage, String)> {
    let request = Request::get("/v1/round".into());
    let response = timeout(ADDRESS_TIMEOUT, connection.send_to_address(address, &request, TransferProgress::default()));
    let response =
        response.await.map_err(|_| (CheckStage::Cluster, format!("no response within {ADDRESS_TIMEOUT:?}")))?;
    let response = response.map_err(|error| {
        let stage = match error {
            TransportError::Dns(_) => CheckStage::Dns,
            TransportError::Proxy(_) => CheckStage::Proxy,
            TransportError::Connect(_) => CheckStage::Tcp,
            TransportError::Tls(_) => CheckStage::Tls,
            TransportError::Interrupted(_) => CheckStage::Cluster,
        };
        (stage, error.to_string())
    })?;
    parse_response(&request, response).and_then(|body| parse_json(&request, &body)).map_err(|error: ClientError| {
        let is_refused = matches!(error.get_api_code(), Some(ErrorCode::Unauthenticated | ErrorCode::Forbidden));
        (if is_refused { CheckStage::Authentication } else { CheckStage::Cluster }, error.to_string())
    })
}

/// Returns pseudorandom bytes, because a VPN may compress its traffic.
fn generate_body(byte_count: usize) -> Bytes {
    let mut body = vec![0; byte_count];
    blake3::Hasher::new().finalize_xof().fill(&mut body);
    body.into()
}

/// Sends as many bytes in one request as the model's largest chunk or manifest has.
async fn send_largest_body(connection: &Connection, layout: &ModelLayout, address: &str) -> Result<(), String> {
    let stripes = layout.list_submission_stripes(layout.iterate_experts()).into_iter();
    let chunk_sizes = stripes.map(|stripe| get_max_chunk_bytes(layout.get_stripe(stripe).parameter_count));
    let body_bytes = chunk_sizes.fold(layout.estimate_manifest_bytes().max(TEST_BODY_BYTES), usize::max);
    let request =
        Request { lane: Lane::Bulk, ..Request::new(Method::POST, "/v1/link-test".into(), generate_body(body_bytes)) };
    let upload_timeout = ADDRESS_TIMEOUT + Duration::from_secs((body_bytes / MIN_UPLINK_BYTES_PER_SECOND) as u64);
    let response = connection.send_to_address(address, &request, TransferProgress::default());
    let cause = match timeout(upload_timeout, response).await {
        // A node's own refusal, such as for a full memory budget, shows that the request has passed every proxy.
        Ok(Ok(response)) if response.status().is_success() || response.headers().contains_key(LOG_INDEX_HEADER) => {
            return Ok(());
        }
        Ok(Ok(response)) => format!("HTTP {}", response.status()),
        Ok(Err(error)) => error.to_string(),
        Err(_) => format!("no response within {upload_timeout:?}"),
    };
    Err(format!(
        "a request of {body_bytes} bytes did not reach the cluster ({cause}); raise the proxy's limit on request bodies, \
         which is client_max_body_size in nginx"
    ))
}

async fn check_link(connection: &Arc<Connection>, layout: &ModelLayout) -> Result<LinkCheck> {
    let round_seconds = connection.poll_round(None).await?.settings.round_duration.as_secs_f64();
    let uplink_rate = measure_rate(connection, Direction::Upload).await?;
    let downlink_rate = measure_rate(connection, Direction::Download).await?;
    let estimate_seconds = |group| {
        let stripes = layout.iterate_group_stripes(group);
        let parameter_count: usize = stripes.map(|stripe| layout.get_stripe(stripe).parameter_count).sum();
        parameter_count as f64 * TYPICAL_BYTES_PER_PARAMETER * (1.0 / uplink_rate + 1.0 / downlink_rate)
    };
    let gate_seconds = estimate_seconds(Group::Gate);
    let all_experts_seconds: f64 = layout.iterate_experts().map(Group::Expert).map(estimate_seconds).sum();
    let expert_seconds = all_experts_seconds / f64::from(layout.get_expert_count());
    Ok(LinkCheck {
        uplink_mbps: uplink_rate * 8e-6,
        downlink_mbps: downlink_rate * 8e-6,
        round_seconds,
        gate_seconds,
        expert_seconds,
        max_expert_count: (((round_seconds - gate_seconds) / expert_seconds) as u64)
            .min(layout.get_expert_count().into()),
    })
}

/// Returns bytes per second, from ever larger transfers until one is long enough to hide the round trips.
pub(super) async fn measure_rate(connection: &Arc<Connection>, direction: Direction) -> Result<f64> {
    let (body, response_bytes) = match direction {
        Direction::Upload => (generate_body(TEST_BODY_BYTES), 0),
        Direction::Download => (Bytes::new(), TEST_BODY_BYTES),
    };
    let request = Request::new(Method::POST, format!("/v1/link-test?response_bytes={response_bytes}"), body);
    let request = &Request { lane: Lane::Bulk, ..request };
    let transfer = |()| async move { Ok((connection.send_request(request).await?.len() + request.body.len()) as u64) };
    let mut request_count = 1;
    loop {
        let started_at = Instant::now();
        let items = vec![((), TEST_BODY_BYTES as u64); request_count];
        let byte_count = connection.run_transfers(direction, items, transfer).await?;
        if started_at.elapsed() >= MIN_TEST_DURATION || byte_count >= MAX_TEST_BYTES {
            return Ok(byte_count as f64 / started_at.elapsed().as_secs_f64());
        }
        request_count *= 4;
    }
}
