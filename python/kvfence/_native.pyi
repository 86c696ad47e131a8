from collections.abc import Coroutine, Generator, Mapping, Sequence
from os import PathLike
from typing import Any, Literal, Protocol, Self, TypeAlias, final

from typing_extensions import Buffer

__all__ = [
    "BlockOutcome",
    "Client",
    "CompletionQueue",
    "Handle",
    "Identity",
    "KeyChain",
    "Outcome",
    "PageRing",
    "Regions",
    "Segments",
    "SlotRing",
    "__version__",
]
__version__: str

# NumPy declares the buffer protocol to type checkers only from Python 3.12 on.
class _Array(Protocol):
    @property
    def __array_interface__(self) -> dict[str, Any]: ...

_Buffer: TypeAlias = Buffer | _Array
# A sequence of int, or a one-dimensional array of any native integer type.
_Integers: TypeAlias = Sequence[int] | _Array
# One C-contiguous buffer of any item format, a list of them, or segments. Parts are concatenated.
_Memory: TypeAlias = _Buffer | Sequence[_Buffer] | Segments

@final
class Identity:
    """Everything besides the tokens that determines a block's bytes. Immutable, hashable, picklable.

    By default a block has 256 tokens and 2 MiB.
    """

    def __new__(
        cls,
        tenant: str,
        model_version: str,
        layout: str,
        block_tokens: int = ...,
        block_bytes: int = ...,
        extras: Mapping[str, str] | None = None,
    ) -> Self: ...
    @property
    def tenant(self) -> str: ...
    @property
    def model_version(self) -> str: ...
    @property
    def layout(self) -> str: ...
    @property
    def block_tokens(self) -> int: ...
    @property
    def block_bytes(self) -> int: ...
    @property
    def extras(self) -> dict[str, str]: ...
    @property
    def digest(self) -> bytes: ...
    def derive_keys(self, tokens: _Integers, attachments: Mapping[int, bytes] | None = None) -> KeyChain:
        """Return one key for each full block. `attachments` maps a block index to a digest."""

    def derive_keys_from_hashes(self, hashes: Sequence[bytes], *, from_first_block: bool) -> KeyChain:
        """Bind an engine's chained block hashes, of 32 bytes or more each, to this identity.

        `from_first_block` states that `hashes[i]` belongs to block `i` of one prompt. It decides the
        placement, so writers and readers must pass the same value.
        """

@final
class KeyChain:
    """The keys of consecutive blocks. A slice keeps its position in the chain. Picklable."""

    @property
    def identity(self) -> Identity: ...
    @property
    def start(self) -> int:
        """The index of this slice's first block in the unsliced chain."""

    def to_list(self) -> list[bytes]:
        """Return the 32-byte key of each block."""

    def with_state_time(self, seconds: float) -> KeyChain:
        """Return these keys for state that dates from `seconds` of `time.monotonic()`."""

    def __len__(self) -> int: ...
    def __getitem__(self, index: slice, /) -> KeyChain: ...

@final
class Regions:
    """Long-lived buffers, registered once. Selections are bounds-checked and keep the buffers alive.

    For a CPU tensor pass `tensor.view(torch.uint8).numpy()`.
    """

    def __new__(cls, buffers: Sequence[_Buffer]) -> Self: ...
    def select_pages(self, page_indices: _Integers, page_bytes: int) -> Segments:
        """For each page index in turn, select that page of every region, in region order."""

    def select_ranges(
        self,
        offsets: _Integers,
        lengths: _Integers,
        region_indices: _Integers | None = None,
        *,
        repeat_count: int = 1,
    ) -> Segments:
        """Select byte ranges. Without `region_indices`, all are in the first region.

        The list is selected `repeat_count` times. In each repetition, each range advances by its length.
        """

    def select_addresses(self, addresses: _Integers, lengths: _Integers) -> Segments:
        """Select byte ranges by absolute address. Each must lie inside one region."""

@final
class Segments:
    """An immutable list of byte ranges, accepted wherever a buffer is. `len()` counts the ranges."""

    @property
    def byte_count(self) -> int: ...
    def __len__(self) -> int: ...

@final
class BlockOutcome:
    """What happened to one block."""

    @property
    def status(self) -> str:
        """Restore and lookup: hit, miss, timeout, unavailable, fenced, corrupt, denied, skipped.

        Store: committed, already_present, in_progress, refused, denied, aborted, unknown.
        """

    @property
    def reason(self) -> str: ...
    @property
    def node(self) -> str | None: ...
    @property
    def epoch(self) -> str | None: ...
    @property
    def source(self) -> str | None:
        """`"node"` or `"host_cache"` for a restored hit, and otherwise `None`."""

