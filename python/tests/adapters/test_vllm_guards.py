"""Updates, reusable names, other connectors and cluster faults, under vLLM's real scheduler."""

import os
import signal
import subprocess
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest
import vllm_setup as setup
from support import pause_process
from vllm_setup import BLOCK_TOKENS, OFFLOADING, ROUTES, requires_offloading
from vllm_simulation import Engine, create_prompt

# isort: split
import safetensors.torch
import torch
from vllm.lora.lora_model import LoRAModel
from vllm.lora.lora_weights import LoRALayerWeights
from vllm.lora.model_manager import LoRAModelManager
from vllm.lora.request import LoRARequest
from vllm.multimodal.inputs import (
    MultiModalBatchedField,
    MultiModalFeatureSpec,
    MultiModalFieldElem,
    MultiModalFlatField,
    MultiModalKwargsItem,
    PlaceholderRange,
)
from vllm.v1.worker.gpu_worker import Worker

import kvfence
from kvfence.adapters.status import DISABLED_METRIC
from kvfence.adapters.vllm import acceptance, worker_guard
from kvfence.adapters.vllm.buffer_files import derive_buffer_id
from kvfence.adapters.vllm.rows import RowClient, RowFormat
from kvfence.testing import LocalCluster

ALL_TOKENS = 8 * BLOCK_TOKENS
PROMPT, OTHER_PROMPT = create_prompt(1, ALL_TOKENS + 1), create_prompt(2, ALL_TOKENS + 1)
tier_only = pytest.mark.parametrize("route", [pytest.param(OFFLOADING, marks=requires_offloading, id="tier")])


@pytest.fixture(scope="module")
def model_directory(tmp_path_factory):
    return setup.save_model(tmp_path_factory.mktemp("model"))


@pytest.fixture(params=ROUTES)
def route(request):
    return request.param


@pytest.fixture
def config(cluster, tenant, model_directory, route):
    return setup.create_config(model_directory, setup.create_transfer(cluster, tenant, route))


def count_hit_tokens(config, prompt=PROMPT, **fields):
    with Engine(config) as engine:
        return engine.run_prompt(prompt, **fields)


def check_cache_is_unused_after_update(config, update, reason="weights_changed"):
    """`update` changes the weights of an idle engine, so that the scheduler plans a load before it knows."""
    count_hit_tokens(config)
    with Engine(config) as engine:
        update(engine)
        engine.weights += 1
        assert engine.run_prompt(PROMPT) == 0
        engine.run_prompt(OTHER_PROMPT)
    assert engine.get_metric(DISABLED_METRIC, reason) == 1
    assert count_hit_tokens(config) == ALL_TOKENS
    assert count_hit_tokens(config, OTHER_PROMPT) == 0


@pytest.mark.parametrize("method", ["reload_weights", "reset_weights", "update_weights", "update_config"])
def test_update_method_stops_loads_and_stores(config, monkeypatch, method):
    monkeypatch.setattr(Worker, method, lambda _: None)
    check_cache_is_unused_after_update(config, lambda _: getattr(Worker, method)(None))


def test_prefix_cache_reset_stops_loads_and_stores(config):
    check_cache_is_unused_after_update(
        config, lambda engine: engine.scheduler.reset_prefix_cache(), "prefix_cache_reset"
    )


@pytest.mark.parametrize("change", ["written", "replaced", "one element", "declared constant"])
def test_direct_write_by_worker_extension_stops_loads_and_stores(config, change):
    config.kv_transfer_config.kv_connector_extra_config["constant_weights"] = change == "declared constant"
    config.parallel_config.worker_extension_cls = "module.Extension"
    model = torch.nn.Linear(128, 128)

    def update(engine):
        engine.workers[0]._worker_guard._inspect_worker(
            SimpleNamespace(get_model=lambda: model, get_draft_model=lambda: None)
        )
        if change == "replaced":
            model.weight = torch.nn.Parameter(model.weight + 1)
        elif change == "one element":
            model.weight.data[77, 99] += 1
        else:
            model.weight.data += 1

    check_cache_is_unused_after_update(config, update)


