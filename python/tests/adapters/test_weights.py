"""The digests of loaded weights and of weight files, and the detection of changes."""

import json
import os
import shutil
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from support import run_python

pytest.importorskip("transformers")

import torch
from models import create_model

from kvfence.adapters import weight_files
from kvfence.adapters.weight_files import compute_files_digest
from kvfence.adapters.weights import CHUNK_BYTES, WeightsGuard, compute_weights_digest


def start_load() -> int:
    """Return a time that separates earlier from later changes, whose timestamps lag by a kernel tick."""
    start_time_ns = time.time_ns()
    time.sleep(0.02)
    return start_time_ns


def write_model(directory: Path, content: bytes = b"old") -> Path:
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "config.json").write_text("{}")
    for name in ("1.safetensors", "2.safetensors"):
        (directory / name).write_bytes(content)
    return directory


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


def test_files_digest_depends_on_the_content_but_not_on_the_location(tmp_path: Path) -> None:
    content = bytes(CHUNK_BYTES + 1)
    first, copy = write_model(tmp_path / "first", content), write_model(tmp_path / "copy", content)
    (copy / "tokenizer.json").write_text("{}")
    other = write_model(tmp_path / "other", content[:-1] + b"\1")
    first_digest, copy_digest, other_digest = (
        compute_files_digest(str(each), start_load()) for each in (first, copy, other)
    )
    assert first_digest == copy_digest != other_digest


def test_files_digest_follows_the_index(tmp_path: Path) -> None:
    (tmp_path / "model.index.json").write_text(json.dumps({"weight_map": {"w": "shards/1.safetensors"}}))
    digests = set()
    for content in (b"old", b"new"):
        write_model(tmp_path / "shards", content)
        digests.add(compute_files_digest(str(tmp_path), start_load()))
    assert len(digests) == 2


def overwrite_file_and_reset_mtime(root: Path) -> None:
    path = root / "live/model/1.safetensors"
    status = path.stat()
    path.write_bytes(b"new")
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def swap_directory(root: Path, name: str) -> None:
    shutil.rmtree(root / "live" / name)
    (root / "next" / name).rename(root / "live" / name)


def swap_parent_and_add_marker(root: Path) -> None:
    swap_directory(root, "")
    (root / "live/READY").touch()


def swap_link(root: Path) -> None:
    (root / "new-link").symlink_to("next")
    (root / "new-link").rename(root / "link")


@pytest.mark.parametrize(
    "change_files",
    [
        overwrite_file_and_reset_mtime,
        lambda root: (root / "next/model/1.safetensors").rename(root / "live/model/1.safetensors"),
        lambda root: (root / "live/model/2.safetensors").unlink(),
        lambda root: swap_directory(root, "model"),
        lambda root: swap_directory(root, ""),
        swap_parent_and_add_marker,
        swap_link,
        lambda root: (root / "blob").write_bytes(b"new"),
    ],
    ids=["overwritten", "renamed", "removed", "directory", "parent", "marked parent", "link", "link target"],
)
def test_change_between_load_and_hash_is_refused(tmp_path: Path, change_files: Any) -> None:
    for name in ("live", "next"):
        (write_model(tmp_path / name / "model", name.encode()) / "3.safetensors").symlink_to("../../blob")
    (tmp_path / "blob").write_bytes(b"old")
    (tmp_path / "link").symlink_to("live")
    start_time_ns = start_load()
    (tmp_path / "live/unrelated.log").touch()
    compute_files_digest(str(tmp_path / "link/model"), start_time_ns)
    change_files(tmp_path)
    with pytest.raises(ValueError, match="changed after the engine started"):
        compute_files_digest(str(tmp_path / "link/model"), start_time_ns)


