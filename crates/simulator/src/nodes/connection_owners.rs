//! Finds the node that opened a loopback connection, through Linux's sock_diag(7) and `/proc`.
//!
//! Reading `/proc/net/tcp` instead takes 0.3 s on a machine with 15,000 sockets, which would delay every new connection.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Read};
use std::net::Ipv4Addr;
use std::path::PathBuf;

use parking_lot::Mutex;
use socket2::{Socket, Type};

const AF_NETLINK: i32 = 16;
const NETLINK_SOCK_DIAG: i32 = 4;
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const AF_INET: u8 = 2;
const IPPROTO_TCP: u8 = 6;
/// `nlmsghdr` and `inet_diag_req_v2`.
const REQUEST_BYTES: u32 = 72;
/// Of `idiag_inode`, behind `nlmsghdr`.
const INODE_OFFSET: usize = 84;

/// Returns the inode of the TCP socket with these loopback ports, or `None` if that has been closed.
fn find_socket_inode(local_port: u16, remote_port: u16) -> io::Result<Option<u32>> {
    let address = [Ipv4Addr::LOCALHOST.octets(), [0; 4], [0; 4], [0; 4]].concat();
    let (sequence_and_port_id, all_states, any_interface, no_cookie) = ([0; 8], [0xff; 4], [0; 4], [0xff; 8]);
    let request: [&[u8]; _] = [
        &REQUEST_BYTES.to_ne_bytes(),
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &NLM_F_REQUEST.to_ne_bytes(),
        &sequence_and_port_id,
        &[AF_INET, IPPROTO_TCP, 0, 0],
        &all_states,
        &local_port.to_be_bytes(),
        &remote_port.to_be_bytes(),
        &address,
        &address,
        &any_interface,
        &no_cookie,
    ];
    let mut socket = Socket::new(AF_NETLINK.into(), Type::DGRAM, Some(NETLINK_SOCK_DIAG.into()))?;
    socket.send(&request.concat())?;
    let mut response = [0; 1024];
    let is_found = socket.read(&mut response)? > INODE_OFFSET && response[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes();
    let inode = u32::from_ne_bytes(*response[INODE_OFFSET..].first_chunk().expect("the response is longer"));
    Ok((is_found && inode != 0).then_some(inode))
}

pub(super) struct ConnectionOwners {
    /// The file with each node's process id.
    pid_paths: Vec<PathBuf>,
    /// The node index of each descriptor's target, as of the last listing.
    owners: Mutex<BTreeMap<PathBuf, usize>>,
}

impl ConnectionOwners {
    pub fn new(pid_paths: Vec<PathBuf>) -> Self {
        Self { pid_paths, owners: Mutex::default() }
    }

    /// Returns the index of the node that has the connection with these ports, or `None` if it has closed it. It blocks.
    pub fn find_owner(&self, local_port: u16, remote_port: u16) -> io::Result<Option<usize>> {
        let mut owners = self.owners.lock();
        let Some(inode) = find_socket_inode(local_port, remote_port)? else { return Ok(None) };
        let target = PathBuf::from(format!("socket:[{inode}]"));
        if !owners.contains_key(&target) {
            *owners = self.list_descriptors();
        }
        Ok(owners.get(&target).copied())
    }

    fn list_descriptors(&self) -> BTreeMap<PathBuf, usize> {
        let list_targets = |(index, path)| {
            let pid = fs::read_to_string(path).unwrap_or_default();
            let entries = fs::read_dir(format!("/proc/{}/fd", pid.trim())).into_iter().flatten();
            entries.filter_map(move |entry| Some((fs::read_link(entry.ok()?.path()).ok()?, index)))
        };
        self.pid_paths.iter().enumerate().flat_map(list_targets).collect()
    }
}
