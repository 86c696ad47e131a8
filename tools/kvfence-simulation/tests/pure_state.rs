//! The code that makes decisions has no I/O, thread, clock or random source, so the simulation can run all of it.

use std::fs;
use std::path::{Path, PathBuf};

const PURE_DIRECTORIES: [&str; 4] =
    ["kvfence-core/src", "kvfence-client/src/state", "kvfence-node/src/state", "kvfence-disk/src/state"];
const FORBIDDEN_NAMES: [&str; 11] = [
    "tokio",
    "rustix",
    "std::fs",
    "std::thread",
    "TcpStream",
    "crate::io",
    "read_clock",
    "Instant",
    "SystemTime::now",
    "rand::random",
    "rand::rng()",
];

fn list_source_files(path: &Path) -> Vec<PathBuf> {
    if path.file_stem().is_some_and(|stem| stem.to_string_lossy().ends_with("tests")) {
        return Vec::new();
    } else if path.is_file() {
        return vec![path.to_owned()];
    }
    let entries = fs::read_dir(path).unwrap_or_else(|error| panic!("{}: {error}", path.display()));
    entries.flat_map(|entry| list_source_files(&entry.unwrap().path())).collect()
}

/// Returns the lines with a forbidden name, apart from comments and the test module.
fn find_impure_lines(source: &str) -> Vec<&str> {
    let lines = source.lines().take_while(|line| !line.starts_with("mod tests {"));
    let is_impure = |line: &&str| FORBIDDEN_NAMES.iter().any(|name| line.contains(name));
    lines.filter(|line| !line.trim_start().starts_with("//")).filter(is_impure).collect()
}

#[test]
fn decisions_use_no_io_and_no_clock() {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../crates");
    let mut findings = Vec::new();
    for path in PURE_DIRECTORIES.iter().flat_map(|directory| list_source_files(&crates.join(directory))) {
        let source = fs::read_to_string(&path).unwrap();
        findings.extend(find_impure_lines(&source).iter().map(|line| format!("{}: {line}", path.display())));
    }
    assert_eq!(findings, [""; 0]);
}

#[test]
fn check_finds_a_clock_outside_comments_and_tests() {
    let source = "// read_clock\nlet now = read_clock();\nmod tests {\nuse tokio;";
    assert_eq!(find_impure_lines(source), ["let now = read_clock();"]);
}
