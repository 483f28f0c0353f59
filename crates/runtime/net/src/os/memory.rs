//! How much memory this process and its children may use: the machine's, or a container's limit.

use std::path::Path;

/// In bytes, if the system says.
pub fn limit() -> Option<u64> {
    limit_under(Path::new("/"))
}

/// The least of the machine's memory and the limits of the process's control group and of those above it, in either version.
fn limit_under(root: &Path) -> Option<u64> {
    let read = |path: &Path| std::fs::read_to_string(root.join(path)).unwrap_or_default();
    let number = |path: &Path, key: &str| {
        read(path).lines().find_map(|line| line.strip_prefix(key)?.split_whitespace().next()?.parse::<u64>().ok())
    };
    let mut limits = vec![number("proc/meminfo".as_ref(), "MemTotal:").map(|kibibytes| kibibytes << 10)];
    let membership = read("proc/self/cgroup".as_ref());
    let groups = membership.lines().filter_map(|line| line.split_once(':')?.1.split_once(':'));
    let groups = groups.filter(|(controllers, _)| controllers.split(',').any(|it| matches!(it, "" | "memory")));
    // A container may have its own group at the top, whatever path it is told.
    for group in groups.map(|(_, path)| path.trim_start_matches('/')).chain([""]) {
        for group in Path::new(group).ancestors() {
            let [new, old] = ["sys/fs/cgroup", "sys/fs/cgroup/memory"].map(|top| Path::new(top).join(group));
            limits.extend(["memory.max", "memory.high"].map(|file| number(&new.join(file), "")));
            limits.push(number(&old.join("memory.limit_in_bytes"), ""));
            limits.push(number(&old.join("memory.stat"), "hierarchical_memory_limit "));
        }
    }
    limits.into_iter().flatten().min()
}

#[test]
fn the_least_limit_counts_in_either_version_and_at_any_depth() {
    for (membership, file, text, wanted) in [
        ("0::/", "memory.max", "max", 1 << 20),
        ("0::/", "memory.max", "5", 5),
        ("0::/a/b", "a/b/memory.max", "5", 5),
        ("0::/a/b", "a/memory.high", "5", 5),
        ("0::/a/b", "c/memory.max", "5", 1 << 20),
        ("4:cpu,memory:/a/b\n0::/", "memory/a/memory.limit_in_bytes", "5", 5),
        ("4:memory:/docker/id", "memory/memory.stat", "cache 1\nhierarchical_memory_limit 5", 5),
    ] {
        let (root, file) = (tempfile::tempdir().unwrap(), format!("sys/fs/cgroup/{file}"));
        for (path, text) in [("proc/meminfo", "MemTotal:  1024 kB"), ("proc/self/cgroup", membership), (&file, text)] {
            let path = root.path().join(path);
            std::fs::create_dir_all(path.with_file_name("")).and_then(|()| std::fs::write(path, text)).unwrap();
        }
        assert_eq!(limit_under(root.path()), Some(wanted), "{file}");
    }
}
