"""Prints the CPU time of an audit, and its share of the saved prefill at the default `audit_fraction`.

Each round runs a new prompt without a hit, with an audited hit, and with a hit that is not audited.
"""

import argparse
import time

from test_vllm_audit_engine import TIER
from vllm_driver import MODEL, Engine, create_prompt

import kvfence
from kvfence.adapters.audits import DEFAULT_FRACTION
from kvfence.testing import LocalCluster

BLOCK_COUNT = 4
PROMPTS = [create_prompt(seed, BLOCK_COUNT * 256 + 1) for seed in range(6)]


def measure_call(get_seconds, function, *arguments):
    start = get_seconds()
    function(*arguments)
    return get_seconds() - start


def measure_transformers(seeds):
    import transformers

    from kvfence.adapters.transformers import PrefixCache

    model = transformers.AutoModelForCausalLM.from_pretrained(MODEL)
    options = {"tenant": "acme", "model_version": "v1", "exclusive_use": True}
    with kvfence.Client(seeds, default_timeout=20) as client:
        audited, plain = (PrefixCache(client, model, audit_fraction=each, **options) for each in (1, 0))
        for prompt in PROMPTS:
            start = time.process_time()
            cold = plain.prefill(prompt)
            cold_seconds = time.process_time() - start
            assert plain.store(cold) == BLOCK_COUNT
            yield (
                cold_seconds,
                *(measure_call(time.process_time, each.prefill, prompt) for each in (audited, plain)),
            )


def measure_vllm(seeds):
    """The worker's time. The last hit is in vLLM's own cache, so the audit's time includes the load."""
    settings = {"seeds": seeds, "tenant": "acme", "constant_weights": True, "audit_fraction": 1}
    settings |= {"host_buffer_bytes": 128 << 20, "timeout": 20, "lookup_timeout": 20}
    with Engine(settings, TIER, worker_extension_cls="vllm_write_faults.WriteFaults") as engine:
        engine.call_workers("take_comparisons")

        def run_prompt(prompt, is_audited=False):
            engine.generate(prompt, max_tokens=1)
            deadline = time.monotonic() + 120
            while is_audited and not engine.call_workers("take_comparisons")[0]:
                assert time.monotonic() < deadline, "no audit has ended"
                time.sleep(0.05)

        def get_seconds():
            return engine.call_workers("get_cpu_seconds")[0]

        for prompt in PROMPTS:
            cold_seconds = measure_call(get_seconds, run_prompt, prompt)
            engine.wait_for_stores()
            yield (
                cold_seconds,
                *(measure_call(get_seconds, run_prompt, prompt, each) for each in (True, False)),
            )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("engine", choices=["transformers", "vllm"])
    measure_rounds = measure_vllm if parser.parse_args().engine == "vllm" else measure_transformers
    with LocalCluster(node_count=1, memory="512MiB") as cluster:
        for cold, audited, plain in measure_rounds(cluster.seeds):
            share = DEFAULT_FRACTION * BLOCK_COUNT * (audited - plain) / (cold - plain)
            print(
                f"cold {cold:.2f} s, audited {audited:.2f} s, hit {plain:.2f} s, share {share:.2%}",
                flush=True,
            )


if __name__ == "__main__":
    main()
