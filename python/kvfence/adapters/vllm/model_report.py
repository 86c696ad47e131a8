"""Predicts from a model's configuration what a connector does at the engine's start."""

import argparse
import copy
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

from vllm.config import KVTransferConfig, ParallelConfig
from vllm.engine.arg_utils import AsyncEngineArgs
from vllm.utils.argparse_utils import FlexibleArgumentParser

from kvfence.adapters.allowlist import RefusalError
from kvfence.adapters.overflow_bound import check_config
from kvfence.adapters.releases import find_untested_release
from kvfence.adapters.vllm import acceptance
from kvfence.adapters.vllm.cache_plan import create_empty_model, plan_caches
from kvfence.adapters.vllm.groups import list_groups
from kvfence.adapters.vllm.options import DIRECT_SETTINGS, TIER_SETTINGS, Options
from kvfence.adapters.vllm.overflow import check_router, create_overflow_policy
from kvfence.adapters.vllm.siblings import iterate_connectors
from kvfence.adapters.vllm.tier_connector import choose_pages_per_chunk
from kvfence.adapters.weight_norms import UnboundedError

# The connectors require a tenant, which affects no rule.
_DEFAULT_SETTINGS = {"tenant": "check-model"}


class Connector(NamedTuple):
    """The values of `kv_connector` and `kv_connector_module_path`, and the connector's rules."""

    class_name: str
    module_name: str
    coverage: acceptance.Coverage


class Verdict(NamedTuple):
    """`details` has the layout and the limits of an accepted model, or else each cause with its remedy."""

    is_accepted: bool
    details: Sequence[str]


CONNECTORS = (
    Connector(
        "KvfenceOffloadingConnector", "kvfence.adapters.vllm.offloading", acceptance.OFFLOADING_COVERAGE
    ),
    Connector("KvfenceConnector", "kvfence.adapters.vllm.connector", acceptance.DIRECT_COVERAGE),
)


def parse_engine_arguments(arguments: Sequence[str]) -> argparse.Namespace:
    """`arguments` has the model, and then the options of the engine."""
    parser = AsyncEngineArgs.add_cli_args(FlexibleArgumentParser(prog="kvfence check-model MODEL"))
    namespace: argparse.Namespace = parser.parse_args([f"--model={arguments[0]}", *arguments[1:]])
    return namespace


def check_connector(engine_arguments: argparse.Namespace, connector: Connector) -> Verdict:
    """Of a `--kv-transfer-config` in `engine_arguments`, only kvfence's settings count."""
    arguments = AsyncEngineArgs.from_cli_args(copy.deepcopy(engine_arguments))
    settings = _DEFAULT_SETTINGS | _find_settings(arguments.kv_transfer_config)
    if message := find_untested_release([connector.coverage.releases], settings):
        return Verdict(False, [message])
    arguments.kv_transfer_config = KVTransferConfig(
        kv_connector=connector.class_name,
        kv_connector_module_path=connector.module_name,
        kv_role="kv_both",
        kv_load_failure_policy="recompute",
        kv_connector_extra_config=settings,
    )
    config = arguments.create_engine_config()
    try:
        acceptance.require_safe_engine(config, [], settings, connector.coverage, [])
        return _check_layers(config, settings, connector)
    except RefusalError as error:
        return Verdict(False, error.reasons)


def _find_settings(transfer: Any) -> dict[str, Any]:
    """`transfer` is a `KVTransferConfig` or `None`. Other connectors do not count."""
    names = [None, *(each.class_name for each in CONNECTORS)]
    children = iterate_connectors(vars(transfer)) if transfer else ()
    fields = next((each for each in children if each.get("kv_connector") in names), {})
    return dict(fields.get("kv_connector_extra_config", {}))


def _check_layers(config: Any, settings: Mapping[str, Any], connector: Connector) -> Verdict:
    # One process cannot build the model of several ranks. The kinds of its layers are the same.
    config.parallel_config = ParallelConfig(worker_cls=config.parallel_config.worker_cls)
    model = create_empty_model(config)
    try:
        _, cache_config = plan_caches(config)
    except ValueError as error:
        return Verdict(False, [f"vLLM cannot group the model's layers for this connector: {error}"])
    acceptance.require_safe_engine(config, [cache_config], settings, connector.coverage, [])
    acceptance.check_loaded_model(model)
    details = _describe_layout(config, cache_config, settings)
    if config.model_config.is_mm_prefix_lm:
        details.append("requests with media bypass the cache, because the attention to media is not causal")
    policy = create_overflow_policy(config, cache_config, is_model_bounded=False, stores_before_report=False)
    if policy.excludes_all_requests():
        try:
            check_config(acceptance.describe_text_model(config.model_config))
            check_router(model)
        except UnboundedError as error:
            remedy = "use a checkpoint and a KV cache without quantized activations"
            return Verdict(False, [f"a quantizer could hide an overflow, and {error} (remedy: {remedy})"])
        details.append("the engine uses the cache only if the weights pass the overflow bound at its start")
        details.append("requests with media or LoRA bypass the cache, because that bound does not cover them")
    return Verdict(True, details)


def _describe_layout(config: Any, cache_config: Any, settings: Mapping[str, Any]) -> list[str]:
    groups = list_groups(cache_config)
    # The same settings get a verdict for both connectors.
    options = Options.parse(settings, *DIRECT_SETTINGS, *TIER_SETTINGS)
    page_count = choose_pages_per_chunk(config, cache_config, options)
    block_tokens = page_count * max(each.page_tokens for each in groups)
    block_bytes = page_count * cache_config.max_stage_bytes_per_block
    return [
        f"cache layers: {', '.join(sorted({each.kind for each in groups}))}",
        f"block size, without parallelism or a drafter: {block_tokens} tokens, {block_bytes / 2**20:.2f} MiB",
    ]
