//! Resolves the addresses of peers and of the object store, so that a slow or failing DNS server cuts no node off.
//!
//! A look-up outlives the connection attempt that started it, and its result serves the later attempts.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::LazyLock;
use std::time::Duration;

use parking_lot::Mutex;
use rand::seq::SliceRandom;
use rustc_hash::FxHashMap;
use tailwater_tiering::{DnsFuture, DnsResolver};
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

/// Gives the object store's client the [`SYSTEM_RESOLVER`].
#[derive(Debug)]
pub(crate) struct StoreResolver;

impl DnsResolver for StoreResolver {
    fn resolve(&self, host: &str) -> DnsFuture {
        let address = format!("{host}:0");
        Box::pin(async move {
            let mut addresses = SYSTEM_RESOLVER.resolve_address(&address).await?;
            // Spreads the connections over the store's servers, as the client's own resolver does.
            addresses.shuffle(&mut rand::rng());
            Ok(addresses.iter().map(SocketAddr::ip).collect())
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    /// Each look-up blocks until the test sends its result.
    static RESULTS: Mutex<Option<mpsc::Receiver<io::Result<Vec<SocketAddr>>>>> = Mutex::new(None);

    #[tokio::test]
    async fn resolve_store_host_to_last_result_after_failed_look_up() {
        let address = SocketAddr::from(([127, 0, 0, 9], 0));
        // The look-up of a name with a NUL fails without a query.
        let resolution = Resolution { addresses: vec![address], ..Resolution::default() };
        SYSTEM_RESOLVER.resolutions.lock().insert("store\0:0".into(), watch::Sender::new(resolution));
        assert_eq!(StoreResolver.resolve("store\0").await.unwrap(), [address.ip()]);
    }

    #[tokio::test]
    async fn connect_to_store_while_its_look_up_hangs() {
        let listener = tokio::net::TcpListener::bind("127.0.0.9:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        // Only the earlier result has the address of `listener`.
        let resolution = Resolution { addresses: vec![address], is_running: true, ..Resolution::default() };
        SYSTEM_RESOLVER.resolutions.lock().insert("localhost:0".into(), watch::Sender::new(resolution));
        let mut settings = crate::Settings::load(None, [], &[]).unwrap();
        settings.object_store = tailwater_tiering::ObjectStoreConfig {
            url: "s3://bucket".into(),
            endpoint: Some(format!("http://localhost:{}", address.port())),
            access_key_id: Some("test".into()),
            secret_access_key: Some("test".into()),
            ..Default::default()
        };
        let store = crate::wiring::open_object_store(&settings, "/".as_ref()).unwrap();
        tokio::select! {
            result = listener.accept() => drop(result.unwrap()),
            result = store.list_with_delimiter(None) => panic!("the client has not connected: {result:?}"),
        }
    }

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
