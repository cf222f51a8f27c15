//! Finds out that the leader is lost before the election timeout. A voter whose heartbeat is overdue asks the leader.
//!
//! A refused connection, or a process that does not lead, settles it at once. Otherwise the question must stay
//! unanswered for several times the longest recent gap between the leader's messages. That wait begins with the
//! question, so a pause of this node or of the whole machine causes no election.

use moefed_platform::TransportError;
use moefed_protocol::NodeId;
use moefed_rpc::{CallError, Recipient};
use openraft::async_runtime::WatchReceiver;
use openraft::raft::TransferLeaderRequest;
use tokio::time::{Instant, sleep, sleep_until};

use crate::StateMachine;
use crate::leader_tracker::LeaderContact;
use crate::local_raft::{LocalRaft, RaftHandle};
use crate::methods::{EmptyRequest, GET_REPORT};
use crate::raft_types::Vote;

pub(crate) async fn probe_silent_leaders<M: StateMachine>(local: &LocalRaft<M>, raft: &RaftHandle<M>) {
    let (node_id, heartbeat_interval) = (local.config.node_id, local.config.tuning.heartbeat_interval);
    let is_voter = || raft.server_metrics().borrow_watched().membership_config.voter_ids().any(|id| id == node_id);
    let get_current_contact =
        || local.leader.get_contact().filter(|contact| local.leader.get_leader() == Some(contact.ballot.node_id));
    loop {
        let Some(contact) = get_current_contact().filter(|_| is_voter()) else {
            sleep(heartbeat_interval).await;
            continue;
        };
        let overdue_at = contact.received_at + heartbeat_interval * 5 / 4;
        if Instant::now() < overdue_at {
            sleep_until(overdue_at).await;
        } else if has_leader_ended(local, &contact).await
            && get_current_contact().is_some_and(|current| current.received_at == contact.received_at)
        {
            // A transfer to the leader itself only ends openraft's lease, during which it refuses every candidate. The
            // lease stays off for this term, so `receiver` also refuses candidates while the leader is heard.
            let vote = Vote { leader_id: contact.ballot, committed: true };
            let _ = raft.handle_transfer_leader(TransferLeaderRequest::new(vote, contact.ballot.node_id, None)).await;
            local.leader.record_loss(&contact);
        } else {
            sleep(heartbeat_interval / 4).await;
        }
    }
}

async fn has_leader_ended<M: StateMachine>(local: &LocalRaft<M>, contact: &LeaderContact) -> bool {
    let tuning = &local.config.tuning;
    let timeout = (contact.peak_gap.max(tuning.heartbeat_interval) * 7 / 2).min(tuning.election_timeout);
    let recipient = Recipient { address: &contact.address, node_id: Some(NodeId(contact.ballot.node_id)) };
    match local.network.rpc.call_node(recipient, &GET_REPORT, &EmptyRequest, timeout).await {
        Ok(report) => !report.is_leader,
        Err(error) => matches!(error, CallError::Timeout(_) | CallError::Transport(TransportError::Connect(_))),
    }
}
