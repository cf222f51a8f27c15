//! The transitions of the model.
//!
//! It permits more than the implementation does where that is simpler: no pre-vote and no lease, a poll of any subset
//! of nodes, and a node that knows of a membership's commit as soon as it happens. A leader sends its whole log in
//! one step, and a rollback restores a prefix of the node's log.

use stateright::{Model, Property};

use crate::state::*;

pub const SAFETY: &str = "no committed entry is lost";
pub const BALLOT_UNIQUENESS: &str = "no node campaigns with a ballot that it has already won";
pub const REACHABLE_FLOOR: &str = "after a power loss of all nodes, a node that has reached the floor can be elected";
pub const CURRENT_READ: &str = "no quorum confirms a leader's ballot once a higher ballot has won";
pub const RECOVERY: &str = "an entry commits after every restart has ended";

/// One rule of the protocol that is left out.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Weakening {
    /// Stock Raft.
    TrustDisk,
    /// Catch up to the leader's current commit index, without a new entry.
    ReuseOldEntryAsFence,
    /// Accept the report of a process that started during the poll.
    PollOnce,
    PollAllButOne,
    /// Poll only a leader that has never stopped, if the disk has its ballot and all of its log.
    TrustRunningLeader,
    /// Poll the voters, but not a learner whose promotion may be in some log.
    PollVotersOnly,
    ReportFlushedLogOnly,
    KeepOldBallot,
    /// Take the floor from any log, even that of a node that cannot campaign. Safe, but blocks all elections.
    CompareLearnerLogs,
    /// Keep an entry in the floor although a learner shows that a later leader lacked it. Safe, but blocks all elections.
    IgnoreLearnerLogs,
    VoteBelowFloor,
    CampaignBelowFloor,
    /// Take any boot record as evidence, whatever the disk holds.
    IgnoreRecordedLog,
    IgnoreRecordedBallot,
    /// Leave a boot record before the log has reached the floor.
    RecordBelowFloor,
    /// Keep the record of the first process, as if the later ones ran on another machine.
    KeepOldRecord,
    /// Let a node that is recovering confirm a read barrier.
    ConfirmWhileRecovering,
}

#[derive(Clone, Copy, Debug)]
pub struct Protocol {
    pub node_count: usize,
    pub memberships: &'static [Membership],
    pub initial_membership: u8,
    pub ballot_limit: Ballot,
    pub append_limit: u8,
    pub restart_limit: u8,
    pub damaged_limit: u32,
    /// Collects all reports of a poll in one step, at the instant between its two rounds. Far fewer states.
    pub is_poll_atomic: bool,
    /// A restart or a rollback may leave the machine running.
    pub has_boot_records: bool,
    pub weakening: Option<Weakening>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Campaign {
        node: usize,
        ballot: Ballot,
    },
    Grant {
        node: usize,
        ballot: Ballot,
    },
    Append {
        ballot: Ballot,
        membership: u8,
    },
    /// For the leader itself this is the flush.
    Replicate {
        node: usize,
        ballot: Ballot,
    },
    Restart {
        node: usize,
    },
    RollBack {
        node: usize,
        log_length: u8,
    },
    /// Resumes on the latest entry that the leader of `ballot` has committed.
    ResumeOnFence {
        node: usize,
        ballot: Ballot,
    },
    ResumeOnRecord {
        node: usize,
    },
    StartPoll {
        node: usize,
    },
    Report {
        node: usize,
        reporter: usize,
    },
    Resume {
        node: usize,
    },
    PollAndResume {
        node: usize,
        reporters: NodeSet,
    },
}

impl Protocol {
    fn is_weakened(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }

    fn get_membership(&self, log: &Log) -> &Membership {
        &self.memberships[log.get_entries().last().expect("a candidate has a log").membership as usize]
    }

    fn start_campaign(&self, state: &mut State, node: usize, ballot: Ballot) -> Option<()> {
        let (log, previous) = (state.get_memory_log(node), state.campaigns[ballot as usize]);
        let (latest_index, previous_index, _) = log.get_memberships()?;
        let voters = self.memberships[latest_index].get_voters() | self.memberships[previous_index].get_voters();
        let is_allowed = contains_node(voters, node)
            && previous.owner.is_none_or(|owner| owner as usize == node)
            && (state.nodes[node].floor == (0, 0) || self.is_weakened(Weakening::CampaignBelowFloor));
        is_allowed.then_some(())?;
        state.raise_ballot(node, ballot);
        if previous.has_won {
            state.has_reused_ballot = true;
            return Some(());
        }
        state.campaigns[ballot as usize] =
            Campaign { owner: Some(node as u8), is_active: true, votes: 1 << node, log, ..Campaign::default() };
        Some(())
    }

