"""`kvfence check-model`: applies the rules of each vLLM connector to a model, without reading its weights.

The exit status is 0 if a connector accepts the model, 1 if none does, and 2 if the check cannot run.
"""

import os
import sys
from collections.abc import Sequence


def main(arguments: Sequence[str]) -> int:
    """`arguments` has the model, and then any options of `vllm serve`. Return the exit status."""
    os.environ.setdefault("VLLM_LOGGING_LEVEL", "ERROR")
    try:
        from kvfence.adapters.vllm.model_report import CONNECTORS, check_connector, parse_engine_arguments
    except ImportError as error:
        print(f"error: check-model needs vLLM 0.36 in {sys.executable}: {error}", file=sys.stderr)
        return 2
    engine_arguments = parse_engine_arguments(arguments)
    try:
        verdicts = [check_connector(engine_arguments, each) for each in CONNECTORS]
    except (ImportError, OSError, RuntimeError, ValueError) as error:
        print(f"error: vLLM cannot configure {arguments[0]} on this machine: {error}", file=sys.stderr)
        return 2
    for connector, verdict in zip(CONNECTORS, verdicts, strict=True):
        print(f"{connector.class_name}: {'accepted' if verdict.is_accepted else 'refused'}")
        print(*(f"  {line}" for line in verdict.details), sep="\n")
    return 0 if any(each.is_accepted for each in verdicts) else 1


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
