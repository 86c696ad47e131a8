"""The `kv_connector_module_path` of `KvfenceConnector`, which `direct_connector` implements."""

from kvfence.adapters.vllm.acceptance import DIRECT_COVERAGE
from kvfence.adapters.vllm.selection import create_selector

__getattr__ = create_selector(
    "vllm", "KvfenceConnector", "kvfence.adapters.vllm.direct_connector", [DIRECT_COVERAGE.releases]
)
