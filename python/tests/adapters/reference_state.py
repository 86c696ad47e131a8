"""Keeps the cache of a model from transformers in the pages of vLLM's cache layers.

A page has the size and the states that vLLM's specification gives it, but not the byte order of its kernels.
Between two forward passes, the state exists only in the pages.
"""

import re
from dataclasses import dataclass
from typing import Any

import torch
from vllm.v1.core.single_type_kv_cache_manager import CircularBufferManager, MambaManager

_FLOAT8 = torch.float8_e4m3fn


@dataclass
class LayerPages:
    """One cache layer with the page table of one request. `tensor` is indexed by page, head and state."""

    name: str
    spec: Any
    manager_config: Any
    tensor: Any
    page_ids: list[int]

    def select_states(self, start: int, end: int) -> tuple[Any, slice, Any]:
        """Return the index of these states in `tensor`. The result is indexed by state and head."""
        indices = torch.arange(start, end)
        page_ids = torch.tensor(self.page_ids)[indices // self.spec.num_states]
        return page_ids, slice(None), indices % self.spec.num_states


def run_forward(model: Any, layers: list[LayerPages], tokens: list[int], start: int, end: int) -> Any:
    """Return the logits of token `end - 1`. Reads the state of `tokens[:start]`, and writes the new state."""
    with torch.no_grad():
        cache = _read_cache(model, layers, tokens[:start]) if start else None
        output = model(torch.tensor([tokens[start:end]]), past_key_values=cache, use_cache=True)
        for layer, state, ring in _pair_layers(layers, output.past_key_values):
            if issubclass(layer.manager_config.manager_cls, MambaManager):
                for page, tensor in _pair_recurrent_states(layer, state, end):
                    page.copy_(tensor)
            elif layer.spec.cache_role == "indexer":
                _write_indexer(model, layer, state, ring, start, end)
            else:
                vectors = torch.cat([state.keys, state.values], -1)[0, :, start:].transpose(0, 1)
                layer.tensor[layer.select_states(start, end)] = _pack_vectors(layer, vectors)
        return output.last_hidden_state[0, -1] @ model.get_input_embeddings().weight.T


def _read_cache(model: Any, layers: list[LayerPages], prefix: list[int]) -> Any:
    # One unrelated token gives the cache its structure.
    cache, count = model(torch.tensor([[3]]), use_cache=True).past_key_values, len(prefix)
    if hasattr(cache, "position_ids"):
        cache.position_ids = torch.arange(count).expand(*cache.position_ids.shape[:-1], -1)
    for layer, state, ring in _pair_layers(layers, cache):
        if issubclass(layer.manager_config.manager_cls, MambaManager):
            for page, tensor in _pair_recurrent_states(layer, state, count):
                tensor.copy_(page)
            if layer.name.endswith("ple"):
                # As vLLM does, take the tokens of the last n-gram from the request.
                state.conv_states[2][0] = torch.tensor(prefix[-state.conv_states[2].shape[-1] :])
        elif layer.spec.cache_role == "indexer":
            _read_indexer(layer, state, ring, count)
        else:
            vectors = _unpack_vectors(layer, layer.tensor[layer.select_states(0, count)])
            widths = [state.keys.shape[-1], state.values.shape[-1]]
            state.keys, state.values = vectors.transpose(0, 1)[None].split(widths, -1)
    return cache


def _pair_layers(layers: list[LayerPages], cache: Any) -> list[tuple[LayerPages, Any, LayerPages | None]]:
    """Return each layer with its state in `cache`, and with the ring buffer of the same decoder layer."""
    rings = {
        _get_index(each): each for each in layers if each.manager_config.manager_cls is CircularBufferManager
    }
    return [
        (each, cache.layers[_get_index(each)], rings.get(_get_index(each)))
        for each in layers
        if each.manager_config.manager_cls is not CircularBufferManager
    ]


def _get_index(layer: LayerPages) -> int:
    return int(re.search(r"layers\.(\d+)", layer.name)[1])


def _pair_recurrent_states(layer: LayerPages, state: Any, token_count: int) -> list[tuple[Any, Any]]:
    """A page has the state of the last token that was computed in it."""
    page_id = layer.page_ids[(token_count - 1) // layer.spec.block_size]
    pages = [each[page_id] for each in layer.spec.split_states(layer.tensor)]
    convolution = state.conv_states[1 if layer.name.endswith("ple") else 0][0]
    tensors = [convolution.T[-len(pages[0]) :], *([state.recurrent_states[0][0]] if pages[1:] else [])]
    return list(zip(pages, tensors, strict=True))


def _write_indexer(model: Any, layer: LayerPages, state: Any, ring: Any, start: int, end: int) -> None:
    ratio = layer.spec.tokens_per_state
    rows = state.idx_keys[0, 0] if hasattr(state, "idx_keys") else state.indexer_keys[0]
    first, last = start // ratio, end // ratio
    keys = rows[first * ratio : last * ratio].unflatten(0, (last - first, ratio))
    if has_gates := model.config.model_type == "glm5_next_text":
        # Each row has a key, its gates and a flag. The position bias is zero in a new model.
        keys, gates = keys[..., :-1].chunk(2, -1)
        keys = (keys * gates.softmax(1)).sum(1)
    else:
        keys = keys.mean(1)
    if len(keys):
        layer.tensor[layer.select_states(first, last)] = _pack_vectors(layer, keys[:, None])
    for position in range(max(start, last * ratio), end):
        slot = ring.tensor[ring.page_ids[0], :, position % ring.spec.num_states]
        slot.copy_((rows[position, :-1] if has_gates else rows[position]).view(slot.shape))


def _read_indexer(layer: LayerPages, state: Any, ring: Any, count: int) -> None:
    ratio = layer.spec.tokens_per_state
    keys = _unpack_vectors(layer, layer.tensor[layer.select_states(0, count // ratio)])[:, 0]
    if hasattr(state, "idx_keys"):
        state.idx_keys = keys[None, None]
        return
    # The reference compresses in each pass. Equal keys compress to that key, with any gates.
    rows = keys.repeat_interleave(ratio, 0)
    if has_gates := state.indexer_keys.shape[-1] > keys.shape[-1]:
        rows = torch.cat([rows, torch.zeros_like(rows)], -1)
    for position in range(len(rows), count):
        slot = ring.tensor[ring.page_ids[0], :, position % ring.spec.num_states]
        rows = torch.cat([rows, slot.reshape(1, -1)])
    state.indexer_keys = (torch.nn.functional.pad(rows, (0, 1), value=1) if has_gates else rows)[None]


def _pack_vectors(layer: LayerPages, vectors: Any) -> Any:
    """A packed state has FP8 values at its start and their scale in its last 4 bytes."""
    if layer.spec.dtype != torch.uint8:
        return vectors
    scales = vectors.float().abs().amax(-1, keepdim=True).clamp(min=1e-4) / 448
    states = torch.zeros(*vectors.shape[:-1], layer.tensor.shape[-1], dtype=torch.uint8)
    states[..., : vectors.shape[-1]] = (vectors / scales).to(_FLOAT8).view(torch.uint8)
    states[..., -4:].view(torch.float32).copy_(scales)
    return states


def _unpack_vectors(layer: LayerPages, states: Any) -> Any:
    if layer.spec.dtype != torch.uint8:
        return states
    # An indexer's `head_size` counts the scale.
    values = states[..., :-4][..., : layer.spec.head_size].view(_FLOAT8)
    return (values.float() * states[..., -4:].view(torch.float32)).bfloat16()