    fn grant_vote(&self, state: &mut State, node: usize, ballot: Ballot) -> Option<()> {
        let candidate_log_id = state.campaigns[ballot as usize].log.get_last_log_id();
        let floor = if self.is_weakened(Weakening::VoteBelowFloor) { (0, 0) } else { state.nodes[node].floor };
        (candidate_log_id >= state.get_memory_log(node).get_last_log_id().max(floor)).then_some(())?;
        state.raise_ballot(node, ballot);
        let campaign = &mut state.campaigns[ballot as usize];
        campaign.votes |= 1 << node;
        if self.get_membership(&campaign.log).is_quorum(campaign.votes) {
            (campaign.has_won, campaign.votes) = (true, 0);
        }
        Some(())
    }

    fn replicate_log(&self, state: &mut State, node: usize, ballot: Ballot) {
        state.raise_ballot(node, ballot);
        let campaign = &mut state.campaigns[ballot as usize];
        if !state.nodes[node].log.starts_with(&campaign.log) {
            state.nodes[node].log = campaign.log;
        }
        if campaign.is_active {
            campaign.acknowledged_lengths[node] = campaign.log.length;
            for length in campaign.committed_length + 1..=campaign.log.length {
                let holders = (0..self.node_count).filter(|holder| campaign.acknowledged_lengths[*holder] >= length);
                let is_own_entry = campaign.log.get_prefix(length).get_last_log_id().0 == ballot;
                if is_own_entry && self.get_membership(&campaign.log).is_quorum(holders.map(|index| 1 << index).sum()) {
                    campaign.committed_length = length;
                }
            }
            // Acknowledgements of committed entries have no further effect, so equivalent states are merged.
            let committed_length = campaign.committed_length;
            campaign.acknowledged_lengths.iter_mut().for_each(|length| *length = committed_length.max(*length));
        }
        state.clear_reached_floor(node);
    }

    /// A reboot needs no action of its own, because a node may always ignore its record.
    fn get_boot_record(&self, node: &Node) -> Option<(Ballot, LogId)> {
        let is_written = self.has_boot_records
            && node.phase == Phase::Running
            && (node.floor == (0, 0) || self.is_weakened(Weakening::RecordBelowFloor));
        node.boot_record.or(is_written.then_some((node.ballot, node.log.get_last_log_id())))
    }

    fn resume_on_record(&self, state: &mut State, node: usize) -> Option<()> {
        let (Node { ballot, log, .. }, record) = (state.nodes[node], state.nodes[node].boot_record?);
        let is_match = (record.0 == ballot || self.is_weakened(Weakening::IgnoreRecordedBallot))
            && (record.1 == log.get_last_log_id() || self.is_weakened(Weakening::IgnoreRecordedLog));
        is_match.then(|| self.resume_node(state, node, ballot, (0, 0)))
    }

    /// The rule of a read barrier: the running nodes with no higher ballot than a leader's are a quorum of its voters.
    fn are_reads_current(&self, state: &State) -> bool {
        (0..).zip(&state.campaigns).all(|(ballot, campaign)| {
            let can_confirm = |node: &usize| {
                (state.nodes[*node].phase == Phase::Running || self.is_weakened(Weakening::ConfirmWhileRecovering))
                    && state.nodes[*node].ballot <= ballot
            };
            let confirmations = (0..self.node_count).filter(can_confirm).map(|node| 1 << node).sum();
            !(campaign.is_active
                && campaign.committed_length > 0
                && self.get_membership(&campaign.log).is_quorum(confirmations)
                && state.campaigns[ballot as usize + 1..].iter().any(|later| later.has_won))
        })
    }

