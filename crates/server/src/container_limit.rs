//! The default memory budget, which follows the limit of the process's control group.

use std::path::Path;

const DEFAULT_BUDGET_BYTES: u64 = 2 << 30;
/// The rest of a container's limit is for what the kernel charges to it: socket buffers and unwritten pages.
const BUDGET_PERCENT_OF_LIMIT: u64 = 75;

/// Returns the value of an unset `node.memory_budget`.
pub(crate) fn compute_default_budget() -> u64 {
    let memberships = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    compute_budget(&memberships, Path::new("/sys/fs/cgroup"))
}

/// Uses the lowest limit among the process's groups and their ancestors. A container may have its own group
/// mounted at `mount_directory` whatever path `memberships` gives, which the last ancestor covers.
fn compute_budget(memberships: &str, mount_directory: &Path) -> u64 {
    let limit_files = memberships.lines().filter_map(|line| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let (directory, file_name) = match controllers {
            "" => (mount_directory.to_owned(), "memory.max"),
            "memory" => (mount_directory.join("memory"), "memory.limit_in_bytes"),
            _ => return None,
        };
        Some(Path::new(group).ancestors().map(move |group| directory.join(group).join(file_name)))
    });
    let limits =
        limit_files.flatten().filter_map(|path| std::fs::read_to_string(path).ok()?.trim().parse().ok());
    limits
        .map(|limit: u64| limit.saturating_mul(BUDGET_PERCENT_OF_LIMIT) / 100)
        .fold(DEFAULT_BUDGET_BYTES, u64::min)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follow_lowest_limit_of_either_cgroup_version() {
        let mount = tempfile::tempdir().unwrap();
        for (path, content) in [
            ("pod/memory.max", "1000\n"),
            ("pod/container/memory.max", "max\n"),
            ("memory/memory.limit_in_bytes", "2000\n"),
            ("memory/unlimited/memory.limit_in_bytes", "9223372036854771712\n"),
        ] {
            let path = mount.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, content).unwrap();
        }
        for (memberships, expected_bytes) in [
            ("0::/pod/container\n", 750),
            ("5:cpu:/pod\n4:memory:/unlimited\n0::/\n", 1500),
            ("4:memory:/docker/not-mounted\n", 1500),
            ("0::/\n", DEFAULT_BUDGET_BYTES),
            ("", DEFAULT_BUDGET_BYTES),
        ] {
            assert_eq!(compute_budget(memberships, mount.path()), expected_bytes, "{memberships}");
        }
    }
}
