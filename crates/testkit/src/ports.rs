//! Reserves ranges of loopback ports across concurrent test processes.

use std::net::{Ipv4Addr, TcpListener};

/// The ranges lie below the ephemeral ports, which outgoing connections can take at any time.
const FIRST_PORT: u16 = 20_000;
const RANGE_COUNT: u16 = 160;
const PORTS_PER_RANGE: u16 = 64;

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
        let bind_port = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok();
        let start_index = (std::process::id() % u32::from(RANGE_COUNT)) as u16;
        (start_index..start_index + RANGE_COUNT)
            .find_map(|index| {
                let first_port = FIRST_PORT + index % RANGE_COUNT * PORTS_PER_RANGE;
                let lock = bind_port(first_port + Self::PORT_COUNT)?;
                let is_free =
                    (first_port..first_port + Self::PORT_COUNT).all(|port| bind_port(port).is_some());
                is_free.then_some(Self { first_port, _lock: lock })
            })
            .expect("no free range of loopback ports")
    }

    /// Returns the first port.
    pub fn get_first_port(&self) -> u16 {
        self.first_port
    }
}
