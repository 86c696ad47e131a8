"""Prefill for a transformers causal language model that reuses prefixes through the cache."""

import copy
import logging
import operator
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import closing
from dataclasses import dataclass, field
from typing import Any

import numpy as np
import torch
import transformers
from numpy.typing import NDArray

import kvfence
from kvfence.adapters.audits import (
    DEFAULT_FRACTION,
    FAILED_AUDIT,
    AuditedBlock,
    Auditor,
    Quarantine,
    check_fraction,
    log_committed_blocks,
)
from kvfence.adapters.common import NON_FINITE_STATUS, STORED_STATUSES, compute_digest
from kvfence.adapters.module_copy import copy_modules
from kvfence.adapters.processor import describe_processor, read_library_variables
from kvfence.adapters.releases import FATAL_SETTING, VERIFIED_SETTING, Releases, find_untested_release
from kvfence.adapters.state_distance import LayerState, compare_layers
from kvfence.adapters.state_layout import StateLayout
from kvfence.adapters.status import UNTESTED_RELEASE, WEIGHTS_CHANGED, ExportedStatus
from kvfence.adapters.thread_activity import ThreadActivity
from kvfence.adapters.transformers_model import ModelGuard, check_model
from kvfence.adapters.weights import compute_weights_digest

_logger = logging.getLogger(__name__)

# test_transformers.py and test_model_types.py have passed with each of these.
RELEASES = Releases(
    "transformers", ["5.19.0", "5.20.2", "5.21.1", "5.22.2", "5.23.0", "5.24.1", "5.25.1", "5.26.0", "5.27.1"]
)
CONCURRENT_THREAD = "concurrent_thread"
"""The reason for which a prefill is not stored if another thread ran during it."""
_CREATION_ERROR = "the model changed during the creation of the PrefixCache; create a new one"


@dataclass(frozen=True)
class Prefill:
    """The result of `PrefixCache.prefill`."""

    logits: torch.Tensor
    """The logits of the token after the prompt, with shape `[vocabulary]`."""
    past_key_values: transformers.DynamicCache
    """The state of the whole prompt."""
    keys: kvfence.KeyChain
    restored_blocks: int
    # What `store` writes: the keys and a copy of the computed blocks, because the caller may change the rest.
    _computed: tuple[kvfence.KeyChain, list[torch.Tensor]] = field(repr=False)


