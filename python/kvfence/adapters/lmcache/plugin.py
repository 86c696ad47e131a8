"""A `native_plugin` L2 adapter for the LMCache server.

LMCache's key is `model@rank@group@hash[@salt]`. It omits the weights, the model configuration, the dtypes,
the layout and the parallel sizes, and the plugin sees none of them. It therefore accepts only keys whose
model name ends in the digest that `engine_connector` computes in the engine, and the dtype of the state.
"""

import contextlib
import functools
import importlib.metadata
import itertools
import logging
import re
import threading
import time
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import prometheus_client

import kvfence
from kvfence._native import is_finite
from kvfence.adapters.allowlist import Refusals
from kvfence.adapters.common import NON_FINITE_STATUS, STORED_STATUSES, find_caller_variable
from kvfence.adapters.outdated_state import OutdatedState
from kvfence.adapters.releases import Releases, find_untested_release
from kvfence.adapters.settings import Settings
from kvfence.adapters.state_time import OUTDATED_STATUS, list_statuses
from kvfence.adapters.status import UNTESTED_RELEASE, ExportedStatus
from kvfence.prometheus import ClientCollector

_logger = logging.getLogger(__name__)
_adapter_numbers = itertools.count()

LMCACHE_RELEASES = Releases("lmcache", ["0.5.7.post1"])
_ENGINE_CONNECTOR = "KvfenceLMCacheConnector"
_CONNECTOR_REMEDY = (
    f"start vLLM with kv_connector {_ENGINE_CONNECTOR!r} and kv_connector_module_path "
    "'kvfence.adapters.lmcache.connector', which puts a digest of the weights and the shards into each key"
)
_DIGEST_SEPARATOR = "#kvfence-"
_KEY_PATTERN = re.compile(r"(?P<model>[^@]*)@[0-9a-f]+@[0-9a-f]+@[0-9a-f]{64,}(@[^@]*)?")


def create_key_model_name(model_name: str, engine_digest: str, dtype: str) -> str:
    """Return the model name for the keys of the engine that `engine_digest` describes."""
    return f"{model_name}{_DIGEST_SEPARATOR}{engine_digest}-{dtype}"


class Completion(NamedTuple):
    """The tuple that LMCache expects from `drain_completions`."""

    batch_id: int
    is_ok: bool
    error: str
    key_results: list[bool]


class _Batch(NamedTuple):
    batch_id: int
    key_count: int
    is_store: bool
    refusal: str
    # The keys of a store that were not submitted.
    dropped_indices: Sequence[int]


