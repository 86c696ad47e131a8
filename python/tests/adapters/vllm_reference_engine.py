"""vLLM's cache specifications, scheduler and host buffer for a GPU, around a reference implementation.

Usage: vllm_reference_engine.py writer|reader DIRECTORY SEEDS TENANT
It writes each family's results, or its exception, to DIRECTORY/ROLE.pickle.
"""

import vllm_mock_gpu

# isort: split
import functools
import pickle
import sys
import traceback
import uuid
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import torch
import vllm_setup as setup
from model_families import GPU_FAMILIES
from reference_state import LayerPages, run_forward
from vllm.config import set_current_vllm_config
from vllm.engine.arg_utils import EngineArgs
from vllm.model_executor.model_loader.utils import initialize_model
from vllm.utils.torch_utils import set_default_torch_dtype
from vllm.v1.worker.utils import allocate_kv_cache
from vllm_simulation import Engine, create_prompt

from kvfence.adapters.vllm.cache_plan import create_empty_model, plan_caches


class ReferenceEngine(Engine):
    def __init__(self, config, reference, page_count=40, **arguments):
        self.reference, self.logits = reference, []
        # The layers whose pages the next hit finds zeroed.
        self.zeroed_names = []
        super().__init__(config, page_count=page_count, **arguments)

    def _create_workers(self, _, page_count, __):
        config = self.config
        config.kv_transfer_config.engine_id = uuid.uuid4().hex
        config.cache_config.num_gpu_blocks_override = page_count
        with vllm_mock_gpu.HostTensors():
            model = create_empty_model(config, "cpu")
            if config.speculative_config and config.speculative_config.method == "mtp":
                with set_current_vllm_config(config), set_default_torch_dtype(config.model_config.dtype):
                    initialize_model(config, model_config=config.speculative_config.draft_model_config)
            self._cache_config, self.worker_config = plan_caches(config)
        layout = config.cache_config.get_resolved_kv_cache_layout()
        self.tensors = allocate_kv_cache(self.worker_config, torch.device("cpu"), layout)
        self.workers, self._layers = [setup.create_worker_connector(config, self.worker_config)], []
        self.workers[0].register_kv_caches(self.tensors)
        # The bound reads vLLM's own modules.
        fused_weights = [
            vars(each)["weight"] for each in model.modules() if torch.is_tensor(vars(each).get("weight"))
        ]
        for parameter in [*model.parameters(), *fused_weights]:
            parameter.data.fill_(0.02 if parameter.is_floating_point() else 0)
        self.workers[0]._worker_guard._inspect_worker(
            mock.Mock(get_model=lambda: model, get_draft_model=lambda: None)
        )

    def list_parts(self):
        """Return the layers of each kind of page that a load fills."""
        return [
            [name for name, each in group.kv_cache_specs.items() if each == spec]
            for group in self.worker_config.kv_cache_groups
            for spec in dict.fromkeys(group.kv_cache_specs.values())
            if group.prefix_cacheable
        ]

    def compute_logits(self, prompt, **fields):
        """Return the tokens that were hits and the logits of 3 steps, and empty the local caches."""
        self.logits = []
        hit_tokens = self.run_prompt(prompt, 3, **fields)
        assert self.scheduler.reset_prefix_cache(reset_connector=True)
        return hit_tokens, torch.stack(self.logits).float().tolist()

    def _run_forward(self, plan, request_id):
        run = self._runs[request_id]
        end = run.request.num_computed_tokens
        start = end - plan.num_scheduled_tokens[request_id]
        layers = self._list_layers(request_id)
        if run.hit_tokens is None:
            run.hit_tokens = start
            for layer in layers:
                if layer.name in self.zeroed_names:
                    layer.tensor.view(torch.uint8)[layer.page_ids] = 0
        self._compute_step(run, layers, start, end)
        return [run.tokens[end]] if end >= run.request.num_tokens else []

    def _list_layers(self, request_id):
        page_tables = self.scheduler.kv_cache_manager.get_block_ids(request_id)
        return [
            LayerPages(name, spec, group.manager_config, self.tensors[name], page_ids)
            for group, page_ids in zip(self.worker_config.kv_cache_groups, page_tables, strict=True)
            for name, spec in group.kv_cache_specs.items()
        ]

    def _compute_step(self, run, layers, start, end):
        logits = run_forward(self.reference, layers, run.tokens, start, end)
        if end >= run.request.num_tokens:
            self.logits.append(logits)


def create_gpu_config(family, directory, seeds, tenant, **arguments):
    settings = {"block_tokens": None, "constant_weights": True, "host_buffer_bytes": 256 << 20}
    transfer = setup.create_transfer(SimpleNamespace(seeds=seeds), tenant, setup.OFFLOADING, **settings)
    arguments |= {"skip_tokenizer_init": True, "enforce_eager": True, "async_scheduling": False}
    arguments |= {
        "max_model_len": 2048,
        "max_num_seqs": 4,
        "kv_transfer_config": setup.KVTransferConfig(**transfer),
    }
    return EngineArgs(model=str(directory), **arguments | family.engine_arguments).create_engine_config()


def run_family(role, name, directory, seeds, tenant):
    family = GPU_FAMILIES[name]
    reference = family.create_text_model().bfloat16()
    # With transformers' initial values of these, no output would depend on a recurrent state for long.
    for parameter_name, parameter in reference.named_parameters():
        if parameter_name.endswith("ple.conv1d.weight"):
            parameter.data.normal_()
        elif parameter_name.endswith("A_log"):
            parameter.data.fill_(-4)
    if role == "writer":
        family.save_gpu_model(directory)
    config = create_gpu_config(family, directory, seeds, tenant, max_num_batched_tokens=family.prefix_tokens)
    prefix = create_prompt(1, family.prefix_tokens)
    prompts = [prefix + create_prompt(2, 14), prefix + create_prompt(3, 37)]
    with ReferenceEngine(config, reference) as engine:
        if role == "writer":
            return [engine.compute_logits(prompts[0]), engine.compute_logits(prompts[1], cache_salt="cold")]
        hits, zeroed = [engine.compute_logits(each) for each in prompts], {}
        for layer_names in engine.list_parts():
            engine.zeroed_names = layer_names
            zeroed[layer_names[0]] = engine.compute_logits(prompts[0])
        return hits, zeroed


def run_families(run, names, result_path, seeds, tenant):
    """Write the result of `run` for each family, or else its traceback, to `result_path`."""
    results = {}
    for name in names:
        try:
            results[name] = run(name, result_path.with_name(name), seeds, tenant)
        except Exception:
            results[name] = traceback.format_exc()
    result_path.write_bytes(pickle.dumps(results))


if __name__ == "__main__":
    role, directory, *cluster_arguments = sys.argv[1:]
    run_families(
        functools.partial(run_family, role),
        GPU_FAMILIES,
        Path(directory, f"{role}.pickle"),
        *cluster_arguments,
    )
