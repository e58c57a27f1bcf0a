//! A bucket in a local directory, with the listing order and the cleanup of a remote one.
//!
//! `LocalFileSystem` lists in directory order, in which the entries after an offset are not the next page.
//! It also writes each PUT to `<path>#<number>` first. A crash leaves that file, which its listings omit
//! and its DELETE refuses, so erasure would never reach the bytes.

use std::path::PathBuf;
use std::time::Duration;
use std::{fmt, fs, io};

use async_trait::async_trait;
use futures::TryFutureExt;
use futures::future::OptionFuture;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore, ObjectStoreExt,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use tailwater_storage::FileFingerprint;
use tailwater_types::codec;

use crate::catalog::build_catalog_path;
use crate::parse_object_path;

/// Exceeds the timeout of a PUT. A PUT that loses its staging file nevertheless only fails.
const MAX_STAGING_FILE_AGE: Duration = Duration::from_mins(10);

/// Lists in ascending order, and removes abandoned staging files from each directory that it lists.
#[derive(Debug)]
pub(crate) struct LocalDirectory(LocalFileSystem);

impl LocalDirectory {
    pub fn open(path: &std::path::Path) -> Result<Self> {
        // `LocalFileSystem` does not fsync by default, and replicas trim their copies after a PUT.
        Ok(Self(LocalFileSystem::new_with_prefix(path)?.with_fsync(true)))
    }

    fn sort_listing(
        &self,
        prefix: Option<&Path>,
        listing: BoxStream<'static, Result<ObjectMeta>>,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        let directory = prefix.and_then(|prefix| self.0.path_to_filesystem(prefix).ok());
        let collect_entries = async move {
            if let Some(directory) = directory {
                remove_abandoned_files(directory).await;
            }
            let mut entries: Vec<ObjectMeta> = listing.try_collect().await?;
            entries.sort_unstable_by(|left, right| left.location.cmp(&right.location));
            Ok(stream::iter(entries).map(Ok))
        };
        collect_entries.try_flatten_stream().boxed()
    }
}

/// Only logs a failure, because a restore may list a read-only directory.
async fn remove_abandoned_files(directory: PathBuf) {
    let remove_files = move || {
        let Ok(entries) = fs::read_dir(&directory) else { return };
        for entry in entries.flatten() {
            if let Err(error) = remove_if_abandoned(&entry)
                && error.kind() != io::ErrorKind::NotFound
            {
                tracing::warn!(path = %entry.path().display(), %error, "cannot remove a staging file");
            }
        }
    };
    tokio::task::spawn_blocking(remove_files).await.ok();
}

fn remove_if_abandoned(entry: &fs::DirEntry) -> io::Result<()> {
    let name = entry.file_name();
    let suffix = name.to_str().and_then(|name| name.split_once('#'));
    if suffix.is_some_and(|(_, number)| number.parse::<u32>().is_ok())
        && entry.metadata()?.modified()?.elapsed().is_ok_and(|age| age > MAX_STAGING_FILE_AGE)
    {
        fs::remove_file(entry.path())?;
    }
    Ok(())
}

impl fmt::Display for LocalDirectory {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[async_trait]
impl ObjectStore for LocalDirectory {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        // The directory is recreated below the mount point if its filesystem has been unmounted.
        let catalog_path = parse_object_path(path).map(|(cluster_id, ..)| build_catalog_path(cluster_id));
        let require_catalog = || OptionFuture::from(catalog_path.as_ref().map(|path| self.0.head(path)));
        require_catalog().await.transpose()?;
        let result = self.0.put_opts(path, payload, options).await?;
        require_catalog().await.transpose()?;
        Ok(result)
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.0.put_multipart_opts(path, options).await
    }

    /// A copy of a file can have its modification time and inode number, so HEAD returns its fingerprint as the version.
    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let is_head = options.head;
        let mut result = self.0.get_opts(path, options).await?;
        if is_head {
            let file_path = self.0.path_to_filesystem(path)?;
            let fingerprint =
                tokio::task::spawn_blocking(move || FileFingerprint::read_from_path(&file_path)).await?;
            result.meta.version = fingerprint
                .ok()
                .map(|fingerprint| codec::compute_checksum(&codec::encode(&fingerprint)).to_string());
        }
        Ok(result)
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        self.0.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.sort_listing(prefix, self.0.list(prefix))
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        self.sort_listing(prefix, self.0.list_with_offset(prefix, offset))
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.0.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, source: &Path, target: &Path, options: CopyOptions) -> Result<()> {
        self.0.copy_opts(source, target, options).await
    }
}
