"""The LMCache adapter: `plugin` runs in the LMCache server, and `engine_connector` in vLLM."""

from kvfence.adapters.lmcache.plugin import KvfenceConnector

__all__ = ["KvfenceConnector"]