@pytest.mark.parametrize("owner", ["model", "submodule", "drafter"])
def test_load_method_of_an_instance_stops_loads_and_stores(config, owner):
    """The modules have no parameters, as if vLLM had repacked them, so no sample detects the update."""
    modules = {"submodule": torch.nn.Module(), "drafter": torch.nn.Module()}
    modules["model"] = torch.nn.Sequential(modules["submodule"])
    modules[owner].load_weights = lambda _: None

    def update(engine):
        engine.workers[0]._worker_guard._inspect_worker(
            SimpleNamespace(get_model=lambda: modules["model"], get_draft_model=lambda: modules["drafter"])
        )
        modules[owner].load_weights([])

    check_cache_is_unused_after_update(config, update)


def test_each_update_method_exists():
    assert not [name for name in worker_guard._UPDATE_METHODS if not hasattr(Worker, name)]


class AdapterManager(LoRAModelManager):
    """vLLM's registry of adapters, without a model."""

    def __init__(self):
        self._registered_adapters = {}

    def _validate_moe_lora_format(self, lora):
        pass

    def _create_merged_loras_inplace(self, lora):
        pass

    def list_adapters(self):
        return self._registered_adapters

    def load(self, adapter_id, value):
        layer = LoRALayerWeights("layer", 2, 2, torch.full((2, 4), value), torch.ones(4, 2))
        self._add_adapter(LoRAModel(adapter_id, 2, {"layer": layer}))


def run_with_adapter(engine, adapter_id, value, prompt=PROMPT):
    return engine.run_prompt(prompt, content=value, lora_request=LoRARequest("name", adapter_id, "/adapter"))


def count_adapter_hit_tokens(config, adapter_id, value, prompt=PROMPT):
    with Engine(config) as engine:
        AdapterManager().load(adapter_id, value)
        engine.run_prompt([5, 6])
        return run_with_adapter(engine, adapter_id, value, prompt)


def test_adapter_hits_by_content(config):
    assert count_hit_tokens(config) == 0
    assert count_adapter_hit_tokens(config, 1, 0.5) == 0
    assert count_adapter_hit_tokens(config, 2, 0.5) == ALL_TOKENS
    assert count_adapter_hit_tokens(config, 1, 0.25) == 0


@pytest.mark.parametrize("new_id", [1, 2])
def test_adapter_replaced_under_its_name_neither_loads_nor_stores(config, new_id):
    count_adapter_hit_tokens(config, 1, 0.5)
    with Engine(config) as engine:
        manager = AdapterManager()
        manager.load(1, 0.5)
        run_with_adapter(engine, 1, 0.5, OTHER_PROMPT[:100])
        manager.load(new_id, 0.25)
        assert run_with_adapter(engine, new_id, 0.25) == 0
        # vLLM's own prefix cache has the old adapter's state under the same name.
        assert run_with_adapter(engine, new_id, 0.25, OTHER_PROMPT) == 0
    assert count_adapter_hit_tokens(config, 1, 0.25, OTHER_PROMPT) == 0
    assert count_adapter_hit_tokens(config, 1, 0.5, OTHER_PROMPT) <= 100


def test_loaded_adapter_does_not_follow_a_write_to_its_file(config, tmp_path):
    """vLLM copies the tensors to a slot long after they were hashed."""
    path = tmp_path / "adapter.safetensors"
    path.write_bytes(safetensors.torch.save({"a": torch.ones(2, 4), "b": torch.ones(4, 2)}))
    with Engine(config), torch.inference_mode():
        tensors = safetensors.torch.load_file(path)
        layer = LoRALayerWeights("layer", 2, 2, tensors["a"], tensors["b"])
        AdapterManager()._add_adapter(LoRAModel(1, 2, {"layer": layer}))
    with path.open("r+b") as stream:
        stream.write(safetensors.torch.save({"a": torch.zeros(2, 4), "b": torch.zeros(4, 2)}))
    assert layer.lora_a.sum() == layer.lora_b.sum() == 8


def test_replaced_adapter_does_not_affect_other_adapters(config):
    other = {"content": 1.0, "lora_request": LoRARequest("other", 2, "/other")}
    for expected_tokens in (0, ALL_TOKENS):
        with Engine(config) as engine:
            manager = AdapterManager()
            for adapter_id, value in [(1, 0.5), (2, 1.0), (1, 0.25)]:
                manager.load(adapter_id, value)
            engine.run_prompt([5, 6])
            assert engine.run_prompt(PROMPT, **other) == expected_tokens
        assert engine.get_metric(DISABLED_METRIC, "lora_replaced") == 1


