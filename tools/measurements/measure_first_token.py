"""Measures the time to first token of real vLLM servers under concurrent chat load.

Each cache has two replicas. One computes a conversation's history, untimed, and the other gets its next turn.
The references have no connector: `none` is routed in the same way, `own` to the replica with the history.
In each round, all get the same new conversations. Latency counts from the scheduled arrival.

It needs a CPU build of vLLM, and python/tests/adapters in PYTHONPATH.
"""

import argparse
import json
import random
import statistics
import tempfile
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

import torch
import transformers
from prometheus_client.parser import text_string_to_metric_families
from vllm_driver import create_prompt, register_runtime_plugin
from vllm_replicas import CACHE_BYTES, CACHES, NODE_COUNT, REPLICA_COUNT, Launcher, Replica

import kvfence
from kvfence.testing import LocalCluster

TIMEOUT_SECONDS = 600
# Lets the stores of the histories end.
STORE_WAIT_SECONDS = 2
# The systems alternate after this many requests, because a shared machine's speed changes within a minute.
BATCH_SIZE = 8


@dataclass(frozen=True)
class Conversation:
    history: list[int]
    next_turn: list[int]
    arrival_seconds: float
    replica_index: int


@dataclass(frozen=True)
class Answer:
    first_token_seconds: float
    first_token: int


def save_random_model(directory: Path) -> str:
    """A block has 2 MiB. The prefill is short, so that it hides less of a connector's time."""
    sizes = {"hidden_size": 256, "intermediate_size": 512, "num_hidden_layers": 8, "vocab_size": 40000}
    config = transformers.LlamaConfig(**sizes, num_attention_heads=4, initializer_range=0.08)
    torch.manual_seed(0)
    transformers.LlamaForCausalLM(config).bfloat16().save_pretrained(directory)
    return str(directory)


def create_conversations(seed: int, count: int, arguments: argparse.Namespace) -> list[Conversation]:
    """Return conversations with one system prompt, whose next turns arrive as a Poisson process."""
    generator = random.Random(seed)
    system_prompt = create_prompt(generator.getrandbits(64), arguments.system_tokens)
    conversations, arrival_seconds = [], 0.0
    for index in range(count):
        history = system_prompt + create_prompt(generator.getrandbits(64), arguments.history_tokens)
        next_turn = create_prompt(generator.getrandbits(64), arguments.turn_tokens)
        conversations.append(Conversation(history, next_turn, arrival_seconds, index % REPLICA_COUNT))
        arrival_seconds += generator.expovariate(arguments.rate)
    return conversations


def request_answer(
    replica: Replica, prompt: list[int], output_tokens: int, salt: str | None, arrival_time: float = 0.0
) -> Answer:
    """Read the whole answer. Its latency counts from `arrival_time`, a `time.monotonic()`."""
    body = {"model": "model", "prompt": prompt, "max_tokens": output_tokens, "cache_salt": salt}
    body |= {"stream": True, "ignore_eos": True, "temperature": 0, "return_token_ids": True}
    request = urllib.request.Request(
        f"{replica.url}/v1/completions", json.dumps(body).encode(), {"Content-Type": "application/json"}
    )
    with urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS) as response:
        first_line, first_token_time = response.readline(), time.monotonic()
        if b"[DONE]" not in response.read():
            raise RuntimeError(f"the answer of {replica.url} is incomplete")
    (choice,) = json.loads(first_line.removeprefix(b"data:"))["choices"]
    return Answer(first_token_time - arrival_time, choice["token_ids"][0])


def wait_for_replica(replica: Replica) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while replica.process.poll() is None and time.monotonic() < deadline:
        try:
            request_answer(replica, [1], 1, None)
            return
        except OSError:
            time.sleep(1)
    raise RuntimeError(f"the server at {replica.url} did not start")


def count_prompt_tokens(replicas: list[Replica]) -> Counter[str]:
    """Return the replicas' prompt tokens, by vLLM's label `source`."""
    counts: Counter[str] = Counter()
    for replica in replicas:
        with urllib.request.urlopen(f"{replica.url}/metrics", timeout=TIMEOUT_SECONDS) as response:
            families = text_string_to_metric_families(response.read().decode())
        for sample in (sample for family in families for sample in family.samples):
            if sample.name == "vllm:prompt_tokens_by_source_total":
                counts[sample.labels["source"]] += int(sample.value)
    return counts


@dataclass(frozen=True)
class System:
    replicas: list[Replica]
    # Separates the two references, which share their servers.
    salt: str | None = None
    # From the replica that computes a history to the one that gets the next turn.
    replica_offset: int = 1

    def send_histories(self, conversations: list[Conversation]) -> None:
        def send_history(conversation: Conversation) -> None:
            replica = self.replicas[conversation.replica_index - self.replica_offset]
            # A history ends in generated tokens, so all its whole blocks have been computed.
            request_answer(replica, [*conversation.history, 1], 2, self.salt)

        with ThreadPoolExecutor(2 * REPLICA_COUNT) as executor:
            list(executor.map(send_history, conversations))

    def send_next_turns(self, conversations: list[Conversation], output_tokens: int) -> list[Answer]:
        """The first turn arrives at once."""
        start_time = time.monotonic() - conversations[0].arrival_seconds

        def send_next_turn(conversation: Conversation) -> Answer:
            arrival_time = start_time + conversation.arrival_seconds
            time.sleep(max(0.0, arrival_time - time.monotonic()))
            replica = self.replicas[conversation.replica_index]
            prompt = conversation.history + conversation.next_turn
            return request_answer(replica, prompt, output_tokens, self.salt, arrival_time)

        with ThreadPoolExecutor(len(conversations)) as executor:
            return list(executor.map(send_next_turn, conversations))


