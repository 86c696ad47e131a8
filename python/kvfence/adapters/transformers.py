"""Prefill for a transformers causal language model that reuses prefixes through the cache."""

import copy
import enum
import functools
import logging
import numbers
import operator
import threading
import time
from collections.abc import Sequence
from contextlib import closing
from dataclasses import dataclass, field
from typing import Any

import numpy as np
import torch
import transformers
from numpy.typing import NDArray

import kvfence
from kvfence.adapters import hub_kernels
from kvfence.adapters.allowlist import Refusals
from kvfence.adapters.common import NON_FINITE_STATUS, STORED_STATUSES, compute_digest
from kvfence.adapters.forward_methods import (
    describe_code,
    describe_forward,
    has_global_hooks,
    is_compiled_wrapper,
    is_stateless_function,
    iterate_function_names,
)
from kvfence.adapters.module_copy import copy_modules
from kvfence.adapters.processor import describe_processor, find_team_size, get_mkl_thread_counts
from kvfence.adapters.releases import FATAL_SETTING, VERIFIED_SETTING, Releases, find_untested_release
from kvfence.adapters.state_layout import StateLayout
from kvfence.adapters.status import UNTESTED_RELEASE, WEIGHTS_CHANGED, ExportedStatus
from kvfence.adapters.vllm.content import hash_content
from kvfence.adapters.weights import WeightsGuard, compute_weights_digest

_logger = logging.getLogger(__name__)

