//! One node process of the benchmark: consensus over TLS on a real disk, and endpoints that drive and observe it.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{self, DefaultBodyLimit};
use axum::routing::post;
use bytes::Bytes;
use futures::FutureExt;
use moefed_consensus::{Consensus, ConsensusConfig, ConsensusStatus, MAX_PEER_BODY_BYTES, Member, StateMachine};
use moefed_https_server::{ServerTls, serve_https};
use moefed_platform::process::generate_random_u64;
use moefed_platform::{HttpsOptions, HttpsTransport, Link, LinkShape, OsFileSystem};
use moefed_protocol::ApiError;
use moefed_record::{decode_message, encode_message};
use moefed_rpc::{Rpc, build_response};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

const VOTER_COUNT: u32 = 5;
const FIRST_PORT: u32 = 14_300;

#[derive(Clone, Default, Serialize, Deserialize)]
struct MemberList(Vec<Member>);

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Command {
    SetMembers(Vec<Member>),
    Discard(Bytes),
}

impl StateMachine for MemberList {
    type Command = Command;
    type Response = ();

    fn apply(&mut self, _: u64, command: Command, _: &mut Vec<(String, Vec<u8>)>) {
        if let Command::SetMembers(members) = command {
            self.0 = members;
        }
    }

    fn list_members(&self) -> Vec<Member> {
        self.0.clone()
    }
}

/// Starts `rate` proposals of 2 to 40 KB and as many read barriers each second, whether or not earlier ones ended.
#[derive(Serialize, Deserialize)]
pub struct Load {
    pub rate: u32,
    pub seconds: u32,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Latencies {
    pub proposals: Vec<Duration>,
    /// From the response to a proposal until this node has applied it.
    pub apply_lags: Vec<Duration>,
    pub barriers: Vec<Duration>,
    pub error_count: u32,
}

#[derive(Serialize, Deserialize)]
pub struct NodeStatus {
    pub consensus: ConsensusStatus,
    pub cpu_seconds: f64,
    /// The bytes of the node's requests.
    pub sent_bytes: u64,
}

pub fn get_address(node_id: u32) -> String {
    format!("127.0.0.1:{}", FIRST_PORT + node_id)
}

fn get_identity_files(directory: &Path) -> (PathBuf, PathBuf) {
    (directory.join("certificate.pem"), directory.join("key.pem"))
}

pub fn write_identity(directory: &Path) {
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let (certificate_file, key_file) = get_identity_files(directory);
    std::fs::write(certificate_file, identity.cert.pem()).unwrap();
    std::fs::write(key_file, identity.signing_key.serialize_pem()).unwrap();
}

pub fn create_transport(directory: &Path, link: Option<Arc<Link>>) -> HttpsTransport {
    let identity = get_identity_files(directory);
    let options =
        HttpsOptions { ca_file: Some(identity.0.clone()), client_identity: Some(identity), link, ..Default::default() };
    HttpsTransport::new(options).unwrap()
}

async fn run_load(consensus: Consensus<MemberList>, load: Load) -> Latencies {
    let payload = Bytes::from(vec![1; 40_000]);
    let mut interval = tokio::time::interval(Duration::from_secs(1) / load.rate);
    let mut tasks = Vec::new();
    for _ in 0..load.rate * load.seconds {
        let started_at = interval.tick().await;
        let command = Command::Discard(payload.slice(..2000 + generate_random_u64() as usize % 38_000));
        let consensus = consensus.clone();
        tasks.push(tokio::spawn(async move {
            let proposal = async {
                let (_, index) = consensus.propose(command).await.ok()?;
                let answered_at = Instant::now();
                consensus.wait_for_applied(index).await;
                Some((answered_at - started_at, answered_at.elapsed()))
            };
            tokio::join!(proposal, async { consensus.wait_for_read_barrier().await.ok().map(|_| started_at.elapsed()) })
        }));
    }
    let mut latencies = Latencies::default();
    for task in tasks {
        let (proposal, barrier) = task.await.unwrap();
        latencies.error_count += u32::from(proposal.is_none()) + u32::from(barrier.is_none());
        latencies.proposals.extend(proposal.map(|(latency, _)| latency));
        latencies.apply_lags.extend(proposal.map(|(_, lag)| lag));
        latencies.barriers.extend(barrier);
    }
    latencies
}

async fn handle_request(
    consensus: Consensus<MemberList>,
    link: Arc<Link>,
    rpc: Arc<Rpc>,
    path: HashMap<String, String>,
    body: Bytes,
) -> Result<Bytes, ApiError> {
    Ok(match path["operation"].as_str() {
        "create" => {
            let create_member =
                |node_id| Member { node_id, peer_address: get_address(node_id), is_voter: node_id < VOTER_COUNT };
            let members = (0..decode_message(&body).unwrap()).map(create_member).collect();
            encode_message(&consensus.create_cluster(Command::SetMembers(members)).await.is_ok()).into()
        }
        "status" => {
            let cpu_time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
            let cpu_seconds = cpu_time.tv_sec as f64 + cpu_time.tv_nsec as f64 / 1e9;
            encode_message(&NodeStatus {
                consensus: consensus.get_status(),
                cpu_seconds,
                sent_bytes: link.get_sent_bytes(),
            })
            .into()
        }
        "load" => encode_message(&run_load(consensus, decode_message(&body).unwrap()).await).into(),
        operation => rpc.dispatch_request(&format!("/peer/consensus/{operation}"), body)?.await?,
    })
}

pub async fn run_node(directory: PathBuf, node_id: u32) {
    let config = ConsensusConfig {
        node_id,
        cluster_id: "benchmark".into(),
        peer_address: get_address(node_id),
        seed_addresses: (0..VOTER_COUNT).map(get_address).collect(),
        directory: directory.join(format!("node-{node_id}")),
        assume_no_disk_rollback: false,
        tuning: Default::default(),
    };
    let link = Link::new(LinkShape::default());
    let transport = Arc::new(create_transport(&directory, Some(link.clone())));
    let rpc = config.create_rpc(transport);
    let consensus = Consensus::start(config, Arc::new(OsFileSystem), rpc.clone(), &rpc).await.unwrap();
    let handler = move |extract::Path(path), body| {
        handle_request(consensus.clone(), link.clone(), rpc.clone(), path, body)
            .map(|result| build_response(result).map(axum::body::Body::from))
    };
    let router = axum::Router::new().route("/peer/consensus/{operation}", post(handler));
    let (certificate_file, key_file) = get_identity_files(&directory);
    let tls = ServerTls { client_ca_file: Some(certificate_file.clone()), certificate_file, key_file };
    let listener = tokio::net::TcpListener::bind(get_address(node_id)).await.unwrap();
    serve_https(listener, tls, router.layer(DefaultBodyLimit::max(MAX_PEER_BODY_BYTES))).await.unwrap();
}