@final
class Outcome:
    """The result of a call. Indices are relative to the slice of keys that was passed."""

    @property
    def prefix_blocks(self) -> int:
        """The number of leading hits; for a store, of leading committed or already present blocks."""

    @property
    def blocks(self) -> list[BlockOutcome]: ...
    @property
    def statuses(self) -> list[str]:
        """The `status` of each block, without creating an object for each."""

@final
class Handle(Coroutine[Any, Any, Outcome]):
    """A submitted call. Dropping the last reference cancels it. Hashable by identity."""

    def result(self) -> Outcome:
        """Wait until the call ends. If a signal handler raises meanwhile, the call is cancelled."""

    def done(self) -> bool:
        """Whether the call has ended, so that the buffer is the caller's again."""

    def cancel(self) -> None:
        """End the call. On return the buffer is the caller's again and `result()` does not block."""

    # The coroutine protocol, which lets asyncio cancel the call through its task.
    def __await__(self) -> Generator[Any, None, Outcome]: ...
    def send(self, value: Any, /) -> Any: ...
    def throw(self, exception: Any, value: Any = None, traceback: Any = None, /) -> Any: ...
    def close(self) -> None: ...

@final
class CompletionQueue:
    """Collects ended calls. It holds each handle from submission until `drain()` returns it."""

    def __new__(cls) -> Self: ...
    def fileno(self) -> int:
        """Return an eventfd that is readable when `drain()` has handles to return."""

    def add(self, handle: Handle) -> None:
        """Hold `handle`, and return it from `drain()` once it has ended."""

    def drain(self) -> list[Handle]:
        """Return the handles that ended since the last call. Never blocks."""

    def __len__(self) -> int:
        """Return the number of handles that were submitted and not yet drained."""

@final
class SlotRing:
    """Restores or stores through a bounded ring of slots, for memory that the client cannot address.

    Slot `i` starts at offset `i * slot_bytes` of `buffer`. The caller may use a slot only between `receive`
    and `release`. Dropping the ring cancels its streams.
    """

    def __new__(
        cls, client: Client, operation: Literal["restore", "store"], buffer: _Buffer, slot_bytes: int
    ) -> Self: ...
    def submit(self, keys: KeyChain, timeout: float) -> int:
        """Start a stream and return its id. `timeout` elapses while the ring transfers any stream."""

    def receive(self, timeout: float) -> tuple[list[tuple[int, int, int, int]], list[tuple[int, Outcome]]]:
        """Wait up to `timeout` for an event. Return the new batches, and the ended streams with outcomes.

        A batch is `(stream, slot_index, first_block, block_count)`, and a stream's batches are in order.
        In a restore the slot holds verified hits. In a store the caller must fill it.
        """

    def release(self, slot_indices: Sequence[int]) -> None:
        """Return received slots. In a store this stores their bytes, unless their stream was cancelled."""

    def cancel(self, stream: int) -> None:
        """End the stream's calls and start no more. Its batches must still be received and released."""

def compute_checksums(source: object, thread_count: int) -> list[int]:
    """Internal to the adapters: return a 64-bit checksum of each 16 MiB of each segment of `source`.

    The result does not depend on `thread_count`, the most threads to use.
    """

def is_finite(source: object, dtype: str) -> bool:
    """Internal to the adapters: return whether `source`, as for `store`, holds neither NaN nor infinity.

    `dtype` names a floating-point dtype of PyTorch. Each segment must hold whole elements.
    """

@final
class PageRing:
    """Internal to the vLLM connector: a slot ring that copies to or from PyTorch tensors without the GIL.

    `pages` is indexed by page. `rows` is a CPU tensor with one page in each row. `device_slot` has
    `rows_per_slot` rows and as many int64 elements on the device of `pages`, and may be `None` for the CPU.
    """

    def __new__(
        cls,
        client: Client,
        operation: Literal["restore", "store"],
        pages: object,
        rows: object,
        rows_per_slot: int,
        device_slot: tuple[object, object] | None,
        dtype: str,
    ) -> Self: ...
    def submit(self, keys: KeyChain, page_ids: Sequence[int], skipped_count: int, timeout: float) -> int:
        """Start a stream and return its id. A restore discards `skipped_count` pages before `page_ids`."""

    def is_done(self, stream: int) -> bool: ...
    def take_outcome(self, stream: int) -> tuple[Outcome | None, bool]:
        """Wait until the stream has ended, and forget it. The outcome is `None` if one of its copies failed.

        The flag is `False` if a store was cancelled because its pages hold NaN or infinity as `dtype`.
        """

    def run_copies(self) -> None:
        """Copy on this thread's device stream, until the ring is closed and its streams have ended."""

    def close(self) -> None: ...

