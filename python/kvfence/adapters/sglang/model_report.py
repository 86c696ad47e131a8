"""Predicts from a server's arguments and its model's configuration what the back end does at the start."""

from collections.abc import Sequence

from sglang.srt import runtime_context
from sglang.srt.mem_cache.hybrid_cache.hybrid_cache_controller import HybridCacheController

from kvfence.adapters.allowlist import RefusalError, Refusals
from kvfence.adapters.overflow_bound import check_config
from kvfence.adapters.sglang.overflow import has_quantizer
from kvfence.adapters.sglang.releases import RELEASES
from kvfence.adapters.sglang.server import add_server_refusals, get_argument
from kvfence.adapters.weight_norms import UnboundedError


def check_model() -> tuple[bool, Sequence[str]]:
    """Return whether the published server is accepted, and its limits or else each cause with its remedy."""
    text = get_argument("hicache_storage_backend_extra_config")
    settings, *_ = HybridCacheController.parse_storage_backend_extra_config(text)
    if mismatch := RELEASES.describe_mismatch(settings):
        return False, [mismatch]
    refusals, model = Refusals("SGLang"), runtime_context.process_model_config()
    add_server_refusals(refusals, settings.get("verified_model_type"))
    details = [f"block size in tokens (--page-size): {get_argument('page_size')}"]
    if model.is_multimodal:
        details.append("requests with media bypass the cache")
    if has_quantizer():
        details.append("the server uses the cache only if the weights pass the overflow bound at its start")
        try:
            check_config(model.hf_text_config.to_dict())
        except UnboundedError as error:
            remedy = "use a checkpoint and a KV cache without quantized activations"
            refusals.refuse_if(True, f"a quantizer could hide an overflow, and {error}", remedy)
    try:
        refusals.raise_if_any()
    except RefusalError as error:
        return False, error.reasons
    return True, details
