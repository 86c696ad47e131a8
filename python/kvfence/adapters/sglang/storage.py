"""The storage interface of SGLang's HiCache.

SGLang's page key covers the tokens, the salt and the LoRA id. The identity adds a digest of the weights, and
everything else from the running server: model configuration, kernels, dtypes, layout, ranks.
"""

import functools
import logging
from collections.abc import Sequence
from typing import Any, NoReturn

from sglang.srt.mem_cache.hicache_storage import (
    HiCacheStorage,
    HiCacheStorageConfig,
    PoolHitPolicy,
    PoolTransfer,
    PoolTransferResult,
)

import kvfence
from kvfence.adapters.allowlist import SERVE_SETTING, RefusalError, handle_refusal
from kvfence.adapters.common import (
    NON_FINITE_STATUS,
    STORED_STATUSES,
    compute_digest,
    describe_extras,
    find_caller_variable,
    get_flag,
)
from kvfence.adapters.held_files import UnverifiedWeightsError
from kvfence.adapters.processor import describe_precision
from kvfence.adapters.quantization import HIDDEN_OVERFLOW
from kvfence.adapters.settings import Settings
from kvfence.adapters.sglang.chains import Chain, ChainIndex, create_chain
from kvfence.adapters.sglang.clear_request import CLEAR_ERROR, install_clear_reply
from kvfence.adapters.sglang.disabled_storage import DisabledStorage
from kvfence.adapters.sglang.overflow import may_hide_overflow
from kvfence.adapters.sglang.pools import HostPool, is_always_sharded
from kvfence.adapters.sglang.prefix_times import PrefixTimes, install_insertion_hooks
from kvfence.adapters.sglang.ranks import gather_from_ranks
from kvfence.adapters.sglang.requests import attached_backends, install_request_guard
from kvfence.adapters.sglang.server import check_server, describe_server, get_argument, list_settings
from kvfence.adapters.sglang.weights import (
    compute_server_weights_digest,
    count_weight_updates,
    has_other_replica_updated,
    share_weight_updates,
)
from kvfence.adapters.state_time import OUTDATED_STATUS, list_statuses
from kvfence.adapters.status import REFUSED_CONFIGURATION, UNVERIFIED_WEIGHTS, WEIGHTS_CHANGED, ExportedStatus
from kvfence.prometheus import ClientCollector

_logger = logging.getLogger(__name__)

# SGLang reads these from the same mapping as this back end's settings.
_SGLANG_SETTING_NAMES = ("backend_name", "module_path", "class_name", "interface_v1", "file_storage_path")
_HIT_STATUSES = frozenset({"hit"})
_KV_POOL_NAME = "kv"
_UNSUPPORTED_POOL = "unsupported_pool"

install_request_guard()
install_insertion_hooks()
install_clear_reply()