@final
class Client:
    """A thread-safe client. It starts even if the cluster is down, and reconnects after `fork`.

    Timeouts are in seconds; `None` means `default_timeout`. Cluster failures are statuses; only
    programming errors raise. Pickling copies the configuration, including the token.
    """

    def __new__(
        cls,
        seeds: Sequence[str],
        token: str | None = None,
        *,
        token_file: str | PathLike[str] | None = None,
        cluster_name: str | None = None,
        tls_authority_file: str | PathLike[str] | None = None,
        tls_server_name: str | None = None,
        default_timeout: float = 1.0,
        stall_timeout: float | None = None,
        max_background_bytes: int = 1073741824,
        connections_per_node: int | None = None,
        thread_count: int | None = None,
        host_cache_bytes: int | None = None,
        host_cache_directory: str | PathLike[str] | None = None,
        reports_served_tokens: bool = False,
    ) -> Self: ...
    def restore(
        self, keys: KeyChain, buffer: _Memory, timeout: float | None = None, *, allow_holes: bool = False
    ) -> Outcome:
        """Write block `i` to offset `i * block_bytes`. The memory of a non-hit is unspecified."""

    def store(self, keys: KeyChain, buffer: _Memory, timeout: float | None = None) -> Outcome:
        """Store `buffer`, which must have exactly `len(keys) * block_bytes` bytes."""

    def lookup(self, keys: KeyChain | Sequence[KeyChain], timeout: float | None = None) -> int:
        """Return the prefix length; for several chains (one per shard), the shortest. Reserves nothing."""

    def lookup_blocks(self, keys: KeyChain, timeout: float | None = None) -> Outcome:
        """Look up every block, also those behind a hole."""

    def submit_restore(
        self,
        keys: KeyChain,
        buffer: _Memory,
        timeout: float | None = None,
        *,
        allow_holes: bool = False,
        completion_queue: CompletionQueue | None = None,
    ) -> Handle: ...
    def submit_store(
        self,
        keys: KeyChain,
        buffer: _Memory,
        timeout: float | None = None,
        *,
        completion_queue: CompletionQueue | None = None,
    ) -> Handle:
        """Start a store. `buffer` must not change until the handle is done or cancelled."""

    def submit_lookup(
        self,
        keys: KeyChain,
        timeout: float | None = None,
        *,
        allow_holes: bool = False,
        mode: Literal["reported", "unreported", "recheck"] = "reported",
        completion_queue: CompletionQueue | None = None,
    ) -> Handle:
        """Only a "reported" lookup counts in the prefix hit rate. A "recheck" also delays no eviction."""

    def report_misses(self, identity: Identity, block_count: int, *, position: int | None = None) -> None:
        """Add to the prefix hit rate the blocks that must be computed after an "unreported" lookup.

        `position` is the index of the first of them in its prompt.
        """

    def report_served_tokens(self, identity: Identity, token_count: int) -> None:
        """Count prompt tokens that the engine took from the cache, if `reports_served_tokens` is set."""

    def report_prefill(self, identity: Identity, token_count: int, gpu_seconds: float) -> None:
        """Add a sample of the prefill rate. `gpu_seconds` is the duration times the number of GPUs."""

    def describe_extra(self, name: str, value: str, settings: dict[str, str]) -> None:
        """Declare that the extra `name` with `value` is a digest of `settings`, for `kvfence diagnose`."""

    def submit_background_store(
        self,
        keys: KeyChain,
        buffer: _Memory,
        timeout: float | None = None,
        *,
        copy: bool = True,
        completion_queue: CompletionQueue | None = None,
    ) -> Handle:
        """Start a store that is dropped if the background stores would exceed `max_background_bytes`.

        The blocks of a dropped store are `refused` with the reason `background_limit`. With `copy`,
        `buffer` is the caller's again on return and the store outlives its handle. Without, the
        rules of `submit_store` apply.
        """

    def wait_until_ready(self, timeout: float | None = None) -> bool:
        """Wait until the client has a ring; return whether it has."""

    def encode_metrics(self) -> str:
        """Return this client's metrics in the OpenMetrics text format. A forked child starts at zero."""

    def get_metrics(self) -> dict[str, int]:
        """Return this client's counters under their Prometheus series names. Zero counters may be absent."""

    def close(self) -> None:
        """Cancel all calls and close the connections. Later calls raise `ValueError`."""

    def __enter__(self) -> Self: ...
    def __exit__(self, *exception: object) -> None: ...
    def __getnewargs_ex__(self) -> tuple[tuple[()], dict[str, Any]]: ...
