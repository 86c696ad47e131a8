import array
import ctypes
import hashlib
import pickle
from typing import Any

import numpy as np
import pytest

import kvfence
from kvfence import standin

FIELDS: dict[str, Any] = {"tenant": "acme", "model_version": "m-2027-01", "layout": "fp8-tp1"}
IDENTITY = kvfence.Identity(**FIELDS)
TOKENS = list(range(1000, 1000 + 4 * 256 + 100))


def test_standin_matches_the_reference_vectors() -> None:
    tokens = standin.generate_tokens(901, 600)
    assert tokens[:4].tolist() == [105403, 78953, 111367, 1127]
    assert [seed.hex() for seed in standin.derive_seeds(*FIELDS.values(), tokens=tokens)] == [
        "fd988d5913a973b643ed43ca33a7278621a47f3de6228dc569c32fa223cf9370",
        "481e6d19f5c3b570e3751f4ae78310d1fb69b8115f24950a830cdae8cc85c566",
    ]
    state = standin.compute_state(IDENTITY, tokens)
    assert [hashlib.sha256(block).hexdigest() for block in (state[: 2 << 20], state[2 << 20 :])] == [
        "51b5d98dea949d8eb5ab8fc0cc10f5caae1aef55885d20ae268b8ec6252bfa39",
        "0427408dc32b076b2d996169cfa8866ebecb55ea1d6674014f0fe16eca5184b9",
    ]


@pytest.mark.parametrize("name", FIELDS)
def test_required_field_cannot_be_omitted_or_empty(name: str) -> None:
    with pytest.raises(TypeError, match=name):
        kvfence.Identity(**{key: value for key, value in FIELDS.items() if key != name})
    with pytest.raises(ValueError, match=name):
        kvfence.Identity(**FIELDS | {name: ""})


@pytest.mark.parametrize("block_bytes", [-1, 0, (64 << 20) + 1, 1 << 70])
def test_block_bytes_out_of_range_is_refused(block_bytes: int) -> None:
    with pytest.raises(ValueError, match="block_bytes"):
        kvfence.Identity(**FIELDS, block_bytes=block_bytes)


def test_every_field_changes_every_key() -> None:
    changes: list[dict[str, Any]] = [{}, *({name: "other"} for name in FIELDS)]
    changes += [{"block_tokens": 128}, {"block_bytes": 1 << 20}]
    changes += [{"extras": extras} for extras in ({"a": "bc"}, {"ab": "c"}, {"a": ""})]
    keys = [
        key for change in changes for key in kvfence.Identity(**FIELDS | change).derive_keys(TOKENS).to_list()
    ]
    assert len(set(keys)) == len(keys) == 4 * len(changes) + 4


@pytest.mark.parametrize(
    "tokens",
    [
        tuple(TOKENS),
        range(TOKENS[0], TOKENS[-1] + 1),
        array.array("I", TOKENS),
        list(np.array(TOKENS)),
        np.repeat(np.array(TOKENS, np.uint32), 2)[::2],
        *(np.array(TOKENS, dtype) for dtype in ("u2", "u4", "i4", "i8", "u8", ">u4", ">i8")),
    ],
    ids=lambda tokens: f"{type(tokens).__name__}-{getattr(tokens, 'dtype', '')}",
)
def test_token_container_does_not_change_the_keys(tokens: Any) -> None:
    assert IDENTITY.derive_keys(tokens).to_list() == IDENTITY.derive_keys(TOKENS).to_list()


@pytest.mark.parametrize(
    "tokens",
    [[-1], [1 << 32], [1 << 80], np.array([-1], np.int32), np.array([1 << 32]), np.zeros((2, 2), int)],
)
def test_token_outside_uint32_or_batch_is_a_value_error(tokens: Any) -> None:
    with pytest.raises(ValueError, match="tokens"):
        IDENTITY.derive_keys(tokens)


@pytest.mark.parametrize("tokens", [[1.0], np.zeros(4), b"abcd", "text", {1, 2}, None])
def test_non_integer_tokens_are_a_type_error(tokens: Any) -> None:
    with pytest.raises(TypeError):
        IDENTITY.derive_keys(tokens)


def test_attachment_changes_its_block_and_all_later_ones() -> None:
    first = IDENTITY.derive_keys(TOKENS, {2: bytes(32)}).to_list()
    second = IDENTITY.derive_keys(TOKENS, {2: bytes(31) + b"\1"}).to_list()
    assert [left == right for left, right in zip(first, second, strict=True)] == [True, True, False, False]


def test_engine_hashes_are_bound_to_the_identity_and_need_256_bits() -> None:
    other = kvfence.Identity(**FIELDS | {"model_version": "other"})
    chains = [each.derive_keys_from_hashes([bytes(32)], from_first_block=True) for each in (IDENTITY, other)]
    assert chains[0] != chains[1]
    with pytest.raises(ValueError, match="engine hash is 31"):
        IDENTITY.derive_keys_from_hashes([bytes(31)], from_first_block=True)


def test_slices_follow_list_semantics_and_keep_their_position() -> None:
    keys = IDENTITY.derive_keys(TOKENS)
    for bounds in (slice(1, 3), slice(-1, None), slice(3, 1), slice(9, 20), slice(None)):
        assert keys[bounds].to_list() == keys.to_list()[bounds]
    assert keys[1:][1:].start == 2
    with pytest.raises(ValueError, match="step"):
        keys[::2]


def test_ctypes_array_gives_the_keys_of_its_list() -> None:
    tokens: Any = (ctypes.c_uint32 * len(TOKENS))(*TOKENS)
    assert IDENTITY.derive_keys(tokens) == IDENTITY.derive_keys(TOKENS)


def test_identity_and_keys_survive_pickling() -> None:
    identity = kvfence.Identity(**FIELDS, block_tokens=128, block_bytes=5, extras={"rank": "1"})
    keys = identity.derive_keys(TOKENS)[2:5]
    copy = pickle.loads(pickle.dumps(keys))
    assert (copy, copy.start, copy.identity, hash(copy.identity)) == (keys, 2, identity, hash(identity))
