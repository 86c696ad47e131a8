"""What the connectors refuse, and what separates two engines, on vLLM's real configuration classes."""

import copy
import dataclasses
import json
import logging
import operator
import re
from types import SimpleNamespace
from unittest import mock

import pytest
import vllm_setup as setup
from vllm_setup import BLOCK_TOKENS, DIRECT, OFFLOADING, ROUTES, requires_offloading
from vllm_simulation import Engine, create_prompt

# isort: split
import torch
import transformers
from vllm.config import set_current_vllm_config
from vllm.model_executor.layers.fusion.mm_input_norm import build_mm_input_norm

from kvfence.adapters.vllm import acceptance, identity
from kvfence.adapters.vllm.options import Options

PROMPT = create_prompt(1, 4 * BLOCK_TOKENS + 1)
ALL_TOKENS = 4 * BLOCK_TOKENS


@pytest.fixture(scope="module")
def model_directory(tmp_path_factory):
    return setup.save_model(tmp_path_factory.mktemp("model"))


@pytest.fixture(params=ROUTES)
def route(request):
    return request.param


@pytest.fixture
def create_config(cluster, tenant, model_directory, route):
    def create(directory=model_directory, settings=None, **arguments):
        transfer = setup.create_transfer(cluster, tenant, route, **settings or {})
        return setup.create_config(directory, transfer, **arguments)

    return create


def count_hit_tokens(config, **arguments):
    with Engine(config, **arguments) as engine:
        return engine.run_prompt(PROMPT)


@requires_offloading
def test_each_restriction_names_a_setting_and_refuses_other_values(cluster, model_directory, monkeypatch):
    """A misspelled path would restrict nothing."""
    from vllm.config import EngramConfig, MultiModalConfig

    transfer = setup.create_transfer(cluster, "acme", OFFLOADING)
    config = setup.create_config(
        model_directory, transfer, speculative_config={"method": "ngram", "num_speculative_tokens": 2}
    )
    config.model_config.multimodal_config = MultiModalConfig()
    config.engram_config = EngramConfig()
    config.model_config.hf_text_config.model_type = "qwen4_exp_text"
    cache_config, _ = setup.create_caches(config, [["full"]], 64, 32)
    options, coverage = Options.parse({"tenant": "acme"}), acceptance.OFFLOADING_COVERAGE
    acceptance.check_configuration(config, cache_config, options, coverage)
    # This property raises for the invalid methods below.
    monkeypatch.setattr(type(config), "num_reprefillable_tokens", 0)
    for path in {**acceptance._RESTRICTIONS, **coverage.restrictions}:
        parent, _, name = path.rpartition(".")
        owner = operator.attrgetter(parent)(config) if parent else config
        is_field = name in {each.name for each in dataclasses.fields(owner)} or name in vars(owner)
        with (
            mock.patch.object(owner if is_field else type(owner), name, "other"),
            pytest.raises(ValueError, match=f"{path} is 'other', expected .*remedy"),
        ):
            acceptance.check_configuration(config, cache_config, options, coverage)


@requires_offloading
def test_each_included_setting_exists(create_config):
    from kvfence.adapters.vllm.identity import _INCLUDED_SETTINGS

    assert len(operator.attrgetter(*_INCLUDED_SETTINGS)(create_config())) == len(_INCLUDED_SETTINGS)


@pytest.mark.parametrize(
    ("path", "value"),
    [
        ("kv_transfer_config.kv_load_failure_policy", "fail"),
        ("cache_config.prefix_caching_hash_algo", "xxhash"),
        ("cache_config.cache_dtype", "nvfp4"),
        ("cache_config.kv_cache_dtype_skip_layers", ["0"]),
        ("cache_config.kv_sharing_fast_prefill", True),
        ("model_config.runner_type", "pooling"),
        ("model_config.enable_sleep_mode", True),
        ("model_config.model_weights", "s3://bucket/weights"),
        ("load_config.load_format", "dummy"),
        ("load_config.load_format", "tensorizer"),
        ("attention_config.use_non_causal", True),
        ("parallel_config.decode_context_parallel_size", 2),
        ("weight_transfer_config", "nccl"),
    ],
)
def test_unsafe_setting_is_refused(create_config, path, value):
    config = create_config()
    parent, _, name = path.rpartition(".")
    cache_config, _ = setup.create_caches(config, [["full"]], 64, 32)
    setattr(operator.attrgetter(parent)(config) if parent else config, name, value)
    with pytest.raises(ValueError, match=re.escape(f"{path} is {value!r}")):
        setup.create_worker_connector(config, cache_config)


