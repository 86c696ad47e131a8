"""A `dynamic` storage back end for SGLang's HiCache.

SGLang's page key covers the tokens, the salt and the LoRA id. The identity adds the operator's version
of the weights, and everything else from the running server: model configuration, dtypes, layout, ranks.
"""

import logging
from collections.abc import Sequence
from typing import Any, NoReturn

import sglang
import torch
from sglang.srt import runtime_context
from sglang.srt.managers.scheduler_components.weight_updater import SchedulerWeightUpdaterManager
from sglang.srt.mem_cache.hicache_storage import HiCacheStorage, HiCacheStorageConfig

import kvfence
from kvfence.adapters.common import STORED_STATUSES, CallCounter, compute_digest, raise_refusals, view_bytes
from kvfence.adapters.settings import Settings

_logger = logging.getLogger(__name__)

SUPPORTED_RELEASE = "1.0"
_SUPPORTED_POOLS = ("MHATokenToKVPoolHost", "MLATokenToKVPoolHost")
_SUPPORTED_LAYOUTS = ("layer_first", "page_first", "page_first_direct")
# SGLang reads these from the same mapping as this back end's settings.
_SGLANG_SETTING_NAMES = ("backend_name", "module_path", "class_name", "interface_v1")


class KvfenceStorage(HiCacheStorage):  # type: ignore[misc]
    """The class that `class_name` names. One kvfence block holds one page of one rank."""

    def __init__(self, config: HiCacheStorageConfig, _factory_arguments: Any = None) -> None:
        settings = Settings("SGLang", config.extra_config)
        settings.refuse_unknown_names("model_version", *_SGLANG_SETTING_NAMES)
        self._tenant = settings.get_tenant()
        self._model_version = settings.require_text(
            "model_version", "it must change whenever the weights, or those of --lora-paths, do"
        )
        _check_server(config)
        self._config = config
        self._weight_update_count = _count_weight_updates()
        self._has_logged_weight_update = False
        self._client = settings.create_client()

    def register_mem_pool_host(self, pool: Any) -> None:
        """Derive the identity from `pool` and register its memory."""
        pool_name = type(pool).__name__
        raise_refusals(
            "SGLang",
            {
                f"the host pool is {pool_name}, expected one of {_SUPPORTED_POOLS}": (
                    pool_name not in _SUPPORTED_POOLS
                ),
                f"the host layout is {pool.layout!r}, expected one of {_SUPPORTED_LAYOUTS}": (
                    pool.layout not in _SUPPORTED_LAYOUTS
                ),
            },
        )
        super().register_mem_pool_host(pool)
        self._regions = kvfence.Regions([view_bytes(pool.kv_buffer)])
        _, lengths = pool.get_page_buffer_meta(torch.arange(pool.page_size))
        self._identity = kvfence.Identity(
            tenant=self._tenant,
            model_version=self._model_version,
            layout=f"sglang-{pool_name}-{pool.layout}-{pool.dtype}",
            block_tokens=pool.page_size,
            block_bytes=sum(lengths),
            extras=_describe_server(self._config) | {"layers": f"{pool.start_layer}:{pool.end_layer}"},
        )

    def register_mem_host_pool_v2(self, pool: Any, pool_name: str) -> None:
        """Refuse models that keep state in a second pool."""
        if pool is not self.mem_pool_host:
            raise_refusals("SGLang", {f"the model has the further host pool {str(pool_name)!r}": True})

    def batch_exists(self, keys: Sequence[str], extra_info: Any = None) -> int:
        """Return the number of leading pages that the cluster has."""
        return self._client.lookup(self._derive_keys(keys)) if self._has_initial_weights() else 0

    def exists(self, key: str) -> bool:
        """Return whether the cluster has the page `key`."""
        return self.batch_exists([key]) == 1

    def batch_get_v1(self, keys: Sequence[str], host_indices: Any, extra_info: Any = None) -> list[bool]:
        """Load pages into the host pool. SGLang uses only those before the first `False`."""
        outcome = self._client.restore(self._derive_keys(keys), self._select_pages(host_indices))
        hit_count = outcome.prefix_blocks if self._has_initial_weights() else 0
        return [index < hit_count for index in range(len(keys))]

    def batch_set_v1(self, keys: Sequence[str], host_indices: Any, extra_info: Any = None) -> list[bool]:
        """Store pages from the host pool. SGLang calls this from its backup thread."""
        if not self._has_initial_weights():
            return [False] * len(keys)
        outcome = self._client.store(self._derive_keys(keys), self._select_pages(host_indices))
        return [status in STORED_STATUSES for status in outcome.statuses]

    def close(self) -> None:
        """Cancel all transfers and close the connections."""
        self._client.close()

    def _refuse_copying_call(self, *arguments: Any, **keywords: Any) -> NoReturn:
        raise NotImplementedError("the kvfence back end implements only the calls of interface_v1")

    # Abstract in the base class, but never called with `interface_v1`.
    get = set = batch_get = batch_set = _refuse_copying_call

    def _derive_keys(self, keys: Sequence[str]) -> kvfence.KeyChain:
        hashes = [bytes.fromhex(key) for key in keys]
        return self._identity.derive_keys_from_hashes(hashes, from_first_block=False)

    def _select_pages(self, host_indices: Any) -> kvfence.Segments:
        return self._regions.select_addresses(*self.mem_pool_host.get_page_buffer_meta(host_indices))

    def _has_initial_weights(self) -> bool:
        if _count_weight_updates() == self._weight_update_count:
            return True
        if not self._has_logged_weight_update:
            self._has_logged_weight_update = True
            _logger.error(
                "the weights changed under model_version %r; kvfence is disabled until the back end is "
                "attached again with a new model_version",
                self._model_version,
            )
        return False


