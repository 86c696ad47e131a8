"""A caller's grid of image patches must not reach the M-RoPE positions of a request without media."""

import sys
from types import SimpleNamespace

import pytest
import vllm_setup as setup
from test_vllm_media import PROMPT, create_config, model_directory  # noqa: F401
from vllm_simulation import Engine

# isort: split
import torch
from vllm.config import ModelConfig

# ruff: noqa: F811


@pytest.mark.parametrize(
    ("is_rust", "architecture", "is_refused"),
    [(True, "Isaac", True), (False, "Isaac", False), (True, "Qwen3VL", not setup.HAS_OFFLOADING)],
)
def test_unchecked_positions_are_refused_behind_the_rust_front_end(
    create_config, monkeypatch, is_rust, architecture, is_refused
):
    if is_rust:
        monkeypatch.setenv("VLLM_USE_RUST_FRONTEND", "1")
        monkeypatch.setenv("VLLM_RUST_FRONTEND_PATH", sys.executable)
    config = create_config()
    monkeypatch.setattr(ModelConfig, "uses_mrope", True)
    monkeypatch.setattr(ModelConfig, "architecture", f"{architecture}ForConditionalGeneration")
    if is_refused:
        with pytest.raises(ValueError, match="another request's M-RoPE positions"):
            Engine(config)
    else:
        with Engine(config) as engine:
            assert engine.run_prompt(PROMPT) == 0


@setup.requires_offloading
def test_qwen3_vl_rejects_a_grid_that_exceeds_the_prompt():
    """Qwen3.5 and Qwen4 inherit this method."""
    from vllm.model_executor.models.qwen3_vl import Qwen3VLForConditionalGeneration

    config = SimpleNamespace(video_token_id=1, vision_start_token_id=2, vision_end_token_id=3)
    config.vision_config = SimpleNamespace(spatial_merge_size=1)

    def get_positions(width):
        data = {"image_grid_thw": SimpleNamespace(data=torch.tensor([1, 2, width]))}
        image = SimpleNamespace(modality="image", data=data, mm_position=SimpleNamespace(offset=1, length=4))
        return Qwen3VLForConditionalGeneration._get_mrope_input_positions([5] * 8, [image], config)[0]

    assert get_positions(2).shape == (3, 8)
    with pytest.raises(ValueError, match="non-negative"):
        get_positions(4)