@pytest.mark.parametrize(
    ("rope_type", "arguments", "is_accepted"),
    [
        ("dynamic", {"max_model_len": 288}, True),
        ("dynamic", {}, False),
        ("longrope", {}, True),
        ("longrope", {"model_impl": "transformers"}, setup.HAS_OFFLOADING),
    ],
)
def test_rope_that_depends_on_the_batch_is_refused(
    create_config, tmp_path, rope_type, arguments, is_accepted
):
    with mock.patch.dict("os.environ", VLLM_ALLOW_LONG_MAX_MODEL_LEN="1"):
        config = create_config(setup.save_rope_model(tmp_path, rope_type), **arguments)
    if is_accepted:
        assert [count_hit_tokens(config) for _ in range(2)] == [0, ALL_TOKENS]
    else:
        with pytest.raises(ValueError, match=f"rope_type is '{rope_type}'"):
            Engine(config)


def test_request_ids_that_can_repeat_are_refused(create_config, monkeypatch):
    """vLLM raises at a retry of an aborted request whose load still runs."""
    monkeypatch.setenv("VLLM_DISABLE_REQUEST_ID_RANDOMIZATION", "1")
    with pytest.raises(ValueError, match="request ids can repeat"), Engine(create_config()):
        pass


def test_installed_plugin_misses(create_config, tmp_path, monkeypatch):
    config = create_config()
    count_hit_tokens(config)
    (directory := tmp_path / "patch-1.0.dist-info").mkdir()
    (directory / "METADATA").write_text("Name: patch\nVersion: 1.0\n")
    (directory / "entry_points.txt").write_text("[vllm.general_plugins]\npatch = patch:register\n")
    monkeypatch.syspath_prepend(tmp_path)
    assert count_hit_tokens(config) == 0


@pytest.mark.parametrize(("changes", "expected_tokens"), [({}, ALL_TOKENS), ({"weights": "other"}, 0)])
def test_identity_covers_the_experts_of_other_replicas(create_config, monkeypatch, changes, expected_tokens):
    def gather_replicas(replicas, ranks, group):
        replicas[1] = [rank | changes for rank in ranks]

    config = create_config()
    count_hit_tokens(config)
    monkeypatch.setattr(identity, "get_dp_group", lambda: mock.Mock(world_size=2))
    monkeypatch.setattr(torch.distributed, "all_gather_object", gather_replicas)
    assert count_hit_tokens(config) == expected_tokens


def test_each_number_format_hits_only_its_own_state(create_config):
    for arguments in setup.NUMBER_FORMATS:
        assert [count_hit_tokens(create_config(**arguments)) for _ in range(2)] == [0, ALL_TOKENS], arguments


@pytest.mark.parametrize(("model_type", "expected_tokens"), [("llama", ALL_TOKENS), ("mixtral", 0)])
def test_replica_count_matters_only_with_experts(create_config, tmp_path, model_type, expected_tokens):
    directory = setup.save_model(tmp_path, model_type=model_type)
    config = create_config(directory, data_parallel_size=2)
    assert count_hit_tokens(config) == 0
    config.parallel_config.data_parallel_rank = config.parallel_config.data_parallel_index = 1
    assert count_hit_tokens(config) == ALL_TOKENS
    assert count_hit_tokens(create_config(directory)) == expected_tokens


def test_untested_model_type_needs_the_operators_statement(create_config, tmp_path):
    directory = setup.save_model(tmp_path, model_type="apertus")
    with pytest.raises(ValueError, match="set verified_model_type to 'apertus'"):
        Engine(create_config(directory))
    assert count_hit_tokens(create_config(directory, {"verified_model_type": "apertus"})) == 0


