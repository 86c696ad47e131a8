"""The files that SGLang needs beside those of `model_families`."""

import json
from dataclasses import replace
from pathlib import Path

import safetensors.torch
import tokenizers
import transformers
from model_families import FAMILIES, Family

IMAGE_START, IMAGE, IMAGE_END, VIDEO = range(124, 128)
_FAMILIES = FAMILIES | {
    "llama": Family("llama"),
    # SGLang expects the features of three vision layers.
    "qwen3_vl_moe": replace(
        FAMILIES["qwen3_vl_moe"],
        vision_fields=FAMILIES["qwen3_vl"].vision_fields
        | {"depth": 3, "deepstack_visual_indexes": [0, 1, 2]},
    ),
    # SGLang has no native kernel for its experts.
    "llama4": replace(
        FAMILIES["llama4"], fields=FAMILIES["llama4"].fields | {"interleave_moe_layer_step": 100}
    ),
    "gemma3": replace(
        FAMILIES["gemma3"],
        vision_fields=FAMILIES["gemma3"].vision_fields | {"vision_use_head": False},
        weight_names={r"vision_tower\.": "vision_tower.vision_model."},
    ),
}


def create_tokenizer(names: dict[str, str]) -> transformers.PreTrainedTokenizerFast:
    """`names` has the special tokens, from `IMAGE_START` on."""
    words = [*(f"w{index}" for index in range(IMAGE_START)), *names.values()]
    model = tokenizers.models.WordLevel({word: index for index, word in enumerate(words)}, "w0")
    return transformers.PreTrainedTokenizerFast(
        tokenizer_object=tokenizers.Tokenizer(model),
        **{"pad_token": "w0", "bos_token": "w1", "eos_token": "w2", "extra_special_tokens": names},
    )


def update_config(directory: Path, **fields: object) -> None:
    path = directory / "config.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | fields))


def save_qwen_processor(directory: Path) -> None:
    names = {"vision_start_token": "<|vision_start|>", "image_token": "<|image_pad|>"}
    names |= {"vision_end_token": "<|vision_end|>", "video_token": "<|video_pad|>"}
    images = transformers.Qwen2VLImageProcessor(patch_size=16)
    videos = transformers.Qwen3VLVideoProcessor()
    transformers.Qwen3VLProcessor(images, create_tokenizer(names), videos).save_pretrained(directory)
    update_config(directory, **{f"{name}_id": index for index, name in enumerate(names, IMAGE_START)})


def save_gemma_processor(directory: Path) -> None:
    names = {"boi_token": "<start_of_image>", "image_token": "<image_soft_token>"}
    tokenizer = create_tokenizer(names | {"eoi_token": "<end_of_image>"})
    images = transformers.Gemma3ImageProcessor(size={"height": 64, "width": 64})
    transformers.Gemma3Processor(images, tokenizer).save_pretrained(directory)
    update_config(directory, boi_token_index=IMAGE_START, image_token_index=IMAGE, eoi_token_index=IMAGE_END)


def randomize_image_projection(directory: Path) -> None:
    """transformers initializes Gemma's with zeros, so that an image would have no effect."""
    path = directory / "model.safetensors"
    weights = safetensors.torch.load(path.read_bytes())
    name = next(each for each in weights if each.endswith("mm_input_projection_weight"))
    safetensors.torch.save_file(weights | {name: weights[name].clone().normal_()}, path)


def save_model(name: str, directory: Path) -> list[object]:
    """Return the arguments with which SGLang serves the family `name`."""
    _FAMILIES[name].save_model(directory)
    if name.startswith("qwen3_vl"):
        save_qwen_processor(directory)
    elif name == "gemma3":
        save_gemma_processor(directory)
        randomize_image_projection(directory)
    else:
        return ["--model-path", directory, "--skip-tokenizer-init"]
    # SGLang ignores the images of Gemma 3 by default.
    return ["--model-path", directory, *["--enable-multimodal"] * (name == "gemma3")]
