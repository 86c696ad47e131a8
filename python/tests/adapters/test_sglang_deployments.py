"""Deployments that differ in their directories, packages or session settings."""

import importlib.metadata
import shutil
from dataclasses import replace

import pytest

pytest.importorskip("sglang")

import torch
from sglang_driver import provide_server, start_controller, write_pages  # noqa: F401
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="pages are neither zeroed nor checked for NaN")
def test_page_with_nan_is_not_stored(server, monkeypatch):
    with start_controller(server) as controller:
        monkeypatch.setattr(torch, "rand", lambda shape: torch.full(shape, torch.nan))
        assert len(write_pages(controller)) == 0
