"""An SGLang plugin that holds the files that the load opens: SGLang imports a back end only after it.

SGLang runs it wherever kvfence is installed, so it does not import `kvfence.adapters.sglang`, which changes
SGLang's internals.
"""

import functools
import logging
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from typing import Any

from kvfence.adapters.held_files import UnverifiedWeightsError
from kvfence.adapters.weight_files import ModelFiles, WeightSource

_logger = logging.getLogger(__name__)

_SCHEDULER_MODULE = "sglang.srt.managers.scheduler"
_NO_RECORD = (
    "the SGLang plugin 'kvfence' did not run before the load: it needs kvfence installed with pip, and "
    "neither SGLANG_PLUGINS nor --use-ray"
)


@dataclass
class _Launch:
    """The files while the scheduler starts, and afterwards the result of `get_supplement_digest`."""

    files: ModelFiles | None = None
    supplement_digest: str | UnverifiedWeightsError | None = None


_launch = _Launch()


def register_hooks() -> None:
    """The entry point in the group `sglang.srt.plugins`."""
    from sglang.srt.plugins.hook_registry import HookRegistry, HookType

    # Each scheduler process has imported the module. In the launcher, a hook would change the import order.
    if _SCHEDULER_MODULE in sys.modules:
        target = f"{_SCHEDULER_MODULE}.Scheduler.__init__"
        HookRegistry.register(target, _record_load, HookType.AROUND)


def _record_load(initialize_scheduler: Callable[..., None], /, *arguments: Any, **keywords: Any) -> None:
    with record_launch():
        initialize_scheduler(*arguments, **keywords)


@contextmanager
def record_launch() -> Iterator[None]:
    """Hold the model's files while the scheduler starts, and no longer: their volume would stay busy."""
    _launch.files = _launch.supplement_digest = None
    with ExitStack() as stack:
        try:
            if _has_lora():
                _copy_lora_weights()
            files = ModelFiles(list_weight_sources())
            stack.callback(files.close)
            stack.enter_context(files.record_load())
            _launch.files = files
        except Exception:
            # The server may not use the back end. If it does, the weights are unverified.
            _logger.warning("kvfence cannot record the model's files", exc_info=True)
        yield
        if _launch.files:
            try:
                indices = range(len(files.sources) - len(list_supplement_sources()), len(files.sources))
                _launch.supplement_digest = files.compute_digest(indices=indices) if indices else ""
            except UnverifiedWeightsError as error:
                _launch.supplement_digest = error


def _has_lora() -> bool:
    from sglang.srt import runtime_context

    return bool(runtime_context.get_lora().enable_lora or runtime_context.get_lora().lora_paths)


@functools.cache
def _copy_lora_weights() -> None:
    """SGLang keeps safetensors' views of an adapter's file, which would follow a write after the digest."""
    from sglang.srt.lora.lora import LoRAAdapter

    process_weight = LoRAAdapter._process_weight

    @functools.wraps(process_weight)
    def process_copy(adapter: Any, name: str, weight: Any, *arguments: Any, **keywords: Any) -> Any:
        return process_weight(adapter, name, weight.to("cpu", copy=True), *arguments, **keywords)

    LoRAAdapter._process_weight = process_copy


def list_weight_sources() -> list[WeightSource]:
    """Return the model, a drafter that has its own files, and then `list_supplement_sources`."""
    from sglang.srt import runtime_context

    arguments = runtime_context.get_model()
    sources = [WeightSource(arguments.model_path, arguments.revision, arguments.download_dir)]
    speculation = runtime_context.get_spec()
    if (path := speculation.speculative_draft_model_path) and path != arguments.model_path:
        revision = speculation.speculative_draft_model_revision
        sources.append(WeightSource(path, revision, arguments.download_dir))
    return sources + list_supplement_sources()


def list_supplement_sources() -> list[WeightSource]:
    """Return the KV scales and the LoRA adapters that the server loads at launch."""
    from sglang.srt import runtime_context

    scales_path = runtime_context.get_model().quantization_param_path
    # SGLang reads the scales only for an FP8 cache.
    sources = [WeightSource(scales_path, is_optional=True)] if scales_path else []
    return sources + [WeightSource(each.lora_path) for each in runtime_context.get_lora().lora_paths or ()]


def get_launch_files() -> ModelFiles:
    """Return the files that the starting scheduler has opened."""
    if _launch.files is None:
        _launch.files = ModelFiles([])
        _launch.files.close(_NO_RECORD)
    return _launch.files


def get_supplement_digest() -> str:
    """Return the digest of the KV scales and the LoRA adapters that the running server loaded at launch."""
    if not list_supplement_sources():
        return ""
    if not isinstance(digest := _launch.supplement_digest, str):
        raise UnverifiedWeightsError(str(digest or _NO_RECORD))
    return digest
