//! Builds a node over the real disk, network and clock.

use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, anyhow};
use rand::TryRngCore;
use rand::rngs::OsRng;
use tailwater_node::{Environment, Node, NodeConfig, StoreConfig, Tuning};
use tailwater_storage::{
    FreshnessMarker, LocalDisk, LsmConfig, LsmRowStore, MappedMarker, MemoryMarker, WalOptions,
};
use tailwater_tiering::{ObjectStore, build_store_with_resolver};
use tailwater_types::{RunId, UnixMillis};

use crate::Settings;
use crate::blocking::ThreadPools;
use crate::transport::{PeerSecurity, TcpControlTransport};

pub(crate) fn lock_data_directory(settings: &Settings) -> anyhow::Result<LocalDisk> {
    LocalDisk::open(&settings.data_directory)
        .with_context(|| format!("cannot use node.data_dir {}", settings.data_directory.display()))
}

pub(crate) fn open_node(
    settings: &Settings,
    disk: Arc<LocalDisk>,
    http_address: SocketAddr,
    peer_address: SocketAddr,
    thread_pools: Arc<ThreadPools>,
    peer_security: PeerSecurity,
) -> anyhow::Result<Arc<Node>> {
    let config = NodeConfig {
        node_id: settings.node_id,
        zone: settings.zone.clone(),
        address: settings.peer_advertise.clone().unwrap_or_else(|| peer_address.to_string()),
        client_url: settings.get_client_url(http_address),
        seeds: settings.seeds.clone(),
        worker_count: settings.worker_count,
        shard_count: settings.shard_count,
        memory_budget_bytes: settings.memory_budget_bytes,
        hot_budget_bytes: settings.hot_budget_bytes,
        lifecycle: settings.lifecycle,
        flush_interval: settings.flush_interval,
        hot_retention: settings.hot_retention,
        wal_file_bytes: WalOptions::DEFAULT_FILE_BYTES,
        tuning: Tuning {
            planner: settings.planner,
            max_mesh_node_count: settings.max_mesh_node_count,
            store: StoreConfig { change_retention: settings.catch_up_window, ..StoreConfig::default() },
            faulty_stream_name: settings.faulty_stream_name,
            binary_id: identify_binary(),
            ..Tuning::default()
        },
    };
    let (root, wal_disk) = (disk.get_root(), disk.clone());
    let row_config =
        LsmConfig { cache_bytes: config.get_budgets().block_cache_bytes as u64, ..LsmConfig::default() };
    let environment = Environment {
        rows: Arc::new(
            LsmRowStore::open(root.join("rows"), row_config).context("cannot open the row store")?,
        ),
        marker: open_marker(root)?,
        location: read_location(root).unwrap_or_else(|_| rand::random::<u64>().to_string()),
        object_store: open_object_store(settings, root)?,
        executor: thread_pools,
        control_transport: Arc::new(TcpControlTransport(peer_security)),
        wall_clock: Arc::new(read_wall_clock),
        run_id: RunId(rand::random()),
        // The kernel reseeds its generator when a hypervisor reports a new generation of the machine.
        generate_nonce: Arc::new(|| OsRng.try_next_u64().unwrap_or_else(|_| rand::random())),
        quarantine_wal: Arc::new(move || crate::quarantine::quarantine_wal(&wal_disk)),
        seed: rand::random(),
        disk,
    };
    Ok(Node::open(config, environment)?)
}

/// Returns a checksum of the executable, or a random number, which matches no other node's, if that is unreadable.
fn identify_binary() -> u32 {
    let compute_id = || {
        let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc32Iscsi);
        io::copy(&mut std::fs::File::open(std::env::current_exe()?)?, &mut digest)?;
        io::Result::Ok(digest.finalize() as u32)
    };
    compute_id().unwrap_or_else(|error| {
        tracing::warn!(%error, "cannot read the executable, so diverged replicas of its groups are not rebuilt");
        rand::random()
    })
}

fn open_marker(data_directory: &Path) -> io::Result<Arc<dyn FreshnessMarker>> {
    match MappedMarker::open(Path::new(MappedMarker::DEFAULT_DIRECTORY), data_directory) {
        Ok(marker) => Ok(Arc::new(marker)),
        // Any other error could leave an outdated marker, which would later verify an outdated disk.
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            tracing::warn!(%error, "without a freshness marker, replicas must rejoin after every restart");
            Ok(Arc::new(MemoryMarker::new()))
        }
        Err(error) => Err(error),
    }
}

/// A copy of the files has another inode, and a copy of the volume has another device or boot ID.
fn read_location(data_directory: &Path) -> io::Result<String> {
    let boot_id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    let metadata = data_directory.metadata()?;
    let creation_time = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Ok(format!(
        "{} {} {} {}",
        boot_id.trim(),
        metadata.dev(),
        metadata.ino(),
        creation_time.unwrap_or_default().as_nanos()
    ))
}

pub(crate) fn open_object_store(
    settings: &Settings,
    data_directory: &Path,
) -> anyhow::Result<Arc<dyn ObjectStore>> {
    let mut config = settings.object_store.clone();
    if config.url.is_empty() {
        let url = url::Url::from_directory_path(data_directory.join("objects"));
        config.url = url.map_err(|()| anyhow!("node.data_dir {data_directory:?} has no file URL"))?.into();
    }
    Ok(build_store_with_resolver(&config, Arc::new(crate::transport::StoreResolver))?)
}

/// Returns whether `store_url` names a directory that does not use the free space of `data_directory`.
pub(crate) fn is_on_other_file_system(store_url: &str, data_directory: &Path) -> bool {
    let url = url::Url::parse(store_url).ok().filter(|url| url.scheme() == "file");
    let store_directory = url.and_then(|url| url.to_file_path().ok());
    store_directory.is_some_and(|directory| matches!(has_shared_space(&directory, data_directory), Ok(false)))
}

/// Overlay mounts, subvolumes and datasets have devices of their own, but report the free space of their pool.
fn has_shared_space(left: &Path, right: &Path) -> rustix::io::Result<bool> {
    /// A write between the two measurements of a sample makes them differ.
    const SAMPLE_COUNT: usize = 100;
    let measure_space =
        |path| rustix::fs::statvfs(path).map(|usage| usage.f_bavail.saturating_mul(usage.f_frsize));
    for _ in 0..SAMPLE_COUNT {
        if measure_space(left)? == measure_space(right)? {
            return Ok(true);
        }
    }
    Ok(rustix::fs::stat(left)?.st_dev == rustix::fs::stat(right)?.st_dev)
}

pub(crate) fn read_wall_clock() -> UnixMillis {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(UnixMillis::ZERO, UnixMillis::from_duration)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn detect_bucket_on_other_file_system() {
        let directory = tempfile::tempdir().unwrap();
        let own_url = url::Url::from_directory_path(directory.path()).unwrap();
        for (store_url, expected) in [("file:///dev", true), (own_url.as_str(), false), ("", false)] {
            assert_eq!(is_on_other_file_system(store_url, directory.path()), expected, "{store_url}");
        }
    }

    /// These two devices always report the same free space, as the subvolumes of one pool do.
    #[test]
    #[cfg(target_os = "linux")]
    fn detect_shared_space_of_two_devices() {
        assert!(!is_on_other_file_system("file:///proc", Path::new("/sys")));
    }
}
