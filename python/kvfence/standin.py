"""Deterministic stand-in for a model's prompt state, so that a hit can be compared with recomputation.

The bytes depend on the tokens and the identity's fields, never on the cache key: a key that omitted
a field would otherwise pass every comparison. The output equals that of the crate `kvfence-standin`.
Requires NumPy (the extra `standin`).
"""

import hashlib
import struct
from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

import kvfence

VOCABULARY_SIZE = 1 << 17

_INCREMENT = np.uint64(0x9E3779B97F4A7C15)
_MULTIPLIER = np.uint64(0xD6E8FEB86659FD93)
_HALF_WORD_BITS = np.uint64(32)
_LANE_COUNT = 4

Tokens = Sequence[int] | NDArray[np.uint32]


def _mix_in_place(words: NDArray[np.uint64]) -> NDArray[np.uint64]:
    words ^= words >> _HALF_WORD_BITS
    words *= _MULTIPLIER
    words ^= words >> _HALF_WORD_BITS
    return words


def generate_tokens(segment_id: int, token_count: int) -> NDArray[np.uint32]:
    """Return `token_count` tokens from the start of the pseudorandom stream `segment_id`."""
    words = np.arange(1, token_count + 1, dtype=np.uint64) * _INCREMENT
    words += _mix_in_place(np.full(1, segment_id, dtype=np.uint64))
    return (_mix_in_place(words) >> _HALF_WORD_BITS).astype(np.uint32) % np.uint32(VOCABULARY_SIZE)


def derive_seeds(
    tenant: str,
    model_version: str,
    layout: str,
    tokens: Tokens,
    block_tokens: int = 256,
    extras: Mapping[str, str] | None = None,
    attachments: Mapping[int, bytes] | None = None,
) -> list[bytes]:
    """Return a 32-byte seed for each full block; it covers the fields and all tokens up to its end."""
    texts = [tenant, model_version, layout]
    for name_and_value in sorted(extras.items()) if extras else ():
        texts += name_and_value
    hasher = hashlib.sha256(b"kvfence-standin-v1")
    for encoded in map(str.encode, texts):
        hasher.update(struct.pack("<I", len(encoded)) + encoded)
    chain = [hasher.digest()]
    full_token_count = len(tokens) - len(tokens) % block_tokens
    rows = np.asarray(tokens, dtype="<u4")[:full_token_count].reshape(-1, block_tokens)
    for index, row in enumerate(rows):
        digest = attachments.get(index, b"") if attachments else b""
        chain.append(hashlib.sha256(chain[-1] + row.tobytes() + digest).digest())
    return chain[1:]


def generate_block(seed: bytes, block_bytes: int = 2 << 20) -> bytes:
    """Expand `seed` to `block_bytes` bytes."""
    word_count = (block_bytes + len(seed) - 1) // len(seed) * _LANE_COUNT
    rows = (np.arange(word_count, dtype=np.uint64) * _INCREMENT).reshape(-1, _LANE_COUNT)
    rows += np.frombuffer(seed, dtype="<u8")
    return _mix_in_place(rows).astype("<u8", copy=False).tobytes()[:block_bytes]


def compute_state(
    identity: kvfence.Identity, tokens: Tokens, attachments: Mapping[int, bytes] | None = None
) -> bytes:
    """Return the concatenated state of all full blocks of `tokens`."""
    seeds = derive_seeds(
        identity.tenant,
        identity.model_version,
        identity.layout,
        tokens,
        identity.block_tokens,
        identity.extras,
        attachments,
    )
    return b"".join(generate_block(seed, identity.block_bytes) for seed in seeds)
