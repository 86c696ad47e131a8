"""The environment variables in the identity: all but those that are known not to affect the state."""

import os
import re

from vllm import envs

from kvfence.adapters.processor import read_library_variables

# Addresses, ranks, locations, logs and other connectors, in which replicas differ. For a Service whose name
# starts with "vllm", Kubernetes also sets variables with HOST and PORT.
_DEPLOYMENT_PATTERN = re.compile(
    r"(^|_)(PORT|HOST|RANK|DIR|PATH|HOME|TIMEOUT|LOG|THREADS|NIXL|MOONCAKE|MORIIO|RAY|DP|INSECURE|USAGE)(_|$)"
)
# vLLM, its plugins and its linear attention also read variables that `envs` does not declare.
_UNDECLARED_PREFIXES = ("VLLM_", "FLA_", "USE_DEFAULT_FLA_NORM")
# `compile_factors` omits these. The first selects the method and the kernels of an online quantization.
_UNCOMPILED_NAMES = (
    *("VLLM_RELOAD_MODE", "VLLM_ZENTORCH_WEIGHT_PREPACK"),
    *("VLLM_TUNED_CONFIG_FOLDER", "VLLM_FLASHINFER_AUTOTUNE_SKIP_OPS"),
)
# Without the prefix `VLLM_`. `compile_factors` already omits further ones.
_NEUTRAL_NAMES = frozenset(
    {
        # Labels of the image and the process, and switches of the build.
        *("IMAGE_TAG", "BUILD_COMMIT", "BUILD_PIPELINE", "BUILD_URL", "PROCESS_NAME_PREFIX", "DIST_IDENT"),
        *("DOCKER_BUILD_CONTEXT", "MAIN_CUDA_VERSION", "PRECOMPILED_WHEEL_LOCATION", "CMAKE_BUILD_TYPE"),
        # Diagnostics.
        *(
            "VERBOSE",
            "CONFIGURE_LOGGING",
            "TRACE_FUNCTION",
            "PATTERN_MATCH_DEBUG",
            "GC_DEBUG",
            "GPU_SYNC_CHECK",
        ),
        *("DEBUG_WORKSPACE", "DEBUG_MFU_METRICS", "CUSTOM_SCOPES_FOR_PROFILING", "NVTX_SCOPES_FOR_PROFILING"),
        *("COMPUTE_NANS_IN_LOGITS", "RAISE_ON_LOGIT_NANS", "KV_EVENTS_USE_INT_BLOCK_HASHES"),
        # These act before the tokens, or only admit requests.
        *(
            "USE_FASTOKENS",
            "MAX_N_SEQUENCES",
            "MAX_COMPLETION_PROMPTS",
            "MAX_STOP_STRINGS",
            "MAX_STOP_TOKEN_IDS",
        ),
        *(
            "MAX_NUM_BAD_WORDS",
            "MAX_BAD_WORDS_TOTAL_TOKENS",
            "ENABLE_RESPONSES_API_STORE",
            "ENABLE_COHERE_API",
        ),
        *("GPT_OSS_SYSTEM_TOOL_MCP_LABELS", "GPT_OSS_HARMONY_SYSTEM_INSTRUCTIONS", "SYSTEM_START_DATE"),
        *("ALLOW_RUNTIME_LORA_UPDATING", "LORA_RESOLVER_HF_REPO_LIST"),
        # It only permits a `max_model_len`, which is in the identity.
        "ALLOW_LONG_MAX_MODEL_LEN",
        # These act after the logits.
        *(
            "USE_FLASHINFER_SAMPLER",
            "XGRAMMAR_CACHE_MB",
            "V1_USE_OUTLINES_CACHE",
            "ENFORCE_STRICT_TOOL_CALLING",
        ),
        *(
            "BEAM_ALWAYS_CONSTRAIN_OUTPUT",
            "USE_EXPERIMENTAL_PARSER_CONTEXT",
            "TOOL_JSON_ERROR_AUTOMATIC_RETRY",
        ),
        # Messages between processes, and the placement of threads and memory.
        "DEVICE_CONTROL_ENV_VAR_PLACEHOLDER",
        *("MSGPACK_ZERO_COPY_THRESHOLD", "MQ_MAX_CHUNK_BYTES_MB", "USE_SPINLOOP_EXT", "P2P_MAX_PEERS"),
        *("GPU_NIC_PCIE_MAPPING", "NIC_SELECTION_VARS", "CPU_NUM_OF_RESERVED_CPU", "WSL2_ENABLE_PIN_MEMORY"),
        *(
            "WEIGHT_OFFLOADING_DISABLE_PIN_MEMORY",
            "KV_OFFLOAD_MAX_BATCH_DESCRIPTORS",
            "ROCM_SLEEP_MEM_CHUNK_SIZE",
        ),
        # The duration of the start, and the capacity.
        *(
            "FASTSAFETENSORS_QUEUE_SIZE",
            "DISABLE_COMPILE_CACHE",
            "COMPILE_CACHE_SAVE_FORMAT",
            "DEEP_GEMM_WARMUP",
        ),
        *(
            "SNAPSHOT_ATTACHMENT_MAX_FILE_BYTES",
            "SNAPSHOT_ATTACHMENT_MAX_TOTAL_BYTES",
            "SNAPSHOT_IGNORED_FD_MAP",
        ),
        *("ENABLE_CUDAGRAPH_GC", "MEMORY_PROFILER_ESTIMATE_CUDAGRAPHS", "ELASTIC_EP_DRAIN_REQUESTS"),
    }
)


def read_identity_variables() -> dict[str, object]:
    """Return the effective values."""
    declared = envs.environment_variables
    variables = envs.compile_factors()
    variables |= {name: declared[name]() for name in _UNCOMPILED_NAMES if name in declared}
    variables |= {
        name: value
        for name, value in os.environ.items()
        if name.startswith(_UNDECLARED_PREFIXES) and name not in declared
    }
    return read_library_variables() | {
        name: value
        for name, value in sorted(variables.items())
        if not _DEPLOYMENT_PATTERN.search(name) and name.removeprefix("VLLM_") not in _NEUTRAL_NAMES
    }