@requires_offloading
@pytest.mark.parametrize(
    ("route", "stages", "arguments", "cause"),
    [
        (DIRECT, [["full"]], {"speculative_config": setup.NGRAM}, "speculative_config.method is 'ngram'"),
        (
            OFFLOADING,
            [["full"]],
            {"speculative_config": setup.NGRAM | {"kv_cache_dtype": "fp8"}},
            "speculative_config.kv_cache_dtype is 'fp8'",
        ),
        (OFFLOADING, [["full", "fp8"]], {}, "only some attention layers have an FP8"),
        (OFFLOADING, [["full"], ["fp8"]], {"pipeline_parallel_size": 2}, "only some attention layers"),
        (OFFLOADING, [["fp8", "mamba"]], {"dtype": "float16"}, "NaN of a Mamba layer"),
        (DIRECT, [["mla", "indexer"]], {}, "'sparse attention'.*use KvfenceOffloadingConnector"),
        (DIRECT, [["full", "mla"]], {}, "expected one size"),
        (OFFLOADING, [["mla", "packed"]], {"dtype": "float16"}, "a quantized part of the KV cache"),
        (OFFLOADING, [["full", "replay"]], {}, "sliding window with replay"),
        (OFFLOADING, [["mla", "indexer", "ring"]], {}, "ring buffer"),
        (OFFLOADING, [["full", "mamba", "ring"]], {"prefix_match_unit": 2}, "ring buffer"),
        (OFFLOADING, [["full", "mamba"]], {"scheduling_policy": "priority"}, "with Mamba layers, scheduling"),
    ],
)
def test_uncovered_layers_are_refused(create_config, stages, arguments, cause):
    with pytest.raises(ValueError, match=cause):
        Engine(create_config(**arguments), stages)


@requires_offloading
@pytest.mark.parametrize(("stages", "method"), [([["sink"]], None), ([["full"]], "suffix")])
def test_remedy_names_no_connector_that_also_refuses(create_config, stages, method):
    config = create_config(speculative_config=method and dict(setup.NGRAM))
    if method:
        config.speculative_config.method = method
    with pytest.raises(ValueError, match="refuses this configuration") as error:
        Engine(config, stages)
    assert "KvfenceOffloadingConnector" not in str(error.value)


@pytest.mark.skipif(setup.HAS_OFFLOADING, reason="vLLM 0.36 has other classes")
@pytest.mark.parametrize(
    "changes", [{"sliding_window": 64}, {"attention_chunk_size": 64}, {"non_causal": True}, {}]
)
def test_other_attention_is_refused_by_single_spec_release(create_config, changes):
    config = create_config()
    cache_config, _ = setup.create_caches(config, [["full"]], 64, 32)
    (group,) = cache_config.kv_cache_groups
    shape = {
        name: getattr(group.kv_cache_spec, name)
        for name in ("block_size", "num_kv_heads", "head_size", "dtype")
    }
    spec_class = setup.interface.FullAttentionSpec if changes else setup.interface.MLAAttentionSpec
    group.kv_cache_spec = spec_class(**shape, **changes)
    with pytest.raises(ValueError, match="a KV cache group is"):
        setup.create_worker_connector(config, cache_config)


def test_weights_from_a_second_repository_are_refused():
    with pytest.raises(ValueError, match="second repository"):
        acceptance.check_loaded_model(SimpleNamespace(secondary_weights=["source"], modules=list))


def create_int8_overrides(has_int8_activations):
    scheme = {"num_bits": 8, "type": "int", "symmetric": True}
    group = {"targets": ["Linear"], "weights": scheme | {"strategy": "channel"}}
    group["input_activations"] = scheme | {"strategy": "tensor"} if has_int8_activations else None
    format_name = "int-quantized" if has_int8_activations else "pack-quantized"
    quantization = {"quant_method": "compressed-tensors", "format": format_name}
    return {"quantization_config": quantization | {"config_groups": {"group_0": group}}}


def test_activation_quantization_that_hides_nan_is_refused(create_config):
    config = create_config(dtype="float16", hf_overrides=create_int8_overrides(True))
    with pytest.raises(ValueError, match="may quantize activations"), Engine(config):
        pass


