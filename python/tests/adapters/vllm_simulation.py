"""vLLM's scheduler, block pool and connector classes around a simulated forward pass.

A token's state is a digest of the weights, the layer, the request's other inputs and all tokens up to it.
Each forward pass checks every state that the real one would read, and writes wrong states if one is wrong.
"""

import copy
import functools
import itertools
import math
import pickle
import random
import time
import zlib
from collections import Counter, deque
from dataclasses import dataclass
from pathlib import Path
from unittest import mock

import numpy as np
import vllm_setup as setup
from vllm_setup import PAGE_TOKENS, WINDOW_TOKENS

# isort: split
import prometheus_client
import torch
from vllm.distributed.kv_transfer.kv_connector.utils import KVOutputAggregator
from vllm.sampling_params import SamplingParams
from vllm.utils.hashing import get_hash_fn_by_name
from vllm.v1.core.kv_cache_utils import get_request_block_hasher, init_none_hash
from vllm.v1.outputs import DraftTokenIds, KVConnectorOutput, ModelRunnerOutput
from vllm.v1.request import Request, RequestStatus
from vllm.v1.structured_output import StructuredOutputManager

from kvfence.adapters.vllm.disabled_connector import DisabledConnector
from kvfence.adapters.vllm.groups import list_groups

# Correct and wrong states are finite in every dtype, so that the connectors would store both.
WRONG_STATE = 1
FINITE_MASK = 0x3F3F_3F3F_3F3F_3F3F
# An audit ignores values far below the mean, so all are between 1/128 and 1, as bfloat16.
EXPONENT_BITS = 0x3C00_3C00_3C00_3C00


def create_prompt(seed, token_count):
    return random.Random(seed).choices(range(3, 120), k=token_count)


def generate_tokens(prompt, count):
    """Return `prompt` and the next `count` tokens that the simulated model samples."""
    tokens = list(prompt)
    for _ in range(count):
        tokens.append(3 + (tokens[-1] * 31 + tokens[-2] + len(tokens)) % 100)
    return tokens


@dataclass
class Run:
    request: Request
    tokens: list[int]
    # What the engine's state of these tokens depends on, besides the weights.
    content: object
    # The tokens that the first forward pass did not compute.
    hit_tokens: int | None = None


