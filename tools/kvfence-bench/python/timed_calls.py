"""Times the Python client for `kvfence-bench micro` and `compare`.

The arguments are the seed addresses. Each input line is `[case, seconds]` in JSON. The answer is a list
of rounds, each with the seconds of every timed operation. A miss or a wrong hit raises.
"""

import itertools
import json
import mmap
import random
import sys
import tempfile
import time
from collections.abc import Callable
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

import kvfence
from kvfence import standin
from kvfence.adapters.vllm.rows import RowClient, RowFormat

FIELDS = ("acme", "m-2027-01", "fp8-tp1")
BLOCK_TOKENS = 256
TIMEOUT_SECONDS = 30.0
MIN_ROUND_COUNT = 3
SAMPLE_WORD_COUNT = 4

Result = TypeVar("Result")
Round = Callable[[], list[float]]


def time_call(call: Callable[..., Result], *arguments: Any) -> tuple[Result, float]:
    start = time.perf_counter()
    result = call(*arguments)
    return result, time.perf_counter() - start


def allocate_blocks(block_count: int, block_bytes: int) -> NDArray[np.uint64]:
    """Return prefaulted huge-page memory with one row for each block."""
    mapping = mmap.mmap(-1, block_count * block_bytes, flags=mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS)
    mapping.madvise(mmap.MADV_HUGEPAGE)
    blocks = np.frombuffer(mapping, dtype=np.uint64).reshape(block_count, -1)
    blocks.fill(0)
    return blocks


def generate_words(seed: bytes, byte_count: int) -> NDArray[np.uint64]:
    return np.frombuffer(standin.generate_block(seed, byte_count), dtype=np.uint64)


def prepare_keys_round(token_count: int) -> Round:
    identity, tokens = kvfence.Identity(*FIELDS), standin.generate_tokens(1, token_count)
    return lambda: [time_call(identity.derive_keys, tokens)[1]]


def prepare_transfer_round(
    client: kvfence.Client, block_count: int, block_bytes: int, segment_bytes: int
) -> Round:
    """Store, look up and restore under new keys. NumPy generates slowly, so each round reuses the blocks."""
    identity = kvfence.Identity(*FIELDS, block_bytes=block_bytes)
    source, destination = (allocate_blocks(block_count, block_bytes) for _ in range(2))
    for block in source:
        block[:] = generate_words(random.randbytes(32), block_bytes)
    offsets = np.arange(0, source.nbytes, segment_bytes)[::-1].copy()
    source_segments, destination_segments = (
        kvfence.Regions([blocks]).select_ranges(offsets, np.full_like(offsets, segment_bytes))
        for blocks in (source, destination)
    )

    def run_round() -> list[float]:
        keys = identity.derive_keys(
            standin.generate_tokens(random.getrandbits(63), block_count * BLOCK_TOKENS)
        )
        _, store_seconds = time_call(client.store, keys, source_segments, TIMEOUT_SECONDS)
        destination.fill(0)
        found_count, lookup_seconds = time_call(client.lookup, keys, TIMEOUT_SECONDS)
        restored, restore_seconds = time_call(client.restore, keys, destination_segments, TIMEOUT_SECONDS)
        if not found_count == restored.prefix_blocks == block_count:
            raise RuntimeError(
                f"found {found_count} and restored {restored.prefix_blocks} of {block_count} blocks"
            )
        if not np.array_equal(source, destination):
            raise RuntimeError("wrong hit: the restored blocks differ from the stored ones")
        return [store_seconds, lookup_seconds, restore_seconds]

    return run_round


def prepare_idle_round(
    client: kvfence.Client, segment_ids: list[int], block_count: int, block_bytes: int
) -> Round:
    """Derive keys and restore stored prompts. Compares the first words of every hit and one whole hit.

    The expected bytes are generated in advance, so that the restores follow each other as closely as Rust's.
    """
    identity = kvfence.Identity(*FIELDS, block_bytes=block_bytes)
    blocks = allocate_blocks(block_count, block_bytes)
    prompts = []
    for segment_id in segment_ids:
        tokens = standin.generate_tokens(segment_id, block_count * BLOCK_TOKENS)
        seeds = standin.derive_seeds(*FIELDS, tokens)
        first_words = np.stack([generate_words(seed, SAMPLE_WORD_COUNT * 8) for seed in seeds])
        index = random.randrange(block_count)
        prompts.append((tokens, first_words, index, generate_words(seeds[index], block_bytes)))
    next_prompts = itertools.cycle(prompts)

    def run_round() -> list[float]:
        tokens, first_words, index, expected_block = next(next_prompts)
        blocks[:, :SAMPLE_WORD_COUNT] = 0
        restored, seconds = time_call(
            lambda: client.restore(identity.derive_keys(tokens), blocks, TIMEOUT_SECONDS)
        )
        if restored.prefix_blocks != block_count:
            raise RuntimeError(f"restored {restored.prefix_blocks} of {block_count} blocks")
        is_block_correct = np.array_equal(blocks[index], expected_block)
        if not (is_block_correct and np.array_equal(blocks[:, :SAMPLE_WORD_COUNT], first_words)):
            raise RuntimeError("wrong hit: a restored block differs from the stand-in state")
        return [seconds]

    return run_round