# SGLang tells a back end nothing about an update that names no version. Its updater calls the first
# method before it loads weights, and the second after every successful update.
_updater_calls = CallCounter()
_updater_calls.wrap_method(SchedulerWeightUpdaterManager, "_observe_weight_load")
_updater_calls.wrap_method(SchedulerWeightUpdaterManager, "record_weight_version_after_update")


def _count_weight_updates() -> int:
    overrides = runtime_context.get_context().overrides_log()
    return _updater_calls.call_count + sum(
        "model_path" in fields or "weight_version" in fields for _, fields in overrides
    )


def _check_server(config: HiCacheStorageConfig) -> None:
    raise_refusals(
        "SGLang",
        {
            f"SGLang is {sglang.__version__}, expected {SUPPORTED_RELEASE}.x": (
                not sglang.__version__.startswith(f"{SUPPORTED_RELEASE}.")
            ),
            "the setting interface_v1 is not 1": not config.extra_config.get("interface_v1"),
            "the model is multimodal: media do not enter the page key as a 256-bit digest": (
                runtime_context.process_model_config().is_multimodal
            ),
            "speculative_algorithm is set: a page could depend on later tokens": (
                runtime_context.get_spec().speculative_algorithm is not None
            ),
            "context parallelism is enabled": config.attn_cp_size > 1 or config.dcp_size > 1,
            "tp_lcm_size splits the heads of a page": config.should_split_heads,
            "load_format is 'dummy': the weights are random": (
                runtime_context.get_model().load_format == "dummy"
            ),
        },
    )


def _describe_server(config: HiCacheStorageConfig) -> dict[str, str]:
    model = runtime_context.process_model_config()
    arguments = runtime_context.get_model()
    # One rank writes a replicated page and all ranks read it.
    tp_rank = "replicated" if config.is_rank_replicated else config.tp_rank
    return {
        "sglang_version": sglang.__version__,
        # Ends with the page format and the KV dtype.
        "model_name": config.model_name,
        "model": compute_digest(
            arguments.model_path,
            arguments.revision,
            arguments.quantization_param_path,
            model.hf_config.to_dict(),
            model.dtype,
            model.quantization,
            model.context_len,
        ),
        "attention_backends": repr(runtime_context.attention_backends()),
        "tensor_parallel_rank": f"{tp_rank}/{config.tp_size}",
        "pipeline_parallel_rank": f"{config.pp_rank}/{config.pp_size}",
    }
