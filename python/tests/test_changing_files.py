"""The client's log reaches `logging`, and files that change take effect, also after a fork."""

import logging
import os
import pickle
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from support import LONG_TIMEOUT, is_restored, run_python, store_prompt, wait_until

import kvfence
from kvfence.testing import LocalCluster, find_executable

BAD_FILE_MESSAGE = "cannot use token file"
# Well above the half second in which a changed file takes effect.
ROTATION_STEP_SECONDS = 2


def issue_token(secret_file: Path, secret: str) -> str:
    secret_file.write_text(secret)
    command = [find_executable(), "token", "--secret-file", str(secret_file), "--all-tenants"]
    return subprocess.check_output(command, text=True)


@pytest.fixture
def token_file(tmp_path: Path) -> Path:
    """A well-formed token that no cluster accepts."""
    path = tmp_path / "token"
    path.write_text(issue_token(tmp_path / "secret", "the-secret-of-another-cluster"))
    return path


def test_bad_token_file_is_logged_and_a_blocked_handler_delays_no_reload(
    token_file: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    records, release = [], threading.Event()

    class BlockingHandler(logging.Handler):
        def emit(self, record: logging.LogRecord) -> None:
            if BAD_FILE_MESSAGE in record.getMessage():
                records.append(record)
                release.wait()

    monkeypatch.setattr(logging.getLogger("kvfence"), "handlers", [BlockingHandler()])
    token = issue_token(tmp_path / "secret", "the-secret-of-this-cluster")
    with LocalCluster(1, "64MiB", ["--secret-file", str(tmp_path / "secret")]) as cluster:
        monkeypatch.setenv("KVFENCE_TOKEN_FILE", str(token_file))
        with kvfence.Client(cluster.seeds) as client:
            try:
                token_file.write_text("not-a-credential")
                wait_until(lambda: records)
                assert not client.wait_until_ready(0.1)
                token_file.write_text(token)
                assert client.wait_until_ready(LONG_TIMEOUT)
            finally:
                release.set()
    assert (records[0].name, records[0].levelno) == ("kvfence", logging.ERROR)
    assert "not-a-credential" not in records[0].getMessage()


def test_forked_child_follows_the_token_file_and_resolves_names(token_file: Path, tmp_path: Path) -> None:
    source = """
import logging, os, sys, threading, kvfence
seed, token_file, token, message = sys.argv[1:]
client = kvfence.Client([seed], token_file=token_file)
assert not client.wait_until_ready(0.1)
if pid := os.fork():
    sys.exit(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]))
is_logged = threading.Event()
logging.getLogger("kvfence").addFilter(lambda record: message in record.getMessage() and is_logged.set())
assert not client.wait_until_ready(0.1)
with open(token_file, "w") as file:
    file.write("not-a-credential")
assert is_logged.wait(20)
with open(token_file, "w") as file:
    file.write(token)
assert client.wait_until_ready(20)
"""
    token = issue_token(tmp_path / "secret", "the-secret-of-this-cluster")
    with LocalCluster(1, "64MiB", ["--secret-file", str(tmp_path / "secret")]) as cluster:
        seed = cluster.seeds[0].replace("127.0.0.1", "localhost")
        result = run_python(source, seed, str(token_file), token, BAD_FILE_MESSAGE)
    assert result.returncode == 0, result.stderr


def test_idle_client_replaces_its_connections_after_a_new_token(tmp_path: Path) -> None:
    source = """
import contextlib, glob, os, sys, time, kvfence
seed, token_file, new_token_file = sys.argv[1:]

def list_sockets():
    targets = set()
    for path in glob.glob("/proc/self/fd/*"):
        with contextlib.suppress(OSError):
            targets.add(os.readlink(path))
    return {target for target in targets if target.startswith("socket:")}

def store_block(tenant):
    keys = kvfence.Identity(tenant, "v1", "layout", block_tokens=1, block_bytes=64).derive_keys([1])
    return client.store(keys, bytes(64), 20).statuses

inherited_sockets = list_sockets()
client = kvfence.Client([seed], token_file=token_file, stall_timeout=20, connections_per_node=1)
assert store_block("acme") == ["committed"]
old_sockets = list_sockets() - inherited_sockets
os.rename(new_token_file, token_file)
while list_sockets() & old_sockets:
    time.sleep(0.01)
assert store_block("globex") == ["committed"]
"""
    secret_file = tmp_path / "secret"
    secret_file.write_text("the-secret-of-this-cluster\n")
    for tenant in ("acme", "globex"):
        command = [find_executable(), "token", "--secret-file", str(secret_file), "--tenant", tenant]
        (tmp_path / tenant).write_bytes(subprocess.check_output(command))
    with LocalCluster(1, "64MiB", ["--secret-file", str(secret_file)]) as cluster:
        result = run_python(source, cluster.seeds[0], str(tmp_path / "acme"), str(tmp_path / "globex"))
    assert result.returncode == 0, result.stderr


def test_pickle_keeps_a_relative_token_file(token_file: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(token_file.parent)
    with kvfence.Client(["127.0.0.1:1"], token_file=token_file.name) as client:
        (token_file.parent / "other").mkdir()
        monkeypatch.chdir("other")
        pickle.loads(pickle.dumps(client)).close()


def test_unusable_token_file_arguments_raise(token_file: Path) -> None:
    with pytest.raises(ValueError, match="both"):
        kvfence.Client(["127.0.0.1:1"], token_file.read_text(), token_file=token_file)
    for path in (token_file.with_name("missing"), os.devnull):
        with pytest.raises(OSError, match=BAD_FILE_MESSAGE):
            kvfence.Client(["127.0.0.1:1"], token_file=path)


def test_secret_and_authority_rotate_under_load_without_a_miss(
    identity: kvfence.Identity, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("KVFENCE_HOST_CACHE", "0")
    for name in ("old", "new"):
        Path(f"{name}.token").write_text(
            issue_token(Path(f"{name}.secret"), f"the-{name}-secret-of-this-test\n")
        )
        command = (
            f"openssl req -x509 -newkey ed25519 -nodes -subj /CN={name} -keyout {name}.key -out {name}.pem"
        )
        command += " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
        subprocess.run(command.split(), check=True, capture_output=True)

    def install_files(**sources: str) -> None:
        for name, paths in sources.items():
            Path(name).write_text("".join(Path(path).read_text() for path in paths.split()))

    install_files(
        secret="old.secret", token="old.token", authority="old.pem", certificate="old.pem", key="old.key"
    )
    flags = "--secret-file secret --tls-authority-file authority"
    flags += " --tls-certificate-file certificate --tls-key-file key"
    options = {"token_file": "token", "tls_authority_file": "authority", "stall_timeout": LONG_TIMEOUT}
    with (
        LocalCluster(3, "64MiB", flags.split()) as cluster,
        kvfence.Client(cluster.seeds, **options) as client,
    ):
        keys, state = store_prompt(client, identity, 64)
        is_finished = threading.Event()

        def run_restores() -> list[bool]:
            return [is_restored(client, keys, state) for _ in iter(is_finished.is_set, True)]

        with ThreadPoolExecutor() as executor:
            futures = [executor.submit(run_restores) for _ in range(2)]
            try:
                for step in (
                    {"secret": "new.secret old.secret", "authority": "old.pem new.pem"},
                    {"token": "new.token", "certificate": "new.pem", "key": "new.key"},
                    {"secret": "new.secret", "authority": "new.pem"},
                ):
                    install_files(**step)
                    time.sleep(ROTATION_STEP_SECONDS)
            finally:
                is_finished.set()
        results = [result for future in futures for result in future.result()]
        assert results.count(False) == 0, f"of {len(results)} restores"
        assert results
        with kvfence.Client(cluster.seeds, **options | {"token_file": "old.token"}) as old_client:
            assert old_client.lookup_blocks(keys[:1], LONG_TIMEOUT).statuses == ["denied"]
