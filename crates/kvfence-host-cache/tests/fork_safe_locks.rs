//! A forked child inherits `parking_lot`'s table of waiting threads, with locked buckets and dangling entries.

#[test]
fn host_cache_does_not_link_a_process_wide_lock_table() {
    let output = std::process::Command::new(env!("CARGO"))
        .args([
            "tree",
            "--offline",
            "--package",
            "kvfence-host-cache",
            "--edges",
            "normal",
            "--prefix",
            "none",
        ])
        .output()
        .unwrap();
    let dependencies = String::from_utf8_lossy(&output.stdout);
    assert!(dependencies.contains("kvfence-net"), "{output:?}");
    assert!(!dependencies.contains("parking_lot"), "{dependencies}");
}
