//! The calls that nodes make to each other.

use bytes::Bytes;
use moefed_platform::Lane;
use moefed_rpc::Method;
use openraft::raft::{
    AppendEntriesRequest, AppendError, ConflictHint, TransferLeaderRequest, TransferLeaderResponse, VoteRequest,
    VoteResponse,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Member;
use crate::raft_types::{EncodedCommand, LogId, Types, Vote};
use crate::read_barrier::BallotReport;
use crate::report::Report;
use crate::storage::RecordHash;

const fn declare_method<Request: Serialize + DeserializeOwned, Response: Serialize + DeserializeOwned>(
    path: &'static str,
    lane: Lane,
) -> Method<Request, Response> {
    Method::with_envelope_and_result(path, lane)
}

pub const APPEND: Method<AppendEntriesRequest<Types>, AppendResponse> =
    declare_method("consensus/append", Lane::Consensus);
/// Like [`APPEND`], while earlier requests are in flight. The recipient waits for them. Release 0.3.1 lacks it.
pub const APPEND_NEXT: Method<AppendEntriesRequest<Types>, AppendResponse> =
    declare_method("consensus/append-next", Lane::Consensus);
pub const VOTE: Method<VoteRequest<Types>, VoteResponse<Types>> = declare_method("consensus/vote", Lane::Consensus);
pub const PRE_VOTE: Method<VoteRequest<Types>, VoteResponse<Types>> =
    declare_method("consensus/pre-vote", Lane::Consensus);
pub const TRANSFER_LEADER: Method<TransferLeaderRequest<Types>, TransferLeaderResponse<Types>> =
    declare_method("consensus/transfer-leader", Lane::Consensus);
pub const SEND_SNAPSHOT: Method<SnapshotPage, Option<Vote>> = declare_method("consensus/snapshot", Lane::Bulk);
/// Relates to [`SEND_SNAPSHOT`] as [`APPEND_NEXT`] does to [`APPEND`].
pub const SEND_SNAPSHOT_NEXT: Method<SnapshotPage, Option<Vote>> =
    declare_method("consensus/snapshot-next", Lane::Bulk);
/// Returns the encoded response of the state machine and the log index.
pub const PROPOSE: Method<EncodedCommand, (Bytes, u64)> = declare_method("consensus/propose", Lane::Control);
/// The same on another connection, so that no other request waits behind a large command.
pub const PROPOSE_LARGE: Method<EncodedCommand, (Bytes, u64)> = declare_method(PROPOSE.path, Lane::Proposal);
pub const GET_BALLOT: Method<EmptyRequest, BallotReport> = declare_method("consensus/ballot", Lane::Consensus);
pub const GET_READ_INDEX: Method<EmptyRequest, u64> = declare_method("consensus/read-index", Lane::Consensus);
pub const GET_REPORT: Method<EmptyRequest, Report> = declare_method("consensus/report", Lane::Consensus);
/// Asks the first voter to begin a new log. Returns false if a node has a log already.
pub const INITIALIZE: Method<Vec<Member>, bool> = declare_method("consensus/initialize", Lane::Consensus);
/// Asks a node that has an incarnation id but no log to restart, after which it has neither. It then sends no response.
pub const LEAVE_INCARNATION: Method<EmptyRequest, ()> = declare_method("consensus/leave-incarnation", Lane::Consensus);
/// Asks the leader to commit a new blank entry.
pub const COMMIT_FENCE: Method<EmptyRequest, LogId> = declare_method("consensus/fence", Lane::Consensus);
pub const TRUST_DISK: Method<TrustDisk, ()> = declare_method("consensus/trust-disk", Lane::Consensus);
/// The response covers a prefix of the hashes, with `None` for a record that the peer lacks. An empty value that
/// does not match its hash stands for a record that the peer may have but cannot read.
pub const READ_ARCHIVE: Method<Vec<RecordHash>, Vec<Option<Bytes>>> = declare_method("consensus/archive", Lane::Bulk);

pub(crate) type AppendResponse = Result<Option<LogId>, AppendRejection>;

#[derive(Serialize, Deserialize)]
pub(crate) struct EmptyRequest;

/// Part of a snapshot. The response to the last page is the receiver's vote after the installation.
#[derive(Serialize, Deserialize)]
pub(crate) struct SnapshotPage {
    pub vote: Vote,
    pub offset: u64,
    pub data: Bytes,
    pub is_last: bool,
}

/// Passes on the operator's confirmation that no disk was rolled back. It applies to one process only.
#[derive(Serialize, Deserialize)]
pub(crate) struct TrustDisk {
    #[serde(rename = "incarnation")]
    pub process_id: u64,
}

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
