//! Finds the process that owns a loopback TCP socket.

use std::fs;
use std::net::Ipv4Addr;

use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketType, netlink, recv, send, socket};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
/// The size of `nlmsghdr` and `inet_diag_req_v2`.
const REQUEST_BYTES: u32 = 72;
/// The position of `inet_diag_msg.idiag_inode` in a response.
const INODE_OFFSET: usize = 84;

/// Asks `sock_diag(7)` for one socket. Reading `/proc/net/tcp` costs time for every socket of the machine.
pub fn find_socket_inode(local_port: u16, remote_port: u16) -> Option<u32> {
    let address = [&Ipv4Addr::LOCALHOST.octets()[..], &[0; 12]].concat();
    let request = [
        &REQUEST_BYTES.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &(libc::NLM_F_REQUEST as u16).to_ne_bytes(),
        &[0; 8], // Sequence number and port ID.
        &[libc::AF_INET as u8, libc::IPPROTO_TCP as u8, 0, 0],
        &[0xff; 4], // Any state.
        &local_port.to_be_bytes(),
        &remote_port.to_be_bytes(),
        &address,
        &address,
        &[0; 4],    // Any interface.
        &[0xff; 8], // No cookie.
    ];
    let socket = socket(AddressFamily::NETLINK, SocketType::DGRAM, Some(netlink::SOCK_DIAG)).ok()?;
    send(&socket, &request.concat(), SendFlags::empty()).ok()?;
    let mut response = [0; 512];
    recv(&socket, &mut response, RecvFlags::empty()).ok()?;
    let is_found = response[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes();
    is_found.then(|| u32::from_ne_bytes(*response[INODE_OFFSET..].first_chunk().expect("response is longer")))
}

pub fn has_socket(pid: u32, inode: u32) -> bool {
    let link_target = format!("socket:[{inode}]");
    let mut descriptors = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    descriptors.any(|entry| fs::read_link(entry.path()).is_ok_and(|path| path.as_os_str() == &*link_target))
}
