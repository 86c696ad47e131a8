"""A `dynamic` storage back end for SGLang's HiCache."""

from kvfence.adapters.sglang.releases import RELEASES

# `storage` imports and changes SGLang's internals, which an untested release may lack.
if RELEASES.describe_mismatch({}):
    from kvfence.adapters.sglang.untested_release import UntestedReleaseStorage as KvfenceStorage
else:
    from kvfence.adapters.sglang.storage import KvfenceStorage

__all__ = ["KvfenceStorage"]
