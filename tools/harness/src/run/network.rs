//! TCP proxies in front of each node's peer port and of the object store, with faults on each directed link.

use std::collections::HashMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::watch;

use super::delay_line::{DelayLine, Ticker};
use super::socket_owner::{find_socket_inode, has_socket};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Host {
    Node(usize),
    ObjectStore,
    Client,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LinkFault {
    /// Nothing arrives, and neither side is told. The bytes arrive when the link heals, as after retransmission.
    Hold,
    /// Connections are closed, and bytes in transit are lost.
    Reset,
    /// Each read of up to 64 KiB is delayed, which also limits the bandwidth.
    Delay(Duration),
    /// Added to the one-way latency, without a limit on the bandwidth.
    Latency(Duration),
}

/// The host that opened a connection. `None` if its process has ended.
type Source = Shared<BoxFuture<'static, Option<Host>>>;

/// What the proxies have read, in both directions.
#[derive(Default)]
pub struct Traffic {
    pub byte_count: AtomicU64,
    pub read_count: AtomicU64,
}

pub struct Network {
    pub peer_traffic: Traffic,
    pub client_traffic: Traffic,
    runtime: Handle,
    one_way_latency: Duration,
    ticker: Ticker,
    /// Keyed by sender and receiver.
    faults: watch::Sender<HashMap<(Host, Host), LinkFault>>,
    node_pids: Mutex<HashMap<usize, u32>>,
}

impl Network {
    pub fn new(runtime: &Handle, round_trip: Duration) -> Arc<Self> {
        Arc::new(Self {
            peer_traffic: Traffic::default(),
            client_traffic: Traffic::default(),
            runtime: runtime.clone(),
            one_way_latency: round_trip / 2,
            ticker: Ticker::default(),
            faults: watch::Sender::default(),
            node_pids: Mutex::default(),
        })
    }

    pub fn register_node(&self, node: usize, pid: u32) {
        self.node_pids.lock().insert(node, pid);
    }

    pub fn set_fault(&self, sender: Host, receiver: Host, fault: LinkFault) {
        self.faults.send_modify(|faults| _ = faults.insert((sender, receiver), fault));
    }

    pub fn set_two_way_fault(&self, first: Host, second: Host, fault: LinkFault) {
        self.set_fault(first, second, fault);
        self.set_fault(second, first, fault);
    }

    pub fn heal_links(&self, is_healed: impl Fn(Host, Host) -> bool) {
        self.faults
            .send_modify(|faults| faults.retain(|&(sender, receiver), _| !is_healed(sender, receiver)));
    }

    /// Forwards `listen_port` to the `target_port` of `destination`. A node has one address for all its
    /// peers, so without `source` each connection is attributed to the process that owns its socket.
    pub fn start_proxy(
        self: &Arc<Self>,
        (source, listen_port): (Option<Host>, u16),
        (destination, target_port): (Host, u16),
    ) -> io::Result<()> {
        let listener = self.runtime.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, listen_port)))?;
        let network = self.clone();
        self.runtime.spawn(async move {
            loop {
                let Ok((stream, address)) = listener.accept().await else { continue };
                let network = network.clone();
                tokio::spawn(async move {
                    let target = TcpStream::connect((Ipv4Addr::LOCALHOST, target_port)).await?;
                    let source = network.identify_source(source, address, listen_port);
                    network.forward_connection((source, stream), (destination, target)).await
                });
            }
        });
        Ok(())
    }

    /// The lookup is deferred until a fault makes it matter.
    fn identify_source(
        self: &Arc<Self>,
        source: Option<Host>,
        address: SocketAddr,
        listen_port: u16,
    ) -> Source {
        let network = self.clone();
        async move { source.or_else(|| network.find_socket_owner(address.port(), listen_port)) }
            .boxed()
            .shared()
    }

    fn find_socket_owner(&self, local_port: u16, remote_port: u16) -> Option<Host> {
        let (inode, pids) = (find_socket_inode(local_port, remote_port)?, self.node_pids.lock().clone());
        pids.into_iter().find(|&(_, pid)| has_socket(pid, inode)).map(|(node, _)| Host::Node(node))
    }

    async fn forward_connection(
        &self,
        (source, mut client): (Source, TcpStream),
        (destination, mut target): (Host, TcpStream),
    ) -> io::Result<()> {
        client.set_nodelay(true).and(target.set_nodelay(true))?;
        let ((client_reader, client_writer), (target_reader, target_writer)) =
            (client.split(), target.split());
        tokio::try_join!(
            self.copy_bytes(client_reader, target_writer, &source, |source| (source, destination)),
            self.copy_bytes(target_reader, client_writer, &source, |source| (destination, source)),
        )?;
        Ok(())
    }

    async fn copy_bytes(
        &self,
        mut reader: ReadHalf<'_>,
        mut writer: WriteHalf<'_>,
        source: &Source,
        get_link: impl Fn(Host) -> (Host, Host),
    ) -> io::Result<()> {
        let (mut buffer, mut faults) = (vec![0; 64 << 10], self.faults.subscribe());
        let mut delay_line = DelayLine::new(&self.ticker);
        // With latency, the source is identified at once: many lookups at a fault's onset would stall all links.
        let link = if self.one_way_latency.is_zero() { None } else { source.clone().await.map(&get_link) };
        let traffic = link.and_then(|link| self.get_traffic(link));
        loop {
            let result = delay_line.write_during(&mut writer, reader.read(&mut buffer)).await?;
            let mut latency = self.one_way_latency;
            while !faults.borrow_and_update().is_empty() {
                let link = get_link(source.clone().await.ok_or(io::ErrorKind::ConnectionReset)?);
                let fault = faults.borrow_and_update().get(&link).copied();
                match fault {
                    None => break,
                    Some(LinkFault::Hold) => faults.changed().await.expect("self has the sender"),
                    Some(LinkFault::Reset) => return Err(io::ErrorKind::ConnectionReset.into()),
                    Some(LinkFault::Latency(extra_latency)) => {
                        latency += extra_latency;
                        break;
                    }
                    Some(LinkFault::Delay(delay)) => {
                        tokio::time::sleep(delay).await;
                        break;
                    }
                }
            }
            let Ok(length @ 1..) = result else {
                delay_line.flush(&mut writer).await.and(result)?;
                return writer.shutdown().await;
            };
            if let Some(traffic) = traffic {
                traffic.byte_count.fetch_add(length as u64, Ordering::Relaxed);
                traffic.read_count.fetch_add(1, Ordering::Relaxed);
            }
            delay_line.send_bytes(&mut writer, &buffer[..length], latency).await?;
        }
    }

    fn get_traffic(&self, link: (Host, Host)) -> Option<&Traffic> {
        match link {
            (Host::Node(_), Host::Node(_)) => Some(&self.peer_traffic),
            (Host::Client, _) | (_, Host::Client) => Some(&self.client_traffic),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use tailwater_testkit::PortRange;

    use super::*;

    #[test]
    fn hold_one_direction_of_the_identified_link() {
        let (runtime, ports) = (tokio::runtime::Runtime::new().unwrap(), PortRange::reserve());
        let (network, port) = (Network::new(runtime.handle(), Duration::ZERO), ports.get_first_port());
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, port + 1)).unwrap();
        network.register_node(0, std::process::id());
        network.start_proxy((None, port), (Host::Node(1), port + 1)).unwrap();
        network.set_fault(Host::Node(0), Host::Node(1), LinkFault::Hold);
        let mut client = std::net::TcpStream::connect((Ipv4Addr::LOCALHOST, port)).unwrap();
        let (mut server, mut byte) = (listener.accept().unwrap().0, [0]);

        client.write_all(b"a").and_then(|()| server.write_all(b"b")).unwrap();
        client.read_exact(&mut byte).unwrap();
        server.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
        assert_eq!(server.read(&mut byte).unwrap_err().kind(), io::ErrorKind::WouldBlock);

        network.heal_links(|_, _| true);
        server.set_read_timeout(None).and_then(|()| server.read_exact(&mut byte)).unwrap();
        assert_eq!(&byte, b"a");
    }
}
