"""Checks that a transformers model is supported, describes it, and detects a change of it."""

import copy
import enum
import functools
import numbers
from collections.abc import Sequence
from typing import Any

import numpy as np
import torch
import transformers

from kvfence.adapters import hub_kernels
from kvfence.adapters.allowlist import Refusals
from kvfence.adapters.common import compute_digest
from kvfence.adapters.forward_methods import (
    describe_code,
    describe_forward,
    has_global_hooks,
    is_compiled_wrapper,
    is_stateless_function,
    iterate_function_names,
)
from kvfence.adapters.interceptors import list_interceptors
from kvfence.adapters.processor import describe_precision, find_team_size
from kvfence.adapters.reachable_code import ReachableCode
from kvfence.adapters.vllm.content import hash_content
from kvfence.adapters.weights import WeightsGuard

_ATTENTION_IMPLEMENTATIONS = ("eager", "sdpa", "flash_attention_2", "flash_attention_3")
_ATTRIBUTE_TYPES = (numbers.Number, str, bytes, type(None), enum.Enum, torch.dtype, torch.Tensor)


class ModelGuard:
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
        self._reachable_code = ReachableCode(
            [*map(type, self._modules), transformers.DynamicCache, transformers.DynamicLayer],
            self._list_functions(),
            type(model).__module__.partition(".")[0],
        )
        self._child_configs = copy.deepcopy(_list_child_configs(model, self._modules))
        self._config_fields = copy.deepcopy(_get_config_fields(model))
        # `save_pretrained` sets the field to the name of the parameters' dtype.
        self._config_dtypes = (model.config.dtype, str(model.dtype).removeprefix("torch."))
        self._precision = describe_precision(model.device)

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
                self._reachable_code.describe(),
                [list(iterate_function_names(each)) for each in self._forward_methods],
            ),
            "attributes": compute_digest(
                [(name, _describe_attribute(value)) for _, name, value in self._attributes]
            ),
            "precision": self._precision,
        }

    def refuse_patches(self, verified_model_type: str | None) -> None:
        """No identity can cover all inputs of unknown code, such as a file that it reads."""
        if verified_model_type != self._model.config.get_text_config().model_type:
            refusals, patches = Refusals("transformers"), self._reachable_code.list_patches()
            refusals.refuse_if(
                patches,
                f"the model calls {patches}, which the program or another package has patched",
                "remove the patch, or set verified_model_type if its result depends on no file or service",
            )
            refusals.raise_if_any()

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
            or self._reachable_code.has_changed()
            or has_global_hooks()
            or bool(list_interceptors())
            or _get_config_fields(self._model) != self._config_fields
            or self._model.config.dtype not in self._config_dtypes
            or describe_precision(self._model.device) != self._precision
            or any(module.training for module in self._modules)
            or list(map(describe_forward, self._modules)) != self._forward_descriptions
        )

    def _describe_functions(self) -> list[object]:
        return list(map(describe_code, self._list_functions()))

    def _list_functions(self) -> list[Any]:
        values = [*self._forward_methods, *self._replaced_methods, *(each[2] for each in self._attributes)]
        return list(filter(callable, values))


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


def check_model(model: Any, verified_model_type: str | None) -> None:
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
    interceptors = list_interceptors()
    refusals.refuse_if(
        interceptors,
        f"a mode or a torch.library kernel replaces PyTorch's operators ({', '.join(interceptors)})",
        "remove it",
    )
    refusals.raise_if_any()