@pytest.mark.parametrize(
    ("name", "value"),
    [("VLLM_MARLIN_INPUT_DTYPE", "int8"), ("VLLM_HUMMING_INPUT_QUANT_CONFIG", '{"dtype": "int8"}')],
)
def test_float16_with_quantized_weights_is_accepted_with_16_bit_activations(
    create_config, monkeypatch, name, value
):
    config = create_config(dtype="float16", hf_overrides=create_int8_overrides(False))
    assert count_hit_tokens(config) == 0
    monkeypatch.setenv(name, value)
    with pytest.raises(ValueError, match=name):
        Engine(config)


def test_float16_with_an_overlay_that_quantizes_activations_is_refused(create_config):
    overlay = {"linear": "fp8_per_channel"}
    config = create_config(
        dtype="float16", hf_overrides=create_int8_overrides(False), quantization_config=overlay
    )
    with pytest.raises(ValueError, match="may quantize activations"), Engine(config):
        pass


@requires_offloading
def test_float16_with_the_weight_only_shorthand_is_accepted_without_an_overlay(create_config):
    arguments = {"dtype": "float16", "quantization": "nvfp4_weight_only"}
    assert count_hit_tokens(create_config(**arguments)) == 0
    assert count_hit_tokens(create_config(**arguments)) == ALL_TOKENS
    config = create_config(**arguments, quantization_config={"moe": "fp8_per_block"})
    with pytest.raises(ValueError, match="may quantize activations"), Engine(config):
        pass


@requires_offloading
def test_explicit_null_activation_is_in_the_identity(create_config):
    """vLLM quantizes activations if the key is absent, and keeps 16 bits if it is `None`."""
    weight = {"weight": "fp8_per_channel_static"}
    hit_counts = [
        count_hit_tokens(create_config(quantization="online", quantization_config={"linear": spec}))
        for spec in (weight, weight | {"activation": None}, weight)
    ]
    assert hit_counts == [0, 0, ALL_TOKENS]


def test_duration_of_online_quantization_is_not_in_the_identity(create_config):
    configs = [create_config(quantization="fp8_per_tensor") for _ in range(2)]
    # vLLM adds to this field while it loads the model.
    configs[1].quant_config.online_quantization_time += 0.25
    assert [count_hit_tokens(config) for config in configs] == [0, ALL_TOKENS]


def test_only_one_dynamic_activation_scale_for_a_batch_is_refused(create_config):
    from vllm.config import set_current_vllm_config
    from vllm.model_executor.layers.fused_moe.config import FusedMoEQuantConfig
    from vllm.model_executor.layers.quantization.input_quant_fp8 import QuantFP8
    from vllm.model_executor.layers.quantization.utils.quant_utils import GroupShape

    def create_linear(is_static, shape, kernel_name="CutlassKernel"):
        with set_current_vllm_config(create_config()):
            return {"fp8_linear": type(kernel_name, (), {"quant_fp8": QuantFP8(is_static, shape)})()}

    def create_experts(dtype=torch.float8_e4m3fn, **fields):
        return {"moe_quant_config": FusedMoEQuantConfig.make(dtype, **fields)}

    def check_method(fields):
        layer = torch.nn.Module()
        layer.quant_method = SimpleNamespace(**fields)
        acceptance.check_loaded_model(torch.nn.Sequential(layer))

    for fields in (create_linear(False, GroupShape.PER_TENSOR), create_experts()):
        with pytest.raises(ValueError, match="one activation scale"):
            check_method(fields)
    check_method(create_linear(True, GroupShape.PER_TENSOR))
    check_method(create_linear(False, GroupShape.PER_TOKEN))
    check_method(create_linear(False, GroupShape.PER_TENSOR, "MarlinKernel"))
    check_method(create_experts(None))
    check_method(create_experts(a1_scale=torch.ones(1)))
    check_method(create_experts(per_act_token_quant=True))
    check_method(create_experts(block_shape=[128, 128]))


def test_quantization_file_that_the_front_end_read_is_in_the_identity(cluster, tmp_path):
    """The front end reads it before kvfence runs, so the hashed file can be another one."""
    directory, digests = setup.save_model(tmp_path), []
    for has_zero_point in (True, True, False):
        fields = {"w_bit": 4, "q_group_size": 32, "zero_point": has_zero_point}
        (directory / "quant_config.json").write_text(json.dumps(fields))
        config = setup.create_config(
            directory, setup.create_transfer(cluster, "acme", DIRECT), quantization="awq"
        )
        digests.append(identity._hash_settings(config))
    assert digests[0] == digests[1] != digests[2]