def prepare_cached_round(
    client: kvfence.Client, block_count: int, chain_count: int, block_bytes: int
) -> Round:
    """Restore chains in rotation from the host cache, by a plain call and then as the vLLM tier does."""
    identity = kvfence.Identity(*FIELDS, block_bytes=block_bytes)
    source, destination = (allocate_blocks(chain_count * block_count, block_bytes) for _ in range(2))
    source[:] = np.random.default_rng().integers(1 << 63, size=source.shape, dtype=np.uint64)
    rows = RowClient(client, identity, RowFormat(block_bytes, 1), destination.data.cast("B"))
    chains = []
    for start in range(0, len(source), block_count):
        names = [random.randbytes(32) for _ in range(block_count)]
        keys = rows.derive_chain(names, None, is_ordered=True)
        client.store(keys, source[start : start + block_count], TIMEOUT_SECONDS)
        chains.append((slice(start, start + block_count), names, keys))
    next_chains = itertools.cycle(chains)

    def time_restore(uses_tier: bool) -> float | None:
        """Return the seconds of the next chain's restore, or `None` if a block came from a node."""
        row_range, names, keys = next(next_chains)
        row_ids, target = list(range(row_range.start, row_range.stop)), destination[row_range]
        start_time = time.perf_counter()
        if uses_tier:
            call = rows.start_transfer(keys, 0, names, row_ids, TIMEOUT_SECONDS, is_load=True)
            call.list_statuses()
            outcome = call.handle.result()
        else:
            outcome = client.restore(keys, target, TIMEOUT_SECONDS)
        seconds = time.perf_counter() - start_time
        if outcome.prefix_blocks != block_count:
            raise RuntimeError(f"restored {outcome.prefix_blocks} of {block_count} blocks")
        if not np.array_equal(target, source[row_range]):
            raise RuntimeError("wrong hit: the restored blocks differ from the stored ones")
        target.fill(0)
        return seconds if all(block.source == "host_cache" for block in outcome.blocks) else None

    def time_cached_restore(uses_tier: bool) -> float:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while (seconds := time_restore(uses_tier)) is None:
            if time.monotonic() > deadline:
                raise RuntimeError(f"the host cache lacks blocks after {TIMEOUT_SECONDS} s")
        return seconds

    for _ in chains:
        time_cached_restore(uses_tier=False)
    return lambda: [time_cached_restore(uses_tier=False), time_cached_restore(uses_tier=True)]


def time_cached_case(seconds: float, cache_bytes: int, **case: int) -> list[list[float]]:
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as directory,
        kvfence.Client(sys.argv[1:], host_cache_bytes=cache_bytes, host_cache_directory=directory) as client,
    ):
        return repeat_round(prepare_cached_round(client, **case), seconds)


def repeat_round(run_round: Round, seconds: float) -> list[list[float]]:
    run_round()
    deadline = time.monotonic() + seconds
    rounds: list[list[float]] = []
    while len(rounds) < MIN_ROUND_COUNT or time.monotonic() < deadline:
        rounds.append(run_round())
    return rounds


def prepare_round(client: kvfence.Client, kind: str, **case: Any) -> Round:
    if kind == "keys":
        return prepare_keys_round(**case)
    if kind == "transfer":
        return prepare_transfer_round(client, **case)
    return prepare_idle_round(client, **case)


def main() -> None:
    with kvfence.Client(sys.argv[1:]) as client:
        for line in sys.stdin:
            case, seconds = json.loads(line)
            kind = case.pop("kind")
            if kind == "cached":
                rounds = time_cached_case(seconds, **case)
            else:
                rounds = repeat_round(prepare_round(client, kind, **case), seconds)
            print(json.dumps(rounds), flush=True)


if __name__ == "__main__":
    main()