def test_request_that_reloads_its_adapter_loads_nothing(config):
    count_adapter_hit_tokens(config, 1, 0.5)
    with Engine(config) as engine:
        AdapterManager().load(1, 0.5)
        engine.run_prompt([5, 6])
        # Its forward pass would read the new files.
        request = LoRARequest("name", 1, "/adapter", load_inplace=True)
        assert engine.run_prompt(PROMPT, content=0.25, lora_request=request) == 0


def test_evicted_adapter_loads_nothing_because_its_files_may_have_changed(config):
    count_adapter_hit_tokens(config, 1, 0.5)
    with Engine(config) as engine:
        manager = AdapterManager()
        manager.load(1, 0.5)
        engine.run_prompt([5, 6])
        manager.list_adapters().clear()
        assert run_with_adapter(engine, 1, 0.5) == 0


def create_image(value, identifier, shape=(3, 8, 8), field=None):
    """A `value` of `None` stands for an item whose content did not reach the scheduler."""
    data = None
    if value is not None:
        element = MultiModalFieldElem(torch.full(shape, value), field or MultiModalBatchedField())
        data = MultiModalKwargsItem({"pixels": element})
    feature = MultiModalFeatureSpec(data, "image", identifier, PlaceholderRange(0, 20))
    return {"mm_features": [feature], "content": value}


def remove_encoder(engine):
    """The simulated model has none."""
    engine.scheduler._try_schedule_encoder_inputs = lambda _, __, count, budget, **___: (
        [],
        count,
        budget,
        [],
        [],
    )


def test_image_hits_by_content_whatever_its_identifier(config):
    def start_engine(cache_type="lru"):
        with mock.patch("kvfence.adapters.vllm.identity.describe_processor", return_value=cache_type):
            engine = Engine(config)
        engine.get_connector()._scheduler_guard._can_hash_media = cache_type == "lru"
        remove_encoder(engine)
        return engine

    with start_engine() as engine:
        assert engine.run_prompt(PROMPT, **create_image(1.0, "reused")) == 0
        assert engine.run_prompt(PROMPT, **create_image(2.0, "reused")) == 0
    with start_engine() as engine:
        image = create_image(1.0, "other")
        assert engine.run_prompt(PROMPT, **image) == ALL_TOKENS
        assert engine.run_prompt(PROMPT, **create_image(2.0, "reused")) == ALL_TOKENS
        assert engine.run_prompt(PROMPT, **create_image(3.0, "reused")) == 0
        # The field selects how the tensor reaches the encoder. `slices` is its position in the request.
        for dimension, first_row, expected_tokens in ((0, 0, 0), (1, 0, 0), (1, 3, ALL_TOKENS)):
            field = MultiModalFlatField(slices=[slice(first_row, first_row + 3)], dim=dimension)
            assert engine.run_prompt(PROMPT, **create_image(1.0, "reused", field=field)) == expected_tokens
        assert engine.run_prompt(PROMPT, **create_image(None, image["mm_features"][0].identifier)) == 0
    for _ in range(2):
        with start_engine() as engine:
            assert engine.run_prompt(PROMPT, **create_image(1.0, "sizes", (3,))) == 0
        with start_engine("shm") as engine:
            assert engine.run_prompt(PROMPT, **create_image(1.0, "reused")) == 0


