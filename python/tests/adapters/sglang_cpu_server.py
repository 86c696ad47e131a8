"""`sglang.launch_server` for the CPU, with the kernels that HiCache has only for GPUs.

They pin host memory, and copy pages between the device pools and the host pools.
"""

import sys
from collections.abc import Callable
from typing import Any

import torch


def copy_layer_to_device(*, src_ptrs, dst_ptrs, src_indices, dst_indices, layer_id, page_size) -> None:
    """Each source has the dimensions page, layer and slot."""
    for source, destination in zip(src_ptrs, dst_ptrs, strict=True):
        rows = source[src_indices // page_size, layer_id, src_indices % page_size]
        destination[dst_indices] = rows.view(-1, *destination.shape[1:])


def copy_layers_to_host(*, src_ptrs, dst_ptrs, src_indices, dst_indices, page_size) -> None:
    """`src_ptrs` has all layers of the first destination, and then those of the second."""
    layer_count = len(src_ptrs) // len(dst_ptrs)
    for index, source in enumerate(src_ptrs):
        destination = dst_ptrs[index // layer_count][:, index % layer_count]
        rows = source[src_indices].view(-1, *destination.shape[2:])
        destination[dst_indices // page_size, dst_indices % page_size] = rows


def ignore_call(*_arguments: Any, **_keywords: Any) -> None:
    pass


def install_cpu_transfers(set_attribute: Callable[[Any, str, Any], None] = setattr) -> None:
    from sglang.srt.mem_cache.pool_host import common, dsa, mamba, mha, mla

    set_attribute(torch.cpu.Stream, "synchronize", ignore_call)
    set_attribute(common, "_cuda_host_register", ignore_call)
    set_attribute(common, "_cuda_host_unregister", ignore_call)
    for module in (dsa, mamba, mha, mla):
        set_attribute(module, "transfer_kv_per_layer_direct_pf_lf", copy_layer_to_device)
        set_attribute(module, "transfer_kv_all_layer_direct_lf_pf", copy_layers_to_host)


def translate_window_indices(run_attention: Callable[..., Any]) -> Callable[..., Any]:
    """PyTorch's back end reads the pool of a sliding window at the indices of the full pool."""
    from sglang.srt.mem_cache.kv.alloc.id_space import IdSpaceKind

    def run_translated(backend, query, output, keys, values, table, *arguments, **keywords):
        if backend.use_sliding_window_kv_pool and keywords["sliding_window_size"]:
            table = backend.runner_ids.ids_in(IdSpaceKind.SLIDING_WINDOW, table.flatten().long()).view_as(
                table
            )
        return run_attention(backend, query, output, keys, values, table, *arguments, **keywords)

    return run_translated


def enable_native_attention() -> None:
    """Use PyTorch's attention also for MLA and Gemma 4, for which SGLang expects a compiled kernel."""
    from sglang.srt.arg_groups.model_overrides import gemma4
    from sglang.srt.layers.attention.torch_native_backend import TorchNativeAttnBackend
    from sglang.srt.models.deepseek_common import attention_backend_handler as handlers

    for name in ("_run_sdpa_forward_extend", "_run_sdpa_forward_decode"):
        setattr(TorchNativeAttnBackend, name, translate_window_indices(getattr(TorchNativeAttnBackend, name)))
    gemma4._BUILTIN_ATTENTION_BACKENDS += ("torch_native",)
    handlers.AttentionBackendRegistry.register("torch_native", handlers._dispatch_mla_subtype)


# SGLang spawns its scheduler, which imports this module under the second name.
if __name__ in ("__main__", "__mp_main__"):
    install_cpu_transfers()
    enable_native_attention()
if __name__ == "__main__":
    from sglang.launch_server import prepare_server_args, run_server

    run_server(prepare_server_args(sys.argv[1:]))
