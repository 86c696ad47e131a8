"""Speculative decoding beside Mamba layers, under vLLM's real scheduler.

The simulated worker moves each state between pages by the rules of vLLM's GPU model runner: a step leaves
one state for each draft token, and the next step continues from that of the last accepted one.
"""

import random
from collections import Counter

import numpy as np
import pytest
import vllm_setup as setup
from test_vllm_scheduler import (  # noqa: F401
    NGRAM,
    SEED_COUNT,
    create_case_config,
    create_config,
    model_directory,
)
from vllm_draft_progress import Progress
from vllm_setup import OFFLOADING, PAGE_TOKENS
from vllm_simulation import WRONG_STATE, Engine, create_prompt, generate_tokens, run_random_workload

# ruff: noqa: F811

pytestmark = setup.requires_offloading

STAGES = [["full", "mamba"]]
CASES = [pytest.param(1, NGRAM, id="ngram"), pytest.param(2, {"drafter": "mtp"}, id="mtp_async")]
OTHER_DRAFTERS = [pytest.param(1, {"drafter": each}, id=each) for each in ("mtp", "eagle", "eagle3")]


class DraftingEngine(Engine):
    def __init__(self, config, page_count=128, **arguments):
        super().__init__(config, STAGES, page_count, **arguments)
        self._progress = {}
        self.counts = Counter()

    def _run_forward(self, plan, request_id):
        run, count = self._runs[request_id], plan.num_scheduled_tokens[request_id]
        # A request is new again after a preemption.
        if any(each.req_id == request_id for each in plan.scheduled_new_reqs):
            start = run.request.num_computed_tokens - count
            self._progress[request_id] = Progress(start, PAGE_TOKENS)
            run.hit_tokens = start if run.hit_tokens is None else run.hit_tokens
        progress = self._progress[request_id]
        start, draft_count = progress.token_count, len(plan.scheduled_spec_decode_tokens.get(request_id, []))
        accepted_count = self._random.randint(0, draft_count)
        self.counts.update(accepted=accepted_count, rejected=draft_count - accepted_count)
        end = start + count
        certain_end = end - draft_count
        progress.token_count = accepted_end = certain_end + accepted_count
        page_tables = self.scheduler.kv_cache_manager.get_block_ids(request_id)
        for name, group_id, words in self._layers:
            states, page_ids = self._compute_states(run, name), np.array(page_tables[group_id])
            if name.endswith("mamba"):
                found = words[progress.find_page(page_ids), 0, :1] if start else states[:0]
                expected = states[start - 1 : start] if start else found
            else:
                read = np.arange(start)
                found, expected = words[page_ids[read // PAGE_TOKENS], read % PAGE_TOKENS, 0], states[:start]
            if (found != expected).any():
                self.wrong_reads.append((request_id, name, start))
                states[:] = WRONG_STATE
            states[accepted_end:] = WRONG_STATE
            if name.endswith("mamba"):
                progress.write_states(words[:, 0], page_ids, states[certain_end - 1 : end], certain_end)
            else:
                written = np.arange(start, end)
                words[page_ids[written // PAGE_TOKENS], written % PAGE_TOKENS] = states[written, None]
        return run.tokens[certain_end : accepted_end + 1] if end >= run.request.num_tokens else []


@pytest.mark.parametrize(("overlap", "arguments"), CASES + OTHER_DRAFTERS)
def test_second_engine_restores_the_prompt(create_case_config, overlap, arguments):
    config = create_case_config(OFFLOADING, STAGES, overlap, arguments)
    prompt = create_prompt(1, 12 * PAGE_TOKENS + 5)
    with DraftingEngine(config, overlap=overlap) as writer:
        assert writer.run_prompt(prompt, 70) == 0
    assert min(writer.counts["accepted"], writer.counts["rejected"]) > 0
    with DraftingEngine(config, overlap=overlap) as reader:
        next_turn = generate_tokens(prompt, 70) + create_prompt(2, 20)
        assert reader.run_prompt(next_turn, 20) >= 12 * PAGE_TOKENS


@pytest.mark.parametrize(("overlap", "arguments"), CASES)
def test_random_workloads_read_only_correct_state(create_case_config, overlap, arguments):
    config, counts = create_case_config(OFFLOADING, STAGES, overlap, arguments), Counter()
    for seed in range(SEED_COUNT):
        generator = random.Random(seed)
        shared = create_prompt(seed, generator.randrange(100))
        prompts = [
            shared + create_prompt(f"{seed} {each}", generator.randrange(100, 400)) for each in range(4)
        ]
        for _ in range(2):
            with DraftingEngine(config, generator.randrange(56, 72), overlap=overlap, seed=seed) as engine:
                counts += run_random_workload(engine, prompts, generator)
                assert not engine.wrong_reads, f"seed {seed}"
        with DraftingEngine(config, overlap=overlap) as reader:
            counts["hit_tokens"] += sum(reader.run_prompt(generate_tokens(each, 71)) for each in prompts)
    assert counts["hit_tokens"] > 300 * SEED_COUNT
    assert counts["preemptions"] > 0
