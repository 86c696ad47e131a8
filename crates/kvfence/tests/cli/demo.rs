use crate::support::{create_command, expect_success};

#[test]
fn demo_reports_each_phase_and_the_fenced_node() {
    let output = expect_success(create_command("demo").env("KVFENCE_CLUSTER_NAME", "production"));
    let mut remaining = output.as_str();
    for expected in [
        "all nodes serving",
        "one node paused",
        "node resumed",
        "removed it from the ring",
        "refused the queued get",
        "rejoined under a new epoch",
        "\n0 wrong hits in ",
    ] {
        remaining =
            remaining.split_once(expected).unwrap_or_else(|| panic!("no {expected:?} in:\n{output}")).1;
    }
}
