"""The shipped systemd files, and files that are incomplete when a node first reads them."""

import contextlib
import os
import signal
import subprocess
import threading
import time
import tomllib
from pathlib import Path

import pytest
from support import LONG_TIMEOUT, store_prompt, wait_until

import kvfence
from kvfence.testing import LocalCluster, find_executable

SYSTEMD_DIRECTORY = Path(__file__).parents[2] / "deploy" / "systemd"
OLD_SECRET, NEW_SECRET = "the-old-secret-of-this-test", "the-new-secret-of-this-test"


def is_accepted(cluster, secret, identity):
    command = [find_executable(), "token", "--secret-file", "/dev/stdin", "--all-tenants"]
    token = subprocess.check_output(command, input=secret, text=True)
    with kvfence.Client(cluster.seeds, token) as client:
        return client.lookup_blocks(identity.derive_keys(range(256)), LONG_TIMEOUT).statuses != ["denied"]


def test_secret_that_is_removed_under_the_unit_stops_working(tmp_path, identity):
    unit = (SYSTEMD_DIRECTORY / "kvfence-node.service").read_text()
    assert "BindReadOnlyPaths=%t/kvfence-credentials/files:%t/kvfence\n" in unit
    assert "KVFENCE_SECRET_FILE=%t/kvfence/secret " in unit
    copies = tmp_path / "copies"
    copies.mkdir()

    def install_secrets(text):
        (tmp_path / "secret").write_text(text)
        subprocess.run([SYSTEMD_DIRECTORY / "kvfence-copy-credentials", tmp_path, copies], check=True)

    install_secrets(f"{NEW_SECRET}\n{OLD_SECRET}\n")
    with LocalCluster(1, "64MiB", ["--secret-file", str(copies / "secret")]) as cluster:
        assert is_accepted(cluster, OLD_SECRET, identity)
        install_secrets(f"{NEW_SECRET}\n")
        wait_until(lambda: not is_accepted(cluster, OLD_SECRET, identity))
        assert is_accepted(cluster, NEW_SECRET, identity)


def test_copy_of_a_key_is_renamed_into_place(tmp_path):
    copies = tmp_path / "copies"
    copies.mkdir()
    (copies / "node.key").write_text("old")
    (tmp_path / "node.key").write_text("new")
    with (copies / "node.key").open() as old_copy:
        subprocess.run([SYSTEMD_DIRECTORY / "kvfence-copy-credentials", tmp_path, copies], check=True)
        assert (old_copy.read(), (copies / "node.key").read_text()) == ("old", "new")


def test_local_cluster_arguments_override_its_own():
    with LocalCluster(1, "64MiB", ["--nodes", "2"]) as cluster:
        assert len(cluster.seeds) == 2


def test_sample_configuration_shows_tenant_names_only_on_loopback():
    assert tomllib.loads((SYSTEMD_DIRECTORY / "node.toml").read_text())["admin_listen"] == "127.0.0.1:7501"


def start_slow_write(path: Path, text: str, prefix_length: int) -> None:
    """Write `prefix_length` characters of `text` now. Write the rest and close `path` after 1 s."""
    writer = path.open("w")
    print(text[:prefix_length], end="", file=writer, flush=True)

    def finish_write() -> None:
        with writer:
            writer.write(text[prefix_length:])

    threading.Timer(1, finish_write).start()


def check_start_reads_last_key(path: Path, write_seconds: float, *command_prefix: str) -> None:
    with path.open("w") as writer:
        print("weight = 1", file=writer, flush=True)
        command = [*command_prefix, str(find_executable()), "node", "--config", str(path)]
        process = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(write_seconds)
        print("last_key = 1", file=writer)
    assert 'unknown key "last_key"' in process.communicate(timeout=LONG_TIMEOUT)[1]


def test_start_waits_for_the_writer_of_the_configuration(tmp_path: Path) -> None:
    check_start_reads_last_key(tmp_path / "node.toml", 1)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change a file's owner")
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a read lease needs the file's owner or CAP_LEASE"
)
def test_start_waits_for_the_writer_of_another_users_configuration(tmp_path: Path) -> None:
    (tmp_path / "node.toml").touch()
    os.chown(tmp_path / "node.toml", 65534, 65534)
    check_start_reads_last_key(
        tmp_path / "node.toml", 8, "setpriv", "--bounding-set=-lease", "--inh-caps=-lease"
    )


@pytest.mark.parametrize("stop_signal", [signal.SIGINT, signal.SIGTERM])
@pytest.mark.parametrize(
    "arguments", ["coordinator", "node --name cache-0 --memory 4MiB --membership embedded://127.0.0.1:1"]
)
def test_stop_signal_ends_the_wait_for_the_writer_of_a_secret(
    tmp_path: Path, arguments: str, stop_signal: signal.Signals
) -> None:
    path = tmp_path / "secret"
    command = [find_executable(), *arguments.split(), "--secret-file", str(path)]
    with path.open("w"), subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        wait_until(lambda: process.poll() is not None or is_waiting_for_writer(process.pid))
        process.send_signal(stop_signal)
        assert "ended the wait for its writer" in process.communicate(timeout=LONG_TIMEOUT)[1]


def is_waiting_for_writer(pid: int) -> bool:
    """The wait blocks SIGTERM. So does the start of a thread, which also blocks SIGUSR2."""
    mask = int(Path(f"/proc/{pid}/status").read_text().split("SigBlk:")[1].split()[0], 16)
    return [mask >> (number - 1) & 1 for number in (signal.SIGTERM, signal.SIGUSR2)] == [1, 0]


def test_first_read_waits_for_the_writer_of_an_incomplete_secret(tmp_path: Path) -> None:
    command = [find_executable(), "token", "--all-tenants", "--secret-file"]
    expected = subprocess.check_output([*command, "/dev/stdin"], input=NEW_SECRET, text=True)
    start_slow_write(tmp_path / "secret", NEW_SECRET, 16)
    assert subprocess.check_output([*command, tmp_path / "secret"], text=True) == expected
    with (tmp_path / "secret").open("w") as writer:
        print(NEW_SECRET, file=writer, flush=True)
        assert subprocess.check_output([*command, tmp_path / "secret"], text=True) == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a part of a valid file is a valid file")
def test_configuration_that_is_truncated_at_the_start_keeps_its_maximum_age(tmp_path, identity):
    text = f"weight = 1\n[tenant_max_age]\n{identity.tenant} = '1s'\n"
    (tmp_path / "node.toml").write_text(text[: text.index("[")])
    with (
        LocalCluster(1, "64MiB", ["--", "--config", str(tmp_path / "node.toml")]) as cluster,
        kvfence.Client(cluster.seeds) as client,
    ):
        keys, _ = store_prompt(client, identity, 1)
        time.sleep(1)
        assert client.lookup(keys, LONG_TIMEOUT) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a note without a space is a valid secret")
def test_note_without_a_space_is_not_a_secret(tmp_path, identity):
    (tmp_path / "secret").write_text(f"{NEW_SECRET}\nrotated-in-January\n")
    with LocalCluster(1, "64MiB", ["--secret-file", str(tmp_path / "secret")]) as cluster:
        assert not is_accepted(cluster, "rotated-in-January", identity)
