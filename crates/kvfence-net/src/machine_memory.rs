//! How much memory the machine and the process's cgroups allow.

use std::fs::read_to_string;
use std::path::Path;

/// The memory of the machine or of one cgroup.
#[derive(Clone, Copy, Debug)]
pub struct MemoryBudget {
    /// The machine's memory or the cgroup's limit.
    pub total_bytes: u64,
    /// The part of `total_bytes` that is free or reclaimable page cache.
    pub available_bytes: u64,
}

/// Returns the tightest known bound in bytes, and its name. `root` is `/` outside tests.
pub fn find_memory_bound(root: &Path) -> Option<(u64, &'static str)> {
    let machine =
        read_machine_budget(root).map(|budget| (budget.available_bytes, "the machine's available memory"));
    let cgroups = read_cgroup_budgets(root)
        .into_iter()
        .map(|budget| (budget.available_bytes, "the cgroup's available memory"));
    machine.into_iter().chain(cgroups).min()
}

/// Returns the resident memory of this process.
pub fn read_resident_bytes() -> Option<u64> {
    let text = read_to_string("/proc/self/status").ok()?;
    let value = text.lines().find_map(|line| line.strip_prefix("VmRSS:"))?;
    Some(value.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}

/// Returns the budgets of the machine and of each cgroup that limits the process.
pub fn read_memory_budgets(root: &Path) -> Vec<MemoryBudget> {
    read_machine_budget(root).into_iter().chain(read_cgroup_budgets(root)).collect()
}

/// Returns the number that follows `name` at the start of a line of `text`.
fn parse_field(text: &str, name: &str) -> Option<u64> {
    text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next()?.parse().ok())
}

fn read_machine_budget(root: &Path) -> Option<MemoryBudget> {
    let text = read_to_string(root.join("proc/meminfo")).ok()?;
    Some(MemoryBudget {
        total_bytes: parse_field(&text, "MemTotal:")? << 10,
        available_bytes: parse_field(&text, "MemAvailable:")? << 10,
    })
}

/// Returns the budgets of the process's cgroup and its ancestors, in cgroup v1 or v2.
fn read_cgroup_budgets(root: &Path) -> Vec<MemoryBudget> {
    let text = read_to_string(root.join("proc/self/cgroup")).unwrap_or_default();
    let groups = text.lines().filter_map(|line| line.split_once(':')?.1.split_once(":/"));
    let mut budgets = Vec::new();
    for (controllers, group) in groups {
        let (mount, limit_file, usage_file, prefix) = match controllers {
            "" => ("sys/fs/cgroup", "memory.max", "memory.current", ""),
            "memory" => ("sys/fs/cgroup/memory", "memory.limit_in_bytes", "memory.usage_in_bytes", "total_"),
            _ => continue,
        };
        budgets.extend(Path::new(group).ancestors().filter_map(|group| {
            let read_file =
                |name: &str| read_to_string(root.join(mount).join(group).join(name)).unwrap_or_default();
            let total_bytes = parse_field(&read_file(limit_file), "")?;
            let statistics = read_file("memory.stat");
            let page_cache_bytes = ["active_file ", "inactive_file "]
                .map(|name| parse_field(&statistics, &format!("{prefix}{name}")).unwrap_or(0));
            let usage_bytes = parse_field(&read_file(usage_file), "").unwrap_or(0);
            let used_bytes = usage_bytes.saturating_sub(page_cache_bytes.iter().sum());
            Some(MemoryBudget { total_bytes, available_bytes: total_bytes.saturating_sub(used_bytes) })
        }));
    }
    budgets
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
        assert_eq!(find_memory_bound(root.path()), Some((5000, "the cgroup's available memory")));

        write_file("sys/fs/cgroup/memory/job/memory.limit_in_bytes", "4000\n");
        assert_eq!(find_memory_bound(root.path()), Some((4000, "the cgroup's available memory")));

        write_file("sys/fs/cgroup/pod/memory.current", "4500\n");
        write_file("sys/fs/cgroup/pod/memory.stat", "anon 9\nactive_file 100\ninactive_file 200\n");
        assert_eq!(find_memory_bound(root.path()), Some((800, "the cgroup's available memory")));
        let budgets = read_memory_budgets(root.path());
        let figures: Vec<_> =
            budgets.iter().map(|budget| (budget.total_bytes, budget.available_bytes)).collect();
        assert_eq!(figures, [(900 << 10, 800 << 10), (4000, 4000), (5000, 800)]);
    }
}
