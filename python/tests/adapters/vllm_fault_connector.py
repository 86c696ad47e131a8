"""The connector, plus a node failure while a load is in flight."""

import json
import os
import signal
import time
from pathlib import Path
from typing import Any

from kvfence.adapters.vllm.connector import KvfenceConnector


class FaultConnector(KvfenceConnector):
    """If the file `KVFENCE_TEST_FAULT` exists, fails the node that holds the next load's last block.

    The file names the fault and each node's pid. It is replaced by `*.applied`, which holds the pid
    and the index of the first block on that node.
    """

    def start_load_kv(self, forward_context: Any, **keywords: Any) -> None:
        path = Path(os.environ["KVFENCE_TEST_FAULT"])
        loads = self._get_connector_metadata().plan.loads
        if not loads or not path.exists():
            super().start_load_kv(forward_context, **keywords)
            return
        fault = json.loads(path.read_text())
        path.unlink()
        (transfer,) = loads.values()
        nodes = [
            block.node for block in self._client.lookup_blocks(transfer.derive_keys(self._identity)).blocks
        ]
        pid = fault["pids"][nodes[-1]]
        path.with_suffix(".applied").write_text(json.dumps([pid, nodes.index(nodes[-1])]))
        # The pause keeps the load from ending before the kill.
        os.kill(pid, signal.SIGSTOP)
        super().start_load_kv(forward_context, **keywords)
        if fault["kill"]:
            time.sleep(0.01)
            os.kill(pid, signal.SIGKILL)