# test_transformers.py and test_model_types.py have passed with each of these.
RELEASES = Releases(
    "transformers", ["5.19.0", "5.20.2", "5.21.1", "5.22.2", "5.23.0", "5.24.1", "5.25.1", "5.26.0", "5.27.1"]
)
SHARED_MODEL = "shared_model"
"""The reason for which a `PrefixCache` without `exclusive_use` stores nothing."""
_ATTENTION_IMPLEMENTATIONS = ("eager", "sdpa", "flash_attention_2", "flash_attention_3")
_ATTRIBUTE_TYPES = (numbers.Number, str, bytes, type(None), enum.Enum, torch.dtype, torch.Tensor)
# By path in `torch.backends`: the flags, or their getters, that select a kernel or its accumulator.
_BACKEND_FLAGS = (
    *(f"cuda.{name}_sdp_enabled" for name in ("flash", "mem_efficient", "math", "cudnn")),
    *(f"cuda.matmul.allow_{name}_reduced_precision_reduction" for name in ("fp16", "bf16")),
    *("cuda.matmul.allow_fp16_accumulation", "cuda.fp16_bf16_reduction_math_sdp_allowed"),
    *("mkldnn.enabled", "cudnn.enabled"),
)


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

    A model with custom or compiled code cannot be copied, so another thread's temporary change would reach
    its state. Such a model restores blocks, but stores them only with `exclusive_use`, by which the caller
    states that no other thread uses or changes it.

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
        verified_model_type: str | None = None,
        verified_engine_version: str | None = None,
        fail_on_untested_release: bool = False,
    ) -> None:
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
        _check_model(model, verified_model_type)
        self._lock = threading.Lock()
        self._memory = np.empty(0, np.uint8)
        cache = self._create_cache()
        self._run_model([0], cache)
        self._one_token_cache = cache
        samples = _list_tensors(cache)
        self._layout = StateLayout(samples, block_tokens)
        self._guards = [_ModelGuard(model)]
        # All later forward passes run on the copy.
        self._model = copy_modules(model)
        description = self._guards[0].describe_model()
        self._may_store = exclusive_use or self._model is not model
        if not self._may_store:
            self._status.record_disabled(SHARED_MODEL)
            _logger.warning(
                "kvfence stores no state of a model with custom or compiled code, because another thread "
                "could change it during a prefill; pass exclusive_use=True if no other thread uses the model"
            )
        if self._model is not model:
            # The copy would retain a temporary change by another thread.
            _check_model(self._model, verified_model_type)
            # A forward pass of custom code can change the copy. The first guard reads all shared weights.
            self._guards.append(_ModelGuard(self._model, is_sampled=True))
            original_versions, copy_versions = (guard.tensor_versions for guard in self._guards)
            if self._guards[1].describe_model() != description or copy_versions != original_versions:
                raise ValueError("the model changed during the creation of the PrefixCache; create a new one")
        devices = {sample.device for sample in samples}
        self.identity = kvfence.Identity(
            tenant=tenant,
            model_version=model_version,
            layout=f"transformers-{samples[0].dtype}",
            block_tokens=block_tokens,
            block_bytes=self._layout.block_bytes,
            extras={
                **description,
                "weights": compute_weights_digest(self._model),
                "processor": ", ".join(sorted({describe_processor(device) for device in devices})),
                "torch_version": torch.__version__,
                "transformers_version": transformers.__version__,
            },
        )

    def prefill(self, tokens: Sequence[int], timeout: float | None = None) -> Prefill:
        """Restore the longest cached prefix of `tokens` and compute the rest.

        The rest is computed one block at a time, because the bytes of the state depend on the chunk
        boundaries. A restored and a cold run then give identical logits on the same hardware.

        Until it returns, no other thread may write the memory of the model's tensors, patch a class or
        function that the model calls, or change a process-wide setting of PyTorch, such as `sdpa_kernel`.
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
                self._memory = np.empty(byte_count, np.uint8)
            cache, restored_blocks = self.restore(restorable_keys, timeout, memory=self._memory)
            for start in range(restored_blocks * block_tokens, len(tokens), block_tokens):
                logits = self._run_model(tokens[start : start + block_tokens], cache)
        computed_keys, computed_state = keys[restored_blocks:].with_state_time(state_time), []
        if computed_keys:
            # Another thread may have changed the model since the restore.
            self._check_unchanged()
        if not self._may_store:
            computed_keys = keys[:0]
        elif computed_keys:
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
        if not keys:
            self._check_unchanged()
            return self._create_cache(), 0
        if memory is None:
            # Unlike PyTorch, NumPy asks for huge pages.
            memory = np.empty(len(keys) * self.identity.block_bytes, np.uint8)
        buffers = self._layout.split_memory(memory, len(keys))
        segments = self._layout.select_blocks(buffers, len(keys))
        # The check and the preparation overlap the transfer.
        with closing(self._client.submit_restore(keys, segments, timeout)) as call:
            self._check_unchanged()
            cache = copy.copy(self._one_token_cache)
            cache.layers = [copy.copy(layer) for layer in cache.layers]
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
        buffers = [(tensor if tensor.is_cpu else tensor.cpu()).numpy() for tensor in tensors]
        if not self._layout.is_finite(buffers):
            self._status.record_bypass(NON_FINITE_STATUS)
            return 0
        outcome = self._client.store(keys, self._layout.select_blocks(buffers, len(keys)), timeout)
        return sum(status in STORED_STATUSES for status in outcome.statuses)

    def _check_unchanged(self) -> None:
        # Each guard must run, because it releases replaced weights only when it detects the change.
        results = [guard.has_changed() for guard in self._guards]
        if any(results):
            self._status.record_disabled(WEIGHTS_CHANGED)
            raise ValueError(
                f"the model changed under model_version {self.identity.model_version!r}: its weights, "
                "modules, hooks, configuration, precision, thread count or training mode differ; "
                "create a new PrefixCache"
            )

    def _create_cache(self) -> transformers.DynamicCache:
        return transformers.DynamicCache(config=self._model.config)

    def _run_model(self, tokens: Sequence[int], cache: transformers.DynamicCache) -> torch.Tensor:
        input_ids = torch.as_tensor(tokens, device=self._model.device).long().unsqueeze(0)
        with torch.no_grad():
            output = self._model(input_ids=input_ids, past_key_values=cache, use_cache=True, logits_to_keep=1)
        return output.logits[0, -1]


class _ModelGuard:
    """Records the weights, modules and settings of `model`, and detects a difference from them."""

    def __init__(self, model: Any, *, is_sampled: bool = False) -> None:
        self._model = model
        self._guard = WeightsGuard(model, is_sampled=is_sampled)
        self.tensor_versions = self._guard.list_tensor_versions()
        self._modules = _list_modules(model)
        self._replaced_methods = _list_replaced_methods(self._modules)
        self._forward_descriptions = list(map(describe_forward, self._modules))
        self._attributes = _list_attributes(self._modules)
        self._shadowed_names = _list_shadowed_names(self._modules)
        self._forward_methods = _list_class_methods(self._modules) + _list_registered_functions(model)
        self._code_descriptions = self._describe_functions()
        self._child_configs = copy.deepcopy(_list_child_configs(model, self._modules))
        self._config_fields = copy.deepcopy(_get_config_fields(model))
        # `save_pretrained` sets the field to the name of the parameters' dtype.
        self._config_dtypes = (model.config.dtype, str(model.dtype).removeprefix("torch."))
        self._precision = _describe_precision(model.device)

    def describe_model(self) -> dict[str, str]:
        """Return the model's identity fields, apart from the digest of the weights."""
        model = self._model
        configuration = model.config.to_dict() | {"_name_or_path": None}
        return {
            "model": compute_digest(type(model).__name__, configuration, model.dtype, self._child_configs),
            "attention": str(model.config._attn_implementation),
            "experts": str(getattr(model.config, "_experts_implementation", None)),
            "kernels": hub_kernels.describe_kernels(self._modules),
            "modules": compute_digest(
                [type(module) for module in self._modules], _list_module_aliases(model)
            ),
            "forward": compute_digest(
                self._forward_descriptions,
                self._code_descriptions,
                [list(iterate_function_names(each)) for each in self._forward_methods],
            ),
            "attributes": compute_digest(
                [(name, _describe_attribute(value)) for _, name, value in self._attributes]
            ),
            "precision": self._precision,
        }

    def has_changed(self) -> bool:
        return (
            self._guard.has_changed()
            or any(_copy_attribute(fields.get(name)) != value for fields, name, value in self._attributes)
            or _list_shadowed_names(self._modules) != self._shadowed_names
            or _list_class_methods(self._modules) + _list_registered_functions(self._model)
            != self._forward_methods
            or _list_child_configs(self._model, self._modules) != self._child_configs
            or _list_replaced_methods(self._modules) != self._replaced_methods
            or self._describe_functions() != self._code_descriptions
            or has_global_hooks()
            or _get_config_fields(self._model) != self._config_fields
            or self._model.config.dtype not in self._config_dtypes
            or _describe_precision(self._model.device) != self._precision
            or any(module.training for module in self._modules)
            or list(map(describe_forward, self._modules)) != self._forward_descriptions
        )

    def _describe_functions(self) -> list[object]:
        values = [*self._forward_methods, *self._replaced_methods, *(each[2] for each in self._attributes)]
        return [describe_code(value) for value in values if callable(value)]


