"""Client of kvfence, a fenced distributed cache of prompt state."""

from kvfence._native import (
    BlockOutcome,
    Client,
    CompletionQueue,
    Handle,
    Identity,
    KeyChain,
    Outcome,
    Regions,
    Segments,
    SlotRing,
    __version__,
)

__all__ = [
    "BlockOutcome",
    "Client",
    "CompletionQueue",
    "Handle",
    "Identity",
    "KeyChain",
    "Outcome",
    "Regions",
    "Segments",
    "SlotRing",
    "__version__",
]
