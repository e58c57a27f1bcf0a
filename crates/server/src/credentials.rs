//! Token keys and TLS certificates, which are reloaded when their files change.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use parking_lot::{Mutex, RwLock};
use tailwater_access::{KeySet, SharedKeys};
use tailwater_tls::HttpServerConfig;
use tailwater_tls::{PeerConfig, build_http_server_config, parse_certificates};
use x509_cert::Certificate;
use x509_cert::der::Decode;
use x509_cert::der::oid::db::rfc5280::ID_KP_SERVER_AUTH;
use x509_cert::ext::pkix::ExtendedKeyUsage;
use x509_cert::time::Validity;

use crate::settings::SecuritySettings;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// A value that a reload replaces. Open connections keep the one that they started with.
pub(crate) type Reloadable<T> = Arc<RwLock<T>>;

/// A node's current keys and certificates. Each is `None` if it is not configured.
pub(crate) struct Credentials {
    pub token_keys: Option<Arc<SharedKeys>>,
    pub http_tls: Option<Reloadable<HttpServerConfig>>,
    pub peer_tls: Option<Reloadable<PeerConfig>>,
    /// File sets whose current content was refused.
    pub invalid_file_count: Arc<AtomicUsize>,
    /// The Unix time in seconds at which the loaded certificates of each setting expire.
    pub expiry_times: Arc<Mutex<BTreeMap<&'static str, u64>>>,
}

impl Credentials {
    /// Loads the files, and starts the thread that reloads them.
    pub fn load(settings: &SecuritySettings) -> anyhow::Result<Self> {
        let mut watches = Vec::new();
        let expiry_times = Arc::<Mutex<BTreeMap<_, _>>>::default();
        let token_keys = settings.token_keys_file.clone().map(|path| {
            let issuer = settings.token_issuer.clone();
            let parse = move |[text]: &[Vec<u8>; 1]| {
                let keys = KeySet::parse(text)?.with_issuer(issuer.as_deref());
                for cause in keys.get_ignored_keys() {
                    tracing::warn!(%cause, "ignoring a key of auth.keys_file");
                }
                if keys.lacks_ticket_secret() {
                    tracing::warn!(
                        "auth.keys_file has no HS256 secret, so readers get no resume tickets and reconnect slowly; \
                         `tailwater keys rotate` adds one"
                    );
                }
                Ok(keys)
            };
            let replace = |shared: &Arc<SharedKeys>, keys| shared.replace_keys(keys);
            watch_files(&mut watches, "auth.keys_file", [path], parse, SharedKeys::new, replace)
        });
        let http_tls = settings.http_tls_files.clone().map(|paths| {
            // At the start, there is no better certificate, and the node's replicas must not wait for one.
            let (is_reload, expiry_times) = (Cell::new(false), expiry_times.clone());
            let parse = move |[chain, key]: &[Vec<u8>; 2]| {
                if is_reload.replace(true) {
                    check_server_certificate(chain)?;
                }
                let config = build_http_server_config(chain, key)?;
                expiry_times
                    .lock()
                    .extend(list_expiry_times(chain).next().map(|time| ("http.tls_certificate", time)));
                Ok(config)
            };
            watch_files(&mut watches, "http.tls_*", paths, parse, share_value, replace_value)
        });
        let peer_tls = settings.peer_tls_files.clone().map(|paths| {
            let expiry_times = expiry_times.clone();
            let parse = move |[chain, key, roots]: &[Vec<u8>; 3]| {
                let config = PeerConfig::new(chain, key, roots)?;
                let mut expiry_times = expiry_times.lock();
                expiry_times
                    .extend(list_expiry_times(chain).min().map(|time| ("peer.tls_certificate", time)));
                expiry_times.extend(list_expiry_times(roots).min().map(|time| ("peer.tls_ca", time)));
                Ok(config)
            };
            watch_files(&mut watches, "peer.tls_*", paths, parse, share_value, replace_value)
        });
        let credentials = Self {
            token_keys: token_keys.transpose()?,
            http_tls: http_tls.transpose()?,
            peer_tls: peer_tls.transpose()?,
            invalid_file_count: Arc::default(),
            expiry_times,
        };
        if !watches.is_empty() {
            let invalid_file_count = credentials.invalid_file_count.clone();
            std::thread::Builder::new().name("credentials".into()).spawn(move || {
                loop {
                    std::thread::sleep(RELOAD_INTERVAL);
                    let count = watches.iter_mut().map(|reload| usize::from(!reload())).sum();
                    invalid_file_count.store(count, Ordering::Relaxed);
                }
            })?;
        }
        Ok(credentials)
    }
}

