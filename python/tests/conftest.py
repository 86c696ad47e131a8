import os
import uuid
from collections.abc import Iterator

import pytest
from support import BLOCK_BYTES, ProxiedNode, start_proxied_node

import kvfence
from kvfence.testing import LocalCluster

# The client contains its own panics, so no test would notice them.
os.environ["KVFENCE_ABORT_ON_PANIC"] = "1"


@pytest.fixture(scope="session")
def cluster() -> Iterator[LocalCluster]:
    """A cluster that no test pauses or kills."""
    with LocalCluster(node_count=3, memory="256MiB") as cluster:
        yield cluster


@pytest.fixture
def client(cluster: LocalCluster) -> Iterator[kvfence.Client]:
    with kvfence.Client(cluster.seeds, default_timeout=10.0) as client:
        yield client


@pytest.fixture
def tenant() -> str:
    """A tenant that no other test uses."""
    return f"tenant-{uuid.uuid4().hex}"


@pytest.fixture
def identity(tenant: str) -> kvfence.Identity:
    return kvfence.Identity(tenant=tenant, model_version="v1", layout="fp8-tp1", block_bytes=BLOCK_BYTES)


@pytest.fixture
def proxied_node() -> Iterator[ProxiedNode]:
    with start_proxied_node() as node:
        yield node
