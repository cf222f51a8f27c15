//! The state of the model: Raft with totally ordered ballots, joint consensus, and disks that can be rolled back.

pub const MAX_NODE_COUNT: usize = 5;
pub const MAX_BALLOT_COUNT: usize = 4;
const MAX_LOG_LENGTH: usize = 6;

/// A set of node indexes as a bit mask.
pub type NodeSet = u8;
/// Zero is no ballot. Node 0 starts as the leader of ballot 1.
pub type Ballot = u8;
/// The ballot and the one-based index of an entry. `(0, 0)` precedes every entry.
pub type LogId = (Ballot, u8);

pub fn contains_node(set: NodeSet, node: usize) -> bool {
    set >> node & 1 == 1
}

#[derive(Clone, Copy, Debug)]
pub struct Membership {
    /// Two equal sets, except during a joint change.
    pub voter_sets: [NodeSet; 2],
    pub electable: NodeSet,
    /// The indexes of the memberships that a leader may propose next.
    pub successors: &'static [u8],
}

impl Membership {
    pub fn get_voters(&self) -> NodeSet {
        self.voter_sets[0] | self.voter_sets[1]
    }

    pub fn is_quorum(&self, nodes: NodeSet) -> bool {
        self.voter_sets.iter().all(|voters| 2 * (voters & nodes).count_ones() > voters.count_ones())
    }

