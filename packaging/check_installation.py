"""Runs the main job with only an installed wheel: start a cluster, miss, store and restore."""

import os
import subprocess
import sys
from pathlib import Path

import kvfence
from kvfence.testing import LocalCluster, find_executable

BLOCK_COUNT = 32
TIMEOUT_SECONDS = 30.0

for path in (kvfence.__file__, find_executable()):
    assert Path(path).is_relative_to(sys.prefix), f"{path} is not in the environment {sys.prefix}"
version = subprocess.check_output([find_executable(), "--version"], text=True)
assert version.split() == ["kvfence", kvfence.__version__], version

identity = kvfence.Identity(tenant="acme", model_version="m-2027-01", layout="fp8-tp1")
keys = identity.derive_keys(list(range(BLOCK_COUNT * identity.block_tokens)))
state = os.urandom(BLOCK_COUNT * identity.block_bytes)
buffer = bytearray(len(state))
with LocalCluster(node_count=3, memory="128MiB") as cluster, cluster.create_client() as client:
    assert client.restore(keys, buffer, TIMEOUT_SECONDS).prefix_blocks == 0
    assert client.store(keys, state, TIMEOUT_SECONDS).statuses == ["committed"] * BLOCK_COUNT
    assert client.restore(keys, buffer, TIMEOUT_SECONDS).prefix_blocks == BLOCK_COUNT
    assert buffer == state
print(f"The wheel of kvfence {kvfence.__version__} restored {BLOCK_COUNT} blocks from its own cluster")
