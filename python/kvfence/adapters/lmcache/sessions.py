"""Keeps a rank's transfer from truncating the tokens that another rank's transfer is about to hash.

All ranks of a request share one session. The other transfer's handler would raise, and never answer.
"""

from typing import Any

from lmcache.v1.multiprocess.session import Session


def install_session_guard() -> None:
    """Make each session ignore a prefix of its tokens."""
    Session.set_tokens = _set_tokens


def _set_tokens(session: Any, packed_token_ids: bytes) -> None:
    with session._lock:
        if not session.tokens.startswith(packed_token_ids):
            session.tokens = packed_token_ids