    /// Half of an even number of voters is no majority either.
    pub fn is_minority(&self, nodes: NodeSet) -> bool {
        self.voter_sets.iter().all(|voters| 2 * (voters & nodes).count_ones() <= voters.count_ones())
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Entry {
    pub ballot: Ballot,
    /// The index of the membership that is in effect from this entry on.
    pub membership: u8,
    /// Counts the appends of all leaders.
    pub serial_number: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Log {
    entries: [Entry; MAX_LOG_LENGTH],
    pub length: u8,
}

impl Log {
    pub fn get_entries(&self) -> &[Entry] {
        &self.entries[..self.length as usize]
    }

    pub fn append_entry(&mut self, entry: Entry) {
        self.entries[self.length as usize] = entry;
        self.length += 1;
    }

    pub fn get_prefix(mut self, length: u8) -> Self {
        self.entries[length as usize..].fill(Entry::default());
        Self { length, ..self }
    }

    pub fn starts_with(&self, prefix: &Log) -> bool {
        self.get_entries().starts_with(prefix.get_entries())
    }

    pub fn get_last_log_id(&self) -> LogId {
        (self.get_entries().last().map_or(0, |entry| entry.ballot), self.length)
    }

    /// Returns the latest membership, the one before it, and the prefix that ends with the latest one's entry.
    pub fn get_memberships(&self) -> Option<(usize, usize, Log)> {
        let entries = self.get_entries();
        let latest = entries.last()?.membership;
        let previous_index = entries.iter().rposition(|entry| entry.membership != latest);
        let previous = previous_index.map_or(latest, |index| entries[index].membership);
        Some((latest as usize, previous as usize, self.get_prefix(previous_index.map_or(1, |index| index as u8 + 2))))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Phase {
    #[default]
    Running,
    /// An entry whose serial number exceeds `append_count` was appended after the restart, and can be the fence.
    Restarted { append_count: u8 },
    /// Between the two polls, or in the second. `excluded` have restarted since they answered the first.
    /// `learner_log` is the most recent log of a reporter that cannot lead.
    Polling { reporters: NodeSet, excluded: NodeSet, ballot: Ballot, floor: LogId, required: NodeSet, learner_log: Log },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Node {
    pub phase: Phase,
    pub ballot: Ballot,
    /// The flushed log. A leader's unflushed entries are in its [`Campaign`].
    pub log: Log,
    pub floor: LogId,
    /// The ballot and the end of the log in the machine's memory. It has an effect only between two processes.
    pub boot_record: Option<(Ballot, LogId)>,
}

/// A candidate's or leader's memory. Votes and acknowledgements stay counted whatever happens to their senders, and
/// the entries of a leader that has stopped can still be delivered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Campaign {
    pub owner: Option<u8>,
    pub is_active: bool,
    pub has_won: bool,
    pub votes: NodeSet,
    pub log: Log,
    pub acknowledged_lengths: [u8; MAX_NODE_COUNT],
    pub committed_length: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub nodes: [Node; MAX_NODE_COUNT],
    /// Indexed by ballot.
    pub campaigns: [Campaign; MAX_BALLOT_COUNT + 1],
    /// Nodes that were rolled back and have not reached their floor since.
    pub damaged: NodeSet,
    pub restart_count: u8,
    pub append_count: u8,
    pub has_reused_ballot: bool,
}

impl State {
    pub fn iterate_committed_logs(&self) -> impl Iterator<Item = (usize, Log)> {
        self.campaigns.iter().map(|campaign| campaign.log.get_prefix(campaign.committed_length)).enumerate()
    }

    pub fn is_committed(&self, prefix: &Log) -> bool {
        self.iterate_committed_logs().any(|(_, log)| log.starts_with(prefix))
    }

    /// Leader completeness: every elected leader has all the entries that any lower ballot commits, earlier or later.
    pub fn is_safe(&self) -> bool {
        let is_inherited = |(ballot, log): (usize, Log)| {
            self.campaigns[ballot + 1..].iter().all(|later| !later.has_won || later.log.starts_with(&log))
        };
        self.iterate_committed_logs().all(is_inherited)
    }

    /// Returns the log of `node` with its unflushed entries.
    pub fn get_memory_log(&self, node: usize) -> Log {
        let campaign = &self.campaigns[self.nodes[node].ballot as usize];
        if campaign.is_active && campaign.owner == Some(node as u8) { campaign.log } else { self.nodes[node].log }
    }

    /// Ends the campaign or leadership of `node`, if it has one.
    pub fn stop_campaign(&mut self, node: usize) {
        let campaign = &mut self.campaigns[self.nodes[node].ballot as usize];
        if campaign.owner == Some(node as u8) {
            let log = if campaign.has_won { campaign.log } else { Log::default() };
            *campaign = Campaign { is_active: false, votes: 0, acknowledged_lengths: [0; _], log, ..*campaign };
        }
    }

    /// The log is flushed first, because the disk writes changes in order.
    pub fn raise_ballot(&mut self, node: usize, ballot: Ballot) {
        if ballot > self.nodes[node].ballot {
            self.nodes[node].log = self.get_memory_log(node);
            self.stop_campaign(node);
            self.nodes[node].ballot = ballot;
        }
    }

    /// Renumbers the nodes in a canonical order. Valid only for five interchangeable voters and atomic polls.
    pub fn sort_nodes(&self) -> Self {
        let mut order: [usize; MAX_NODE_COUNT] = std::array::from_fn(|node| node);
        order.sort_by_cached_key(|&node| {
            let roles = self.campaigns.map(|campaign| {
                (
                    campaign.owner != Some(node as u8),
                    contains_node(campaign.votes, node),
                    campaign.acknowledged_lengths[node],
                )
            });
            (roles, self.nodes[node], contains_node(self.damaged, node))
        });
        let renumber_set = |set| (0..).zip(order).map(|(new, old)| u8::from(contains_node(set, old)) << new).sum();
        let campaigns = self.campaigns.map(|campaign| Campaign {
            owner: (0..).zip(order).find(|(_, old)| campaign.owner == Some(*old as u8)).map(|(new, _)| new),
            votes: renumber_set(campaign.votes),
            acknowledged_lengths: order.map(|old| campaign.acknowledged_lengths[old]),
            ..campaign
        });
        Self { nodes: order.map(|old| self.nodes[old]), campaigns, damaged: renumber_set(self.damaged), ..*self }
    }

    pub fn clear_reached_floor(&mut self, node: usize) {
        if self.nodes[node].log.get_last_log_id() >= self.nodes[node].floor {
            self.nodes[node].floor = (0, 0);
            self.damaged &= !(1 << node);
        }
    }
}
