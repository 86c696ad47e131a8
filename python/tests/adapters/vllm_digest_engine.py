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
from vllm_draft_progress import Progress
from vllm_simulation import WRONG_STATE, create_prompt, generate_tokens, run_random_workload

SEED_COUNT = int(os.environ.get("KVFENCE_FUZZ_SEEDS", "4"))


class DigestEngine(ReferenceEngine):
    def __init__(self, *arguments, **keywords):
        super().__init__(*arguments, **keywords)
        # By request id, and then by layer name.
        self._progress = {}
        self.counts = Counter()

    def _run_forward(self, plan, request_id):
        run, layers = self._runs[request_id], self._list_layers(request_id)
        count = plan.num_scheduled_tokens[request_id]
        # A request is new again after a preemption.
        if any(each.req_id == request_id for each in plan.scheduled_new_reqs):
            start = run.request.num_computed_tokens - count
            self._progress[request_id] = {each.name: Progress(start, each.spec.block_size) for each in layers}
            run.hit_tokens = start if run.hit_tokens is None else run.hit_tokens
        start = self._progress[request_id][layers[0].name].token_count
        draft_count = len(plan.scheduled_spec_decode_tokens.get(request_id, []))
        accepted_count = self._random.randint(0, draft_count)
        self.counts.update(rejected_drafts=draft_count - accepted_count)
        certain_end, wrong_count = start + count - draft_count, len(self.wrong_reads)
        for layer in layers:
            self._progress[request_id][layer.name].token_count = certain_end + accepted_count
            ring_ratio = max(each.spec.tokens_per_state for each in layers)
            self._compute_layer(
                run, layer, _list_positions(layer, ring_ratio, start, start + count), certain_end
            )
        if len(self.wrong_reads) == wrong_count:
            self._write_checkpoints(plan, run, start)
        is_sampled = start + count >= run.request.num_tokens
        return run.tokens[certain_end : certain_end + accepted_count + 1] if is_sampled else []

    def _compute_layer(self, run, layer, positions, certain_end):
        """The tokens from `certain_end` on are drafts."""
        (read, written), progress = positions, self._progress[run.request.request_id][layer.name]
        states, page_ids = self._compute_states(run, layer.name), np.array(layer.page_ids)
        words = layer.tensor.view(torch.uint8).numpy()[..., :8].view(np.int64)
        is_mamba = layer.manager_config.manager_cls.__name__ == "MambaManager"
        if len(read):
            slots = (progress.find_page(page_ids), 0, 0) if is_mamba else _select_slots(layer, read)
            if (words[slots].ravel() != states[read]).any():
                self.wrong_reads.append((run.request.request_id, layer.name, int(read[-1])))
                states[:] = WRONG_STATE
        states[progress.token_count :] = WRONG_STATE
        if is_mamba:
            progress.write_states(
                words[:, 0, 0], page_ids, states[certain_end - 1 : written[0] + 1], certain_end
            )
        else:
            words[_select_slots(layer, written)] = states[written, None]

    def _write_checkpoints(self, plan, run, start):
        """A Mamba kernel also writes the state within a prefill to the page that the scheduler names."""
        for group_id, checkpoints in (plan.mamba_prefill_checkpoints or {}).items():
            if run.request.request_id in checkpoints:
                offset, page_id = checkpoints[run.request.request_id]
                for name in self.worker_config.kv_cache_groups[group_id].layer_names:
                    state = self._compute_states(run, name)[start + offset - 1, None]
                    self.tensors[name].view(torch.uint8).numpy()[page_id, 0, 0, :8] = state.view(np.uint8)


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
        # vLLM schedules asynchronously with every drafter but `ngram`.
        for overlap in (1, 1 if name.endswith("ngram") else 2):
            config.scheduler_config.async_scheduling = overlap > 1
            with DigestEngine(config, None, page_count, overlap=overlap) as engine:
                counts += run_random_workload(engine, prompts, generator) + engine.counts
                assert not engine.wrong_reads, f"seed {seed}: {engine.wrong_reads}"
        with DigestEngine(config, None, page_count) as reader:
            for prompt in [*reversed(prompts), *(generate_tokens(each, 71) for each in prompts)]:
                counts["hit_tokens"] += reader.run_prompt(prompt)
                assert reader.scheduler.reset_prefix_cache(reset_connector=True)
    return counts


if __name__ == "__main__":
    run_families(run_workloads, DIGEST_FAMILIES, Path(sys.argv[1], "counts.pickle"), *sys.argv[2:])
