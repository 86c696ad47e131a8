"""Reuse a long prompt's state across two processes, with a real model and a local cluster.

One process computes the prompt and stores its state. A second one restores it. The script prints both
times to first token, and exits nonzero unless the prefix was restored and the logits are identical.

Requires `pip install '.[transformers]'` and the `kvfence` executable on PATH or in KVFENCE_EXECUTABLE.
"""

import argparse
import multiprocessing
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import huggingface_hub

import kvfence
from kvfence.testing import LocalCluster

MODEL_NAME = "HuggingFaceTB/SmolLM2-135M-Instruct"
BLOCK_TOKENS = 256
QUESTION = "\nWhich shelf holds parcel 7? Parcel 7 is on shelf"


@dataclass(frozen=True)
class Report:
    seconds_to_first_token: float
    restored_blocks: int
    stored_blocks: int
    first_token: str
    logit_bytes: bytes


def serve_request(seeds: list[str], model_directory: Path, block_count: int) -> Report:
    """Load the model and answer one request, as an inference server would."""
    import torch
    import transformers

    from kvfence.adapters.transformers import PrefixCache

    transformers.logging.disable_progress_bar()
    tokenizer = transformers.AutoTokenizer.from_pretrained(model_directory)
    model = transformers.AutoModelForCausalLM.from_pretrained(model_directory, dtype=torch.float32)
    tokens: list[int] = []
    while len(tokens) < block_count * BLOCK_TOKENS:
        parcel = len(tokens) // 10
        tokens += tokenizer.encode(f"Parcel {parcel} is on shelf {parcel * 3 % 10}.\n")
    tokens = tokens[: block_count * BLOCK_TOKENS] + tokenizer.encode(QUESTION)

    with kvfence.Client(seeds, default_timeout=10.0) as client:
        cache = PrefixCache(client, model, tenant="example", model_version=MODEL_NAME)
        start_time = time.perf_counter()
        prefill = cache.prefill(tokens)
        first_token = tokenizer.decode(prefill.logits.argmax())
        seconds = time.perf_counter() - start_time
        stored_blocks = cache.store(prefill)
    return Report(
        seconds, prefill.restored_blocks, stored_blocks, first_token, prefill.logits.numpy().tobytes()
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument(
        "--blocks",
        type=int,
        default=16,
        choices=range(1, 32),
        metavar="1..31",
        help="256-token prompt blocks",
    )
    block_count = parser.parse_args().blocks
    snapshot = huggingface_hub.snapshot_download(
        MODEL_NAME, allow_patterns=["config.json", "model.safetensors", "tokenizer*.json"]
    )

    reports = []
    with LocalCluster(node_count=2, memory="512MiB") as cluster:
        for label in ("first process", "second process"):
            with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
                report = executor.submit(serve_request, cluster.seeds, Path(snapshot), block_count).result()
            reports.append(report)
            print(
                f"{label}: first token {report.first_token!r} after {report.seconds_to_first_token:.3f} s, "
                f"{report.restored_blocks} blocks restored, {report.stored_blocks} stored"
            )

    cold, warm = reports
    if (cold.restored_blocks, warm.restored_blocks) != (0, block_count):
        print(f"error: expected 0 and then {block_count} restored blocks", file=sys.stderr)
        return 1
    if cold.logit_bytes != warm.logit_bytes:
        print("error: the logits differ", file=sys.stderr)
        return 1
    print("the logits are identical")
    return 0


if __name__ == "__main__":
    sys.exit(main())