def create_mixed_precision_fields(algorithm):
    fields = {"quant_algo": "MIXED_PRECISION", "quantized_layers": {"lm_head": {"quant_algo": algorithm}}}
    return {"producer": {"name": "modelopt"}, "quantization": fields}


@pytest.mark.parametrize(
    ("method", "file_name", "contents"),
    [
        (
            "awq",
            "quant_config.json",
            [
                {"w_bit": 4, "q_group_size": 32, "zero_point": True, "modules_to_not_convert": [name]}
                for name in ("up_proj", "down_proj")
            ],
        ),
        (
            "modelopt_mixed",
            "hf_quant_config.json",
            [create_mixed_precision_fields(name) for name in ("NVFP4", "W4A16_NVFP4")],
        ),
    ],
)
def test_strings_and_lists_of_a_quantization_file_are_in_the_identity(
    create_config, tmp_path, method, file_name, contents
):
    directory, digests = setup.save_model(tmp_path), []
    fields = {"quant_method": "modelopt", "quant_algo": "MIXED_PRECISION"}
    overrides = {"quantization_config": fields} if method == "modelopt_mixed" else {}
    for content in (contents[0], *contents):
        (directory / file_name).write_text(json.dumps(content))
        config = create_config(directory, quantization=method, hf_overrides=overrides)
        digests.append(identity._hash_settings(config))
    assert digests[0] == digests[1] != digests[2]


def test_order_of_module_names_is_not_in_the_identity(create_config, tmp_path):
    """vLLM builds this list from a set, whose order differs between processes."""
    fields = {"w_bit": 4, "q_group_size": 32, "zero_point": True}
    (setup.save_model(tmp_path) / "quant_config.json").write_text(json.dumps(fields))
    config = create_config(tmp_path, quantization="awq")
    assert len(config.quant_config.modules_to_not_convert) > 1
    expected_digest = identity._hash_settings(config)
    config.quant_config.modules_to_not_convert.reverse()
    assert identity._hash_settings(config) == expected_digest


def test_quantization_file_outside_the_model_is_refused(create_config):
    with pytest.raises(ValueError, match="quantization_config_file, which kvfence does not hash"):
        Engine(create_config(hf_overrides={"quantization_config_file": "torchao.json"}))


def test_block_above_the_limit_is_refused(cluster, model_directory):
    config = setup.create_config(
        model_directory, setup.create_transfer(cluster, "acme", DIRECT, block_tokens=1 << 20)
    )
    with pytest.raises(ValueError, match="above the limit"):
        Engine(config)


def test_engines_share_only_if_their_state_is_equal(create_config, monkeypatch):
    assert count_hit_tokens(create_config()) == 0
    equal_arguments = {
        "max_num_seqs": 2,
        "max_num_batched_tokens": 64,
        "seed": 5,
        "served_model_name": "other",
        "trust_remote_code": True,
        "allow_deprecated_quantization": True,
        "override_generation_config": {"temperature": 0.5},
        "compilation_config": {"cache_dir": "/other"},
    }
    assert count_hit_tokens(create_config(**equal_arguments), page_count=99) == ALL_TOKENS
    for arguments in [
        {"hf_overrides": {"rope_parameters": {"rope_type": "default", "rope_theta": 50000.0}}},
        {"dtype": "float16"},
        {"kv_cache_dtype": "fp8"},
        {"max_model_len": 512},
        {"ignore_patterns": ["*.bin"]},
        {"additional_config": {"name": 1}},
        {"attention_config": {"flash_attn_version": 2}},
        {"enforce_eager": False},
        {"compilation_config": {"custom_ops": ["-rms_norm"]}},
        {"compilation_config": {"inductor_compile_config": {"emulate_precision_casts": True}}},
        {"expert_placement_strategy": "round_robin"},
        {"settings": {"model_version": "2"}},
        {"settings": {"tenant": f"other-{id(monkeypatch)}"}},
        {"settings": {"block_tokens": 2 * BLOCK_TOKENS}},
    ]:
        assert count_hit_tokens(create_config(**arguments)) == 0, arguments
    assert count_hit_tokens(create_config(), head_size=64) == 0
    with mock.patch("kvfence.adapters.vllm.identity.describe_processor", return_value="other"):
        assert count_hit_tokens(create_config()) == 0
    monkeypatch.setenv("VLLM_NIXL_SIDE_CHANNEL_PORT", "5999")
    assert count_hit_tokens(create_config()) == ALL_TOKENS
    monkeypatch.setenv("VLLM_FLOAT32_MATMUL_PRECISION", "medium")
    assert count_hit_tokens(create_config()) == 0


