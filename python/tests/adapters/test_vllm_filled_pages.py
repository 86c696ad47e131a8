"""A hit of the tier reads only pages that its writer had filled, whatever the pages, windows and steps."""

import random

import pytest
import vllm_setup as setup
from test_vllm_scheduler import NGRAM, SEED_COUNT, create_config, model_directory  # noqa: F401
from vllm_setup import OFFLOADING, Layer
from vllm_simulation import WRONG_STATE, Engine, create_prompt, generate_tokens, run_random_workload

# ruff: noqa: F811

pytestmark = setup.requires_offloading


class PoisonedEngine(Engine):
    """The null page, which stands for each unfilled one, holds wrong state. So do the zeros of a new page."""

    def _execute_plan(self, plan):
        for _, _, words in self._layers:
            words[0] = WRONG_STATE
        return super()._execute_plan(plan)

    def hide_chunks(self, names):
        """Make each lookup miss if its chunk is then in `names`, as after an eviction."""
        from vllm.v1.kv_offload.base import LookupResult

        tier = self.get_connector()._tier
        look_up = tier.lookup
        tier.lookup = lambda name, context: LookupResult.MISS if name in names else look_up(name, context)

    def list_chunk_names(self, run):
        """Return the names of a waiting request's chunks, by group."""
        tier = self.get_connector()._tier
        return [tier._list_names(tier._requests[run.request.request_id], each) for each in tier._chunk_tokens]


def test_hit_does_not_end_in_the_unfilled_pages_of_a_window_chunk(create_config):
    """The window has chunks of 128 tokens, and full attention of 64. A writer has their last 64 tokens."""
    stages, prompt = [[Layer(16), Layer(32, 40)]], create_prompt(1, 4 * 128 + 1)
    config = create_config(OFFLOADING, {"block_tokens": 128}, prefix_cache_retention_interval=128)
    with PoisonedEngine(config, stages) as writer:
        writer.run_prompt(prompt[:385], extra_args={"kv_transfer_params": {"max_offload_tokens": 0}})
        assert writer.run_prompt(prompt) == 384
    with PoisonedEngine(config, stages) as reader:
        assert reader.run_prompt(prompt) == 512
    for hidden_index, expected_tokens in [(5, 0), (6, 384), (7, 384)]:
        with PoisonedEngine(config, stages) as reader:
            run = reader.add_request(prompt)
            reader.hide_chunks([reader.list_chunk_names(run)[0][hidden_index]])
            reader.run_until_idle()
            assert (reader.wrong_reads, run.hit_tokens) == ([], expected_tokens)


@pytest.mark.parametrize("seed", range(3 * SEED_COUNT))
def test_random_layers_read_only_filled_pages(create_config, tmp_path, seed):
    generator = random.Random(seed)
    # vLLM gives a page more tokens only beside a layer with larger heads.
    layers = [Layer(16, generator.choice([None, None, None, generator.randrange(2, 100)]))]
    for _ in range(generator.choice([1, 1, 2])):
        window_tokens = generator.choice(
            [17, 32, 33, generator.randrange(2, 40), generator.randrange(2, 160)]
        )
        layers.append(Layer(generator.choice([16, 32, 32, 32, 64]), window_tokens))
    layers += [Layer(32)] * (generator.random() < 0.2)
    block_tokens = min(128, max(each.page_tokens for each in layers) * generator.choice([1, 2, 4, 4, 4]))
    arguments = {
        "max_num_batched_tokens": generator.randrange(24, 120),
        "prefix_cache_retention_interval": generator.choice([None, 0, block_tokens, block_tokens]),
    }
    drafter = generator.choice([None, None, "ngram", "eagle"])
    if drafter == "eagle":
        draft = str(setup.save_model(tmp_path / "draft", seed=2, num_hidden_layers=1))
        arguments["speculative_config"] = {"method": drafter, "model": draft, "num_speculative_tokens": 2}
    arguments |= NGRAM if drafter == "ngram" else {}
    config = create_config(OFFLOADING, {"block_tokens": block_tokens, "constant_weights": True}, **arguments)
    shared = create_prompt(seed, generator.randrange(200))
    prompts = [shared + create_prompt(f"{seed} {each}", generator.randrange(200, 300)) for each in range(3)]
    page_count = 20 + sum(576 // each.page_tokens for each in layers)
    with PoisonedEngine(config, [layers], page_count, seed=seed) as writer:
        run_random_workload(writer, prompts, generator)
        for prompt in prompts:
            writer.run_prompt(prompt, 70)
    with PoisonedEngine(config, [layers], page_count, seed=seed) as reader:
        hidden_names, hit_tokens = set(), 0
        reader.hide_chunks(hidden_names)
        for _ in range(20):
            tokens = generate_tokens(generator.choice(prompts), 70)
            token_count = generator.choice([len(tokens), len(tokens), generator.randrange(3, 18) * 16])
            options = {"kv_transfer_params": {"max_offload_tokens": 0}}
            run = reader.add_request(tokens[:token_count], extra_args=options)
            hidden_names.clear()
            for names in reader.list_chunk_names(run):
                hidden_names.update(generator.sample(names, min(len(names), generator.choice([0, 1]))))
            reader.run_until_idle()
            assert not reader.wrong_reads
            hit_tokens += run.hit_tokens
            if generator.random() < 0.8:
                assert reader.scheduler.reset_prefix_cache(reset_connector=True)
    assert hit_tokens or arguments["prefix_cache_retention_interval"] == 0


def test_blocks_of_the_format_without_the_hit_filter_miss(create_config, monkeypatch):
    """Their writer may have computed them from unfilled pages."""
    config, prompt = create_config(OFFLOADING), create_prompt(1, 100)
    with monkeypatch.context() as patch:
        patch.setattr("kvfence.adapters.vllm.tier_connector._BLOCK_FORMAT", 1)
        for expected_tokens in (0, 96):
            with Engine(config) as engine:
                assert engine.run_prompt(prompt) == expected_tokens
    with Engine(config) as reader:
        assert reader.run_prompt(prompt) == 0
