"""Changed files and refusals during the start, through the worker wrapper and the executor of vLLM."""

import copy
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest
import vllm_setup as setup
from engine_releases import get_metric
from vllm_setup import BLOCK_TOKENS, DIRECT, OFFLOADING, ROUTES, requires_offloading
from vllm_simulation import Engine, create_prompt

# isort: split
import psutil
from test_weight_files import change_mode, overwrite_and_restore
from test_weight_mounts import replace_by_rename
from vllm.v1.executor.abstract import Executor
from vllm.v1.worker.worker_base import WorkerBase, WorkerWrapperBase

from kvfence.adapters.status import DISABLED_METRIC
from kvfence.adapters.vllm import identity
from kvfence.adapters.vllm.load_record import list_model_configs
from kvfence.adapters.vllm.options import REFUSED_KEY

PROMPT = create_prompt(1, 2 * BLOCK_TOKENS + 1)
ALL_TOKENS = 2 * BLOCK_TOKENS


@pytest.fixture(params=ROUTES)
def route(request):
    return request.param


@pytest.fixture
def model(tmp_path):
    return setup.save_model(tmp_path / "model")


@pytest.fixture
def create_config(cluster, tenant, model, route):
    def create(directory=model, settings=None, **arguments):
        transfer = setup.create_transfer(cluster, tenant, route, model_version="1", **settings or {})
        return setup.create_config(directory, transfer, **arguments)

    return create


def create_wrapper(config, load_model=None):
    wrapper = object.__new__(WorkerWrapperBase)
    wrapper.vllm_config, wrapper.worker = config, SimpleNamespace(load_model=load_model)
    return wrapper


def read_weights(config):
    for each in list_model_configs(config):
        Path(each.model, "model.safetensors").read_bytes()


def start_engine(config, load_model=read_weights):
    """Each worker calls `load_model` with its configuration, through vLLM's wrapper."""
    create_connector = setup.create_worker_connector

    def load_and_create_connector(worker_config, cache_config):
        create_wrapper(worker_config, lambda: load_model(worker_config)).load_model()
        return create_connector(worker_config, cache_config)

    with mock.patch.object(setup, "create_worker_connector", load_and_create_connector):
        return Engine(config)


def count_hit_tokens(config, load_model=read_weights):
    with start_engine(config, load_model) as engine:
        return engine.run_prompt(PROMPT)


def list_open_files(directory):
    return [each.path for each in psutil.Process().open_files() if each.path.startswith(str(directory))]


def test_chmod_and_marker_file_keep_the_cache(create_config, model):
    def load_beside_chmod(config):
        read_weights(config)
        for path in (model, *model.iterdir()):
            change_mode(path)
        (model / "READY.json").write_text("{}")

    assert count_hit_tokens(create_config()) == 0
    with start_engine(create_config(), load_beside_chmod) as engine:
        assert engine.run_prompt(PROMPT) == ALL_TOKENS
        assert list_open_files(model) == []


def test_fitted_length_shares_only_with_the_same_rope_factors(create_config, tmp_path):
    """With `max_model_len` -1, vLLM builds the model for the full context, and then lowers the field."""

    def load_and_fit(config):
        read_weights(config)
        config.model_config.max_model_len = 288

    directory = setup.save_rope_model(tmp_path / "longrope", "longrope")
    assert count_hit_tokens(create_config(directory, max_model_len=288)) == 0
    hit_counts = [count_hit_tokens(create_config(directory, max_model_len=576), load_and_fit) for _ in "ab"]
    assert hit_counts == [0, ALL_TOKENS]
    assert count_hit_tokens(create_config(directory, max_model_len=288)) == ALL_TOKENS


def test_directory_that_is_replaced_during_the_load_misses(create_config, model, tmp_path):
    def load_other_model(config):
        with replace_by_rename(model, other_model):
            read_weights(config)

    other_model = setup.save_model(tmp_path / "other", seed=2)
    assert [count_hit_tokens(create_config()) for _ in range(2)] == [0, ALL_TOKENS]
    assert count_hit_tokens(create_config(), load_other_model) == 0


@requires_offloading
@pytest.mark.parametrize("route", [OFFLOADING])
def test_draft_model_that_is_replaced_during_the_load_misses(create_config, tmp_path):
    def load_other_draft(config):
        with replace_by_rename(draft, other_draft):
            read_weights(config)

    draft, other_draft = (
        setup.save_model(tmp_path / str(seed), seed, num_hidden_layers=1) for seed in (1, 2)
    )
    config = create_config(
        speculative_config={"method": "eagle", "model": str(draft), "num_speculative_tokens": 2}
    )
    assert [bool(count_hit_tokens(config)) for _ in range(2)] == [False, True]
    assert count_hit_tokens(config, load_other_draft) == 0


@pytest.mark.parametrize("is_bypassed", [False, True], ids=["overwritten", "unknown loader"])
def test_engine_with_unverified_weights_serves_without_the_cache(create_config, model, is_bypassed):
    def load_model(config):
        if not is_bypassed:
            read_weights(config)
            overwrite_and_restore(model / "model.safetensors")

    count_hit_tokens(create_config())
    with start_engine(create_config(), load_model) as engine:
        assert engine.run_prompt(PROMPT) == 0
        assert engine.run_prompt(create_prompt(2, len(PROMPT))) == 0
        assert engine.get_metric(DISABLED_METRIC, "unverified_weights") == 1
    with start_engine(create_config()) as engine:
        assert engine.run_prompt(create_prompt(2, len(PROMPT))) == 0