def _copy_tokens(tokens: Sequence[int]) -> list[int]:
    """The keys and the model must read the same integers, whatever the type of `tokens` and its owner do."""
    values = tokens.tolist() if isinstance(tokens, np.ndarray | torch.Tensor) else tokens
    if isinstance(values, str | bytes | bytearray):
        raise TypeError(f"tokens is a {type(values).__name__}, expected a sequence of token ids")
    if len(values) == 0:
        raise ValueError("tokens is empty")
    return list(map(operator.index, values))


def _list_modules(model: Any) -> list[Any]:
    modules = list(model.modules())
    # `eval()` does not reach these, and the mode has no effect on a function.
    return modules + [each.eval() for each in hub_kernels.list_kernel_functions(modules)]


def _list_module_aliases(model: Any) -> list[tuple[str, str]]:
    """Pair each further name of a shared module with its first: `modules()` has only one of them."""
    first_names = {id(module): name for name, module in model.named_modules()}
    pairs = [(name, first_names[id(module)]) for name, module in model.named_modules(remove_duplicate=False)]
    return [(name, first_name) for name, first_name in pairs if name != first_name]


def _list_registered_functions(model: Any) -> list[Any]:
    """Return the functions that the configuration selects by name. A program can register others."""
    # An untested release may lack these modules.
    from transformers.integrations.moe import ALL_EXPERTS_FUNCTIONS
    from transformers.masking_utils import ALL_MASK_ATTENTION_FUNCTIONS
    from transformers.modeling_utils import ALL_ATTENTION_FUNCTIONS

    functions = [
        ALL_ATTENTION_FUNCTIONS.get(model.config._attn_implementation),
        ALL_MASK_ATTENTION_FUNCTIONS.get(model.config._attn_implementation),
        ALL_EXPERTS_FUNCTIONS.get(getattr(model.config, "_experts_implementation", None)),
    ]
    return [each for each in functions if each is not None]