    fn restart_node(&self, state: &mut State, node: usize) {
        state.stop_campaign(node);
        state.restart_count += 1;
        let phase = if self.is_weakened(Weakening::TrustDisk) {
            Phase::Running
        } else {
            Phase::Restarted { append_count: state.append_count }
        };
        let boot_record = self.get_boot_record(&state.nodes[node]);
        state.nodes[node] = Node { phase, floor: (0, 0), boot_record, ..state.nodes[node] };
        for other in &mut state.nodes {
            if let Phase::Polling { reporters, excluded, .. } = &mut other.phase
                && !self.is_weakened(Weakening::PollOnce)
            {
                *excluded |= 1 << node & !*reporters;
            }
        }
    }

    fn roll_back_node(&self, state: &mut State, node: usize, log_length: u8) -> Option<()> {
        state.damaged |= 1 << node;
        let is_tolerated = self.memberships.iter().all(|membership| membership.is_minority(state.damaged));
        (is_tolerated && state.damaged.count_ones() <= self.damaged_limit).then_some(())?;
        self.restart_node(state, node);
        let log = state.nodes[node].log.get_prefix(log_length);
        state.nodes[node] = Node { log, ballot: log.get_last_log_id().0, ..state.nodes[node] };
        Some(())
    }

    /// Returns the nodes whose reports a poll needs if `log` is the most recent one.
    fn list_required_nodes(&self, state: &State, log: &Log) -> NodeSet {
        let Some((latest_index, previous_index, prefix)) = log.get_memberships() else { return 0 };
        let list_nodes = |index: usize| match self.is_weakened(Weakening::PollVotersOnly) {
            true => self.memberships[index].get_voters(),
            false => self.memberships[index].electable,
        };
        list_nodes(latest_index) | if state.is_committed(&prefix) { 0 } else { list_nodes(previous_index) }
    }

    /// Returns whether the log of `node` takes part in computing a floor.
    fn is_log_compared(&self, state: &State, node: usize, log: &Log) -> bool {
        let Some((latest_index, previous_index, prefix)) = log.get_memberships() else { return false };
        let is_voter = |index: usize| contains_node(self.memberships[index].get_voters(), node);
        is_voter(latest_index)
            || (is_voter(previous_index) && !state.is_committed(&prefix))
            || self.is_weakened(Weakening::CompareLearnerLogs)
    }

    fn lower_floor(&self, floor: LogId, learner_log: &Log) -> LogId {
        let length = learner_log.get_entries().partition_point(|entry| entry.ballot <= floor.0) as u8;
        match length < learner_log.length && !self.is_weakened(Weakening::IgnoreLearnerLogs) {
            true => floor.min(learner_log.get_prefix(length).get_last_log_id()),
            false => floor,
        }
    }

    fn has_reachable_floor(&self, state: &State) -> bool {
        let logs = || state.nodes[..self.node_count].iter().map(|node| node.log).enumerate();
        let compared_logs = logs().filter(|(node, log)| self.is_log_compared(state, *node, log));
        let floor = compared_logs.map(|(_, log)| log.get_last_log_id()).max();
        let learner_logs = logs().filter(|(node, log)| !self.is_log_compared(state, *node, log)).map(|(_, log)| log);
        let learner_log = learner_logs.max_by_key(Log::get_last_log_id).unwrap_or_default();
        let floor = floor.map(|floor| self.lower_floor(floor, &learner_log));
        let unweakened = Self { weakening: None, ..*self };
        logs().any(|(node, log)| {
            let granting_nodes = logs().filter(|(_, other)| other.get_last_log_id() <= log.get_last_log_id());
            unweakened.is_log_compared(state, node, &log)
                && Some(log.get_last_log_id()) >= floor
                && self.get_membership(&log).is_quorum(granting_nodes.map(|(other, _)| 1 << other).sum())
        })
    }

    fn add_report(&self, state: &mut State, node: usize, reporter: usize) {
        let log = match self.is_weakened(Weakening::ReportFlushedLogOnly) {
            true => state.nodes[reporter].log,
            false => state.get_memory_log(reporter),
        };
        let (reported_ballot, reported_nodes) = (state.nodes[reporter].ballot, self.list_required_nodes(state, &log));
        let campaign = &state.campaigns[reported_ballot as usize];
        let is_leader = campaign.is_active && campaign.has_won && campaign.owner == Some(reporter as u8);
        let is_compared = is_leader || self.is_log_compared(state, reporter, &log);
        if let Phase::Polling { reporters, ballot, floor, required, learner_log, .. } = &mut state.nodes[node].phase {
            *reporters |= 1 << reporter;
            *ballot = reported_ballot.max(*ballot);
            if is_compared && log.get_last_log_id() >= *floor {
                (*floor, *required) = (log.get_last_log_id(), reported_nodes);
            }
            if !is_compared && log.get_last_log_id() > learner_log.get_last_log_id() {
                *learner_log = log;
            }
        }
    }

