"""Export a client's metrics through `prometheus_client`, and print those of its calls.

Requires `pip install '.[prometheus]'`.
"""

import sys

import prometheus_client

import kvfence
from kvfence.prometheus import ClientCollector
from kvfence.testing import LocalCluster


def main() -> int:
    identity = kvfence.Identity("example", "model", "layout", block_tokens=4, block_bytes=1024)
    with LocalCluster(node_count=1, memory="64MiB") as cluster, cluster.create_client() as client:
        prometheus_client.REGISTRY.register(ClientCollector(client, {"engine": "chat"}))
        client.store(identity.derive_keys([1, 2, 3, 4]), bytes(identity.block_bytes), timeout=10)
        # A server would call `prometheus_client.start_http_server` instead.
        lines = prometheus_client.generate_latest().decode().splitlines()
    series = [line for line in lines if line.startswith("kvfence_client_calls_total")]
    print("\n".join(series))
    return 0 if series else 1


if __name__ == "__main__":
    sys.exit(main())
