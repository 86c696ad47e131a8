"""One Mooncake Store process for `kvfence-bench compare`, in TCP mode.

`node MASTER_ADDRESS SEGMENT_BYTES` contributes memory. `client MASTER_ADDRESS POOL_PATH` contributes
none, maps the buffer pool and answers each JSON line with Mooncake's status code for each key.
Both print one line when they are ready and exit when the standard input closes.
"""

import ctypes
import importlib
import json
import mmap
import os
import sys
from typing import Any, TextIO

LOCAL_BUFFER_BYTES = 16 << 20


def open_store(master_address: str, segment_bytes: int) -> Any:
    store = importlib.import_module("mooncake.store").MooncakeDistributedStore()
    status = store.setup(
        "127.0.0.1", "P2PHANDSHAKE", segment_bytes, LOCAL_BUFFER_BYTES, "tcp", "", master_address
    )
    if status:
        raise RuntimeError(f"MooncakeDistributedStore.setup returned {status}")
    return store


def serve_calls(store: Any, pool_path: str, output: TextIO) -> None:
    with open(pool_path, "r+b") as file:
        pool = mmap.mmap(file.fileno(), 0, flags=mmap.MAP_SHARED | mmap.MAP_POPULATE)
    address = ctypes.addressof(ctypes.c_char.from_buffer(pool))
    if status := store.register_buffer(address, len(pool)):
        raise RuntimeError(f"register_buffer returned {status}")
    print('"ready"', file=output, flush=True)
    for line in sys.stdin:
        call = json.loads(line)
        transfer = store.batch_put_from if call["is_store"] else store.batch_get_into
        addresses = [address + offset for offset in call["offsets"]]
        codes = transfer(call["keys"], addresses, [call["block_bytes"]] * len(addresses))
        print(json.dumps(codes), file=output, flush=True)


def main() -> None:
    role, master_address, argument = sys.argv[1:]
    # Discard Mooncake's native log, which has a line for each miss. Python's errors stay visible.
    output, sys.stderr = (os.fdopen(os.dup(descriptor), "w") for descriptor in (1, 2))
    for descriptor in (1, 2):
        os.dup2(os.open(os.devnull, os.O_WRONLY), descriptor)
    store = open_store(master_address, int(argument) if role == "node" else 0)
    if role == "node":
        print('"ready"', file=output, flush=True)
        sys.stdin.read()
    else:
        serve_calls(store, argument, output)


if __name__ == "__main__":
    main()