@requires_offloading
@pytest.mark.parametrize("is_first", [True, False])
@pytest.mark.parametrize("load_policy", [None, "range_aware"])
def test_state_from_another_connector_is_never_stored(
    cluster, tenant, model_directory, route, config, is_first, load_policy, monkeypatch
):
    from vllm.distributed.kv_transfer.kv_connector.v1.decode_bench_connector import DecodeBenchConnector

    # It claims each prompt and fills the pages with a constant, like a prefill engine with other weights.
    children = [
        setup.create_transfer(cluster, tenant, route),
        {"kv_connector": "DecodeBenchConnector", "kv_role": "kv_both"},
    ]
    transfer = {"kv_connector": "MultiConnector", "kv_role": "kv_both", "kv_load_failure_policy": "recompute"}
    transfer["kv_connector_extra_config"] = {"connectors": children if is_first else children[::-1]}
    transfer["kv_connector_extra_config"]["load_policy"] = load_policy
    multi_config = setup.create_config(model_directory, transfer)
    with pytest.raises(ValueError, match="another connector in MultiConnector is 'DecodeBenchConnector'"):
        Engine(multi_config)
    # From here on, it stands for an accepted connector that also loads for ordinary requests.
    monkeypatch.setattr(acceptance, "_PREFILL_DECODE_CONNECTORS", ["DecodeBenchConnector"])
    with mock.patch.object(DecodeBenchConnector, "get_num_new_matched_tokens", return_value=(0, False)):
        assert count_hit_tokens(multi_config) == 0
        assert count_hit_tokens(multi_config) == ALL_TOKENS
    with Engine(multi_config) as engine:
        # The second request hits the first one's pages locally.
        for _ in range(2):
            engine.add_request(OTHER_PROMPT, 40)
            engine.run_until_idle()
        assert engine.wrong_reads
        assert engine.get_connector()._scheduler_guard.status.disabled_reasons == {"foreign_state"}
    with mock.patch.object(DecodeBenchConnector, "get_num_new_matched_tokens", return_value=(0, False)):
        assert count_hit_tokens(multi_config, OTHER_PROMPT) == 0
    # A request that asks for a prefill engine's state is isolated, so the others still store.
    prompt = create_prompt(3, len(PROMPT))
    with Engine(multi_config) as engine:
        options = {"do_remote_prefill": True, "mrope_position_delta": -1}
        run = engine.add_request(prompt, 40, extra_args={"kv_transfer_params": options})
        assert run.request.sampling_params.extra_args == {"kv_transfer_params": options}
        engine.run_until_idle()
        assert engine.wrong_reads
        engine.wrong_reads.clear()
        with mock.patch.object(DecodeBenchConnector, "get_num_new_matched_tokens", return_value=(0, False)):
            assert engine.run_prompt(prompt) == 0
            assert count_hit_tokens(multi_config, prompt) == ALL_TOKENS


@pytest.mark.parametrize(
    ("role", "expected_tokens"), [("kv_consumer", (ALL_TOKENS, 0)), ("kv_producer", (0, ALL_TOKENS))]
)
def test_role_limits_direction(config, role, expected_tokens):
    count_hit_tokens(config)
    with mock.patch.object(config.kv_transfer_config, "kv_role", role), Engine(config) as engine:
        loaded_tokens = engine.run_prompt(PROMPT)
        engine.run_prompt(OTHER_PROMPT)
    assert (loaded_tokens, count_hit_tokens(config, OTHER_PROMPT)) == expected_tokens


def purge_tenant(cluster, tenant):
    command = [os.environ["KVFENCE_EXECUTABLE"], "purge", "--seeds", ",".join(cluster.seeds)]
    subprocess.run([*command, "--tenant", tenant], check=True)


def test_blocks_lost_after_the_lookup_are_recomputed_and_stored(cluster, tenant, config):
    count_hit_tokens(config)
    with Engine(config) as engine:
        run = engine.add_request(PROMPT)
        purge_tenant(cluster, tenant)
        engine.run_until_idle()
        assert (run.hit_tokens, engine.wrong_reads) == (0, [])
    assert count_hit_tokens(config) == ALL_TOKENS


def test_paused_cluster_causes_only_recomputation(model_directory, route):
    with LocalCluster(node_count=1) as cluster:
        transfer = setup.create_transfer(cluster, "acme", route, timeout=0.5, lookup_timeout=5)
        config = setup.create_config(model_directory, transfer)
        with Engine(config) as writer, Engine(config) as engine:
            writer.run_prompt(PROMPT)
            loading = engine.add_request(PROMPT)
            engine.waits_for_lookups = False
            pause_process(cluster.nodes[0].pid)
            try:
                assert engine.run_prompt(OTHER_PROMPT) == loading.hit_tokens == 0
            finally:
                os.kill(cluster.nodes[0].pid, signal.SIGCONT)


def test_blocks_are_placed_in_runs(model_directory, route):
    """In two runs, 77% of the prompts avoid one node of 8. Placed one by one, 12% would."""
    prompts = [create_prompt(seed, 16 * BLOCK_TOKENS + 1) for seed in range(40)]
    with LocalCluster(node_count=8, memory="64MiB") as cluster:
        config = setup.create_config(model_directory, setup.create_transfer(cluster, "acme", route))
        with Engine(config) as writer:
            for prompt in prompts:
                writer.run_prompt(prompt)
        os.kill(cluster.nodes[0].pid, signal.SIGKILL)
        with Engine(config) as reader:
            assert sum(reader.run_prompt(prompt) == 16 * BLOCK_TOKENS for prompt in prompts) >= 16


