"""The `kv_connector_module_path` of `KvfenceLMCacheConnector`, which `engine_connector` implements."""

from dataclasses import replace

from kvfence.adapters.lmcache.plugin import LMCACHE_RELEASES
from kvfence.adapters.releases import Releases
from kvfence.adapters.vllm.selection import create_selector

VLLM_RELEASES = Releases("vllm", ["0.33.0"])
# In vLLM's settings, `verified_engine_version` names vLLM's release.
LIBRARY_RELEASES = replace(LMCACHE_RELEASES, setting_name="verified_lmcache_version")

__getattr__ = create_selector(
    "lmcache",
    "KvfenceLMCacheConnector",
    "kvfence.adapters.lmcache.engine_connector",
    [VLLM_RELEASES, LIBRARY_RELEASES],
)
