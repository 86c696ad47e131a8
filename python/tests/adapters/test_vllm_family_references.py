"""The families for which vLLM has only GPU kernels, with their reference implementations.

These need no kernel. They take a minute, so they run with the tests of the real engine.
"""

import pickle
import subprocess
import sys
from pathlib import Path

import pytest
from vllm_driver import has_cpu_kernels, has_offloading

if not (has_cpu_kernels() and has_offloading()):
    pytest.skip("no CPU build of vLLM 0.36 is installed", allow_module_level=True)

from model_families import DIGEST_FAMILIES, GPU_FAMILIES


@pytest.fixture(scope="module")
def results(cluster, tmp_path_factory):
    """The results of a writer and of a reader, each of which is one process."""
    directory, script = (
        tmp_path_factory.mktemp("models"),
        Path(__file__).with_name("vllm_reference_engine.py"),
    )
    for role in ("writer", "reader"):
        arguments = [role, directory, ",".join(cluster.seeds), "reference-engines"]
        subprocess.run([sys.executable, script, *arguments], check=True, timeout=280)
    return [pickle.loads((directory / f"{role}.pickle").read_bytes()) for role in ("writer", "reader")]


@pytest.mark.timeout(600)
@pytest.mark.parametrize("name", list(GPU_FAMILIES))
def test_second_process_computes_the_same_logits(results, name):
    for result in results:
        assert not isinstance(result[name], str), result[name]
    cold_runs, (hits, zeroed_runs) = (each[name] for each in results)
    assert [hit_tokens for hit_tokens, _ in cold_runs] == [0, 0]
    assert hits == [(GPU_FAMILIES[name].prefix_tokens, logits) for _, logits in cold_runs]
    assert len(zeroed_runs) >= 2
    for layer_name, (hit_tokens, logits) in zeroed_runs.items():
        assert (hit_tokens, logits != cold_runs[0][1]) == (hits[0][0], True), layer_name


@pytest.fixture(scope="module")
def workload_counts(cluster, tmp_path_factory):
    directory, script = tmp_path_factory.mktemp("models"), Path(__file__).with_name("vllm_digest_engine.py")
    arguments = [directory, ",".join(cluster.seeds), "digest-engines"]
    subprocess.run([sys.executable, script, *arguments], check=True, timeout=580)
    return pickle.loads((directory / "counts.pickle").read_bytes())


@pytest.mark.timeout(600)
@pytest.mark.parametrize("name", list(DIGEST_FAMILIES))
def test_random_workloads_read_only_correct_state(workload_counts, name):
    counts = workload_counts[name]
    assert not isinstance(counts, str), counts
    assert counts["hit_tokens"] > 4000
    assert bool(counts["rejected_drafts"]) == name.endswith(("mtp", "ngram"))