@tier_only
def test_window_chunk_with_absent_pages_is_not_stored(cluster, tenant, model_directory, route):
    """The window has 3 pages and a chunk 2. After a local hit of 14 pages, page 10 is absent."""
    transfer = setup.create_transfer(cluster, tenant, route, host_buffer_bytes=256 << 10)
    config, stages = setup.create_config(model_directory, transfer), [["full", "window"]]
    with Engine(config, stages, page_count=1024) as writer:
        writer.run_prompt(PROMPT[:225])
        # Other traffic replaces the rows of the host buffer.
        for seed in range(10, 18):
            writer.run_prompt(create_prompt(seed, 500))
        purge_tenant(cluster, tenant)
        assert writer.run_prompt(PROMPT[:235]) == 224
    # The window of this prompt has the pages 9 to 11. The first reader stores those that the cache lacks.
    for _ in range(2):
        with Engine(config, stages) as reader:
            hit_tokens = reader.run_prompt(PROMPT[:193])
    assert hit_tokens == 192


@tier_only
def test_running_engine_has_no_file_in_shared_memory(config):
    with Engine(config) as engine:
        assert not list(Path("/dev/shm").glob(f"*{derive_buffer_id(engine.config)}*"))


@pytest.mark.parametrize("route", [setup.DIRECT])
@pytest.mark.parametrize("force_staging", [False, True])
@requires_offloading
def test_layers_with_separate_storages_are_transferred(config, monkeypatch, force_staging):
    """vLLM's extensible cache gives each layer its own storage."""
    create_caches = setup.create_caches

    def create_separate_storages(*arguments):
        scheduler_config, workers = create_caches(*arguments)
        for _, tensors in workers:
            tensors.update({name: torch.from_dlpack(tensor) for name, tensor in tensors.items()})
            assert len({each.untyped_storage().data_ptr() for each in tensors.values()}) == 3
        return scheduler_config, workers

    monkeypatch.setattr(setup, "create_caches", create_separate_storages)
    config.kv_transfer_config.kv_connector_extra_config |= {
        "force_staging": force_staging,
        "staging_bytes": 1,
    }
    for expected_tokens in (0, ALL_TOKENS):
        with Engine(config, [["full"] * 3]) as engine:
            assert engine.run_prompt(PROMPT) == expected_tokens


@tier_only
def test_rows_above_the_block_limit_are_split(config, monkeypatch):
    monkeypatch.setattr("kvfence.adapters.vllm.rows.MAX_BLOCK_BYTES", 1500)
    assert count_hit_tokens(config) == 0
    with Engine(config) as engine:
        assert engine.get_connector()._tier._rows._format.part_count > 1
        assert engine.run_prompt(PROMPT) == ALL_TOKENS


def test_parts_from_two_writers_are_no_hit(client, tenant):
    assert RowFormat.choose(80 << 20) == RowFormat(80 << 20, 2)
    row_format, names = RowFormat(4096, 2), [bytes(36), b"1" * 36]
    identity = kvfence.Identity(tenant, "model", "layout", 16, row_format.block_bytes)
    rows = RowClient(client, identity, row_format, memoryview(bytearray(os.urandom(8192))))
    chain = rows.derive_chain(names, None, is_ordered=True)
    client.store(chain[:3], bytes(3 * row_format.block_bytes))
    rows.start_transfer(chain, 0, names, [0, 1], 10, is_load=False).list_statuses()
    assert rows.start_transfer(chain, 0, names, [0, 1], 10, is_load=True).list_statuses() == [
        "hit",
        "mixed_writers",
    ]


def test_metrics_reach_the_engines_registry(config, monkeypatch):
    monkeypatch.setattr("kvfence.adapters.vllm.metrics._SAMPLE_INTERVAL_SECONDS", 0)
    count_hit_tokens(config)
    with Engine(config) as engine:
        engine.run_prompt(PROMPT)
    registry = engine.collect_metrics()
    labels = {"engine": "0", "operation": "load", "status": "hit"}
    assert registry.get_sample_value("vllm:kvfence_blocks_total", labels) == 8
    samples = [sample for family in registry.collect() for sample in family.samples]
    assert any(
        each.name.startswith("kvfence_client_") and "le" in each.labels and each.value for each in samples
    )
