"""`kvfence check-model --engine sglang`: applies the back end's rules to a model, without its weights.

The exit statuses are those of `kvfence.check_model`.
"""

import sys
from collections.abc import Sequence

_HICACHE_OPTIONS = ("--enable-hierarchical-cache", "--hicache-storage-backend", "dynamic")


def main(arguments: Sequence[str]) -> int:
    """`arguments` has the model, and then any options of `sglang.launch_server`. Return the exit status."""
    try:
        from sglang.srt import runtime_context
        from sglang.srt.server_args import prepare_server_args

        from kvfence.adapters.sglang.model_report import check_model
    except ImportError as error:
        print(f"error: check-model needs SGLang 1.0 in {sys.executable}: {error}", file=sys.stderr)
        return 2
    try:
        server_arguments = prepare_server_args([*_HICACHE_OPTIONS, "--model-path", *arguments])
        runtime_context.publish(server_arguments, role="scheduler")
        is_accepted, details = check_model()
    except (AssertionError, AttributeError, ImportError, OSError, RuntimeError, ValueError) as error:
        print(f"error: SGLang cannot configure {arguments[0]} on this machine: {error}", file=sys.stderr)
        return 2
    print(f"KvfenceStorage: {'accepted' if is_accepted else 'refused'}")
    print(*(f"  {line}" for line in details), sep="\n")
    return 0 if is_accepted else 1


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
