"""A forced removal must not free the memory of a transfer."""

import pytest
from test_lmcache import LAYOUT, create_keys, settings, start_manager  # noqa: F401


@pytest.mark.parametrize(
    "remove_chunks",
    [lambda manager, _: manager.clear(force=True), lambda manager, keys: manager.delete_l1_keys(keys, True)],
    ids=["clear", "delete"],
)
def test_memory_of_a_locked_chunk_is_not_reused(settings, remove_chunks):  # noqa: F811
    locked_key, next_key = create_keys()[:2]
    with start_manager(settings) as manager:
        address = manager.reserve_write([locked_key], LAYOUT)[locked_key].tensor.data_ptr()
        remove_chunks(manager, [locked_key])
        assert manager.reserve_write([next_key], LAYOUT)[next_key].tensor.data_ptr() != address
