//! Reserves ranges of loopback ports across concurrent test processes.

use std::net::{Ipv4Addr, SocketAddrV4, TcpListener};

use rustix::net::{self, AddressFamily, SocketFlags, SocketType};

/// The ranges lie below the ephemeral ports, which outgoing connections can take at any time.
const FIRST_PORT: u16 = 20_000;
const RANGE_COUNT: u16 = 160;
const PORTS_PER_RANGE: u16 = 64;
/// The first ports of the clusters in `crates/cli/tests/releases`. An extracted copy asks its saved addresses, and exits
/// as a duplicate if another test's copy answers there.
const ARCHIVED_FIRST_PORTS: [u16; 5] = [21_536, 21_728, 23_520, 24_160, 26_016];

/// Consecutive ports that were free, and that no other `PortRange` has while this one exists.
#[derive(Debug)]
pub struct PortRange {
    first_port: u16,
    /// Holds the port after the range, as a lock between processes.
    _lock: TcpListener,
}

impl PortRange {
    /// The number of usable ports.
    pub const PORT_COUNT: u16 = PORTS_PER_RANGE - 1;

    /// Reserves a range.
    pub fn reserve() -> Self {
        let start_index = (std::process::id() % u32::from(RANGE_COUNT)) as u16;
        (start_index..start_index + RANGE_COUNT)
            .map(|index| FIRST_PORT + index % RANGE_COUNT * PORTS_PER_RANGE)
            .filter(|first_port| !ARCHIVED_FIRST_PORTS.contains(first_port))
            .find_map(|first_port| {
                let lock = TcpListener::bind((Ipv4Addr::LOCALHOST, first_port + Self::PORT_COUNT)).ok()?;
                let is_free =
                    (first_port..first_port + Self::PORT_COUNT).all(|port| probe_port(port).is_ok());
                is_free.then_some(Self { first_port, _lock: lock })
            })
            .expect("no free range of loopback ports")
    }

    /// Returns the first port.
    pub fn get_first_port(&self) -> u16 {
        self.first_port
    }
}

/// Fails if `port` has a listener. The probe must not listen itself: a process that another thread is
/// spawning holds a copy of the socket until its `exec`, and the port would be in use until then.
fn probe_port(port: u16) -> rustix::io::Result<()> {
    let socket = net::socket_with(AddressFamily::INET, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
    net::sockopt::set_socket_reuseaddr(&socket, true)?;
    net::bind(&socket, &SocketAddrV4::new(Ipv4Addr::LOCALHOST, port))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn detect_port_with_listener() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        assert_eq!(probe_port(listener.local_addr().unwrap().port()), Err(rustix::io::Errno::ADDRINUSE));
    }
}
