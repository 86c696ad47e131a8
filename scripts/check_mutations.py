#!/usr/bin/env python3
"""Show that the checks can fail: disable one protection at a time and expect a check to notice.

The script edits a copy of the tree. Each edit is guarded by an environment variable, so that one build
serves all mutations. The product itself has no such switch.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
VARIABLE = "KVFENCE_DISABLED_PROTECTIONS"
CHECK_TIMEOUT_SECONDS = 300


@dataclass(frozen=True)
class Edit:
    """Replaces the one occurrence of `old`. In `new`, `$OLD` is that text and `$OFF` is the guard."""

    path: str
    old: str
    new: str = "!$OFF && $OLD"


def skip_statement(path: str, statement: str) -> Edit:
    return Edit(path, statement, "if !$OFF { $OLD }")


ACCEPTANCE = "core/src/acceptance.rs"
IDENTITY = "core/src/identity.rs"
READ = "client/src/state/restore/mod.rs"
AGE = "disk/src/block.rs"
BLOCK = "node/src/state/store/block.rs"
BLOCK_STORE = "node/src/state/store/block_store.rs"
FETCH = "node/src/state/handover/fetch.rs"
LOCATOR = "client/src/state/restore/locator.rs"
NODE_STATE = "node/src/state/node.rs"
RESERVATION = "node/src/state/store/reservation.rs"

PROTECTIONS: dict[str, list[Edit]] = {
    "reader-checksum": [
        Edit(ACCEPTANCE, "self.hasher.finish() != self.commit.checksum"),
        Edit(
            "host-cache/src/reader.rs", "XxHash3_64::oneshot_with_seed(seed, piece).to_le_bytes() != *digest"
        ),
    ],
    "node-checksum": [Edit(RESERVATION, "hasher.finish() != checksum")],
    # A complete block becomes readable when its connection closes.
    "explicit-commit": [
        Edit(
            RESERVATION,
            "impl Reservation {",
            """$OLD pub(crate) fn commit_implicitly(self) {
                if let Some(checksum) = self.hasher.as_ref().map(BlockHasher::finish) {
                    self.commit(checksum, kvfence_net::clock::read_clock());
                }
            }""",
        ),
        Edit(
            "node/src/state/store/reservation_table.rs",
            "pub fn clear(&mut self) -> usize {",
            """$OLD if $OFF {
                std::mem::take(&mut self.reservations).into_values()
                    .for_each(Reservation::commit_implicitly);
            }""",
        ),
    ],
    "unknown-status": [Edit("client/src/state/store/steps.rs", "may_be_committed { Status::Unknown")],
    "key-tenant": [skip_statement(IDENTITY, "add_field(1, self.namespace.tenant.as_bytes());")],
    "key-model-version": [skip_statement(IDENTITY, "add_field(2, self.namespace.model_version.as_bytes());")],
    "key-layout": [skip_statement(IDENTITY, "add_field(3, self.layout.as_bytes());")],
    "key-block-tokens": [
        skip_statement(IDENTITY, "add_field(4, &(self.block_tokens as u64).to_le_bytes());")
    ],
    "key-block-bytes": [
        skip_statement(IDENTITY, "add_field(5, &(self.namespace.block_bytes as u64).to_le_bytes());")
    ],
    "key-extra-name": [skip_statement(IDENTITY, "add_field(6, name.as_bytes());")],
    "key-extra-value": [skip_statement(IDENTITY, "add_field(7, value.as_bytes());")],
    "index-namespace": [
        Edit(BLOCK_STORE, "block.partition.namespace == *name.namespace", "($OFF || $OLD)"),
        Edit(
            BLOCK_STORE,
            "create_id_hasher(namespace)",
            "create_id_hasher(&if $OFF { Namespace { tenant: Arc::default(), "
            "model_version: Arc::default(), block_bytes: 0 } } else { namespace.clone() })",
        ),
    ],
    "client-epoch": [Edit(ACCEPTANCE, "self.grant.epoch != self.expected_epoch")],
    "client-ring": [Edit(ACCEPTANCE, "!ring.contains_epoch(&self.expected_epoch)")],
    "connection-retirement": [
        Edit(
            "client/src/state/machine/rings.rs",
            "in change.removed_nodes",
            "$OLD.into_iter().filter(|_| !$OFF)",
        )
    ],
    "client-lease": [Edit(ACCEPTANCE, "now >= self.sent_at + self.grant.remaining")],
    "node-epoch": [Edit(NODE_STATE, "grant.epoch != expected_epoch")],
    "node-lease": [Edit("core/src/lease.rs", "now < self.expires_at", "$OFF || $OLD")],
    "wall-clock-limit": [Edit(NODE_STATE, "let Some(read_limit) = &self.lease_limit")],
    # A heartbeat renews a lease that has ended, with the epoch's blocks.
    "epoch-end": [
        Edit(
            "core/src/membership/machine/member/mod.rs",
            "pub fn get_end_time(&self) -> Timestamp {",
            "$OLD if $OFF { return self.published_end + Duration::from_secs(3600); }",
        ),
        Edit(
            "core/src/membership/lease_keeper.rs",
            "use std::sync::Arc;",
            "$OLD macro_rules! assert { ($($token:tt)*) => { if !$OFF { std::assert!($($token)*) } } }",
        ),
    ],
    # A block's memory is released when it leaves the index, although a reader still holds it.
    "block-pinning": [
        Edit(
            "node/src/arena/allocation.rs",
            "impl Drop for Allocation {\n    fn drop(&mut self) {",
            """static RELEASED: std::sync::Mutex<Vec<usize>> = std::sync::Mutex::new(Vec::new());
            impl Allocation {
                pub(crate) fn release_early(&self) {
                    RELEASED.lock().unwrap().push(self as *const Self as usize);
                    let mut allocator = self.arena.allocator.lock();
                    self.extents.iter().for_each(|extent| allocator.release(extent, true));
                }
            }
            $OLD
            if RELEASED.lock().unwrap().extract_if(.., |a| *a == self as *const Self as usize).count() > 0 {
                return;
            }""",
        ),
        Edit(
            "node/src/state/store/index.rs",
            "let block = self.blocks.remove_block(id)?;",
            "$OLD if $OFF { block.memory.release_early(); }",
        ),
    ],
    "buffer-revocation": [
        Edit("client/src/access.rs", "(state & REVOKED == 0)", "($OFF || state & REVOKED == 0)"),
        Edit(
            "client/src/access.rs",
            "CopyPermit::new(&self.state)",
            "CopyPermit::new(if $OFF { Box::leak(Box::default()) } else { &self.state })",
        ),
    ],
    "authorization": [
        Edit(
            "node/src/state/session/authorization.rs",
            "claims.permits(&namespace.tenant, rights)",
            "$OFF || $OLD",
        )
    ],
    "deadline": [
        Edit(
            "client/src/io/driver.rs",
            "options.timeout.min(MAX_TIMEOUT)",
            "$OLD + Duration::from_millis(if $OFF { 60 } else { 0 })",
        )
    ],
    "witness-wait": [Edit("core/src/membership/witness.rs", "hidden_duration.is_zero()", "$OFF || $OLD")],
    "purge": [
        Edit(
            BLOCK_STORE,
            "state.index.purge(&scope.tenant, scope.model_version.as_deref())",
            "if $OFF { 0 } else { $OLD }",
        )
    ],
    "put-before-purge": [
        Edit("core/src/write_admission.rs", "is_within(call_age, self.age)", "($OFF || $OLD)")
    ],
    # The start of an epoch does not count as a purge.
    "purge-in-lost-log": [
        Edit(
            "core/src/membership/purge_history.rs",
            "now.duration_since(times.read_at)",
            "if $OFF && times == self.base { std::time::Duration::MAX } else { $OLD }",
        )
    ],
    "writer-age": [
        Edit(
            "client/src/state/store/ages.rs",
            "then_some(age)",
            "then_some(if $OFF { Duration::ZERO } else { age })",
        )
    ],
    "receipt-age": [
        skip_statement(
            "node/src/state/handover/sender.rs",
            "higher_age.inspect(|&age| store.raise_age(handle, age, offer.created_at));",
        )
    ],
    # A node takes and keeps any block.
    "target-check": [
        Edit(
            "node/src/state/store/ring_view.rs",
            ".position(|index| Some(index) == self.own_index)",
            "$OLD.or($OFF.then_some(0))",
        )
    ],
    # A block that its first targets lack is `not_found`.
    "candidate-search": [Edit(LOCATOR, "indexes.iter().any(|&index| !self.is_absent(index, node))")],
    "move-lease": [Edit(FETCH, "evidence.accept(ring, now)", "if $OFF { Ok(()) } else { $OLD }")],
    "move-purge": [
        Edit(
            FETCH,
            "handover.store.is_purged_after(self.offer.last_purge, namespace)",
            "$OLD.map(|is_purged| !$OFF && is_purged)",
        )
    ],
    "move-age": [
        Edit(
            "node/src/state/store/migration.rs",
            "AgeOrigin::new(metadata.age, exported_after)",
            "if $OFF { AgeOrigin::new(Default::default(), now) } else { $OLD }",
        )
    ],
    "move-authorization": [Edit("node/src/state/session/moves.rs", "self.claims.rights < Rights::Member")],
    "secret-revocation": [
        Edit(
            "net/src/revocation.rs",
            "Err(refusal) => return refusal,",
            "Err(_) if $OFF => None, $OLD",
        )
    ],
    # A restore reuses an earlier probe's answer for the host cache, instead of asking the owner again.
    "revalidation": [
        Edit(
            READ,
            "use steps::{ReadBlocks, ReadStep};",
            """$OLD
            type AnswerKey = ([u8; 32], kvfence_core::ring::Epoch);
            type Answers = std::collections::BTreeMap<AnswerKey, (Commit, LeaseEvidence)>;
            static ANSWERS: std::sync::Mutex<Answers> = std::sync::Mutex::new(Answers::new());""",
        ),
        Edit(
            READ,
            "searched_blocks.push((index, commit));",
            """$OLD if $OFF {
                let key = self.blocks.get_run_keys(index).last().unwrap().0;
                ANSWERS.lock().unwrap().insert((key, evidence.expected_epoch), (commit, evidence));
            }""",
        ),
        Edit(
            READ,
            "} else if has_copy {",
            """} else if $OFF && let Some((commit, evidence)) = {
                let key = self.blocks.get_run_keys(index).last().unwrap().0;
                ANSWERS.lock().unwrap().get(&(key, context.pool.get_epoch(node))).copied()
            } {
                self.blocks.set_step(index, ReadStep::Searching);
                let evidence = LeaseEvidence { sent_at: context.now, ..evidence };
                let (call, blocks) = (self.blocks.call(), vec![(index, commit)]);
                context.actions.push_back(Action::ReadCached { call, evidence, blocks });
            $OLD""",
        ),
    ],
    "renewal-commit-id": [
        Edit("client/src/state/answers.rs", "commit.id == block.commit.id", "$OFF || $OLD")
    ],
    "client-max-age": [Edit(ACCEPTANCE, "commit.remaining_age.is_some_and(|age| now >= self.sent_at + age)")],
    # The node keeps old blocks and reports no age limit.
    "node-max-age": [
        Edit(AGE, "max_age.is_some_and(|max_age| self.compute_remaining_age(max_age, now).is_zero())"),
        Edit(BLOCK, "remaining_age.map(subtract_drift_margin)", "$OLD.filter(|_| !$OFF)"),
    ],
    # A copy in the host cache has no deadline of its own.
    "host-cache-max-age": [
        Edit("host-cache/src/record.rs", "commit.remaining_age", "$OLD.filter(|_| !$OFF)")
    ],
    "host-cache-size": [
        Edit(
            "host-cache/src/maintenance.rs",
            "capacities.fold(settings.capacity_bytes, u64::max)",
            "$OLD * if $OFF { 2 } else { 1 }",
        )
    ],
}


@dataclass(frozen=True)
class Scenario:
    """A fault scenario whose history must violate `invariant`."""

    name: str
    invariant: str
    flags: tuple[str, ...] = ()

    def __str__(self) -> str:
        return f"scenario {self.name} ({self.invariant})"


@dataclass(frozen=True)
class Test:
    """A test of the `bug_reports` target that must fail."""

    name: str

    def __str__(self) -> str:
        return f"test {self.name}"


# Where a second protection hides the loss of the first from a scenario, both are disabled.
MUTATIONS: list[tuple[str, Scenario | Test]] = [
    ("reader-checksum", Scenario("corruption", "I1")),
    ("reader-checksum", Scenario("host-cache", "I1")),
    ("node-checksum", Test("put_succeeds_only_after")),
    ("explicit-commit", Scenario("writer-faults", "I2")),
    ("explicit-commit", Test("block_is_unreadable_before")),
    ("unknown-status", Scenario("writer-faults", "I2")),
    ("key-tenant", Test("each_identity_field")),
    ("key-tenant,index-namespace", Scenario("identity-change", "I7")),
    ("key-model-version", Test("each_identity_field")),
    ("key-model-version,index-namespace", Scenario("identity-change", "I1")),
    ("key-layout", Scenario("identity-change", "I1")),
    ("key-block-tokens", Test("each_identity_field")),
    ("key-block-bytes", Test("each_identity_field")),
    ("key-extra-name", Scenario("identity-change", "I1")),
    ("key-extra-value", Scenario("identity-change", "I1")),
    ("index-namespace", Test("tenant_reads_nothing")),
    ("client-epoch", Test("answer_from_another_epoch")),
    ("client-ring,connection-retirement", Test("answer_that_arrives_after_its_epoch")),
    ("client-lease", Test("answer_that_outlasts_its_lease")),
    ("client-lease", Scenario("node-pause", "I3")),
    ("client-lease,client-ring,connection-retirement", Scenario("trickle", "I3")),
    ("node-epoch", Test("restarted_node_refuses")),
    ("node-lease,wall-clock-limit,epoch-end", Scenario("node-pause", "I3")),
    ("block-pinning", Test("slow_read_keeps_its_block")),
    ("buffer-revocation", Scenario("cancellation-storm", "I5")),
    ("buffer-revocation", Test("get_that_ends_mid_payload")),
    ("buffer-revocation", Test("put_that_ends_mid_payload")),
    ("authorization", Scenario("credentials", "I7")),
    ("deadline", Scenario("cancellation-storm", "I4")),
    ("epoch-end", Scenario("store-wipe", "I3", ("--etcd",))),
    ("witness-wait", Scenario("hidden-nodes", "Purge")),
    ("target-check", Scenario("join-leave", "FalseMiss")),
    ("candidate-search", Scenario("client-cutoff", "FalseMiss")),
    ("purge", Scenario("purge", "Purge")),
    ("put-before-purge", Test("put_that_began_before_a_purge")),
    ("purge", Scenario("failover", "Purge")),
    ("put-before-purge", Scenario("purge-restart", "Purge")),
    ("purge-in-lost-log", Scenario("purge-restart", "Purge")),
    ("writer-age", Scenario("duplicate-puts", "DuplicatePut")),
    ("receipt-age", Scenario("failover", "DuplicatePut")),
    ("move-lease", Scenario("drain-faults", "I3")),
    ("move-lease", Scenario("join-faults", "I3")),
    ("move-purge", Scenario("drain-faults", "Purge")),
    ("move-age", Scenario("drain-faults", "MaxAge")),
    ("move-age", Scenario("join-faults", "MaxAge")),
    ("node-checksum", Scenario("drain-faults", "I1")),
    ("move-authorization", Test("no_client_token_authorizes")),
    ("secret-revocation", Scenario("credentials", "I7")),
    ("revalidation", Scenario("purge", "Purge")),
    ("revalidation", Scenario("memory-pressure", "Revalidation")),
    ("revalidation", Scenario("short-pauses", "Revalidation")),
    ("revalidation,host-cache-max-age", Scenario("max-age", "MaxAge")),
    ("renewal-commit-id", Test("answer_that_outlasts_its_lease")),
    ("client-max-age", Scenario("max-age", "MaxAge")),
    ("node-max-age", Scenario("max-age", "MaxAge")),
    ("host-cache-size", Scenario("identity-change", "I6")),
]

# Either of two protections must suffice, so these checks must pass. Otherwise one hides the other's loss.
REDUNDANCY_CONTROLS: list[tuple[str, Scenario | Test]] = [
    ("node-lease,epoch-end", Scenario("node-pause", "I3")),
    ("wall-clock-limit,epoch-end", Scenario("node-pause", "I3")),
    ("host-cache-max-age", Scenario("max-age", "MaxAge")),
]


def read_edited_sources() -> dict[str, bytes]:
    """Return the repository's files with all edits applied."""
    listing = subprocess.check_output(["git", "ls-files", "-z"], cwd=REPOSITORY, text=True)
    sources = {name: (REPOSITORY / name).read_bytes() for name in listing.split("\0") if name}
    for protection, edits in PROTECTIONS.items():
        guard = f'std::env::var("{VARIABLE}").is_ok_and(|v| v.split(\',\').any(|v| v == "{protection}"))'
        for edit in edits:
            name = f"crates/kvfence-{edit.path}"
            text = sources[name].decode()
            if text.count(edit.old) != 1:
                sys.exit(f"{protection}: {name} has {text.count(edit.old)} occurrences of {edit.old!r}")
            new = edit.new.replace("$OFF", guard).replace("$OLD", edit.old)
            sources[name] = text.replace(edit.old, new).encode()
    return sources


def build_copy(directory: Path) -> dict[str, str]:
    """Build the edited sources in `directory` and return the executables by target name."""
    sources = {directory / name: content for name, content in read_edited_sources().items()}
    for path in {*directory.glob("crates/**/*.rs"), *directory.glob("tools/**/*.rs")} - set(sources):
        path.unlink()
    for path, content in sources.items():
        if not path.exists() or path.read_bytes() != content:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(content)
    command = ["cargo", "build", "--quiet", "--message-format=json-render-diagnostics", "--bins"]
    command += ["--package=kvfence", "--package=kvfence-bench", "--test=bug_reports", "--target-dir=target"]
    messages = map(json.loads, subprocess.check_output(command, cwd=directory).splitlines())
    return {item["target"]["name"]: item["executable"] for item in messages if item.get("executable")}


def find_violation(executables: dict[str, str], protections: str, check: Scenario | Test) -> str | None:
    """Run `check` with the comma-separated `protections` disabled, and describe the violation, if any."""
    if isinstance(check, Scenario):
        command = [executables["kvfence-bench"], "faults", "--short", "--json", "--scenario", check.name]
        command += check.flags
    else:
        command = [executables["bug_reports"], check.name]
    temporary_directory = Path(executables["kvfence"]).parent / "failed-runs"
    temporary_directory.mkdir(exist_ok=True)
    variables = {VARIABLE: protections, "KVFENCE_EXECUTABLE": executables["kvfence"]}
    environment = {**os.environ, **variables, "TMPDIR": str(temporary_directory)}
    result = subprocess.run(
        command, env=environment, capture_output=True, text=True, timeout=CHECK_TIMEOUT_SECONDS
    )
    if isinstance(check, Scenario):
        violations = json.loads(result.stdout)["report"]["violations"].get(check.invariant)
        return violations and f"{violations['count']} violations, such as: {violations['examples'][0]}"
    return result.stdout if "test result: FAILED" in result.stdout else None


def list_failures(
    executables: dict[str, str], runs: Sequence[tuple[str, Scenario | Test]], job_count: int
) -> list[str]:
    """Print the result of each of `runs`, and describe the missed mutations and the failed controls."""
    failures = []
    with ThreadPoolExecutor(job_count) as executor:
        results = executor.map(lambda run: find_violation(executables, *run), runs)
        for (protections, check), violation in zip(runs, results, strict=True):
            is_found, is_expected = violation is not None, (protections, check) in MUTATIONS
            labels = ("MISSED", "caught") if is_expected else ("passed", "FAILED")
            line = f"{labels[is_found]}  {protections or '(control)':34} {check}"
            print(line, flush=True)
            if is_found != is_expected:
                failures.append(f"{line}: {violation or 'no violation'}")
    return failures


def main(arguments: Sequence[str]) -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("protection", nargs="*", help="run only the mutations of these protections")
    parser.add_argument("--directory", type=Path, default=REPOSITORY / "target/mutations")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 4))
    parser.add_argument("--dry-run", action="store_true", help="only check that every edit still applies")
    options = parser.parse_args(arguments)
    if unknown := set(options.protection) - set(PROTECTIONS):
        parser.error(f"unknown protections {sorted(unknown)}; expected some of {list(PROTECTIONS)}")
    if options.dry_run:
        read_edited_sources()
        return 0
    executables = build_copy(options.directory.resolve())
    shutil.rmtree(Path(executables["kvfence"]).parent / "failed-runs", ignore_errors=True)
    selected = set(options.protection or PROTECTIONS)
    mutations = [mutation for mutation in MUTATIONS if selected & set(mutation[0].split(","))]
    # A check proves nothing unless it passes with every protection enabled.
    controls = [("", check) for check in dict.fromkeys(check for _, check in mutations)]
    controls += [control for control in REDUNDANCY_CONTROLS if selected & set(control[0].split(","))]
    runs = [*mutations, *controls]
    # I4 excuses the time that a process has no core, so other jobs can hide a late call.
    timed_runs = [run for run in runs if isinstance(run[1], Scenario) and run[1].invariant == "I4"]
    failures = list_failures(executables, [run for run in runs if run not in timed_runs], options.jobs)
    failures += list_failures(executables, timed_runs, job_count=1)
    print(f"{len(failures)} of {len(runs)} runs had an unexpected result", *failures, sep="\n")
    return int(bool(failures))


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
