//! The requests that nodes send to each other, and the client that sends them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use moefed_platform::{Lane, Transport};
use moefed_record::{decode_message, encode_message};
use openraft::raft::{
    AppendEntriesRequest, AppendError, ConflictHint, TransferLeaderRequest, TransferLeaderResponse, VoteRequest,
    VoteResponse,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::raft_types::{EncodedCommand, Entry, LogId, Types, Vote};
use crate::recovery::Report;
use crate::storage::RecordHash;
use crate::{ConsensusConfig, ConsensusError, Member};

pub(crate) trait Request: Serialize + DeserializeOwned {
    /// The last segment of the request's path.
    const OPERATION: &'static str;
    type Response: Serialize + DeserializeOwned;

    fn get_lane(&self) -> Lane {
        Lane::Consensus
    }
}

macro_rules! declare_request {
    ($request:ty, $operation:literal, $response:ty $(, $lane:expr)?) => {
        impl Request for $request {
            const OPERATION: &'static str = $operation;
            type Response = $response;
            $(fn get_lane(&self) -> Lane { $lane })?
        }
    };
}

declare_request!(AppendEntriesRequest<Types>, "append", Result<Option<LogId>, AppendRejection>);
declare_request!(RelayedAppend, "relayed-append", Result<Option<LogId>, AppendRejection>);
declare_request!(ReadEntries, "entries", Vec<Entry>);
declare_request!(VoteRequest<Types>, "vote", VoteResponse<Types>);
declare_request!(PreVote, "pre-vote", VoteResponse<Types>);
declare_request!(TransferLeaderRequest<Types>, "transfer-leader", TransferLeaderResponse<Types>);
declare_request!(SnapshotPage, "snapshot", Option<Vote>, Lane::Bulk);
declare_request!(Propose, "propose", (Bytes, u64), Lane::Control);
declare_request!(GetReadIndex, "read-index", u64);
declare_request!(GetReport, "report", Report);
declare_request!(Initialize, "initialize", bool);
declare_request!(CommitFence, "fence", LogId);
declare_request!(TrustDisk, "trust-disk", ());
declare_request!(ReadArchive, "archive", Vec<Option<Bytes>>, Lane::Bulk);

#[derive(Serialize, Deserialize)]
pub(crate) struct PreVote(pub VoteRequest<Types>);

/// An append without its entries, which end at `last_log_id`.
#[derive(Serialize, Deserialize)]
pub(crate) struct RelayedAppend {
    pub request: AppendEntriesRequest<Types>,
    pub last_log_id: LogId,
    pub parent_address: String,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ReadEntries {
    pub first_index: u64,
    pub last_log_id: LogId,
}

/// Part of a snapshot. The response to the last page is the receiver's vote after the installation.
#[derive(Serialize, Deserialize)]
pub(crate) struct SnapshotPage {
    pub vote: Vote,
    pub offset: u64,
    pub data: Bytes,
    pub is_last: bool,
}

/// The response is the encoded response of the state machine and the log index.
#[derive(Serialize, Deserialize)]
pub(crate) struct Propose(pub EncodedCommand);

#[derive(Serialize, Deserialize)]
pub(crate) struct GetReadIndex;

#[derive(Serialize, Deserialize)]
pub(crate) struct GetReport;

/// Asks the first voter to begin a new log. The response is false if a node has a log already.
#[derive(Serialize, Deserialize)]
pub(crate) struct Initialize(pub Vec<Member>);

/// Asks the leader to commit a new blank entry.
#[derive(Serialize, Deserialize)]
pub(crate) struct CommitFence;

/// Passes on the operator's confirmation that no disk was rolled back. It applies to one process only.
#[derive(Serialize, Deserialize)]
pub(crate) struct TrustDisk {
    #[serde(rename = "incarnation")]
    pub process_id: u64,
}

/// The response covers a prefix of the hashes, with `None` for a record that the peer lacks.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadArchive(pub Vec<RecordHash>);

/// The serializable form of [`AppendError`].
#[derive(Serialize, Deserialize)]
pub(crate) enum AppendRejection {
    Conflict { log_id: LogId, hint: Option<Vec<LogId>> },
    HigherVote(Vote),
}

impl From<AppendError<Types>> for AppendRejection {
    fn from(error: AppendError<Types>) -> Self {
        match error {
            AppendError::Conflict { log_id, hint } => Self::Conflict { log_id, hint: hint.map(|hint| hint.log_ids) },
            AppendError::HigherVote(vote) => Self::HigherVote(vote),
        }
    }
}

impl From<AppendRejection> for AppendError<Types> {
    fn from(rejection: AppendRejection) -> Self {
        match rejection {
            AppendRejection::Conflict { log_id, hint } => Self::Conflict { log_id, hint: hint.map(ConflictHint::new) },
            AppendRejection::HigherVote(vote) => Self::HigherVote(vote),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Envelope<R> {
    pub cluster_id: String,
    pub sender_address: String,
    /// Set where the response counts toward a quorum, so that a node at a reused address is not counted for another.
    pub recipient_id: Option<u32>,
    pub request: R,
}

/// A response body. A refusal is part of the body, so that it does not depend on how the server maps errors.
pub(crate) type Reply<R> = Result<<R as Request>::Response, String>;

#[derive(Clone)]
pub(crate) struct PeerClient {
    pub config: Arc<ConsensusConfig>,
    pub transport: Arc<dyn Transport>,
}

impl PeerClient {
    pub async fn send_request<R: Request>(
        &self,
        address: &str,
        recipient_id: Option<u32>,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Response, ConsensusError> {
        let (cluster_id, sender_address) = (self.config.cluster_id.clone(), self.config.peer_address.clone());
        let body = Bytes::from(encode_message(&Envelope { cluster_id, sender_address, recipient_id, request }));
        let http_request = http::Request::post(format!("https://{address}/peer/consensus/{}", R::OPERATION))
            .extension(request.get_lane())
            .body(body)
            .map_err(|error| ConsensusError::InvalidConfig(format!("peer address {address:?}: {error}")))?;
        let reply: Reply<R> = match tokio::time::timeout(timeout, self.transport.send(http_request)).await {
            Err(_) => Err(format!("no response within {timeout:?}")),
            Ok(Err(error)) => Err(error.to_string()),
            Ok(Ok(response)) if !response.status().is_success() => {
                Err(format!("HTTP {}: {}", response.status(), String::from_utf8_lossy(response.body())))
            }
            Ok(Ok(response)) => decode_message(response.body()).unwrap_or_else(|error| Err(error.to_string())),
        };
        reply.map_err(|cause| ConsensusError::Unavailable(format!("{address}: {cause}")))
    }
}
