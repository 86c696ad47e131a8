"""The shipped systemd files, and files that are incomplete when a node first reads them."""

import subprocess
import time
import tomllib
from pathlib import Path

import pytest
from support import LONG_TIMEOUT, store_prompt, wait_until

import kvfence
from kvfence.testing import LocalCluster, find_executable

SYSTEMD_DIRECTORY = Path(__file__).parents[2] / "deploy" / "systemd"


def create_secret() -> str:
    return subprocess.check_output([find_executable(), "secret"], text=True)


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

    old_secret, new_secret = create_secret(), create_secret()
    install_secrets(new_secret + old_secret)
    with LocalCluster(1, "64MiB", ["--secret-file", str(copies / "secret")]) as cluster:
        assert is_accepted(cluster, old_secret, identity)
        install_secrets(new_secret)
        wait_until(lambda: not is_accepted(cluster, old_secret, identity))
        assert is_accepted(cluster, new_secret, identity)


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


def test_start_refuses_a_truncated_sample_configuration(tmp_path: Path) -> None:
    text = (SYSTEMD_DIRECTORY / "node.toml").read_text()
    (tmp_path / "node.toml").write_text(text[: text.index("memory")])
    command = [find_executable(), "node", "--config", str(tmp_path / "node.toml")]
    assert "has no `[end]`" in subprocess.run(command, capture_output=True, text=True, check=False).stderr


@pytest.mark.parametrize(
    ("length", "suffix", "expected_cause"),
    [(32, "", "line 1 is incomplete"), (None, "rotated-in-January\n", "line 2 does not start with `kvfs1.`")],
)
def test_generated_secret_is_refused_if_it_is_truncated_or_has_a_note(
    length: int | None, suffix: str, expected_cause: str
) -> None:
    text = create_secret()[:length] + suffix
    command = [find_executable(), "token", "--secret-file", "/dev/stdin", "--all-tenants"]
    result = subprocess.run(command, input=text, capture_output=True, text=True, check=False)
    assert (result.returncode, result.stdout) == (1, "")
    assert expected_cause in result.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a file without `format` has no end marker")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a note without a space is a plain secret")
def test_note_without_a_space_is_not_a_secret(tmp_path, identity):
    (tmp_path / "secret").write_text("the-plain-secret-of-this-test\nrotated-in-January\n")
    with LocalCluster(1, "64MiB", ["--secret-file", str(tmp_path / "secret")]) as cluster:
        assert not is_accepted(cluster, "rotated-in-January", identity)