/// Iterates over the Unix times in seconds at which the certificates in the PEM `text` expire.
fn list_expiry_times(text: &[u8]) -> impl Iterator<Item = u64> {
    parse_certificates(text).into_iter().flatten().filter_map(|der| {
        Some(
            Certificate::from_der(&der)
                .ok()?
                .tbs_certificate()
                .validity()
                .not_after
                .to_unix_duration()
                .as_secs(),
        )
    })
}

/// Fails if every client would now refuse the first certificate of `chain`, whichever authorities it trusts.
fn check_server_certificate(chain: &[u8]) -> anyhow::Result<()> {
    let chain = parse_certificates(chain)?;
    let certificate = Certificate::from_der(&chain[0])?;
    let Validity { not_before, not_after, .. } = certificate.tbs_certificate().validity();
    ensure!(
        (not_before.to_system_time()..=not_after.to_system_time()).contains(&SystemTime::now()),
        "the certificate is valid only from {not_before} to {not_after}"
    );
    let usage = certificate.tbs_certificate().get_extension::<ExtendedKeyUsage>()?;
    ensure!(
        usage.is_none_or(|(_, usage)| usage.0.contains(&ID_KP_SERVER_AUTH)),
        "the certificate's extended key usage lacks serverAuth"
    );
    Ok(())
}

fn share_value<T>(value: T) -> Reloadable<T> {
    Arc::new(RwLock::new(value))
}

fn replace_value<T>(shared: &Reloadable<T>, value: T) {
    *shared.write() = value;
}

/// Parses `paths` now, and adds to `watches` a function that reloads them and returns whether they are valid.
///
/// It compares contents, which also detects a replaced symbolic link. Invalid content, such as a certificate
/// whose key is not written yet, leaves the previous value in use.
fn watch_files<T: 'static, Shared: Clone + Send + 'static, const N: usize>(
    watches: &mut Vec<Box<dyn FnMut() -> bool + Send>>,
    setting: &'static str,
    paths: [PathBuf; N],
    parse: impl Fn(&[Vec<u8>; N]) -> anyhow::Result<T> + Send + 'static,
    share: fn(T) -> Shared,
    replace: fn(&Shared, T),
) -> anyhow::Result<Shared> {
    let build_context = || format!("cannot load {setting} from {paths:?}");
    let mut loaded_contents = read_files(&paths).with_context(build_context)?;
    let shared = share(parse(&loaded_contents).with_context(build_context)?);
    let (target, mut was_valid) = (shared.clone(), true);
    watches.push(Box::new(move || {
        let result = read_files(&paths).and_then(|contents| {
            if contents != loaded_contents {
                replace(&target, parse(&contents)?);
                loaded_contents = contents;
                tracing::info!(setting, "reloaded credentials");
            }
            Ok(())
        });
        if let (Err(error), true) = (&result, was_valid) {
            tracing::error!(setting, error = format!("{error:#}"), "keeping the previous credentials");
        }
        was_valid = result.is_ok();
        was_valid
    }));
    Ok(shared)
}

fn read_files<const N: usize>(paths: &[PathBuf; N]) -> anyhow::Result<[Vec<u8>; N]> {
    let mut contents = [const { Vec::new() }; N];
    for (content, path) in contents.iter_mut().zip(paths) {
        *content = std::fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
    }
    Ok(contents)
}