class PrefixCache:
    """Restores and stores the state of `model`, one prompt at a time.

    The identity has a digest of the weights, the configuration, the dtypes, the attention implementation,
    the processor and the library versions. `model_version` names the model in a purge. Once the model has
    changed, `prefill` and `restore` raise `ValueError`.

    Another thread can change the model and revert the change between two checks. The state of a prefill
    during which another Python thread ran is therefore not stored. `exclusive_use` ends that check, and
    states that during this constructor and each `prefill` no other thread writes the model's tensors,
    patches code that the model calls, changes a process-wide setting of PyTorch, or uses a custom or
    compiled model.

    `prefill` recomputes the share `audit_fraction` of the restored blocks. After a mismatch it computes the
    whole prompt, and every later one with the same first block.

    On an untested release of transformers, it computes every prompt and stores nothing.
    """

    def __init__(
        self,
        client: kvfence.Client,
        model: Any,
        *,
        tenant: str,
        model_version: str,
        block_tokens: int = 256,
        exclusive_use: bool = False,
        audit_fraction: float = DEFAULT_FRACTION,
        verified_model_type: str | None = None,
        verified_engine_version: str | None = None,
        fail_on_untested_release: bool = False,
    ) -> None:
        check_fraction(audit_fraction)
        self._client = client
        self._model = model
        self._status = ExportedStatus("transformers")
        settings = {VERIFIED_SETTING: verified_engine_version, FATAL_SETTING: fail_on_untested_release}
        error = find_untested_release([RELEASES], settings)
        self._is_disabled = error is not None
        if error:
            _logger.error(error)
            self._status.record_disabled(UNTESTED_RELEASE)
            self.identity = kvfence.Identity(tenant, model_version, "transformers-disabled", block_tokens, 1)
            return
        self._exclusive_use = exclusive_use
        activity = self._observe_threads()
        check_model(model, verified_model_type)
        self._lock = threading.Lock()
        self._memory = np.empty(0, np.uint8)
        cache = self._create_cache()
        self._run_model([0], cache)
        self._one_token_cache = cache
        samples = _list_tensors(cache)
        self._layout = StateLayout(samples, block_tokens)
        self._guards = [ModelGuard(model)]
        self._guards[0].refuse_patches(verified_model_type)
        # All later forward passes run on the copy.
        self._model = copy_modules(model)
        description = self._guards[0].describe_model()
        if self._model is not model:
            # The copy would retain a temporary change by another thread.
            check_model(self._model, verified_model_type)
            # A forward pass of custom code can change the copy. The first guard reads all shared weights.
            self._guards.append(ModelGuard(self._model, is_sampled=True))
            original_versions, copy_versions = (guard.tensor_versions for guard in self._guards)
            if self._guards[1].describe_model() != description or copy_versions != original_versions:
                raise ValueError(_CREATION_ERROR)
        weights_digest = compute_weights_digest(self._model)
        devices = {sample.device for sample in samples}
        self.identity = kvfence.Identity(
            tenant=tenant,
            model_version=model_version,
            layout=f"transformers-{samples[0].dtype}",
            block_tokens=block_tokens,
            block_bytes=self._layout.block_bytes,
            extras={
                **description,
                "weights": weights_digest,
                "processor": ", ".join(sorted({describe_processor(device) for device in devices})),
                "environment": compute_digest(read_library_variables()),
                "torch_version": torch.__version__,
                "transformers_version": transformers.__version__,
            },
        )
        self._quarantine = Quarantine()
        self._auditor = Auditor(self.identity, audit_fraction, self._status, self._quarantine, _logger)
        self._identity_fields = (description, weights_digest)
        self._may_verify_identity = True
        self._is_identity_verified = not _list_threads_during_digest(activity)

    def prefill(self, tokens: Sequence[int], timeout: float | None = None) -> Prefill:
        """Restore the longest cached prefix of `tokens` and compute the rest.

        The rest is computed one block at a time, because the bytes of the state depend on the chunk
        boundaries. A restored and a cold run then give identical logits on the same hardware.

        Unless `exclusive_use` is set, `store` returns 0 for the result if another Python thread ran during
        the computation. No native thread, device or other process may change the model meanwhile.
        """
        tokens = _copy_tokens(tokens)
        block_tokens = self.identity.block_tokens
        keys = self.identity.derive_keys(tokens)
        state_time = time.monotonic()
        if self._is_disabled:
            cache = self._create_cache()
            return Prefill(self._run_model(tokens, cache), cache, keys, 0, (keys[:0], []))
        # The last token is always computed, because the cache holds no logits.
        restorable_keys = keys[: (len(tokens) - 1) // block_tokens]
        byte_count = len(restorable_keys) * self.identity.block_bytes
        # Page faults in new memory cost more than the transfer. The memory is free again after the first
        # forward pass, which concatenates each layer's state into a new tensor.
        with self._lock:
            if self._memory.nbytes < byte_count:
                self._memory = self._layout.allocate_memory(byte_count)
            cache, restored_blocks = self.restore(restorable_keys, timeout, memory=self._memory)
            if self._audit_blocks(tokens, keys, cache, restored_blocks):
                cache, restored_blocks = self._create_cache(), 0
            if is_quarantined := self._is_quarantined(keys):
                self._status.record_bypass(FAILED_AUDIT)
            activity = self._observe_threads()
            start_time = time.monotonic()
            for start in range(restored_blocks * block_tokens, len(tokens), block_tokens):
                logits = self._run_model(tokens[start : start + block_tokens], cache)
            self._report_prefill(len(tokens) - restored_blocks * block_tokens, start_time, logits.device)
            may_store = restored_blocks < len(keys) and self._verify_state(activity) and not is_quarantined
        computed_keys, computed_state = keys[:0], []
        if may_store:
            computed_keys = keys[restored_blocks:].with_state_time(state_time)
            token_range = slice(restored_blocks * block_tokens, len(keys) * block_tokens)
            computed_state = self._layout.copy_tokens(_list_tensors(cache), token_range)
        return Prefill(logits, cache, keys, restored_blocks, (computed_keys, computed_state))

    def restore(
        self, keys: kvfence.KeyChain, timeout: float | None = None, *, memory: NDArray[np.uint8] | None = None
    ) -> tuple[transformers.DynamicCache, int]:
        """Return the state of the longest cached prefix of `keys`, and its length in blocks.

        On the CPU the state is a view of `memory`, which by default is a new array.
        """
        if keys.identity != self.identity or keys.start != 0:
            raise ValueError("keys must come from this object's identity and start at the first block")
        if self._is_disabled:
            return self._create_cache(), 0
        if not keys or self._is_quarantined(keys) or not self._verify_identity():
            self._check_unchanged()
            return self._create_cache(), 0
        if memory is None:
            memory = self._layout.allocate_memory(len(keys) * self.identity.block_bytes)
        buffers = self._layout.split_memory(memory, len(keys))
        segments = self._layout.select_blocks(buffers, len(keys))
        # The check and the preparation overlap the transfer.
        with closing(self._client.submit_restore(keys, segments, timeout)) as call:
            self._check_unchanged()
            cache = _copy_cache(self._one_token_cache)
            tensors = self._layout.load_tensors(buffers, len(keys), len(keys)) if self._layout.is_cpu else []
            block_count = call.result().prefix_blocks
        if block_count < len(keys) or not tensors:
            tensors = self._layout.load_tensors(buffers, len(keys), block_count)
        for layer, layer_keys, layer_values in zip(cache.layers, tensors[::2], tensors[1::2], strict=True):
            # `update` would copy the tensors.
            layer.keys, layer.values = layer_keys, layer_values
        return cache, block_count

    def store(self, prefill: Prefill, timeout: float | None = None) -> int:
        """Store the blocks that `prefill` computed, and return how many of them the cluster accepted."""
        keys, tensors = prefill._computed
        if keys.identity != self.identity:
            raise ValueError("prefill comes from a PrefixCache with another identity")
        if not keys:
            return 0
        buffers = list(map(self._layout.copy_to_host, tensors))
        if not self._layout.is_finite(buffers):
            self._status.record_bypass(NON_FINITE_STATUS)
            return 0
        outcome = self._client.store(keys, self._layout.select_blocks(buffers, len(keys)), timeout)
        log_committed_blocks(_logger, keys.to_list(), outcome.statuses)
        return sum(status in STORED_STATUSES for status in outcome.statuses)

    def _report_prefill(self, token_count: int, start_time: float, device: torch.device) -> None:
        """A partial block takes longer for each token than the blocks that a hit replaces."""
        if token_count >= self.identity.block_tokens:
            if device.type == "cuda":
                torch.cuda.synchronize(device)
            self._client.report_prefill(self.identity, token_count, time.monotonic() - start_time)

    def _is_quarantined(self, keys: kvfence.KeyChain) -> bool:
        return bool(self._quarantine and keys) and keys[:1].to_list()[0] in self._quarantine

    def _audit_blocks(
        self, tokens: list[int], keys: kvfence.KeyChain, cache: transformers.DynamicCache, block_count: int
    ) -> bool:
        """Return whether an audit of one of the `block_count` restored blocks in `cache` has failed."""
        block_index = self._auditor.choose_block(range(block_count))
        if block_index is None:
            return False
        try:
            comparison = compare_layers(self._recompute_block(tokens, cache, block_index))
        except Exception:
            _logger.exception("kvfence could not audit block %d", block_index)
            comparison = None
        if comparison and comparison.excess > 1:
            # A changed model is no fault of the writer.
            self._check_unchanged()
        hashes = keys.to_list()
        return self._auditor.record_comparison(
            AuditedBlock(hashes[0], block_index, hashes[block_index]), comparison
        )

    def _recompute_block(
        self, tokens: list[int], cache: transformers.DynamicCache, block_index: int
    ) -> Iterator[LayerState]:
        """`cache` stays unchanged, because a forward pass replaces the tensors of its copy."""
        start, end = (each * self.identity.block_tokens for each in (block_index, block_index + 1))
        prefix = _copy_cache(cache)
        for layer in prefix.layers:
            layer.keys, layer.values = layer.keys[:, :, :start], layer.values[:, :, :start]
        self._run_model(tokens[start:end], prefix)
        for index, layers in enumerate(zip(cache.layers, prefix.layers, strict=True)):
            # One tensor for both, as in vLLM's pages, so that the same tolerances apply.
            states = (
                torch.cat([tensor[:, :, start:end].flatten() for tensor in (each.keys, each.values)])
                for each in layers
            )
            yield LayerState(f"layer {index}", index == 0, *states)

    def _observe_threads(self) -> ThreadActivity | None:
        return None if self._exclusive_use else ThreadActivity()

    def _verify_state(self, activity: ThreadActivity | None) -> bool:
        """Return whether the forward passes since the start of `activity` ran the identity's model.

        If no other thread ran until the end of the check, the check saw what the forward passes saw.
        """
        self._check_unchanged()
        if activity and (thread_names := activity.list_active_threads()):
            self._report_threads(thread_names)
            return False
        self._may_verify_identity = True
        return self._verify_identity()

    def _verify_identity(self) -> bool:
        """Return whether the identity is known to describe no temporary change by another thread.

        An attempt hashes all weights, so a failed one is repeated only after a prefill without such threads.
        """
        if not self._is_identity_verified and self._may_verify_identity:
            self._may_verify_identity = False
            activity = self._observe_threads()
            self._check_unchanged()
            fields = (self._guards[-1].describe_model(), compute_weights_digest(self._model))
            if thread_names := _list_threads_during_digest(activity):
                self._report_threads(thread_names)
            elif fields == self._identity_fields:
                self._is_identity_verified = True
            else:
                self._status.record_disabled(WEIGHTS_CHANGED)
                raise ValueError(_CREATION_ERROR)
        return self._is_identity_verified

    def _report_threads(self, thread_names: Sequence[str]) -> None:
        if not self._status.bypass_counts[CONCURRENT_THREAD]:
            _logger.warning(
                "kvfence does not cache state that is computed while another thread runs (%s), because that "
                "thread could change the model; pass exclusive_use=True if no other thread changes the "
                "model, its code or PyTorch's settings",
                ", ".join(thread_names),
            )
        self._status.record_bypass(CONCURRENT_THREAD)

    def _check_unchanged(self) -> None:
        # Each guard must run, because it releases replaced weights only when it detects the change.
        results = [guard.has_changed() for guard in self._guards]
        if any(results):
            self._status.record_disabled(WEIGHTS_CHANGED)
            raise ValueError(
                f"the model changed under model_version {self.identity.model_version!r}: its weights, "
                "modules, code, hooks, configuration, precision, thread count or training mode differ; "
                "create a new PrefixCache"
            )

    def _create_cache(self) -> transformers.DynamicCache:
        return transformers.DynamicCache(config=self._model.config)

    def _run_model(self, tokens: Sequence[int], cache: transformers.DynamicCache) -> torch.Tensor:
        input_ids = torch.as_tensor(tokens, device=self._model.device).long().unsqueeze(0)
        with torch.no_grad():
            output = self._model(input_ids=input_ids, past_key_values=cache, use_cache=True, logits_to_keep=1)
        return output.logits[0, -1]


def _list_threads_during_digest(activity: ThreadActivity | None) -> list[str]:
    """`compute_weights_digest` starts and ends threads of its own."""
    return activity.list_active_threads(includes_short_lived=False) if activity else []


def _copy_tokens(tokens: Sequence[int]) -> list[int]:
    """The keys and the model must read the same integers, whatever the type of `tokens` and its owner do."""
    values = tokens.tolist() if isinstance(tokens, np.ndarray | torch.Tensor) else tokens
    if isinstance(values, str | bytes | bytearray):
        raise TypeError(f"tokens is a {type(values).__name__}, expected a sequence of token ids")
    if len(values) == 0:
        raise ValueError("tokens is empty")
    return list(map(operator.index, values))


def _copy_cache(cache: transformers.DynamicCache) -> transformers.DynamicCache:
    """The copy shares the tensors."""
    result = copy.copy(cache)
    result.layers = [copy.copy(layer) for layer in cache.layers]
    return result


def _list_tensors(cache: transformers.DynamicCache) -> list[torch.Tensor]:
    return [tensor for layer in cache.layers for tensor in (layer.keys, layer.values)]
