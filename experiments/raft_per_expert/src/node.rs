//! A process that runs its member of every Raft group placed on it, over one shared transport.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{DefaultBodyLimit, Path, State};
use axum::routing::post;
use bytes::Bytes;
use http::StatusCode;
use moefed_consensus::{Consensus, ConsensusConfig, ConsensusError, Tuning};
use moefed_platform::{HttpsOptions, HttpsTransport, OsFileSystem, ServerTls, Transport, TransportError, serve_https};

use crate::expert::{Command, Expert};

#[derive(clap::Args)]
pub struct Options {
    directory: PathBuf,
    node_id: u32,
    expert_count: u32,
    election_timeout_ms: u64,
    addresses: Vec<String>,
}

/// The first replica creates the group and leads it. Leaders and followers are spread evenly over the nodes.
pub fn list_replicas(expert: u32, node_count: usize) -> [usize; 3] {
    [0, 1, 2].map(|offset| (expert as usize + offset * (node_count / 3)) % node_count)
}

/// Prefixes each request's path with its group.
struct GroupTransport(u32, Arc<HttpsTransport>);

#[async_trait::async_trait]
impl Transport for GroupTransport {
    async fn send(&self, mut request: http::Request<Bytes>) -> Result<http::Response<Bytes>, TransportError> {
        let uri = request.uri().to_string().replace("/peer/", &format!("/{}/peer/", self.0));
        *request.uri_mut() = uri.parse().expect("the URI stays valid");
        self.1.send(request).await
    }
}

struct Group {
    consensus: Consensus<Expert>,
    members: Vec<(u32, String)>,
}

async fn handle_request(
    State(groups): State<Arc<BTreeMap<u32, Group>>>,
    Path((expert, operation)): Path<(u32, String)>,
    body: Bytes,
) -> Result<Bytes, (StatusCode, String)> {
    let Group { consensus, members } = &groups[&expert];
    let result: Result<Bytes, ConsensusError> = match operation.split('/').collect::<Vec<_>>()[..] {
        ["peer", "consensus", operation] => consensus.handle_peer_request(operation, body).await,
        ["create"] => consensus.create_cluster(Command::Create(members.clone())).await.map(|_| Bytes::new()),
        ["delta", site, token_count] => {
            let command = Command::AddDelta {
                site: site.parse().unwrap(),
                token_count: token_count.parse().unwrap(),
                encoded: body,
            };
            consensus.propose(command).await.map(|_| Bytes::new())
        }
        ["hash"] => consensus
            .wait_for_read_barrier()
            .await
            .map(|_| consensus.read(|state, _| state.compute_hash().to_string().into())),
        ["leader"] => Ok(consensus.get_status().leader.unwrap_or(members[0].0).to_string().into()),
        _ => return Err((StatusCode::NOT_FOUND, operation)),
    };
    result.map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, error.to_string()))
}

pub async fn run_node(options: Options) -> anyhow::Result<()> {
    let Options { directory, node_id, expert_count, election_timeout_ms, addresses } = options;
    let (certificate_file, key_file) = (directory.join("certificate.pem"), directory.join("key.pem"));
    let client_identity = Some((certificate_file.clone(), key_file.clone()));
    let transport = Arc::new(HttpsTransport::new(HttpsOptions {
        ca_file: Some(certificate_file.clone()),
        client_identity,
        ..Default::default()
    })?);
    let mut groups = BTreeMap::new();
    for expert in 0..expert_count {
        let members =
            list_replicas(expert, addresses.len()).map(|index| (index as u32, addresses[index].clone())).to_vec();
        if members.iter().all(|(member_id, _)| *member_id != node_id) {
            continue;
        }
        let config = ConsensusConfig {
            node_id,
            cluster_id: format!("expert-{expert}"),
            peer_address: addresses[node_id as usize].clone(),
            seed_addresses: members.iter().map(|(_, address)| address.clone()).collect(),
            directory: directory.join(format!("node-{node_id}/expert-{expert}")),
            assume_no_disk_rollback: false,
            tuning: Tuning {
                heartbeat_interval: Duration::from_millis(election_timeout_ms / 8),
                election_timeout: Duration::from_millis(election_timeout_ms),
                snapshot_entry_count: 1 << 40,
                snapshot_log_bytes: 1 << 50,
                segment_bytes: 64 << 20,
                ..Tuning::default()
            },
        };
        let consensus =
            Consensus::start(config, Arc::new(OsFileSystem), Arc::new(GroupTransport(expert, transport.clone())))
                .await?;
        groups.insert(expert, Group { consensus, members });
    }
    let router =
        axum::Router::new().route("/{expert}/{*operation}", post(handle_request)).layer(DefaultBodyLimit::disable());
    let listener = tokio::net::TcpListener::bind(&addresses[node_id as usize]).await?;
    let tls = ServerTls { client_ca_file: Some(certificate_file.clone()), certificate_file, key_file };
    Ok(serve_https(listener, tls, router.with_state(Arc::new(groups))).await?)
}
