//! Resolves peer addresses, so that a slow or failing DNS server does not separate the nodes.
//!
//! A look-up outlives the connection attempt that started it, and its result serves the later attempts.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::LazyLock;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::watch;
use tokio::time::timeout;

/// The previous result is used if a look-up takes longer than this.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(100);

type LookUp = fn(&str) -> io::Result<Vec<SocketAddr>>;

pub(super) static SYSTEM_RESOLVER: LazyLock<Resolver> =
    LazyLock::new(|| Resolver::new(|address| Ok(address.to_socket_addrs()?.collect())));

#[derive(Default)]
struct Resolution {
    /// The result of the last successful look-up.
    addresses: Vec<SocketAddr>,
    last_error: String,
    is_running: bool,
}

/// Runs at most one look-up at a time for each `host:port`.
pub(super) struct Resolver {
    look_up: LookUp,
    resolutions: Mutex<FxHashMap<String, watch::Sender<Resolution>>>,
}

impl Resolver {
    fn new(look_up: LookUp) -> Self {
        Self { look_up, resolutions: Mutex::default() }
    }

    pub async fn resolve_address(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = address.parse() {
            return Ok(vec![address]);
        }
        let mut resolution = self.start_look_up(address);
        let wait_limit =
            if resolution.borrow().addresses.is_empty() { Duration::MAX } else { REFRESH_TIMEOUT };
        timeout(wait_limit, resolution.wait_for(|resolution| !resolution.is_running)).await.ok();
        let Resolution { addresses, last_error, .. } = &*resolution.borrow();
        if addresses.is_empty() {
            return Err(io::Error::other(format!("cannot resolve {address}: {last_error}")));
        }
        Ok(addresses.clone())
    }

    fn start_look_up(&self, address: &str) -> watch::Receiver<Resolution> {
        let sender = self.resolutions.lock().entry(address.into()).or_default().clone();
        let (receiver, look_up, address) = (sender.subscribe(), self.look_up, address.to_owned());
        if sender.send_if_modified(|resolution| !std::mem::replace(&mut resolution.is_running, true)) {
            tokio::task::spawn_blocking(move || {
                let result = look_up(&address);
                sender.send_modify(|resolution| {
                    resolution.is_running = false;
                    match result {
                        Ok(addresses) => resolution.addresses = addresses,
                        Err(error) => resolution.last_error = error.to_string(),
                    }
                });
            });
        }
        receiver
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    /// Each look-up blocks until the test sends its result.
    static RESULTS: Mutex<Option<mpsc::Receiver<io::Result<Vec<SocketAddr>>>>> = Mutex::new(None);

    #[tokio::test]
    async fn use_result_of_abandoned_look_up_while_later_ones_hang_or_fail() {
        let (results, receiver) = mpsc::channel();
        *RESULTS.lock() = Some(receiver);
        let resolver =
            Resolver::new(|_| RESULTS.lock().as_ref().unwrap().recv().map_err(io::Error::other)?);
        let finish_look_up = async |result| {
            let mut resolution = resolver.start_look_up("peer:1");
            results.send(result).unwrap();
            resolution.wait_for(|resolution| !resolution.is_running).await.unwrap();
        };
        let [old_addresses, new_addresses] =
            [1, 2].map(|host| vec![SocketAddr::from(([127, 0, 0, host], 1))]);

        assert!(timeout(2 * REFRESH_TIMEOUT, resolver.resolve_address("peer:1")).await.is_err());
        finish_look_up(Ok(old_addresses.clone())).await;
        assert_eq!(resolver.resolve_address("peer:1").await.unwrap(), old_addresses);
        finish_look_up(Err(io::ErrorKind::TimedOut.into())).await;
        assert_eq!(resolver.resolve_address("peer:1").await.unwrap(), old_addresses);
        finish_look_up(Ok(new_addresses.clone())).await;
        assert_eq!(resolver.resolve_address("peer:1").await.unwrap(), new_addresses);
    }
}
