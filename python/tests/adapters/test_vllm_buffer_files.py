"""The removal of the host buffer's files. These tests need no vLLM."""

import subprocess
import sys

from kvfence.adapters.vllm.buffer_files import BufferFiles


def create_segments(directory, engine_id):
    paths = {directory / f"vllm_offload_{engine_id}.mmap{suffix}" for suffix in ("", ".1")}
    for path in paths:
        path.touch()
    return paths


def test_next_engine_removes_only_the_files_of_an_engine_that_was_killed_while_starting(tmp_path):
    code = (
        "import os, pathlib, sys; from kvfence.adapters.vllm.buffer_files import BufferFiles; "
        "files = BufferFiles(pathlib.Path(sys.argv[1]), 'killed'); os.kill(os.getpid(), 9)"
    )
    starting = BufferFiles(tmp_path, "killed_dp1")
    assert subprocess.run([sys.executable, "-c", code, tmp_path]).returncode == -9
    create_segments(tmp_path, "killed")
    expected = create_segments(tmp_path, "killed_dp1") | create_segments(tmp_path, "without-kvfence")
    BufferFiles(tmp_path, "next").close()
    assert set(tmp_path.glob("vllm*")) == expected
    starting.unlink()
    assert {path.name.partition(".")[0] for path in tmp_path.iterdir()} == {"vllm_offload_without-kvfence"}


def test_files_stay_until_the_last_process_of_the_engine_has_closed_them(tmp_path):
    first, second = BufferFiles(tmp_path, "engine"), BufferFiles(tmp_path, "engine")
    expected = create_segments(tmp_path, "engine")
    first.close()
    assert set(tmp_path.glob("vllm*")) == expected
    second.close()
    assert not list(tmp_path.iterdir())
