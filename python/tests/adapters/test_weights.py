"""The digest of loaded weights, and the detection of changes."""

import gc
import sys
import threading
from collections.abc import Callable
from typing import Any

import pytest

pytest.importorskip("transformers")

import torch
from models import create_model

from kvfence._native import compute_checksums
from kvfence.adapters.transformers_model import ModelGuard
from kvfence.adapters.weights import CHUNK_BYTES, WeightsGuard, compute_weights_digest


def test_weights_digest_covers_every_chunk_and_buffer() -> None:
    model = torch.nn.Linear(1024, 3 * CHUNK_BYTES // 4096)
    model.register_buffer("scale", torch.tensor(1.0), persistent=False)
    model.register_buffer("transposed", torch.ones(3, 5).t())
    digests = [compute_weights_digest(model)]
    assert compute_weights_digest(model) == digests[0]
    for element in (model.weight.data[0, 0], model.weight.data[3000, 7]):
        element += 1
        digests.append(compute_weights_digest(model))
    for element in (model.weight.data[-1, -1], model.scale, model.transposed[4, 2]):
        element += 1
        digests.append(compute_weights_digest(model))
    assert len(set(digests)) == 6


def test_offloaded_weights_are_refused() -> None:
    with pytest.raises(ValueError, match="without offloading"):
        compute_weights_digest(torch.nn.Linear(2, 2, device="meta"))


@pytest.mark.parametrize(
    "change_model",
    [
        lambda model: model.lm_head.weight.data.mul_(2),
        lambda model: model.lm_head.weight.detach()[5, 7].add_(1),
        lambda model: setattr(model.lm_head.weight, "data", model.lm_head.weight.data.clone()),
        lambda model: model.model.rotary_emb.inv_freq.data.mul_(2),
        lambda model: model.scale.data.add_(1),
        lambda model: setattr(model.model.layers[0].mlp, "act_fn", torch.nn.ReLU()),
        lambda model: setattr(mlp := model.model.layers[0].mlp, "act_fn", type(mlp.act_fn)()),
    ],
    ids=["uncounted", "one element", "replaced", "buffer", "scalar", "module", "module of equal type"],
)
def test_guard_detects_a_change(change_model: Callable[[Any], object]) -> None:
    model = create_model()
    model.register_buffer("scale", torch.tensor(1.0))
    guard = WeightsGuard(model)
    model(torch.tensor([[1, 2]]))
    assert not guard.has_changed()
    change_model(model)
    assert guard.has_changed()
    assert guard.has_changed()


@pytest.mark.parametrize(
    "write_weights",
    [
        lambda weights: weights[700, 901].add_(1),
        lambda weights: weights[-1, -1].add_(1),
        lambda weights: weights[1:, 902].neg_(),
        lambda weights: weights[70:72].copy_(weights[70:72].flip(0)),
    ],
    ids=["element", "last element", "signs of a column", "swapped rows"],
)
@pytest.mark.parametrize("step", [1, 2], ids=["dense", "with gaps"])
def test_guard_detects_each_uncounted_write(write_weights: Callable[[Any], object], step: int) -> None:
    model = torch.nn.Module()
    # The first element is not aligned to a word.
    model.weight = torch.nn.Parameter(torch.randn(1023, step * 1024 + 1, dtype=torch.bfloat16)[:, 1::step])
    guard = WeightsGuard(model)
    assert not guard.has_changed()
    write_weights(model.weight.data)
    assert guard.has_changed()


def test_guard_detects_a_write_to_inference_tensors() -> None:
    with torch.inference_mode():
        model = create_model()
        guard = WeightsGuard(model)
        assert not guard.has_changed()
        model.lm_head.weight.mul_(2)
    assert guard.has_changed()


@pytest.mark.parametrize("thread_count", [1, 3])
def test_checksum_covers_each_chunk_whatever_the_thread_count(thread_count: int) -> None:
    buffers = [bytearray(5), bytearray((40 << 20) + 1)]
    checksums = [compute_checksums(buffers, 2)]
    assert compute_checksums(buffers, thread_count) == checksums[0]
    # Equal changes in two chunks must not cancel each other.
    for buffer_index, offset in [(0, 4), (1, 0), (1, 16 << 20), (1, -1)]:
        buffers[buffer_index][offset] = 1
        checksums.append(compute_checksums(buffers, thread_count))
    assert len(set(map(tuple, checksums))) == len(checksums)


@pytest.mark.parametrize("distance", range(-4, 5))
def test_guard_detects_equal_changes_of_two_tensors(distance: int) -> None:
    model = torch.nn.ParameterList([torch.ones(64), torch.ones(64)])
    guard = WeightsGuard(model)
    model[0].data[10].neg_()
    model[1].data[10 + distance].neg_()
    assert guard.has_changed()


def test_guard_lets_the_owner_resize_a_storage() -> None:
    model = create_model()
    guard = WeightsGuard(model)
    model.lm_head.weight.untyped_storage().resize_(0)
    assert guard.has_changed()


def test_check_of_a_small_model_never_releases_the_gil() -> None:
    """Regaining the GIL from a busy thread takes a switch interval each time."""
    guard, is_done, turns = ModelGuard(create_model(num_hidden_layers=8)), threading.Event(), []

    def count_turns() -> None:
        while not is_done.wait(0.0001):
            turns.append(None)

    assert not guard.has_changed()
    switch_interval = sys.getswitchinterval()
    sys.setswitchinterval(100)
    gc.disable()
    (thread := threading.Thread(target=count_turns)).start()
    try:
        turn_count = len(turns)
        results = [guard.has_changed() for _ in range(20)]
        assert (len(turns), any(results)) == (turn_count, False)
    finally:
        is_done.set()
        thread.join()
        gc.enable()
        sys.setswitchinterval(switch_interval)
