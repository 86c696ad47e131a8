"""Deployments that differ in their directories, packages or session settings."""

import importlib.metadata
import shutil
from dataclasses import replace

import pytest

pytest.importorskip("sglang")

from sglang_driver import provide_server, start_controller  # noqa: F401
from test_sglang import assert_shared_pages


def test_copies_of_a_model_share_pages(server, tmp_path):
    directory = shutil.copytree(server.model_directory, tmp_path / "copy")
    assert_shared_pages(server, replace(server, model_directory=directory))


def test_other_kernel_release_misses(server, monkeypatch):
    assert_shared_pages(server, server)
    version = property(lambda each: "99" if each.name == "torch" else each.metadata["Version"])
    monkeypatch.setattr(importlib.metadata.Distribution, "version", version)
    assert_shared_pages(server, server)


def test_streaming_sessions_are_refused(server):
    server = replace(server, arguments={"enable_streaming_session": True})
    with pytest.raises(ValueError, match="enable_streaming_session"), start_controller(server):
        pass