    fn start_poll(&self, state: &mut State, node: usize, reporters: NodeSet) {
        state.nodes[node].phase = Phase::Polling {
            reporters: 0,
            excluded: 0,
            ballot: 0,
            floor: (0, 0),
            required: 0,
            learner_log: Log::default(),
        };
        for reporter in (0..self.node_count).filter(|reporter| contains_node(reporters, *reporter)) {
            self.add_report(state, node, reporter);
        }
    }

    fn resume_on_fence(&self, state: &mut State, node: usize, ballot: Ballot) -> Option<()> {
        let Phase::Restarted { append_count } = state.nodes[node].phase else { return None };
        let campaign = &state.campaigns[ballot as usize];
        let committed = campaign.log.get_prefix(campaign.committed_length);
        let is_new = committed.get_entries().last()?.serial_number > append_count;
        (is_new || self.is_weakened(Weakening::ReuseOldEntryAsFence))
            .then(|| self.resume_node(state, node, ballot, committed.get_last_log_id()))
    }

    fn resume_on_poll(&self, state: &mut State, node: usize) -> Option<()> {
        let Phase::Polling { reporters, ballot, floor, required, learner_log, .. } = state.nodes[node].phase else {
            return None;
        };
        let missing_limit = u32::from(self.is_weakened(Weakening::PollAllButOne));
        let campaign = &state.campaigns[ballot as usize];
        let matches_leader = self.is_weakened(Weakening::TrustRunningLeader)
            && campaign.is_active
            && campaign.has_won
            && campaign.owner.is_some_and(|leader| contains_node(reporters, leader as usize))
            && (state.nodes[node].ballot, state.nodes[node].log) == (ballot, campaign.log);
        (matches_leader || (required != 0 && (required & !reporters).count_ones() <= missing_limit))
            .then(|| self.resume_node(state, node, ballot, self.lower_floor(floor, &learner_log)))
    }

    fn resume_node(&self, state: &mut State, node: usize, ballot: Ballot, floor: LogId) {
        if !self.is_weakened(Weakening::KeepOldBallot) {
            state.raise_ballot(node, ballot);
        }
        let boot_record = state.nodes[node].boot_record.filter(|_| self.is_weakened(Weakening::KeepOldRecord));
        state.nodes[node] = Node { phase: Phase::Running, floor, boot_record, ..state.nodes[node] };
        state.clear_reached_floor(node);
    }

    fn list_leader_actions(&self, state: &State, ballot: Ballot, actions: &mut Vec<Action>) {
        let campaign = &state.campaigns[ballot as usize];
        let Some((latest_index, _, prefix)) = campaign.log.get_memberships() else { return };
        actions.push(Action::Append { ballot, membership: latest_index as u8 });
        let membership = &self.memberships[latest_index];
        let committed = campaign.log.get_prefix(campaign.committed_length);
        let is_voter = campaign.owner.is_some_and(|owner| contains_node(membership.get_voters(), owner as usize));
        if is_voter && committed.get_last_log_id().0 == ballot && committed.starts_with(&prefix) {
            actions.extend(membership.successors.iter().map(|index| Action::Append { ballot, membership: *index }));
        }
    }

