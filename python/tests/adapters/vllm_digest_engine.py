"""Random workloads on the cache layers of vLLM's NVIDIA models, whose pages have several sizes.

Usage: vllm_digest_engine.py DIRECTORY SEEDS TENANT
As in `vllm_simulation`, each state is a digest of its prefix, and each forward pass checks what it reads.
It writes each family's counts, or its exception, to DIRECTORY/counts.pickle.
"""

from vllm_reference_engine import ReferenceEngine, create_gpu_config, run_families

# isort: split
import os
import random
import sys
from collections import Counter
from pathlib import Path

import numpy as np
import torch
from model_families import DIGEST_FAMILIES
from vllm_simulation import WRONG_STATE, create_prompt, generate_tokens, run_random_workload

SEED_COUNT = int(os.environ.get("KVFENCE_FUZZ_SEEDS", "4"))


class DigestEngine(ReferenceEngine):
    def _run_forward(self, plan, request_id):
        """A Mamba kernel also writes the state within a prefill to the page that the scheduler names."""
        run, wrong_count = self._runs[request_id], len(self.wrong_reads)
        tokens = super()._run_forward(plan, request_id)
        start = run.request.num_computed_tokens - plan.num_scheduled_tokens[request_id]
        for group_id, checkpoints in (plan.mamba_prefill_checkpoints or {}).items():
            if request_id in checkpoints and len(self.wrong_reads) == wrong_count:
                offset, page_id = checkpoints[request_id]
                for name in self.worker_config.kv_cache_groups[group_id].layer_names:
                    state = self._compute_states(run, name)[start + offset - 1, None]
                    self.tensors[name].view(torch.uint8).numpy()[page_id, 0, 0, :8] = state.view(np.uint8)
        return tokens

    def _compute_step(self, run, layers, start, end):
        ratio = max(each.spec.tokens_per_state for each in layers)
        for layer in layers:
            states = self._compute_states(run, layer.name)
            read, written = _list_positions(layer, ratio, start, end)
            state_bytes = layer.tensor.view(torch.uint8).numpy()[..., :8]
            found = state_bytes[_select_slots(layer, read)].copy().view(np.int64)[:, 0]
            if (found != states[read]).any():
                self.wrong_reads.append((run.request.request_id, layer.name, start))
                states[:] = WRONG_STATE
            state_bytes[_select_slots(layer, written)] = states[written, None].view(np.uint8)


def _list_positions(layer, ring_ratio, start, end):
    """Return the last token of each state that a pass over `start` to `end` reads, and that it writes."""
    manager_name, ratio = layer.manager_config.manager_cls.__name__, layer.spec.tokens_per_state
    read, written = np.arange(start), np.arange(start, end)
    if manager_name == "MambaManager":
        return read[-1:], written[-1:]
    if manager_name == "CircularBufferManager":
        return read[start - start % ring_ratio :], written[-layer.spec.block_size :]
    if manager_name == "SlidingWindowManager":
        return read[1 - layer.manager_config.params.sliding_window :], written
    return read[(read + 1) % ratio == 0], written[(written + 1) % ratio == 0]


def _select_slots(layer, positions):
    spec, page_ids = layer.spec, np.array(layer.page_ids)
    is_ring = layer.manager_config.manager_cls.__name__ == "CircularBufferManager"
    slots = (
        positions
        % spec.block_size
        // (spec.tokens_per_state if spec.tokens_per_state > 0 else spec.block_size)
    )
    return page_ids[0 * positions if is_ring else positions // spec.block_size], 0, slots


def run_workloads(name, directory, seeds, tenant):
    family, page_count = DIGEST_FAMILIES[name]
    family.save_gpu_model(directory)
    config, counts = (
        create_gpu_config(family, directory, seeds, tenant, max_num_batched_tokens=256),
        Counter(),
    )
    for seed in range(SEED_COUNT):
        generator = random.Random(seed)
        shared = create_prompt(seed, generator.randrange(600))
        prompts = [
            shared + create_prompt(f"{seed} {each}", generator.randrange(300, 900)) for each in range(4)
        ]
        # These end with a page, so that a hit can end before their last token.
        prompts += [each[: len(each) // 256 * 256] for each in prompts]
        for overlap in (1, 2):
            config.scheduler_config.async_scheduling = overlap > 1
            with DigestEngine(config, None, page_count, overlap=overlap) as engine:
                counts += run_random_workload(engine, prompts, generator)
                assert not engine.wrong_reads, f"seed {seed}: {engine.wrong_reads}"
        with DigestEngine(config, None, page_count) as reader:
            for prompt in [*reversed(prompts), *(generate_tokens(each, 71) for each in prompts)]:
                counts["hit_tokens"] += reader.run_prompt(prompt)
                assert reader.scheduler.reset_prefix_cache(reset_connector=True)
    return counts


if __name__ == "__main__":
    run_families(run_workloads, DIGEST_FAMILIES, Path(sys.argv[1], "counts.pickle"), *sys.argv[2:])
