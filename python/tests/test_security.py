import pickle
import subprocess
from pathlib import Path

import pytest
from support import BLOCK_BYTES, create_prompt, is_restored, store_prompt

import kvfence
from kvfence.adapters.settings import Settings
from kvfence.testing import LocalCluster, find_executable


def test_token_limits_tenants_and_rights(identity: kvfence.Identity, tmp_path: Path) -> None:
    secret_file = tmp_path / "secret"
    secret_file.write_text("0123456789abcdef0123456789abcdef\n")

    def issue_token(*arguments: str) -> str:
        command = [find_executable(), "token", "--secret-file", str(secret_file), *arguments]
        return subprocess.check_output(command, text=True)

    with LocalCluster(1, "64MiB", ["--secret-file", str(secret_file)]) as cluster:
        writer = cluster.create_client(issue_token("--tenant", identity.tenant))
        keys, state = store_prompt(writer, identity, 2)
        reader = cluster.create_client(issue_token("--tenant", identity.tenant, "--read-only"))
        assert is_restored(pickle.loads(pickle.dumps(reader)), keys, state)
        assert reader.store(*create_prompt(identity, 1, 2)).statuses == ["denied"]
        token_file = tmp_path / "token"
        token_file.write_text(issue_token("--tenant", identity.tenant), "utf-8-sig", newline="\r\n")
        settings = Settings("test", {"seeds": cluster.seeds, "token_file": str(token_file)})
        assert is_restored(settings.create_client(), keys, state)
        for client in (
            cluster.create_client(issue_token("--tenant", "other")),
            kvfence.Client(cluster.seeds),
        ):
            buffer = bytearray(BLOCK_BYTES)
            assert client.restore(keys[:1], buffer).statuses == ["denied"]
            assert not any(buffer)


def test_malformed_token_raises_without_repeating_it() -> None:
    with pytest.raises(ValueError, match="token") as error:
        kvfence.Client(["127.0.0.1:1"], "not-a-credential")
    assert "not-a-credential" not in str(error.value)


def test_other_cluster_name_is_unavailable(cluster: LocalCluster, identity: kvfence.Identity) -> None:
    keys, _ = store_prompt(cluster.create_client(), identity, 1)
    with kvfence.Client(cluster.seeds, cluster_name="other") as client:
        (block,) = client.lookup_blocks(keys).blocks
    assert (block.status, block.reason) == ("unavailable", "cluster_mismatch")


def test_tls_verifies_the_server(
    identity: kvfence.Identity, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    for name in ("trusted", "other"):
        command = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=cache.test"
        command += " -addext subjectAltName=DNS:cache.test -addext basicConstraints=CA:FALSE"
        command += f" -keyout {name}.key -out {name}.pem"
        subprocess.run(command.split(), cwd=tmp_path, check=True, capture_output=True)
    monkeypatch.setenv("KVFENCE_TLS_CERTIFICATE_FILE", str(tmp_path / "trusted.pem"))
    monkeypatch.setenv("KVFENCE_TLS_KEY_FILE", str(tmp_path / "trusted.key"))
    monkeypatch.setenv("KVFENCE_TLS_AUTHORITY_FILE", str(tmp_path / "trusted.pem"))
    monkeypatch.setenv("KVFENCE_TLS_SERVER_NAME", "cache.test")

    with LocalCluster(1, "64MiB") as cluster:

        def create_client(name: str) -> kvfence.Client:
            authority_file = tmp_path / f"{name}.pem"
            return kvfence.Client(
                cluster.seeds, tls_authority_file=authority_file, tls_server_name="cache.test"
            )

        keys, state = store_prompt(create_client("trusted"), identity, 2)
        assert is_restored(pickle.loads(pickle.dumps(create_client("trusted"))), keys, state)
        (block,) = create_client("other").lookup_blocks(keys[:1]).blocks
        assert (block.status, block.reason) == ("unavailable", "tls_failed")
