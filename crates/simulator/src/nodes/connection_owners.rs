//! Finds the node that opened a loopback connection, from Linux's `/proc`.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::time::Instant;

use parking_lot::Mutex;

/// A listing can omit a connection while others open and close.
const LISTING_COUNT: usize = 3;

/// A connection's local and remote port.
pub(super) type PortPair = (u16, u16);

pub(super) struct ConnectionOwners {
    /// The file with each node's process id.
    pid_paths: Vec<PathBuf>,
    /// The node index of each connection, and when the listing began. All callers share it, because a listing takes long.
    listing: Mutex<Option<(Instant, BTreeMap<PortPair, usize>)>>,
}

impl ConnectionOwners {
    pub fn new(pid_paths: Vec<PathBuf>) -> Self {
        Self { pid_paths, listing: Mutex::default() }
    }

    /// Returns the index of the node that has the connection `ports`, which was open at `accepted_at`. It blocks.
    pub fn find_owner(&self, ports: PortPair, accepted_at: Instant) -> Option<usize> {
        let mut listing = self.listing.lock();
        listing.take_if(|(listed_at, _)| *listed_at <= accepted_at);
        (0..LISTING_COUNT).find_map(|_| {
            let owner = listing.get_or_insert_with(|| (Instant::now(), self.list_connections())).1.get(&ports).copied();
            listing.take_if(|_| owner.is_none());
            owner
        })
    }

    fn list_connections(&self) -> BTreeMap<PortPair, usize> {
        let mut socket_owners = BTreeMap::new();
        for (index, path) in self.pid_paths.iter().enumerate() {
            let pid = fs::read_to_string(path).unwrap_or_default();
            let entries = fs::read_dir(format!("/proc/{}/fd", pid.trim())).into_iter().flatten();
            let links = entries.filter_map(|entry| fs::read_link(entry.ok()?.path()).ok());
            socket_owners.extend(links.map(|link| (link.to_string_lossy().into_owned(), index)));
        }
        let parse_port = |address: &str| u16::from_str_radix(address.split_once(':')?.1, 16).ok();
        // The columns are documented in proc_net(5): 1 and 2 are the addresses, and 9 is the inode.
        let parse_line = |line: &str| match line.split_whitespace().collect::<Vec<_>>()[..] {
            [_, local, remote, _, _, _, _, _, _, inode, ..] => {
                Some((parse_port(local).zip(parse_port(remote))?, *socket_owners.get(&format!("socket:[{inode}]"))?))
            }
            _ => None,
        };
        fs::read_to_string("/proc/net/tcp").unwrap_or_default().lines().filter_map(parse_line).collect()
    }
}
