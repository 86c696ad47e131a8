import time

import pytest

pytest.importorskip("torch")

from kvfence.adapters.weight_files import compute_files_digest


def test_digest_covers_each_file_of_a_split_gguf_model(tmp_path):
    first, second = (tmp_path / f"model-0000{number}-of-00002.gguf" for number in (1, 2))
    first.write_bytes(b"first")
    digests = set()
    for content in (b"old", b"new"):
        second.write_bytes(content)
        digests.add(compute_files_digest(str(first), time.time_ns() + 10**10))
    assert len(digests) == 2