def _has_script_state(module: torch.nn.Module) -> bool:
    return isinstance(module, torch.jit.ScriptModule) or any(
        isinstance(each, torch.ScriptObject) for each in vars(module).values()
    )


def _list_class_methods(modules: Sequence[torch.nn.Module]) -> list[Any]:
    classes: dict[Any, None] = dict.fromkeys(map(type, modules))
    return [method for each in classes for method in (each.forward, each.__call__)]


def _get_config_fields(model: Any) -> dict[str, Any]:
    """Omit the values that `save_pretrained` overwrites. The first two only select a class at load time."""
    return {**vars(model.config), "architectures": None, "auto_map": None, "dtype": None}


def _list_child_configs(model: Any, modules: Sequence[torch.nn.Module]) -> list[tuple[int, dict[str, Any]]]:
    """Return the index and the fields of each module's configuration that is not the model's."""
    return [
        (index, vars(config) | {"_name_or_path": None})
        for index, module in enumerate(modules)
        if isinstance(config := vars(module).get("config"), transformers.PreTrainedConfig)
        and config is not model.config
    ]


def _list_replaced_methods(modules: Sequence[torch.nn.Module]) -> list[object]:
    return [hub_kernels.has_kernel(module) and module.forward for module in modules]


def _list_tensors(cache: transformers.DynamicCache) -> list[torch.Tensor]:
    return [tensor for layer in cache.layers for tensor in (layer.keys, layer.values)]


def _list_attributes(modules: Sequence[torch.nn.Module]) -> list[tuple[dict[str, Any], str, object]]:
    """Modules copy values such as `scaling` and `act_fn` from the configuration, and use only the copies."""
    return [
        (vars(module), name, _copy_attribute(value))
        for module, name, value in _list_public_fields(modules)
        if _is_plain_value(value) or callable(value)
    ]


def _list_shadowed_names(modules: Sequence[torch.nn.Module]) -> list[tuple[int, str]]:
    """An entry in `vars(module)` takes precedence over the parameter, buffer or child of the same name."""
    return [
        (index, name)
        for index, module in enumerate(modules)
        for name in (*module._parameters, *module._buffers, *module._modules)
        if name in vars(module)
    ]


def _list_unknown_attributes(modules: Sequence[torch.nn.Module]) -> list[str]:
    """Return the attributes that neither `_list_attributes` nor the configuration covers."""
    names = {
        f"{type(module).__name__}.{name}"
        for module, name, value in _list_public_fields(modules)
        if not (_is_plain_value(value) or is_stateless_function(value, module))
        if not isinstance(value, transformers.PreTrainedConfig | torch.device)
    }
    return sorted(names)


def _list_public_fields(modules: Sequence[torch.nn.Module]) -> list[tuple[torch.nn.Module, str, object]]:
    return [
        (module, name, value)
        for module in modules
        if not is_compiled_wrapper(module)
        for name, value in sorted(vars(module).items())
        if not name.startswith("_") and name not in ("name_or_path", "forward")
        # Libraries give the whole model methods and tables that no forward pass uses, such as `to`.
        if not isinstance(module, transformers.PreTrainedModel)
        or (not isinstance(value, dict | set) and _is_plain_value(value))
    ]


def _copy_attribute(value: object) -> object:
    if isinstance(value, list | tuple):
        return [_copy_attribute(each) for each in value]
    if isinstance(value, dict):
        return _copy_attribute(list(value.items()))
    if isinstance(value, set | frozenset):
        return _copy_attribute(sorted(value, key=repr))
    if isinstance(value, np.ndarray | np.generic):
        return value.dtype.str, value.shape, value.tobytes().hex()
    return hash_content(value) if isinstance(value, torch.Tensor) else value


def _is_plain_value(value: object) -> bool:
    if isinstance(value, list | tuple | set | frozenset | dict):
        return all(map(_is_plain_value, value.items() if isinstance(value, dict) else value))
    if isinstance(value, np.ndarray | np.generic):
        return not value.dtype.hasobject
    return isinstance(value, _ATTRIBUTE_TYPES)


def _describe_attribute(value: Any) -> object:
    if isinstance(value, functools.partial):
        return _describe_attribute(value.func), value.args, value.keywords
    return (value.__module__, value.__qualname__) if hasattr(value, "__qualname__") else value