class KvfenceConnector:
    """The class that `class_name` names. The keyword arguments are LMCache's `adapter_params`."""

    def __init__(self, **values: Any) -> None:
        settings = Settings("LMCache", values)
        self._status = ExportedStatus("lmcache")
        self._release_error = find_untested_release([LMCACHE_RELEASES], values)
        if self._release_error:
            _logger.error(self._release_error)
            self._status.record_disabled(UNTESTED_RELEASE)
        else:
            # An untested release may lack the classes that these modules import.
            from kvfence.adapters.lmcache.chunk_times import install_chunk_times
            from kvfence.adapters.lmcache.inline_writes import install_inline_write_guard
            from kvfence.adapters.lmcache.lock_leases import install_lock_leases
            from kvfence.adapters.lmcache.locks import install_lock_guard
            from kvfence.adapters.lmcache.reaped_workers import install_reap_report
            from kvfence.adapters.lmcache.retransmission import install_answer_table
            from kvfence.adapters.lmcache.server_monitor import install_server_id
            from kvfence.adapters.lmcache.sessions import install_session_guard

            _install_adapter_guard()
            install_inline_write_guard()
            install_lock_guard()
            install_reap_report()
            install_session_guard()
            self._times = install_chunk_times()
            # Installed last, so that `ChunkTimes` sees the real keys of a load.
            install_lock_leases()
            install_answer_table(install_server_id())
        refusals = Refusals("LMCache")
        refusals.require_one_of(
            "engine_connector",
            values.get("engine_connector"),
            [_ENGINE_CONNECTOR],
            f"{_CONNECTOR_REMEDY}, then set engine_connector to its name",
        )
        refusals.refuse_if(
            getattr(find_caller_variable("config", "NativePluginL2AdapterConfig"), "serde_config", None),
            "the adapter has a serializer, which changes the bytes of a chunk but not its key",
            "remove 'serde'",
        )
        manager_config = find_caller_variable("config", "StorageManagerConfig")
        refusals.refuse_if(
            manager_config and any(map(_is_other_adapter, manager_config.l2_adapter_config.adapters)),
            "the server has another L2 adapter, whose chunks can precede a purge",
            "remove it",
        )
        server_context = find_caller_variable("self", "MPCacheServerContext")
        refusals.refuse_if(
            getattr(server_context, "shm_pool_info", {}).get("shm_name"),
            "engines write into the server's memory, and LMCache stores a lost engine's unfinished chunks",
            "remove --shm-name",
        )
        refusals.raise_if_any()
        settings.refuse_unknown_names("engine_connector", "model_name", "model_version", "chunk_bytes")
        self._model_name = settings.require_text("model_name", "the model that model_version describes")
        self._model_pattern = re.compile(
            re.escape(self._model_name + _DIGEST_SEPARATOR) + r"[0-9a-f]{64}-\w+"
        )
        self._identity = _create_identity(settings)
        self._client = settings.create_client()
        # The LMCache server serves the default registry. Each adapter's series need distinct labels.
        self._collector = ClientCollector(self._client, {"adapter": str(next(_adapter_numbers))})
        prometheus_client.REGISTRY.register(self._collector)
        self._queue = kvfence.CompletionQueue()
        self._outdated_state = OutdatedState(self._client, self._identity, completion_queue=self._queue)
        self._batch_ids = itertools.count(1)
        # Held during submission, so that a batch is in `_batches` before it can be drained.
        self._lock = threading.Lock()
        self._batches: dict[kvfence.Handle, _Batch] = {}
        self._last_refusal = self._release_error

    def event_fd(self) -> int:
        """Return a descriptor that is readable when `drain_completions` has results."""
        return self._queue.fileno()

    def submit_batch_exists(self, keys: Sequence[str]) -> int:
        """Start a lookup. A batch mixes the keys of several ranks, so each key has its own result."""
        return self._submit_batch(
            keys,
            lambda chain: self._client.submit_lookup(chain, allow_holes=True, completion_queue=self._queue),
        )

    def submit_batch_get(self, keys: Sequence[str], buffers: Sequence[memoryview]) -> int:
        """Start loading each key into its buffer."""

        def submit_restore(chain: kvfence.KeyChain) -> kvfence.Handle:
            self._check_buffers(buffers, len(chain))
            self._times.set_time(keys, time.monotonic())
            return self._client.submit_restore(chain, buffers, allow_holes=True, completion_queue=self._queue)

        return self._submit_batch(keys, submit_restore)

    def submit_batch_set(self, keys: Sequence[str], buffers: Sequence[memoryview]) -> int:
        """Start storing the finite buffers. LMCache keeps them read-locked until the completion."""
        dropped_indices: list[int] = []

        def submit_store(chain: kvfence.KeyChain) -> kvfence.Handle:
            finite_keys, finite_buffers = [], []
            # A batch mixes the chunks of several requests.
            for index, buffer in enumerate(self._check_buffers(buffers, len(chain))):
                if is_finite(buffer, _parse_dtype(keys[index])):
                    finite_keys.append(keys[index])
                    finite_buffers.append(buffer)
                else:
                    dropped_indices.append(index)
                    self._status.record_bypass(NON_FINITE_STATUS)
            return self._client.submit_background_store(
                self._derive_keys(finite_keys).with_state_time(self._times.get_time(finite_keys)),
                finite_buffers,
                copy=False,
                completion_queue=self._queue,
            )

        return self._submit_batch(keys, submit_store, is_store=True, dropped_indices=dropped_indices)

    def drain_completions(self) -> list[Completion]:
        """Return the batches that ended since the last call."""
        with self._lock:
            # The other handles are the probes of `OutdatedState`.
            handles = [each for each in self._queue.drain() if each in self._batches]
            ended = [(self._batches.pop(each), each.result()) for each in handles]
            if any(batch.is_store and OUTDATED_STATUS in list_statuses(outcome) for batch, outcome in ended):
                # An engine does not know the time of what it loaded from L1, so its own can be any later one.
                self._outdated_state.record_refusal(time.monotonic())
            if self._outdated_state.take_evictable_times():
                self._times.advance_cutoff(self._outdated_state.accepted_time)
        return [_create_completion(batch, outcome) for batch, outcome in ended]

    def close(self) -> None:
        """Cancel all batches. No buffer is touched afterwards."""
        self._client.close()
        self._status.close()
        with contextlib.suppress(KeyError):
            prometheus_client.REGISTRY.unregister(self._collector)

    def _submit_batch(
        self,
        keys: Sequence[str],
        submit: Callable[[kvfence.KeyChain], kvfence.Handle],
        is_store: bool = False,
        dropped_indices: Sequence[int] = (),
    ) -> int:
        with self._lock:
            refusal = ""
            try:
                if self._release_error:
                    raise ValueError(self._release_error)
                handle = submit(self._derive_keys(keys))
            except ValueError as error:
                # An exception would leave LMCache's request waiting, so the batch completes as failed.
                refusal = str(error)
                if refusal != self._last_refusal:
                    _logger.error("kvfence refused an LMCache batch: %s", refusal)
                self._last_refusal = refusal
                if not self._release_error:
                    self._status.record_bypass("refused_batch")
                handle = self._client.submit_lookup(self._derive_keys([]), completion_queue=self._queue)
            batch = _Batch(next(self._batch_ids), len(keys), is_store, refusal, dropped_indices)
            self._batches[handle] = batch
            return batch.batch_id

    def _derive_keys(self, keys: Sequence[str]) -> kvfence.KeyChain:
        for key in keys:
            match = _KEY_PATTERN.fullmatch(key)
            if match is None:
                raise ValueError("a key has no hash of 256 bits or more; use --hash-algorithm blake3")
            if _DIGEST_SEPARATOR not in match["model"]:
                raise ValueError(f"a key does not identify its engine: {_CONNECTOR_REMEDY}")
            if re.fullmatch("[0-9a-f]{64}", _parse_dtype(key)):
                raise ValueError("a key has no dtype: upgrade kvfence in the engine")
            if not self._model_pattern.fullmatch(match["model"]):
                raise ValueError(f"a key is for model {match['model']!r}; model_name is {self._model_name!r}")
        # The model's name can be its directory. The rest covers the engine, the rank, the group and the salt.
        hashes = [key.removeprefix(self._model_name).encode() for key in keys]
        # LMCache passes no position, and a batch can start anywhere in a prompt.
        return self._identity.derive_keys_from_hashes(hashes, from_first_block=False)

    def _check_buffers(self, buffers: Sequence[memoryview], key_count: int) -> Sequence[memoryview]:
        if len(buffers) != key_count:
            raise ValueError(f"the batch has {len(buffers)} buffers for {key_count} keys")
        chunk_bytes = self._identity.block_bytes
        for buffer in buffers:
            if buffer.nbytes != chunk_bytes:
                raise ValueError(f"a chunk has {buffer.nbytes} bytes; chunk_bytes is {chunk_bytes}")
        return buffers


