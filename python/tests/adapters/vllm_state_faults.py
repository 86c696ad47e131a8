"""A worker extension that removes one part of each load, to show that a test's output depends on it."""

import itertools
from typing import Any


class StateFaults:
    def list_state_parts(self: Any) -> list[tuple[int, list[str]]]:
        """Return the group id and the layers of each kind of page that a load fills."""
        parts = []
        for group_id, group in enumerate(_get_connector()._kv_cache_config.kv_cache_groups):
            for spec in dict.fromkeys(group.kv_cache_specs.values()):
                parts.append(
                    (group_id, [name for name, each in group.kv_cache_specs.items() if each == spec])
                )
        return parts

    def zero_next_load(self: Any, group_id: int, layer_names: list[str]) -> None:
        import torch

        connector, page_ids = _get_connector(), []
        start_load, get_results = connector.start_load_kv, connector.get_transfer_results

        def record_pages(*arguments: Any, **keywords: Any) -> None:
            for job in connector._get_connector_metadata().load_jobs.values():
                ends = [0, *itertools.accumulate(job.dst_spec.group_sizes)]
                page_ids.extend(job.dst_spec.block_ids[ends[group_id] : ends[group_id + 1]].tolist())
            start_load(*arguments, **keywords)

        def zero_pages(request_ids: set[str]) -> Any:
            results = get_results(request_ids)
            if results.finished_recving:
                for name in layer_names:
                    pages = connector._kv_caches[name].view(torch.uint8)
                    pages.unflatten(0, (connector._kv_cache_config.num_blocks, -1))[page_ids] = 0
                del connector.start_load_kv, connector.get_transfer_results
            return results

        connector.start_load_kv, connector.get_transfer_results = record_pages, zero_pages


def _get_connector() -> Any:
    from vllm.distributed.kv_transfer import get_kv_transfer_group

    return get_kv_transfer_group()