def test_compiled_engines_share_whatever_their_batch_size(create_config):
    configs = [create_config(enforce_eager=False, max_num_batched_tokens=each) for each in (128, 64)]
    assert [count_hit_tokens(config) for config in configs] == [0, ALL_TOKENS]


def test_only_a_library_variable_that_selects_kernels_separates_engines(create_config, monkeypatch):
    config = create_config()
    count_hit_tokens(config)
    for name in ("TRITON_CACHE_DIR", "TRITON_SERVICE_HOST", "NCCL_SOCKET_IFNAME", "CUDNN_VERSION"):
        monkeypatch.setenv(name, "/tmp")
    assert count_hit_tokens(config) == ALL_TOKENS
    for name in ("CUBLAS_WORKSPACE_CONFIG", "NCCL_ALGO", "FLASH_ATTENTION_ARCH", "NVIDIA_TF32_OVERRIDE"):
        monkeypatch.setenv(name, "1")
        assert count_hit_tokens(config) == 0, name


class WorkerBase:
    """Has a model whose module reads a changed copy of the configuration, as Llama 4 does."""

    def __init__(self, config, **fields):
        self._config, self._model = config, torch.nn.Sequential(torch.nn.Module())
        self._model[0].config = copy.deepcopy(config.model_config.hf_config)
        vars(self._model[0].config).update(fields)

    def get_model(self):
        return self._model

    def get_draft_model(self):
        return None

    def count_hit_tokens(self):
        return count_hit_tokens(self._config)


def test_configuration_that_only_a_module_has_is_in_the_identity(create_config, monkeypatch):
    config = create_config()
    monkeypatch.setattr(identity, "_hash_weights", lambda _: "weights")
    hit_counts = [
        WorkerBase(config, attn_temperature_tuning=is_tuned, _name_or_path=directory).count_hit_tokens()
        for is_tuned, directory in [(True, "a"), (False, "a"), (True, "b")]
    ]
    assert hit_counts == [0, 0, ALL_TOKENS]


@pytest.mark.parametrize(
    ("changes", "expected_tokens"),
    [
        ({"image_mean": [0.25] * 3}, 0),
        ({"image_std": [0.25] * 3}, 0),
        ({"rescale_factor": 0.25}, 0),
        ({"do_normalize": False, "do_rescale": False}, 0),
        ({"size": 32}, ALL_TOKENS),
    ],
)
def test_image_normalization_is_in_the_identity(create_config, monkeypatch, changes, expected_tokens):
    config = create_config()
    monkeypatch.setattr(identity, "_hash_weights", lambda _: "weights")
    model_config = copy.copy(config.model_config)
    model_config.multimodal_config = SimpleNamespace(mm_device_do_normalize=True)
    hit_counts = []
    for fields in ({}, changes):
        model_config.hf_image_processor_config = {"image_mean": [0.5] * 3, "image_std": [0.5] * 3} | fields
        worker = WorkerBase(config)
        with set_current_vllm_config(copy.deepcopy(config)):
            worker.get_model().append(build_mm_input_norm(model_config))
        hit_counts.append(worker.count_hit_tokens())
    assert hit_counts == [0, expected_tokens]


def test_special_tokens_of_a_model_with_media_are_in_the_identity(create_config, tmp_path):
    directory = setup.save_media_model(tmp_path / "model")
    tokenizer = transformers.AutoTokenizer.from_pretrained(directory)
    tokenizer.save_pretrained(tmp_path / "equal")
    tokenizer.add_tokens(["<slice>"], special_tokens=True)
    tokenizer.save_pretrained(tmp_path / "other")
    hit_counts = [
        count_hit_tokens(create_config(directory, skip_tokenizer_init=False, tokenizer=str(tmp_path / name)))
        for name in ("model", "other", "equal")
    ]
    assert hit_counts == [0, 0, ALL_TOKENS]