def run_round(systems: dict[str, System], conversations: list[Conversation], output_tokens: int) -> list[str]:
    """Return a summary for each system."""
    for system in systems.values():
        system.send_histories(conversations)
    time.sleep(STORE_WAIT_SECONDS)
    answers: dict[str, list[Answer]] = {name: [] for name in systems}
    token_counts: dict[str, Counter[str]] = {name: Counter() for name in systems}
    for start in range(0, len(conversations), BATCH_SIZE):
        for name, system in random.sample(list(systems.items()), len(systems)):
            counts_before = count_prompt_tokens(system.replicas)
            answers[name] += system.send_next_turns(conversations[start : start + BATCH_SIZE], output_tokens)
            token_counts[name] += count_prompt_tokens(system.replicas) - counts_before
    return [
        f"{name}: {summarize_answers(answers[name], answers['none'], token_counts[name])}" for name in systems
    ]


def summarize_answers(answers: list[Answer], expected: list[Answer], token_counts: Counter[str]) -> str:
    milliseconds = [1000 * answer.first_token_seconds for answer in answers]
    median, p90 = statistics.median(milliseconds), statistics.quantiles(milliseconds, n=10)[-1]
    shares = [
        f"{source} {count / token_counts.total():.2f}" for source, count in sorted(token_counts.items())
    ]
    equal_count = sum(
        left.first_token == right.first_token for left, right in zip(answers, expected, strict=True)
    )
    return (
        f"mean {statistics.mean(milliseconds):.0f} ms, median {median:.0f} ms, p90 {p90:.0f} ms; "
        f"{', '.join(shares)}; {equal_count} of {len(answers)} first tokens as without a cache"
    )


def measure_transfer(cluster: LocalCluster, seed: int, arguments: argparse.Namespace) -> float:
    """Return the median seconds in which the plain client restores one history of a 16-bit model."""
    config = transformers.AutoConfig.from_pretrained(arguments.model)
    token_bytes = 4 * config.num_hidden_layers * config.num_key_value_heads * config.head_dim
    identity = kvfence.Identity("plain", str(seed), "plain", block_bytes=256 * token_bytes)
    keys = identity.derive_keys(create_prompt(seed, arguments.history_tokens))
    state, durations = bytearray(len(keys) * identity.block_bytes), []
    with kvfence.Client(cluster.seeds, host_cache_bytes=0) as client:
        client.store(keys, state, TIMEOUT_SECONDS)
        for _ in range(9):
            start_time = time.monotonic()
            if (block_count := client.restore(keys, state, TIMEOUT_SECONDS).prefix_blocks) != len(keys):
                raise RuntimeError(f"the plain client restored {block_count} blocks, expected {len(keys)}")
            durations.append(time.monotonic() - start_time)
    return statistics.median(durations)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", help="a Llama model; by default a small one with random weights")
    parser.add_argument("--caches", nargs="+", choices=CACHES, default=list(CACHES))
    parser.add_argument("--rate", type=float, default=3.0, help="requests a second, for both replicas")
    counts = {"rounds": 3, "conversations": 40, "system-tokens": 256, "history-tokens": 1024}
    for name, default in (counts | {"turn-tokens": 64, "output-tokens": 32}).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        register_runtime_plugin(directory)
        arguments.model = arguments.model or save_random_model(directory / "model")
        # The two connectors of kvfence share the nodes, and each gets `CACHE_BYTES`.
        cluster = stack.enter_context(LocalCluster(NODE_COUNT, f"{2 * CACHE_BYTES // NODE_COUNT >> 20}MiB"))
        launcher = Launcher(stack, directory, cluster)
        replicas = launcher.start_replicas(arguments.model, None)
        systems = {"none": System(replicas), "own": System(replicas, "own", replica_offset=0)}
        for name in arguments.caches:
            systems[name] = System(launcher.start_replicas(arguments.model, CACHES[name](launcher)))
        for replica in (replica for system in systems.values() for replica in system.replicas):
            wait_for_replica(replica)
        # The first transfers open connections.
        run_round(systems, create_conversations(arguments.rounds, REPLICA_COUNT, arguments), 2)
        for seed in range(arguments.rounds):
            print(f"seed {seed}, transfer: {1000 * measure_transfer(cluster, seed, arguments):.1f} ms")
            conversations = create_conversations(seed, arguments.conversations, arguments)
            for summary in run_round(systems, conversations, arguments.output_tokens):
                print(f"seed {seed}, {summary}", flush=True)


if __name__ == "__main__":
    main()