class KvfenceStorage(HiCacheStorage):  # type: ignore[misc]
    """The class that `class_name` names. Each host pool of each rank has its own identity."""

    # With it, SGLang backs up a drafter's heads from every rank, even beside replicated MLA pages.
    rank_keyed_mha_drafts = True

    def __new__(cls, config: HiCacheStorageConfig, _factory_arguments: Any = None) -> Any:
        """Return a `DisabledStorage` for a refused server that has the setting `serve_if_refused`."""
        settings = Settings("SGLang", config.extra_config)
        names = ("model_version", "verified_model_type", SERVE_SETTING, *_SGLANG_SETTING_NAMES)
        settings.refuse_unknown_names(*names)
        get_flag(settings.values, SERVE_SETTING)
        try:
            check_server(config, settings.values.get("verified_model_type"))
        except RefusalError as error:
            return DisabledStorage(REFUSED_CONFIGURATION, handle_refusal(error, settings.values))
        return super().__new__(cls)

    def __init__(self, config: HiCacheStorageConfig, _factory_arguments: Any = None) -> None:
        settings = Settings("SGLang", config.extra_config)
        self._tenant = settings.get_tenant()
        self._model_version = settings.require_text("model_version", "it names the model in a purge")
        self._config = config
        self._status = ExportedStatus("sglang")
        self._fields = describe_server(config) | {"weights": self._hash_weights()}
        # CPU ranks can differ in their thread counts, and all read the pages that one of them replicates.
        precisions = gather_from_ranks(describe_precision(get_argument("device") or "cpu"))
        self._fields["precision"] = compute_digest(precisions)
        share_weight_updates()
        self._weight_update_count = count_weight_updates()
        if may_hide_overflow():
            self._status.record_disabled(HIDDEN_OVERFLOW)
            _logger.error("kvfence is disabled: a quantizer could hide an overflow, as a rank has logged")
        self._pools: dict[str, HostPool] = {}
        self._chains = ChainIndex()
        self._client = settings.create_client()
        describe_extras(self._client, self._fields, list_settings())
        self.prefix_times = PrefixTimes()
        # With --enable-metrics, it writes to the directory from which the HTTP server reads all processes.
        self._collector = ClientCollector(self._client, {"client": f"rank-{config.pp_rank}-{config.tp_rank}"})
        attached_backends.add(self)

    def may_use_cache(self) -> bool:
        """Return whether requests need the guard. All ranks of a batch give the same answer in a step."""
        # Pipeline stages can have different pools.
        reasons = {
            UNVERIFIED_WEIGHTS,
            HIDDEN_OVERFLOW,
            *([_UNSUPPORTED_POOL] if self._config.pp_size == 1 else []),
        }
        return not self._has_changed_weights() and reasons.isdisjoint(self._status.disabled_reasons)

    def register_mem_pool_host(self, pool: Any) -> None:
        """Register the pool of the full-attention layers, which SGLang passes first."""
        super().register_mem_pool_host(pool)
        self._device_dtype = find_caller_variable("self", "HiCacheController").mem_pool_device.dtype
        self.register_mem_host_pool_v2(pool, _KV_POOL_NAME)

    def register_mem_host_pool_v2(self, host_pool: Any, host_pool_name: str) -> None:
        """Derive the identity of `host_pool` and register its memory."""
        name, config = str(host_pool_name), self._config
        # One rank writes a replicated page and all ranks read it.
        is_replicated = config.is_rank_replicated and not is_always_sharded(name, host_pool)
        rank = "replicated" if is_replicated else config.tp_rank
        create_identity = functools.partial(
            kvfence.Identity, self._tenant, self._model_version, block_tokens=self.mem_pool_host.page_size
        )
        fields = self._fields | {"tensor_parallel_rank": f"{rank}/{config.tp_size}"}
        try:
            self._pools[name] = HostPool(name, host_pool, create_identity, fields, self._device_dtype)
        except ValueError as error:
            # A running server reports the refusal of a second pool, but keeps the back end attached.
            self._status.record_disabled(_UNSUPPORTED_POOL)
            if not get_flag(config.extra_config, SERVE_SETTING):
                raise
            _logger.error("kvfence is disabled, and the engine serves without it: %s", error)

    def exists(self, key: str) -> bool:
        """Return whether the cluster has `key` as the first page of a prompt."""
        return self.batch_exists([key]) == 1

    def batch_exists(self, keys: Sequence[str], extra_info: Any = None) -> int:
        """Return the number of leading pages that the cluster has."""
        return int(self.batch_exists_v2(keys, None, extra_info).kv_hit_pages)

    def batch_exists_v2(
        self,
        keys: Sequence[str],
        pool_transfers: Sequence[PoolTransfer] | None = None,
        extra_info: Any = None,
    ) -> PoolTransferResult:
        """Return the prefix lengths at which every pool has the pages that its hit policy requires."""
        if not self._is_enabled():
            return PoolTransferResult(0, {}, [])
        chain = create_chain(keys, extra_info)
        self._chains.add_chain(chain)
        transfers = [PoolTransfer(_KV_POOL_NAME), *(pool_transfers or ())]
        handles = [
            self._client.submit_lookup(
                self._pools[transfer.name].derive_keys(chain),
                allow_holes=transfer.hit_policy == PoolHitPolicy.TRAILING_PAGES,
            )
            for transfer in transfers
        ]
        # Other servers need the prefix that this one holds itself. A lookup keeps the nodes from evicting it.
        if chain.start:
            prefix = Chain(chain.hashes[: chain.start], 0)
            pools = [self._pools[transfer.name] for transfer in transfers]
            for call in [
                self._client.submit_lookup(each.derive_keys(prefix), allow_holes=True, mode="unreported")
                for each in pools
            ]:
                call.result()
        common_lengths = set(range(1, len(keys) + 1))
        hit_pages: dict[str, int] = {}
        for transfer, handle in zip(transfers, handles, strict=True):
            hits = self._pools[transfer.name].reduce_statuses(handle.result().statuses, _HIT_STATUSES)
            lengths = _list_restorable_lengths(transfer, hits[: hit_pages.get(_KV_POOL_NAME)])
            hit_pages[transfer.name] = max(lengths, default=0)
            common_lengths.intersection_update(lengths)
        return PoolTransferResult(max(common_lengths, default=0), hit_pages, sorted(common_lengths))

    def batch_get_v1(self, keys: Sequence[str], host_indices: Any, extra_info: Any = None) -> list[bool]:
        """Load pages into the first host pool. SGLang uses only those before the first `False`."""
        transfer = PoolTransfer(_KV_POOL_NAME, host_indices, keys=keys)
        return self.batch_get_v2([transfer], extra_info)[_KV_POOL_NAME]

    def batch_set_v1(self, keys: Sequence[str], host_indices: Any, extra_info: Any = None) -> list[bool]:
        """Store pages from the first host pool. SGLang calls this from its backup thread."""
        transfer = PoolTransfer(_KV_POOL_NAME, host_indices, keys=keys)
        return self.batch_set_v2([transfer], extra_info)[_KV_POOL_NAME]

    def batch_get_v2(
        self, transfers: Sequence[PoolTransfer], extra_info: Any = None
    ) -> dict[str, list[bool]]:
        """Load the pages of all `transfers` in parallel."""
        return self._run_transfers(transfers, extra_info, is_store=False)

    def batch_set_v2(
        self, transfers: Sequence[PoolTransfer], extra_info: Any = None
    ) -> dict[str, list[bool]]:
        """Store the pages of all `transfers` in parallel."""
        return self._run_transfers(transfers, extra_info, is_store=True)

    def clear(self) -> NoReturn:
        """Fail: the method of the base class would report success and leave every block."""
        raise NotImplementedError(CLEAR_ERROR)

    def close(self) -> None:
        """Cancel all transfers and close the connections."""
        attached_backends.discard(self)
        self._client.close()
        self._status.close()

    def _hash_weights(self) -> str:
        try:
            return compute_server_weights_digest()
        except UnverifiedWeightsError as error:
            self._status.record_disabled(UNVERIFIED_WEIGHTS)
            _logger.error(error.describe_outcome())
            return UNVERIFIED_WEIGHTS

    def _refuse_copying_call(self, *arguments: Any, **keywords: Any) -> NoReturn:
        raise NotImplementedError("the kvfence back end implements only the calls of interface_v1")

    # Abstract in the base class, but never called with `interface_v1`.
    get = set = batch_get = batch_set = _refuse_copying_call

    def _run_transfers(
        self, transfers: Sequence[PoolTransfer], extra_info: Any, is_store: bool
    ) -> dict[str, list[bool]]:
        failures = {transfer.name: [False] * len(transfer.keys or ()) for transfer in transfers}
        if len(failures) != len(transfers):
            raise ValueError(f"expected one transfer for each pool, got {[each.name for each in transfers]}")
        if not self._is_enabled():
            return failures
        # An error in the arguments must not leave another pool's transfer running.
        arguments = {
            transfer.name: (
                self._derive_keys(transfer, extra_info, is_store),
                self._pools[transfer.name].select_pages(transfer.host_indices, len(transfer.keys)),
            )
            for transfer in transfers
            if transfer.keys
        }
        if is_store and not all(
            self._pools[each.name].is_finite(each.host_indices) for each in transfers if each.keys
        ):
            self._status.record_bypass(NON_FINITE_STATUS)
            return failures
        submit = self._client.submit_store if is_store else self._client.submit_restore
        handles = {name: submit(*each) for name, each in arguments.items()}
        accepted = STORED_STATUSES if is_store else _HIT_STATUSES
        statuses = {name: list_statuses(handle.result()) for name, handle in handles.items()}
        if any(OUTDATED_STATUS in each for each in statuses.values()):
            self._record_outdated_store()
        results = {name: self._pools[name].reduce_statuses(each, accepted) for name, each in statuses.items()}
        if not is_store and _KV_POOL_NAME in results and self._config.tp_rank == self._config.pp_rank == 0:
            page_count = [*results[_KV_POOL_NAME], False].index(False)
            identity = arguments[_KV_POOL_NAME][0].identity
            self._client.report_served_tokens(identity, page_count * identity.block_tokens)
        return failures | results if self._is_enabled() else failures

    def _derive_keys(self, transfer: PoolTransfer, extra_info: Any, is_store: bool) -> kvfence.KeyChain:
        pool = self._pools[transfer.name]
        if not is_store:
            return pool.derive_keys(self._chains.find_chain(transfer.keys, extra_info))
        chain = create_chain(transfer.keys, extra_info)
        return pool.derive_keys(chain).with_state_time(self.prefix_times.get_time(chain.hashes[0]))

    def _record_outdated_store(self) -> None:
        if not self._status.bypass_counts[OUTDATED_STATUS]:
            _logger.warning(
                "kvfence stores no page whose prefix this server got before a purge or a restart of all "
                "nodes; /flush_cache makes the server compute those prefixes again"
            )
        self._status.record_bypass(OUTDATED_STATUS)

    def _has_changed_weights(self) -> bool:
        return count_weight_updates() != self._weight_update_count

    def _is_enabled(self) -> bool:
        has_changed = self._has_changed_weights() or has_other_replica_updated()
        if has_changed and self._status.record_disabled(WEIGHTS_CHANGED):
            _logger.error(
                "the weights of model_version %r changed; kvfence is disabled until the back end is "
                "detached, the cache is flushed and the back end is attached again",
                self._model_version,
            )
        return not self._status.disabled_reasons


def _list_restorable_lengths(transfer: PoolTransfer, hits: Sequence[bool]) -> list[int]:
    """A sliding window or a Mamba state needs only the last pages of a prefix, and other pools need all."""
    is_trailing = transfer.hit_policy == PoolHitPolicy.TRAILING_PAGES
    window_pages = max(1, len(transfer.keys or ())) if is_trailing else len(hits)
    lengths, run_length = [], 0
    for length, is_hit in enumerate(hits, start=1):
        run_length = run_length + 1 if is_hit else 0
        if run_length >= min(length, window_pages):
            lengths.append(length)
    return lengths
