"""The connector, with a defect in its loads that the file `KVFENCE_TEST_MUTATION` selects."""

import dataclasses
import os
from pathlib import Path

from kvfence.adapters.vllm.connector import KvfenceConnector
from kvfence.adapters.vllm.pages import DirectPages

_start_load = DirectPages.start_load


def start_mutated_load(self, keys, transfer, timeout):
    mutation = Path(os.environ["KVFENCE_TEST_MUTATION"]).read_text()
    page_ids = list(transfer.page_ids)
    if mutation == "shift":
        page_ids = page_ids[1:] + page_ids[:1]
    elif mutation == "swap" and len(page_ids) > 2:
        page_ids[1:3] = page_ids[2], page_ids[1]
    pending = _start_load(self, keys, dataclasses.replace(transfer, page_ids=page_ids), timeout)
    if mutation == "zero":
        pending.wait_for_statuses()
        self.discard_pages([page_ids[len(page_ids) // 2]])
    return pending


class MutatedConnector(KvfenceConnector):
    def __init__(self, *arguments, **keywords):
        DirectPages.start_load = start_mutated_load
        super().__init__(*arguments, **keywords)
