"""Keeps the `extra_key` of a request without LoRA distinct from that of every request with LoRA.

SGLang appends an adapter's id to the caller's `extra_key` without a separator. The id of an adapter in
`--lora-paths` is the same on every server, so a caller's key could name that adapter's pages.
"""

import functools
import re
from typing import Any

from sglang.srt.managers.req import Req

# A key that ends like an id gets a `|`. So does one that ends like such a result, which keeps keys distinct.
_AMBIGUOUS_END_PATTERN = re.compile(r"[0-9a-f]{32}\|*\Z")


def escape_request_keys() -> None:
    """Wrap the constructor of SGLang's requests. SGLang passes it both values by keyword."""
    initialize = Req.__init__

    @functools.wraps(initialize)
    def initialize_request(*arguments: Any, **keywords: Any) -> None:
        if keywords.get("lora_id") is None and _AMBIGUOUS_END_PATTERN.search(keywords.get("extra_key") or ""):
            keywords["extra_key"] += "|"
        initialize(*arguments, **keywords)

    Req.__init__ = initialize_request
