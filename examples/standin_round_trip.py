"""Store a prompt's state on a local cluster, restore it with a second client, and compare it.

Requires `pip install '.[standin]'`. The stand-in computes deterministic state from tokens, without a model.
"""

import sys

import kvfence
from kvfence import standin
from kvfence.testing import LocalCluster

BLOCK_COUNT = 4


def main() -> int:
    identity = kvfence.Identity("example", "standin", "standin", block_tokens=256, block_bytes=1 << 20)
    tokens = standin.generate_tokens(segment_id=1, token_count=BLOCK_COUNT * identity.block_tokens)
    keys, state = identity.derive_keys(tokens), standin.compute_state(identity, tokens)
    restored = bytearray(BLOCK_COUNT * identity.block_bytes)
    with LocalCluster(node_count=2, memory="64MiB") as cluster:
        with cluster.create_client() as writer:
            writer.store(keys, state, timeout=10)
        with cluster.create_client() as reader:
            block_count = reader.restore(keys, restored, timeout=10).prefix_blocks
    is_equal = restored == bytes(state)
    print(
        f"{block_count} of {BLOCK_COUNT} blocks restored; the state is {'equal' if is_equal else 'different'}"
    )
    return 0 if is_equal else 1


if __name__ == "__main__":
    sys.exit(main())
