//! Copies, compares and corrupts data directories.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::Rng;
use rand::seq::IndexedRandom;
use xxhash_rust::xxh3::xxh3_128;

fn list_paths(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        let children = if path.is_dir() { list_paths(&path)? } else { Vec::new() };
        paths.extend([path].into_iter().chain(children));
    }
    Ok(paths)
}

/// Stands in for a snapshot below the file system: no fingerprint reveals `destination` as a copy.
pub fn snapshot_directory(source: &Path, destination: &Path) -> io::Result<()> {
    copy_directory(source, destination)?;
    match fs::remove_file(destination.join("fingerprint")) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Copies each file, as `cp -r` does.
pub fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    fs::create_dir(destination)?;
    for path in list_paths(source)? {
        let target = destination.join(path.strip_prefix(source).expect("the path is in source"));
        if path.is_dir() { fs::create_dir(target)? } else { _ = fs::copy(&path, target)? }
    }
    Ok(())
}

/// Returns a hash of each file's content, and zero for each directory.
pub fn hash_files(directory: &Path) -> io::Result<BTreeMap<PathBuf, u128>> {
    let hash_path = |path: PathBuf| {
        let hash = if path.is_dir() { 0 } else { xxh3_128(&fs::read(&path)?) };
        Ok((path, hash))
    };
    list_paths(directory)?.into_iter().map(hash_path).collect()
}

/// Flips a bit in a random file, or truncates or removes it. Returns a description.
pub fn corrupt_random_file(directory: &Path, rng: &mut impl Rng) -> io::Result<String> {
    let mut paths = list_paths(directory)?;
    paths.retain(|path| path.metadata().is_ok_and(|metadata| metadata.is_file() && metadata.len() > 0));
    paths.sort();
    // The row store has the most files, so the subdirectory is drawn first.
    let get_subdirectory =
        |path: &PathBuf| path.strip_prefix(directory).ok()?.iter().next().map(PathBuf::from);
    let mut subdirectories: Vec<_> = paths.iter().map(get_subdirectory).collect();
    subdirectories.dedup();
    let subdirectory = subdirectories.choose(rng).ok_or(io::ErrorKind::NotFound)?;
    paths.retain(|path| get_subdirectory(path) == *subdirectory);
    let path = paths.choose(rng).expect("the subdirectory has a file");

    let (file, bytes) = (File::options().write(true).open(path)?, fs::read(path)?);
    // WAL files end in zeros that nothing reads.
    let index = rng.random_range(0..=bytes.iter().rposition(|&byte| byte != 0).unwrap_or(0));
    let corruption = match rng.random_range(0..6) {
        0 => fs::remove_file(path).map(|()| "removed".to_owned()),
        1..=2 => file.set_len(index as u64).map(|()| format!("truncated to {index} bytes")),
        _ => {
            let byte = bytes[index] ^ (1 << rng.random_range(0..8));
            file.write_all_at(&[byte], index as u64).map(|()| format!("flipped a bit of byte {index}"))
        }
    };
    Ok(format!("{}: {}", path.display(), corruption?))
}
