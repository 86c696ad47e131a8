"""The `kv_connector_module_path` of `KvfenceOffloadingConnector`, which `tier_connector` implements."""

from kvfence.adapters.vllm.acceptance import OFFLOADING_COVERAGE
from kvfence.adapters.vllm.selection import create_selector

__getattr__ = create_selector(
    "vllm",
    "KvfenceOffloadingConnector",
    "kvfence.adapters.vllm.tier_connector",
    [OFFLOADING_COVERAGE.releases],
)
