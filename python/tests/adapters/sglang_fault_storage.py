"""A back end that damages the loaded pages of the pool that the file `KVFENCE_TEST_FAULT_PATH` names."""

import ctypes
import os
from pathlib import Path

from kvfence.adapters.sglang import KvfenceStorage, server

# `sglang_cpu_server` corrects that back end.
server._BACKENDS_WITHOUT_WINDOW_POOL = ()


class FaultStorage(KvfenceStorage):
    def batch_get_v2(self, transfers, extra_info=None):
        results = super().batch_get_v2(transfers, extra_info)
        pool_name = Path(os.environ["KVFENCE_TEST_FAULT_PATH"]).read_text()
        for transfer in transfers:
            if transfer.name == pool_name:
                pool = self._pools[pool_name]._pool
                for address, size in zip(*pool.get_page_buffer_meta(transfer.host_indices), strict=True):
                    ctypes.memset(address, 0, size)
        return results
