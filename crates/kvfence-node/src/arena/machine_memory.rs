//! How much memory the machine and the process's cgroups allow.

use std::fs::read_to_string;
use std::path::Path;

/// Returns the tightest known bound in bytes, and its name. `root` is `/` outside tests.
pub(super) fn find_memory_bound(root: &Path) -> Option<(u64, &'static str)> {
    let available = read_available_bytes(root).map(|bytes| (bytes, "the machine's available memory"));
    let cgroup_limit = read_cgroup_limit(root).map(|bytes| (bytes, "the cgroup's memory limit"));
    available.into_iter().chain(cgroup_limit).min()
}

fn read_available_bytes(root: &Path) -> Option<u64> {
    let text = read_to_string(root.join("proc/meminfo")).ok()?;
    let value = text.lines().find_map(|line| line.strip_prefix("MemAvailable:"))?;
    Some(value.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}

/// Returns the lowest limit of the process's cgroup and its ancestors, in cgroup v1 or v2.
fn read_cgroup_limit(root: &Path) -> Option<u64> {
    let text = read_to_string(root.join("proc/self/cgroup")).ok()?;
    let limits = text.lines().filter_map(|line| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let (mount, file_name) = match controllers {
            "" => ("sys/fs/cgroup", "memory.max"),
            "memory" => ("sys/fs/cgroup/memory", "memory.limit_in_bytes"),
            _ => return None,
        };
        let files = Path::new(group).ancestors().map(|group| root.join(mount).join(group).join(file_name));
        files.filter_map(|file| read_to_string(file).ok()?.trim().parse::<u64>().ok()).min()
    });
    limits.min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_of_available_memory_and_ancestor_limits_is_the_bound() {
        let root = tempfile::tempdir().unwrap();
        let write_file = |path: &str, text: &str| {
            let path = root.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        };
        write_file("proc/meminfo", "MemTotal: 900 kB\nMemAvailable:     800 kB\n");
        assert_eq!(find_memory_bound(root.path()), Some((800 << 10, "the machine's available memory")));

        write_file("proc/self/cgroup", "4:memory:/job\n0::/pod/container\n");
        write_file("sys/fs/cgroup/pod/container/memory.max", "max\n");
        write_file("sys/fs/cgroup/pod/memory.max", "5000\n");
        assert_eq!(find_memory_bound(root.path()), Some((5000, "the cgroup's memory limit")));

        write_file("sys/fs/cgroup/memory/job/memory.limit_in_bytes", "4000\n");
        assert_eq!(find_memory_bound(root.path()), Some((4000, "the cgroup's memory limit")));
    }
}
