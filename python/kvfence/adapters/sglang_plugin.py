"""An SGLang plugin that records the model's files before the load: SGLang imports a back end only after it.

SGLang runs it wherever kvfence is installed, so it does not import `kvfence.adapters.sglang`, which changes
SGLang's internals.
"""

import logging
import sys
from collections.abc import Callable
from typing import Any, NamedTuple

from kvfence.adapters.opened_files import OpenedFile, record_opened_files
from kvfence.adapters.weight_files import FileStates, read_file_states

_logger = logging.getLogger(__name__)

_SCHEDULER_MODULE = "sglang.srt.managers.scheduler"


class WeightSource(NamedTuple):
    """The arguments of `read_file_states`."""

    model: str
    revision: str | None = None
    hub_directory: str | None = None


_initial_states: dict[WeightSource, FileStates] = {}
_opened_files: list[set[OpenedFile]] = []


def register_hooks() -> None:
    """The entry point in the group `sglang.srt.plugins`."""
    from sglang.srt.plugins.hook_registry import HookRegistry, HookType

    # Each scheduler process has imported the module. In the launcher, a hook would change the import order.
    if _SCHEDULER_MODULE in sys.modules:
        target = f"{_SCHEDULER_MODULE}.Scheduler.__init__"
        HookRegistry.register(target, _record_load, HookType.AROUND)


def _record_load(initialize_scheduler: Callable[..., None], /, *arguments: Any, **keywords: Any) -> None:
    record_initial_states()
    with record_opened_files() as opened_files:
        _opened_files.append(opened_files)
        initialize_scheduler(*arguments, **keywords)


def record_initial_states() -> None:
    """Record the file states of each weight source."""
    _initial_states.clear()
    _opened_files.clear()
    try:
        states = {source: read_file_states(*source) for source in list_weight_sources()}
        _initial_states.update(states)
    except Exception:
        # The server may not use the back end. If it does, `get_initial_states` raises.
        _logger.warning("kvfence could not record the model's file states", exc_info=True)


def list_weight_sources() -> list[WeightSource]:
    """Return the model, and then the KV scales and the LoRA adapters that the server loads at launch."""
    from sglang.srt import runtime_context

    arguments = runtime_context.get_model()
    paths = [arguments.quantization_param_path]
    paths += [adapter.lora_path for adapter in runtime_context.get_lora().lora_paths or ()]
    model = WeightSource(arguments.model_path, arguments.revision, arguments.download_dir)
    return [model, *(WeightSource(path) for path in paths if path)]


def get_initial_states(source: WeightSource) -> FileStates:
    """Return the file states of `source` from before the load. Raise `ValueError` if there are none."""
    if source not in _initial_states:
        raise ValueError(
            f"the SGLang plugin 'kvfence' did not run before the load of {source.model!r}, so kvfence cannot "
            "tell which weights were loaded: install kvfence with pip, unset SGLANG_PLUGINS and omit "
            "--use-ray, or attach the back end to the running server"
        )
    return _initial_states[source]


def get_opened_files() -> list[set[OpenedFile]]:
    """Return this process's `opened_files` for `compute_files_digest`."""
    return _opened_files