def test_change_during_the_hash_is_refused(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    write_model(tmp_path)
    read_chunk = weight_files._read_chunk

    def write_and_read_chunk(chunk: Any) -> bytes:
        (tmp_path / "2.safetensors").write_bytes(b"new")
        return read_chunk(chunk)

    monkeypatch.setattr(weight_files, "_read_chunk", write_and_read_chunk)
    with pytest.raises(ValueError, match=r"2\.safetensors changed"):
        compute_files_digest(str(tmp_path), start_load())


def test_hub_download_during_the_load_is_accepted_unless_it_moves_the_branch(tmp_path: Path) -> None:
    repository = tmp_path / "models--acme--model"

    def download_commit(commit: str) -> None:
        for name in ("blobs", "refs", f"snapshots/{commit}"):
            (repository / name).mkdir(parents=True, exist_ok=True)
        (repository / "blobs" / commit).write_text(commit)
        (repository / "snapshots" / commit / "model.safetensors").symlink_to(f"../../blobs/{commit}")
        (repository / "refs/main").write_text(commit)

    def hash_model(start_time_ns: int, revision: str | None = None) -> str:
        return compute_files_digest(
            "acme/model", start_time_ns, revision=revision, hub_directory=str(tmp_path)
        )

    start_time_ns = start_load()
    download_commit("a" * 40)
    old_digest = hash_model(start_time_ns)
    download_commit("b" * 40)
    with pytest.raises(ValueError, match="refs/main changed"):
        hash_model(start_time_ns)
    assert hash_model(start_time_ns, "a" * 40) == old_digest != hash_model(start_load())
    with pytest.raises(ValueError, match="neither that path nor"):
        hash_model(start_time_ns, "c" * 40)


def test_hub_cache_does_not_stand_in_for_modelscope(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    write_model(tmp_path / "models--acme--model/snapshots/main")
    arguments = "acme/model", start_load()
    compute_files_digest(*arguments, hub_directory=str(tmp_path))
    monkeypatch.setenv("VLLM_USE_MODELSCOPE", "True")
    with pytest.raises(ValueError, match="VLLM_USE_MODELSCOPE"):
        compute_files_digest(*arguments, hub_directory=str(tmp_path))


def test_new_entries_in_a_shared_temporary_directory_are_accepted(tmp_path: Path) -> None:
    model = write_model(tmp_path / "job/model")
    tmp_path.chmod(0o1777)
    start_time_ns = start_load()
    expected_digest = compute_files_digest(str(model), start_time_ns)
    for name in ("unrelated.log", "job/unrelated.log"):
        (tmp_path / name).touch()
    assert compute_files_digest(str(model), start_time_ns) == expected_digest


def test_renamed_directory_with_a_new_entry_is_refused(tmp_path: Path) -> None:
    model = str(write_model(tmp_path / "live/model"))
    write_model(tmp_path / "next/model", b"new")
    tmp_path.chmod(0o1777)
    start_time_ns = start_load()
    states = weight_files.read_file_states(model)
    compute_files_digest(model, start_time_ns, initial_states=states)
    swap_parent_and_add_marker(tmp_path)
    with pytest.raises(ValueError, match="changed after the engine started"):
        compute_files_digest(model, start_time_ns, initial_states=states)


def test_parent_replaced_and_restored_is_refused_with_a_lagging_clock(tmp_path: Path) -> None:
    model = str(write_model(tmp_path / "live/model"))
    start_load()
    states = weight_files.read_file_states(model)
    compute_files_digest(model, sys.maxsize, initial_states=states)
    (tmp_path / "live").rename(tmp_path / "previous").rename(tmp_path / "live")
    with pytest.raises(ValueError, match="changed after the engine started"):
        compute_files_digest(model, sys.maxsize, initial_states=states)


def test_directory_without_weights_is_refused(tmp_path: Path) -> None:
    with pytest.raises(ValueError, match="has no file"):
        compute_files_digest(str(tmp_path), start_load())


def test_process_start_time_precedes_the_first_statement() -> None:
    source = "import time; now = time.time_ns(); from kvfence.adapters.weight_files import *; "
    earliest_time_ns = time.time_ns() - 20_000_000
    start_time_ns, now_ns = map(
        int, run_python(source + "print(get_process_start_time_ns(), now)").stdout.split()
    )
    assert earliest_time_ns < start_time_ns < now_ns