def _describe_precision(device: torch.device) -> str:
    """Return the settings outside the model that select the kernels and number formats of a forward pass."""
    autocast_dtype = torch.is_autocast_enabled(device.type) and torch.get_autocast_dtype(device.type)
    matmul = torch.backends.mkldnn.matmul if device.type == "cpu" else torch.backends.cuda.matmul
    flags = [
        *operator.attrgetter(*_BACKEND_FLAGS)(torch.backends),
        torch.are_deterministic_algorithms_enabled,
    ]
    flag_bits = "".join(str(int(flag() if callable(flag) else flag)) for flag in flags)
    order = torch._C._get_sdp_priority_order()
    # A CPU kernel partitions its sums by the thread count, which changes the rounding.
    # OpenMP can run fewer threads than PyTorch requests.
    thread_counts = None
    if device.type == "cpu":
        thread_counts = (torch.get_num_threads(), find_team_size(), get_mkl_thread_counts())
    return (
        f"autocast {autocast_dtype}, float32 {matmul.fp32_precision}, flags {flag_bits}, sdpa {order}, "
        f"threads {thread_counts}"
    )


def _check_model(model: Any, verified_model_type: str | None) -> None:
    refusals = Refusals("transformers")
    config = model.config.get_text_config().to_dict()
    refusals.require_model(config, verified_model_type=verified_model_type)
    layer_types = {type(layer).__name__ for layer in transformers.DynamicCache(config=model.config).layers}
    refusals.refuse_if(
        layer_types != {"DynamicLayer"},
        f"the cache layers are {sorted(layer_types)}, expected only DynamicLayer",
        "use a model with full attention in every layer",
    )
    refusals.refuse_if(model.config.is_encoder_decoder, "the model is an encoder-decoder", "use a decoder")
    refusals.require_one_of(
        "attn_implementation", model.config._attn_implementation, _ATTENTION_IMPLEMENTATIONS, "use sdpa"
    )
    refusals.refuse_if(
        getattr(model.config, "quantization_config", None),
        "the model is quantized, so its parameters may not hold all weights",
        "load it without quantization",
    )
    refusals.refuse_if(
        model.device.type == "cpu" and find_team_size() is None,
        "OpenMP adjusts the thread count to the machine's load, which changes the rounding",
        "unset OMP_DYNAMIC",
    )
    modules = _list_modules(model)
    refusals.refuse_if(
        any(map(_has_script_state, modules)),
        "a module is quantized by torch.ao or compiled by torch.jit, so its weights or code cannot be hashed",
        "use the original module",
    )
    refusals.refuse_if(
        any(type(each).__module__.startswith("torch.ao.") for each in modules),
        "a module of torch.ao may quantize activations, which makes the NaN of an overflow finite",
        "use the original module",
    )
    modules = [each for each in modules if not _has_script_state(each)]
    # The identity has the versions of these packages. Custom model code is the operator's to verify.
    classes: set[Any] = set(map(type, modules))
    functions = _list_class_methods(modules) + _list_registered_functions(model)
    functions += [value for _, _, value in _list_attributes(modules) if callable(value)]
    names = [name for function in functions for name in iterate_function_names(function)]
    packages = {name.partition(".")[0] for name in (*names, *(each.__module__ for each in classes))}
    packages -= {"torch", "transformers", hub_kernels.PACKAGE_NAME}
    if verified_model_type == config.get("model_type"):
        packages -= {type(model).__module__.partition(".")[0]} - {"peft"}
    else:
        unknown_attributes = _list_unknown_attributes(modules)
        refusals.refuse_if(
            unknown_attributes,
            f"the identity cannot cover the types of the attributes {unknown_attributes}",
            "replace them with numbers, strings, tensors or containers of those",
        )
    refusals.refuse_if(
        packages or getattr(model, "peft_config", None),
        f"the model has PEFT adapters or modules of {sorted(packages)}, or is patched by such a package",
        "merge adapters with merge_and_unload(); for custom model code set verified_model_type",
    )
    refusals.refuse_if(any(each.training for each in modules), "the model is in training mode", "call eval()")
    refusals.refuse_if(
        has_global_hooks() or not all(map(describe_forward, modules)),
        "a module has a forward hook or a replaced forward method",
        "remove it",
    )
    refusals.raise_if_any()
