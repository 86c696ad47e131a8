"""The environment variables in the identity: all but those that are known not to affect the state."""

import os
import re

from sglang.srt.environ import Envs

from kvfence.adapters.processor import read_library_variables

# Variables of SGLang and its kernel libraries select kernels, number formats and simulated routing.
_PREFIXES = ("SGLANG_", "SGL_", "AITER_", "DUMPER_", "FLA_", "FLASHINFER_", "TRTLLM_", "ROCM_QUICK_")
# Replicas differ in these, which name addresses, ranks, credentials, logs and caches. Elsewhere in a name,
# LOG can be a logarithm, RANK a size at which the kernel changes, and MOONCAKE the dispatch to the experts.
_DEPLOYMENT_PATTERN = re.compile(
    r"(^|_)(PORT|TIMEOUT)(_|$)"
    r"|^(SGLANG_)?(LOG|RAY|DISAGGREGATION|DISTRIBUTED_INIT|MOONCAKE(?!_EP_))_"
    r"|_(HOST|IP|ENDPOINT|RUN_ID|API_KEY|CACHE_DIR|PROFILER_DIR|LOG|LOG_DIR|LOG_LEVEL|[DT]P_RANK)$"
)
# Without the prefix `SGLANG_`: traces, profiles, other storage back ends, a search tool, and grammars.
_NEUTRAL_PREFIXES = (
    *("OTLP_", "TRACE_", "PROFILE_", "ENABLE_NVTX_", "ENABLE_METRICS_", "CUDA_COREDUMP", "LOGGING_"),
    *("HICACHE_FILE_BACKEND_", "HICACHE_NIXL_", "HICACHE_HF3FS_", "HICACHE_MEMCACHE_", "EXA_", "GRAMMAR_"),
    "HICACHE_MOONCAKE_",
)
_NEUTRAL_NAMES = frozenset(
    {
        # Labels of the image, and diagnostics.
        *("IMAGE_TAG", "BUILD_COMMIT", "BUILD_URL", "RECORD_STEP_TIME", "MEM_PROFILE_MAX_ENTRIES"),
        *("PYSPY_DUMP_BEFORE_CRASH", "ENABLE_REQUEST_TRACE_LEVEL", "CACHE_HIT_RATE_WINDOW_SECONDS"),
        *("ENABLE_STRICT_MEM_CHECK_DURING_BUSY", "ENABLE_STRICT_MEM_CHECK_DURING_IDLE"),
        *("ENABLE_TP_MEMORY_INBALANCE_CHECK", "EXPERT_DISTRIBUTION_RECORDER_DIR"),
        # The HTTP server, and the processes.
        *(
            "ENABLE_REQUEST_DECOMPRESSION",
            "USAGE_HEADER_PREFIX",
            "DISABLE_OPENAPI_DOC",
            "EXPOSE_OWN_ENV_VARS",
        ),
        *("ENABLE_HEALTH_ENDPOINT_GENERATION", "DIAG_BYPASS_HEALTH_GENERATE", "MAX_BATCH_REQS_PER_HTTP_REQ"),
        *("ZMQ_ALLOWED_PEERS", "FORCE_SHUTDOWN", "KILLPG_ON_SCHEDULER_EXCEPTION"),
        *("IS_FIRST_RANK_ON_NODE", "BLOCK_NONZERO_RANK_CHILDREN", "DETECT_SLOW_RANK"),
        # These act before the tokens or after the logits.
        *("DEFAULT_THINKING", "MAX_THINK_TOKENS", "FORWARD_UNKNOWN_TOOLS", "TOOL_STRICT_LEVEL"),
        *(
            "FORCE_STREAM_INTERVAL",
            "DETOKENIZER_MAX_STATES",
            "RETURN_ORIGINAL_LOGPROB",
            "MAX_NEW_TOKENS_LIMIT",
        ),
        # These affect the state only as batching does.
        *("INIT_NEW_TOKEN_RATIO", "MIN_NEW_TOKEN_RATIO_FACTOR", "NEW_TOKEN_RATIO_DECAY_STEPS"),
        *("RETRACT_DECODE_STEPS", "CLIP_MAX_NEW_TOKENS_ESTIMATION", "SCHEDULER_MAX_RECV_PER_POLL"),
        # The placement of threads and memory.
        *("SET_CPU_AFFINITY", "NUMA_BIND_V2", "AUTO_NUMA_BIND", "CRASH_ON_NUMA_BIND_FAILURE", "DISABLE_THP"),
        *("HUGEPAGE_SIZE", "HUGEPAGE_MODE", "HICACHE_HOST_REGISTER_CHUNK_GB", "EMPTY_CACHE_INTERVAL"),
        # The download and the duration of the start. The identity has the weights and the context length.
        *("HF_HUB_DISABLE_XET", "HF_CACHE_READ_ONLY", "PREFETCH_BLOCK_SIZE_MB", "JIT_DEEPGEMM_PRECOMPILE"),
        *("ENABLE_WEIGHT_PAGE_CACHE_PREFETCH", "ALLOW_OVERWRITE_LONGER_CONTEXT_LEN"),
    }
)


def read_identity_variables() -> dict[str, str]:
    """Return the variables that are set."""
    return read_library_variables() | {
        name: value
        for name, value in sorted(os.environ.items())
        if (name.startswith(_PREFIXES) or name in vars(Envs)) and not _is_neutral(name)
    }


def _is_neutral(name: str) -> bool:
    short_name = name.removeprefix("SGLANG_")
    return bool(
        _DEPLOYMENT_PATTERN.search(name)
        or short_name in _NEUTRAL_NAMES
        or short_name.startswith(_NEUTRAL_PREFIXES)
    )
