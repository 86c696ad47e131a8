"""A `dynamic` storage back end for SGLang's HiCache."""

from kvfence.adapters.sglang.storage import KvfenceStorage

__all__ = ["KvfenceStorage"]
