"""Prefill for a transformers causal language model that reuses prefixes through the cache."""

import threading
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
import torch
import transformers
from numpy.typing import NDArray

import kvfence
from kvfence.adapters.common import STORED_STATUSES, compute_digest, raise_refusals, view_bytes


@dataclass(frozen=True)
class Prefill:
    """The result of `PrefixCache.prefill`."""

    logits: torch.Tensor
    """The logits of the token after the prompt, with shape `[vocabulary]`."""
    past_key_values: transformers.DynamicCache
    """The state of the whole prompt."""
    keys: kvfence.KeyChain
    restored_blocks: int


class PrefixCache:
    """Restores and stores the state of `model`, one prompt at a time.

    `model_version` must change whenever the weights do. The configuration, the dtypes, the attention
    implementation and the library versions enter the identity automatically. Once the model's parameters
    have changed, `prefill` and `restore` raise `ValueError`.
    """

    def __init__(
        self, client: kvfence.Client, model: Any, *, tenant: str, model_version: str, block_tokens: int = 256
    ) -> None:
        _check_model(model)
        self._client = client
        self._model = model
        self._lock = threading.Lock()
        self._memory = np.empty(0, np.uint8)
        cache = self._create_cache()
        self._run_model([0], cache)
        # The keys and values of one token, each with shape [1, heads, 1, width].
        self._samples = _list_tensors(cache)
        self._parameter_versions = _list_parameter_versions(model)
        configuration = model.config.to_dict() | {"_name_or_path": None}
        self.identity = kvfence.Identity(
            tenant=tenant,
            model_version=model_version,
            layout=f"transformers-{self._samples[0].dtype}",
            block_tokens=block_tokens,
            block_bytes=block_tokens * sum(sample.nbytes for sample in self._samples),
            extras={
                "model": compute_digest(type(model).__name__, configuration, model.dtype),
                "attention": str(model.config._attn_implementation),
                "device_type": model.device.type,
                "torch_version": torch.__version__,
                "transformers_version": transformers.__version__,
            },
        )

    def prefill(self, tokens: Sequence[int], timeout: float | None = None) -> Prefill:
        """Restore the longest cached prefix of `tokens` and compute the rest.

        The rest is computed one block at a time, because the bytes of the state depend on the chunk
        boundaries. A restored and a cold run then give identical logits on the same hardware.
        """
        if len(tokens) == 0:
            raise ValueError("tokens is empty")
        block_tokens = self.identity.block_tokens
        keys = self.identity.derive_keys(tokens)
        # The last token is always computed, because the cache holds no logits.
        restorable_keys = keys[: (len(tokens) - 1) // block_tokens]
        byte_count = len(restorable_keys) * self.identity.block_bytes
        # Page faults in new memory cost more than the transfer. The memory is free again after the first
        # forward pass, which concatenates each layer's state into a new tensor.
        with self._lock:
            if self._memory.nbytes < byte_count:
                self._memory = np.empty(byte_count, np.uint8)
            cache, restored_blocks = self.restore(restorable_keys, timeout, memory=self._memory)
            for start in range(restored_blocks * block_tokens, len(tokens), block_tokens):
                logits = self._run_model(tokens[start : start + block_tokens], cache)
        return Prefill(logits, cache, keys, restored_blocks)

    def restore(
        self, keys: kvfence.KeyChain, timeout: float | None = None, *, memory: NDArray[np.uint8] | None = None
    ) -> tuple[transformers.DynamicCache, int]:
        """Return the state of the longest cached prefix of `keys`, and its length in blocks.

        On the CPU the state is a view of `memory`, which by default is a new array.
        """
        if keys.identity != self.identity or keys.start != 0:
            raise ValueError("keys must come from this object's identity and start at the first block")
        if self._model.training or _list_parameter_versions(self._model) != self._parameter_versions:
            raise ValueError(
                f"the model changed under model_version {self.identity.model_version!r}: its parameters were "
                "written or replaced, or it is in training mode; use a new PrefixCache and model_version"
            )
        cache = self._create_cache()
        if not keys:
            return cache, 0
        token_count = len(keys) * self.identity.block_tokens
        sizes = [token_count * sample.nbytes for sample in self._samples]
        if memory is None:
            # Unlike PyTorch, NumPy asks for huge pages.
            memory = np.empty(sum(sizes), np.uint8)
        tensors = [
            part.view(sample.dtype).view(1, sample.shape[1], token_count, sample.shape[3])
            for part, sample in zip(
                torch.from_numpy(memory[: sum(sizes)]).split(sizes), self._samples, strict=True
            )
        ]
        block_count = self._client.restore(keys, self._select_blocks(tensors, keys), timeout).prefix_blocks
        prefixes = [
            tensor[:, :, : block_count * self.identity.block_tokens].to(sample.device)
            for tensor, sample in zip(tensors, self._samples, strict=True)
        ]
        for layer, layer_keys, layer_values in zip(cache.layers, prefixes[::2], prefixes[1::2], strict=True):
            # `update` would copy the tensors.
            layer.lazy_initialization(layer_keys, layer_values)
            layer.keys, layer.values = layer_keys, layer_values
        return cache, block_count

    def store(self, prefill: Prefill, timeout: float | None = None) -> int:
        """Store the blocks that `prefill` computed, and return how many of them the cluster accepted."""
        if prefill.keys.identity != self.identity:
            raise ValueError("prefill comes from a PrefixCache with another identity")
        keys = prefill.keys[prefill.restored_blocks :]
        tensors = [tensor.cpu().contiguous() for tensor in _list_tensors(prefill.past_key_values)]
        outcome = self._client.store(keys, self._select_blocks(tensors, keys), timeout)
        return sum(status in STORED_STATUSES for status in outcome.statuses)

    def _create_cache(self) -> transformers.DynamicCache:
        return transformers.DynamicCache(config=self._model.config)

    def _run_model(self, tokens: Sequence[int], cache: transformers.DynamicCache) -> torch.Tensor:
        input_ids = torch.as_tensor(tokens, device=self._model.device).long().unsqueeze(0)
        with torch.no_grad():
            output = self._model(input_ids=input_ids, past_key_values=cache, use_cache=True, logits_to_keep=1)
        return output.logits[0, -1]

    def _select_blocks(self, tensors: Sequence[torch.Tensor], keys: kvfence.KeyChain) -> kvfence.Segments:
        """Select the blocks of `keys`. A block has one segment for each head of each tensor."""
        block_tokens = self.identity.block_tokens
        end_token = (keys.start + len(keys)) * block_tokens
        rows = []
        for region_index, tensor in enumerate(tensors):
            batch_size, head_count, token_count, width = tensor.shape
            if batch_size != 1 or token_count < end_token:
                raise ValueError(f"the state has shape {tensor.shape}; expected 1 row of {end_token} tokens")
            token_bytes = width * tensor.element_size()
            rows += [
                (region_index, head * token_count * token_bytes, block_tokens * token_bytes)
                for head in range(head_count)
            ]
        region_indices, head_offsets, lengths = np.array(rows).T
        block_indices = np.arange(keys.start, keys.start + len(keys))[:, np.newaxis]
        return kvfence.Regions([view_bytes(tensor) for tensor in tensors]).select_ranges(
            (head_offsets + block_indices * lengths).ravel(),
            np.tile(lengths, len(keys)),
            np.tile(region_indices, len(keys)),
        )


def _list_tensors(cache: transformers.DynamicCache) -> list[torch.Tensor]:
    return [tensor for layer in cache.layers for tensor in (layer.keys, layer.values)]


def _list_parameter_versions(model: Any) -> list[tuple[int, int]]:
    """PyTorch counts in-place writes, except those through `.data` and those to inference tensors."""
    return [(each.data_ptr(), 0 if each.is_inference() else each._version) for each in model.parameters()]


def _check_model(model: Any) -> None:
    layer_types = {type(layer).__name__ for layer in transformers.DynamicCache(config=model.config).layers}
    rope_type = (getattr(model.config, "rope_parameters", None) or {}).get("rope_type")
    raise_refusals(
        "transformers",
        {
            f"the cache layers are {sorted(layer_types)}, expected only DynamicLayer (full attention)": (
                layer_types != {"DynamicLayer"}
            ),
            f"rope_type is {rope_type!r}: the state depends on the prompt length": (
                rope_type in ("dynamic", "longrope")
            ),
            "the model is an encoder-decoder": model.config.is_encoder_decoder,
            "the model is in training mode": model.training,
            "the model has PEFT adapters, which can be switched under one identity": (
                bool(getattr(model, "peft_config", None))
            ),
        },
    )