def test_second_worker_with_the_same_configuration_hashes_its_own_load(create_config, model):
    config, digests = create_config(), []
    for seed in (1, 1, 2):
        setup.save_model(model, seed)
        create_wrapper(config, lambda: read_weights(config)).load_model()
        digests.append(identity._hash_weights(config))
    assert digests[0] == digests[1] != digests[2]


def test_load_before_the_import_of_the_connector_is_unverified(create_config):
    # The connector looks for the worker among its callers.
    self = object.__new__(WorkerBase)  # noqa: F841
    assert identity._hash_weights(create_config()).startswith("unverified_weights")


def test_front_end_refuses_a_setting_and_names_both_remedies(create_config):
    Executor.get_class(create_config())
    with pytest.raises(ValueError, match=r"'xxhash'.*use a cryptographic hash.*set serve_if_refused to true"):
        Executor.get_class(create_config(prefix_caching_hash_algo="xxhash"))


@requires_offloading
@pytest.mark.parametrize("route", [DIRECT])
def test_front_end_names_the_tier_for_a_hybrid_model(create_config, monkeypatch):
    configs = [create_config(settings={"serve_if_refused": each}) for each in (False, True)]
    monkeypatch.setattr(type(configs[0].model_config), "is_hybrid", True)
    with pytest.raises(ValueError, match=r"'Mamba'.*use KvfenceOffloadingConnector"):
        Executor.get_class(configs[0])
    Executor.get_class(configs[1])
    assert not configs[1].scheduler_config.disable_hybrid_kv_cache_manager


def test_engine_with_a_refused_setting_serves_without_the_cache(create_config, model):
    config = create_config(settings={"serve_if_refused": True})
    Executor.get_class(config)
    assert [count_hit_tokens(config) for _ in range(2)] == [0, ALL_TOKENS]
    config.cache_config.kv_sharing_fast_prefill = True
    Executor.get_class(config)
    for _ in range(2):
        with start_engine(config) as engine:
            assert engine.get_metric(DISABLED_METRIC, "refused_configuration") == 1
            assert engine.run_prompt(PROMPT) == 0
            assert list_open_files(model) == []


def test_invalid_setting_stops_a_refused_engine(create_config):
    config = create_config(
        settings={"serve_if_refused": True, "timeout": -1}, prefix_caching_hash_algo="xxhash"
    )
    Executor.get_class(config)
    with pytest.raises(ValueError, match="'timeout' must be a positive"), start_engine(config):
        pass


def test_refused_encoder_decoder_model_gets_no_connector(create_config):
    """vLLM's scheduler raises for such a model with any connector."""
    config = create_config(settings={"serve_if_refused": True}, prefix_caching_hash_algo="xxhash")
    vars(config.model_config)["is_encoder_decoder"] = True
    Executor.get_class(config)
    assert config.kv_transfer_config is None
    assert get_metric("vllm", "refused_configuration") == 1


@requires_offloading
@pytest.mark.parametrize("route", [OFFLOADING])
def test_refused_layer_of_one_stage_disables_every_process(create_config):
    config = create_config(settings={"serve_if_refused": True}, pipeline_parallel_size=2)
    stages = [["full"], ["full", "sink"]]
    _, caches = setup.create_caches(config, stages, 128, 32)
    wrappers = [create_wrapper(copy.deepcopy(config)) for _ in stages]
    for wrapper in wrappers:
        wrapper.initialize_from_config = lambda _: None
    executor = SimpleNamespace(
        vllm_config=config,
        collective_rpc=lambda name, args=(): [getattr(each, name)(*args) for each in wrappers],
    )
    Executor.initialize_from_config(executor, [each for each, _ in caches])
    for process in (executor, *wrappers):
        connector = setup.create_worker_connector(process.vllm_config, caches[0][0])
        assert connector.reason == "refused_configuration"


def test_refused_quantization_of_a_loaded_model_disables_the_cache(create_config):
    count_hit_tokens(create_config())
    with start_engine(create_config(settings={"serve_if_refused": True})) as engine:
        engine.workers[0]._worker_guard._check_model(
            SimpleNamespace(secondary_weights=["source"], modules=list)
        )
        engine.run_prompt(create_prompt(2, 4))
        assert engine.get_metric(DISABLED_METRIC, "refused_configuration") == 1
        assert engine.run_prompt(PROMPT) == 0


@requires_offloading
def test_front_end_checks_a_child_of_multi_connector(cluster, tenant, model, route):
    def create_config(sibling_name, **settings):
        children = [{"kv_connector": sibling_name, "kv_role": "kv_producer"}]
        children.append(setup.create_transfer(cluster, tenant, route, **settings))
        transfer = children[1] | {"kv_connector": "MultiConnector", "kv_connector_module_path": None}
        return setup.create_config(model, transfer | {"kv_connector_extra_config": {"connectors": children}})

    Executor.get_class(create_config("NixlConnector"))
    with pytest.raises(ValueError, match="another connector in MultiConnector is 'OffloadingConnector'"):
        Executor.get_class(create_config("OffloadingConnector"))
    Executor.get_class(config := create_config("OffloadingConnector", serve_if_refused=True))
    assert config.kv_transfer_config.kv_connector_extra_config["connectors"][1]["kv_connector_extra_config"][
        REFUSED_KEY
    ]