def test_only_an_unknown_variable_separates_engines_and_is_logged(create_config, monkeypatch, caplog):
    count_hit_tokens(create_config())
    monkeypatch.setattr(logging.getLogger("vllm"), "propagate", True)
    caplog.set_level(logging.INFO, "vllm.kvfence")
    for name in ("VLLM_IMAGE_TAG", "VLLM_PROCESS_NAME_PREFIX", "VLLM_MAX_N_SEQUENCES", "VLLM_SERVICE_HOST"):
        monkeypatch.setenv(name, "7")
    assert count_hit_tokens(create_config()) == ALL_TOKENS
    assert "VLLM_IMAGE_TAG" not in caplog.text
    monkeypatch.setenv("VLLM_NEW_KERNEL", "secret")
    assert count_hit_tokens(create_config()) == 0
    assert "VLLM_NEW_KERNEL" in caplog.text
    assert "model_config.max_model_len" in caplog.text
    assert "secret" not in caplog.text


@requires_offloading
def test_kernel_variable_outside_the_compilation_key_separates_engines(create_config, monkeypatch):
    config = create_config()
    count_hit_tokens(config)
    variables = {"VLLM_RELOAD_MODE": "direct", "VLLM_ZENTORCH_WEIGHT_PREPACK": "0"}
    variables |= {"FLA_TRIL_PRECISION": "tf32", "USE_DEFAULT_FLA_NORM": "1"}
    for name, value in variables.items():
        monkeypatch.setenv(name, value)
        assert count_hit_tokens(config) == 0, name
    assert count_hit_tokens(config) == ALL_TOKENS


def test_replaced_weights_miss_under_the_same_path_and_version(create_config, tmp_path):
    for seed, expected_tokens in [(1, 0), (1, ALL_TOKENS), (2, 0), (2, ALL_TOKENS)]:
        directory = setup.save_model(tmp_path, seed)
        assert count_hit_tokens(create_config(directory, {"model_version": "1"})) == expected_tokens


@requires_offloading
@pytest.mark.parametrize("route", [OFFLOADING])
@pytest.mark.parametrize("method", ["eagle", "eagle3"])
def test_replaced_draft_model_misses(create_config, tmp_path, method):
    speculation = {"method": method, "model": str(tmp_path), "num_speculative_tokens": 2}
    for seed, expected_tokens in [(1, 0), (1, ALL_TOKENS), (2, 0)]:
        setup.save_model(tmp_path, seed, num_hidden_layers=1)
        assert count_hit_tokens(create_config(speculative_config=dict(speculation))) == expected_tokens


@requires_offloading
def test_other_pipeline_split_misses(create_config):
    config = create_config(pipeline_parallel_size=2)
    first_split, second_split = [["full"], ["full", "full"]], [["full", "full"], ["full"]]
    assert count_hit_tokens(config, stages=first_split) == 0
    assert count_hit_tokens(config, stages=second_split) == 0
    assert count_hit_tokens(config, stages=first_split) == ALL_TOKENS


@requires_offloading
@pytest.mark.parametrize("route", [DIRECT])
def test_stage_shares_no_block_with_one_behind_another_stage(create_config, monkeypatch):
    def count_committed_blocks(first_stage_weights):
        digests = iter([first_stage_weights, "last"])
        monkeypatch.setattr("kvfence.adapters.vllm.identity._hash_weights", lambda _: next(digests))
        with Engine(create_config(pipeline_parallel_size=2), [["full"], ["full"]]) as engine:
            engine.run_prompt(PROMPT)
        labels = {"engine": "0", "operation": "store", "status": "committed"}
        return engine.collect_metrics().get_sample_value("vllm:kvfence_blocks_total", labels)

    block_count = 2 * ALL_TOKENS // setup.BLOCK_TOKENS
    assert [count_committed_blocks(each) for each in ("first", "other", "first")] == [
        block_count,
        block_count,
        None,
    ]
