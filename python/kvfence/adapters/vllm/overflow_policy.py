"""The requests in which a quantizer could hide an overflow. This module imports neither vLLM nor PyTorch."""

from dataclasses import dataclass
from typing import Any


@dataclass(frozen=True)
class OverflowPolicy:
    """The default describes an engine without a quantizer."""

    has_quantizer: bool = False
    is_model_bounded: bool = False
    do_pages_show_overflow: bool = True

    def may_hide_overflow(self, request: Any) -> bool:
        """The bound covers neither a LoRA adapter nor the embeddings of media."""
        has_other_inputs = bool(request.lora_request or request.mm_features)
        return self.has_quantizer and (has_other_inputs or not self.is_model_bounded)

    def excludes_all_requests(self) -> bool:
        """Return whether the engine must run without the cache."""
        return self.has_quantizer and not (self.is_model_bounded or self.do_pages_show_overflow)