    fn list_node_actions(&self, state: &State, node: usize, actions: &mut Vec<Action>) {
        let Node { phase, ballot: promised_ballot, log, .. } = state.nodes[node];
        for (ballot, campaign) in (1..=self.ballot_limit).zip(&state.campaigns[1..]) {
            let is_running = phase == Phase::Running;
            if is_running && ballot > promised_ballot {
                actions.push(Action::Campaign { node, ballot });
            }
            if is_running && ballot >= promised_ballot && campaign.has_won {
                actions.push(Action::Replicate { node, ballot });
            } else if is_running && ballot >= promised_ballot && campaign.is_active {
                actions.push(Action::Grant { node, ballot });
            } else if matches!(phase, Phase::Restarted { .. }) && campaign.committed_length > 0 {
                actions.push(Action::ResumeOnFence { node, ballot });
            }
        }
        if matches!(phase, Phase::Restarted { .. }) && self.has_boot_records {
            actions.push(Action::ResumeOnRecord { node });
        }
        match phase {
            Phase::Running => {}
            Phase::Restarted { .. } if self.is_poll_atomic => {
                let subsets = (0..1 << self.node_count).filter(|reporters| contains_node(*reporters, node));
                actions.extend(subsets.map(|reporters| Action::PollAndResume { node, reporters }));
            }
            Phase::Restarted { .. } => actions.push(Action::StartPoll { node }),
            Phase::Polling { reporters, excluded, .. } => {
                let candidates =
                    (0..self.node_count).filter(|reporter| !contains_node(reporters | excluded, *reporter));
                actions.extend(candidates.map(|reporter| Action::Report { node, reporter }));
                actions.push(Action::Resume { node });
            }
        }
        if state.restart_count < self.restart_limit {
            actions.push(Action::Restart { node });
            actions.extend((0..=log.length).map(|log_length| Action::RollBack { node, log_length }));
        }
    }
}

impl Model for Protocol {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut log = Log::default();
        log.append_entry(Entry { ballot: 1, membership: self.initial_membership, serial_number: 0 });
        let mut state = State::default();
        state.nodes[..self.node_count].fill(Node { ballot: 1, log, ..Node::default() });
        state.campaigns[1] = Campaign {
            owner: Some(0),
            is_active: true,
            has_won: true,
            votes: 0,
            log,
            acknowledged_lengths: [1; _],
            committed_length: 1,
        };
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.has_reused_ballot {
            return;
        }
        (0..self.node_count).for_each(|node| self.list_node_actions(state, node, actions));
        for (ballot, campaign) in (0..).zip(&state.campaigns) {
            if campaign.is_active && campaign.has_won && state.append_count < self.append_limit {
                self.list_leader_actions(state, ballot, actions);
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Campaign { node, ballot } => self.start_campaign(&mut state, node, ballot)?,
            Action::Grant { node, ballot } => self.grant_vote(&mut state, node, ballot)?,
            Action::Append { ballot, membership } => {
                state.append_count += 1;
                state.campaigns[ballot as usize].log.append_entry(Entry {
                    ballot,
                    membership,
                    serial_number: state.append_count,
                });
            }
            Action::Replicate { node, ballot } => self.replicate_log(&mut state, node, ballot),
            Action::Restart { node } => self.restart_node(&mut state, node),
            Action::RollBack { node, log_length } => self.roll_back_node(&mut state, node, log_length)?,
            Action::ResumeOnFence { node, ballot } => self.resume_on_fence(&mut state, node, ballot)?,
            Action::ResumeOnRecord { node } => self.resume_on_record(&mut state, node)?,
            Action::StartPoll { node } => self.start_poll(&mut state, node, 1 << node),
            Action::PollAndResume { node, reporters } => {
                self.start_poll(&mut state, node, reporters);
                self.resume_on_poll(&mut state, node)?;
            }
            Action::Report { node, reporter } => self.add_report(&mut state, node, reporter),
            Action::Resume { node } => self.resume_on_poll(&mut state, node)?,
        }
        // Renumbering would make the counterexample of a weakened protocol unreadable.
        if self.node_count == MAX_NODE_COUNT && self.is_poll_atomic && self.weakening.is_none() {
            state = state.sort_nodes();
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| state.is_safe()),
            Property::always(BALLOT_UNIQUENESS, |_, state: &State| !state.has_reused_ballot),
            Property::always(REACHABLE_FLOOR, Self::has_reachable_floor),
            Property::always(CURRENT_READ, Self::are_reads_current),
            Property::sometimes(RECOVERY, |protocol: &Self, state: &State| {
                state.restart_count == protocol.restart_limit
                    && state.damaged == 0
                    && state.nodes.iter().all(|node| node.phase == Phase::Running)
                    && state.campaigns[2..].iter().any(|campaign| campaign.committed_length > 1)
            }),
        ]
    }
}