class Engine:
    """`overlap` is the number of steps that are scheduled before the first one's output is processed.

    `models` has each worker's loaded model. Without one, a worker fails the bound on an overflow.
    """

    def __init__(
        self, config, stages=(("full",),), page_count=128, *, overlap=1, head_size=32, seed=0, models=None
    ):
        self.config = config = copy.deepcopy(config)
        self.weights = zlib.crc32(Path(config.model_config.model, "model.safetensors").read_bytes())
        self.wrong_reads = []
        self.events, self.stats = [], []
        # So that the step in which a request is admitted depends only on the workload.
        self.waits_for_lookups = True
        self._overlap = overlap
        self._random = random.Random(seed)
        self._lookahead = getattr(config, "num_hash_lookahead_tokens", 0)
        self._runs = {}
        self._outputs = deque()
        self._request_ids = itertools.count()
        self._create_workers(stages, page_count, head_size)
        for worker, model in zip(self.workers, models, strict=True) if models else ():
            worker._worker_guard._inspect_worker(
                mock.Mock(get_model=lambda model=model: model, get_draft_model=lambda: None)
            )
        scheduler_class = config.scheduler_config.get_scheduler_cls()
        hash_tokens = getattr(self._cache_config, "hash_block_size", None) or PAGE_TOKENS
        stats_argument = {"collect_stats" if setup.HAS_OFFLOADING else "log_stats": True}
        self.scheduler = scheduler_class(
            config,
            self._cache_config,
            StructuredOutputManager(config),
            math.lcm(*(each.page_tokens for each in list_groups(self._cache_config))),
            hash_block_size=hash_tokens,
            **stats_argument,
        )
        self.scheduler.kv_event_publisher.publish = lambda batch: self.events.extend(batch.events)
        stage_size = config.parallel_config.tensor_parallel_size
        self.scheduler.connector.set_xfer_handshake_metadata_pp_aware(
            {
                divmod(rank, stage_size): worker.get_handshake_metadata()
                for rank, worker in enumerate(self.workers)
            }
        )
        self._aggregator = KVOutputAggregator(len(self.workers))
        hash_function = get_hash_fn_by_name(config.cache_config.prefix_caching_hash_algo)
        init_none_hash(hash_function)
        self._hasher = get_request_block_hasher(hash_tokens, hash_function, self._lookahead)

    def _create_workers(self, stages, page_count, head_size):
        self._cache_config, caches = setup.create_caches(self.config, stages, page_count, head_size)
        self.workers, self._layers = [], []
        # By the last part of a layer's name: the number of earlier tokens that a forward pass reads.
        self._read_counts = {"window": WINDOW_TOKENS - 1} | {
            str(each): each.window_tokens - 1
            for each in itertools.chain(*stages)
            if isinstance(each, setup.Layer) and each.window_tokens
        }
        for rank, (cache_config, tensors) in enumerate(caches):
            config = copy.deepcopy(self.config)
            config.parallel_config.rank = rank
            self.workers.append(setup.create_worker_connector(config, cache_config))
            self.workers[-1].register_kv_caches(tensors)
            for group_id, group in enumerate(cache_config.kv_cache_groups):
                page_tokens = list_groups(cache_config)[group_id].page_tokens
                for name in group.layer_names:
                    # Indexed by page, token and word. The first and last words hold the state.
                    words = tensors[name].view(torch.int64).view(page_count, page_tokens, -1).numpy()
                    self._layers.append((f"{rank}.{name}", group_id, words))

    def add_request(self, prompt, output_count=1, *, content=None, extra_args=None, sampling=None, **fields):
        index = next(self._request_ids)
        parameters = SamplingParams(
            max_tokens=output_count, ignore_eos=True, extra_args=extra_args, **sampling or {}
        )
        request = Request(
            str(index),
            list(prompt),
            parameters,
            None,
            arrival_time=index,
            block_hasher=self._hasher,
            **fields,
        )
        run = Run(request, generate_tokens(prompt, output_count + 16), (content, fields.get("cache_salt")))
        self._runs[request.request_id] = run
        self.scheduler.add_request(request)
        if self.waits_for_lookups:
            for lookup in self._list_lookups(request.request_id):
                lookup.result()
        return run

    def run_prompt(self, prompt, output_count=1, **fields):
        """Run one request until its stores have ended. Return the number of tokens that were hits."""
        run = self.add_request(prompt, output_count, **fields)
        self.run_until_idle()
        assert not self.wrong_reads
        assert run.request.num_output_tokens == output_count
        return run.hit_tokens

    def run_until_idle(self):
        deadline = time.monotonic() + 60
        while (
            self._outputs or self.scheduler.has_requests() or self.scheduler.connector.has_pending_push_work()
        ):
            assert time.monotonic() < deadline, "the engine makes no progress"
            self.run_step()

    def run_step(self):
        if self.scheduler.has_requests() or self.scheduler.connector.has_pending_push_work():
            plan = self.scheduler.schedule()
            self._outputs.append((plan, self._execute_plan(plan)))
            if not plan.num_scheduled_tokens:
                time.sleep(0.0002)
            if len(self._outputs) < self._overlap:
                return
        if self._outputs:
            plan, output = self._outputs.popleft()
            for each in self.scheduler.update_from_output(plan, output).values():
                if each.scheduler_stats and each.scheduler_stats.kv_connector_stats:
                    self.stats.append(each.scheduler_stats.kv_connector_stats)
            if self.config.speculative_config and not self.config.scheduler_config.async_scheduling:
                self._propose_drafts(plan)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for worker in self.workers:
            worker.shutdown()
        self.scheduler.shutdown()

    def get_connector(self):
        """Return the scheduler's kvfence connector, also from within a `MultiConnector`."""
        connectors = getattr(self.scheduler.connector, "_connectors", [self.scheduler.connector])
        return next(each for each in connectors if type(each).__name__.startswith("Kvfence"))

    def collect_metrics(self):
        """Return a registry with what vLLM's API server would export."""
        registry = prometheus_client.CollectorRegistry()
        classes = (prometheus_client.Gauge, prometheus_client.Counter, prometheus_client.Histogram)
        factories = {each: functools.partial(each, registry=registry) for each in classes}
        metrics = self.scheduler.connector.build_prom_metrics(self.config, factories, ["engine"], {0: ["0"]})
        for data in self.stats:
            metrics.observe(data)
        return registry

    def get_metric(self, name, reason):
        samples = [sample for family in self.collect_metrics().collect() for sample in family.samples]
        matches = (each.value for each in samples if (each.name, each.labels.get("reason")) == (name, reason))
        return next(matches, None)

    def _list_lookups(self, request_id):
        connector = self.get_connector()
        if isinstance(connector, DisabledConnector):
            return []
        if hasattr(connector, "_tier"):
            return [call.handle for call in connector._tier._requests[request_id].lookups]
        admission = connector._planner._admissions.get(request_id)
        return admission.lookups if admission else []

    def _execute_plan(self, plan):
        """Call the hooks in the order of vLLM's model runner."""
        for worker in self.workers:
            metadata = pickle.loads(pickle.dumps(plan.kv_connector_metadata))
            worker.handle_preemptions(metadata)
            worker.bind_connector_metadata(metadata)
        for words in (each[2] for each in self._layers):
            words[plan.new_block_ids_to_zero or []] = 0
            for page_copy in plan.kv_cache_block_copies or ():
                words[page_copy.dst_block_id] = words[page_copy.src_block_id]
        if plan.has_sync_kv_loads:
            self._start_loads()
        request_ids = list(plan.num_scheduled_tokens)
        sampled = [self._run_forward(plan, request_id) for request_id in request_ids]
        if not plan.has_sync_kv_loads:
            self._start_loads()
        fields = {"sampled_token_ids": sampled}
        if not setup.HAS_OFFLOADING:
            fields["req_id_to_index"] = {request_id: index for index, request_id in enumerate(request_ids)}
        outputs = []
        for worker in self.workers:
            worker.wait_for_save()
            results = worker.get_transfer_results(plan.finished_req_ids)
            connector_output = KVConnectorOutput(
                finished_recving=results.finished_recving,
                failed_recving=results.failed_recving,
                invalid_block_ids=worker.get_block_ids_with_load_errors(),
                kv_connector_stats=worker.get_kv_connector_stats(),
                kv_connector_worker_meta=pickle.loads(pickle.dumps(worker.build_connector_worker_meta())),
            )
            if not setup.HAS_OFFLOADING:
                # LMCache holds a finished request's pages until it reports that their stores have ended.
                connector_output.finished_sending = results.finished_sending
            worker.clear_connector_metadata()
            outputs.append(ModelRunnerOutput(request_ids, **fields, kv_connector_output=connector_output))
        return self._aggregator.aggregate(outputs) if len(outputs) > 1 else outputs[0]

    def _start_loads(self):
        for worker in self.workers:
            worker.start_load_kv(None)

    def _propose_drafts(self, plan):
        request_ids = [each for each in plan.num_scheduled_tokens if each in self.scheduler.requests]
        drafts = []
        for run in (self._runs[each] for each in request_ids):
            correct = run.tokens[run.request.num_tokens :][: self.config.num_speculative_tokens]
            drafts.append([token if self._random.random() < 0.7 else 1 for token in correct])
        self.scheduler.update_draft_token_ids(DraftTokenIds(request_ids, drafts))

    def _compute_states(self, run, layer_name):
        seed = zlib.crc32(repr((self.weights, layer_name, run.content)).encode())
        states = itertools.accumulate(run.tokens, lambda state, token: hash((state, token)), initial=seed)
        # A drafter's state also depends on the next tokens.
        return np.array(list(states)[1 + self._lookahead :], np.int64) & FINITE_MASK | EXPONENT_BITS

    def _add_audit_run(self, request):
        """The connector adds these requests itself. They have no inputs besides their tokens and salt."""
        tokens = generate_tokens(request.prompt_token_ids, 17)
        self._runs[request.request_id] = Run(request, tokens, (None, request.cache_salt))

    def _run_forward(self, plan, request_id):
        if request_id not in self._runs:
            self._add_audit_run(self.scheduler.requests[request_id])
        run = self._runs[request_id]
        end = run.request.num_computed_tokens
        start = end - plan.num_scheduled_tokens[request_id]
        if run.hit_tokens is None:
            run.hit_tokens = start
        drafts = plan.scheduled_spec_decode_tokens.get(request_id, [])
        first_draft = end - len(drafts)
        pairs = zip(drafts, run.tokens[first_draft:], strict=False)
        accepted_end = first_draft + len(list(itertools.takewhile(lambda pair: pair[0] == pair[1], pairs)))
        page_tables = self.scheduler.kv_cache_manager.get_block_ids(request_id)
        for name, group_id, words in self._layers:
            states, page_ids = self._compute_states(run, name), np.array(page_tables[group_id])
            read, written = np.arange(start), np.arange(start, end)
            page_tokens = words.shape[1]
            if read_count := self._read_counts.get(name.rpartition(".")[2]):
                read = read[-read_count:]
            if name.endswith("chunked"):
                read = read[start - start % setup.CHUNK_TOKENS :]
            slots = np.arange(end) % page_tokens
            if name.endswith("mamba"):
                # A page has one state, that of the last token that was computed in it.
                read, written, slots = read[-1:], written[-1:], np.zeros(end, int)
            found = words[page_ids[read // page_tokens], slots[read]][:, [0, -1]]
            if (found != states[read, None]).any():
                self.wrong_reads.append((request_id, name, start))
                states[:] = WRONG_STATE
            states[accepted_end:] = WRONG_STATE
            words[page_ids[written // page_tokens], slots[written]] = states[written, None]
        return run.tokens[first_draft : accepted_end + 1] if end >= run.request.num_tokens else []


def run_random_workload(engine, prompts, generator):
    """Run continuations of `prompts` with random priorities, arrivals and aborts. Return counts of events."""
    runs = []
    for _ in range(12):
        prompt = generator.choice(prompts)
        prompt = prompt[: generator.choice([len(prompt), generator.randrange(2, len(prompt))])]
        runs.append(engine.add_request(prompt, generator.choice([1, 8, 70]), priority=generator.randrange(3)))
        for _ in range(generator.choice([0, 1, 2, 3, 20])):
            engine.run_step()
        if generator.random() < 0.15:
            engine.scheduler.finish_requests(
                generator.choice(runs).request.request_id, RequestStatus.FINISHED_ABORTED
            )
    engine.run_until_idle()
    return Counter(preemptions=sum(run.request.num_preemptions for run in runs))