def _parse_dtype(key: str) -> str:
    return key.partition("@")[0].rpartition("-")[2]


def _is_other_adapter(config: object) -> bool:
    return getattr(config, "module_path", None) not in (__package__, __name__)


@functools.cache
def _install_adapter_guard() -> None:
    """Refuse the L2 adapters that are added at run time, as LMCache's P2P mode does for each peer."""
    from lmcache.v1.distributed.storage_manager import StorageManager

    add_adapter = StorageManager.add_l2_adapter

    def add_checked_adapter(manager: object, config: object) -> Any:
        if _is_other_adapter(config):
            raise ValueError("kvfence refuses another L2 adapter, whose chunks can precede a purge")
        return add_adapter(manager, config)

    StorageManager.add_l2_adapter = add_checked_adapter


def _create_identity(settings: Settings) -> kvfence.Identity:
    chunk_bytes = settings.values.get("chunk_bytes")
    if not isinstance(chunk_bytes, int):
        raise ValueError(f"chunk_bytes is {chunk_bytes!r}; expected the byte size of one chunk of one rank")
    return kvfence.Identity(
        tenant=settings.get_tenant(),
        model_version=settings.require_text("model_version", "it names the model in a purge"),
        layout=f"lmcache-{importlib.metadata.version('lmcache')}",
        block_bytes=chunk_bytes,
    )


def _create_completion(batch: _Batch, outcome: kvfence.Outcome) -> Completion:
    if batch.refusal:
        return Completion(batch.batch_id, False, batch.refusal, [False] * batch.key_count)
    if not batch.is_store:
        return Completion(batch.batch_id, True, "", [status == "hit" for status in outcome.statuses])
    results = [status in STORED_STATUSES for status in outcome.statuses]
    error = "" if all(results) else repr(outcome)
    for index in batch.dropped_indices:
        results.insert(index, False)
        error = error or NON_FINITE_STATUS
    return Completion(batch.batch_id, all(results), error, results)
