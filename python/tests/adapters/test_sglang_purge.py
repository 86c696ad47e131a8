"""State that SGLang's tree holds from before a purge."""

import sys
from array import array
from types import ModuleType

import pytest
from support import LONG_TIMEOUT

pytest.importorskip("sglang")

import torch
from sglang.srt.managers.io_struct import ClearHiCacheReqOutput
from sglang.srt.mem_cache.base_prefix_cache import InsertParams
from sglang.srt.mem_cache.radix_cache import RadixKey
from sglang.srt.mem_cache.utils import get_storage_hash_str
from sglang_driver import PAGE_TOKENS, provide_server  # noqa: F401
from test_sglang_pools import TOKENS, prefetch_pages, start_tree
from test_sglang_requests import create_request
from test_write_start import purge_tenant

from kvfence.adapters.sglang.clear_request import install_clear_reply


def insert_pages(tree, tokens, req):
    """The tree's `checkpoint` has the request in `req`."""
    tree.insert(InsertParams(key=RadixKey(tokens), value=torch.arange(len(tokens)) + PAGE_TOKENS))


def back_up_pages(tree, tokens, first_page=0):
    """Return the number of stored pages. The tree's own backup would copy from a device first."""
    controller, hashes = tree.cache_controller, get_storage_hash_str(RadixKey(tokens), page_size=PAGE_TOKENS)
    indices = controller.mem_pool_host.alloc(len(tokens) - first_page * PAGE_TOKENS)
    controller.write_storage(indices, [], hashes[first_page:], hashes[:first_page])
    return controller.ack_backup_queue.get(timeout=LONG_TIMEOUT).completed_tokens // PAGE_TOKENS


def test_only_state_from_after_a_purge_is_stored(cluster, tenant, server):
    prompts = [array("q", [index, *TOKENS[1 : 3 * PAGE_TOKENS]]) for index in range(4)]
    computed, loaded, running, new = prompts
    with start_tree(server) as tree:
        insert_pages(tree, computed[:PAGE_TOKENS], create_request())
        assert back_up_pages(tree, loaded[:PAGE_TOKENS]) == 1
        prefetch_pages(tree, loaded)
        running_request = create_request()
        purge_tenant(cluster, tenant)
        insert_pages(tree, running, running_request)
        for tokens in (computed, loaded, new):
            insert_pages(tree, tokens, create_request())
        assert [back_up_pages(tree, each, 1) for each in (computed, loaded, running, new)] == [0, 0, 0, 2]

        with start_tree(server) as writer:
            assert back_up_pages(writer, loaded[:PAGE_TOKENS]) == 1
        tree.reset()
        insert_pages(tree, computed, create_request())
        prefetch_pages(tree, loaded)
        assert [back_up_pages(tree, each, 1) for each in (computed, loaded)] == [2, 2]


def test_request_to_clear_the_back_end_fails(server, monkeypatch, caplog):
    # The real module needs packages that the tests do not install.
    module = ModuleType("sglang.srt.managers.scheduler")
    module.ClearHiCacheReqOutput = ClearHiCacheReqOutput
    monkeypatch.setitem(sys.modules, module.__name__, module)
    install_clear_reply()

    class Scheduler:
        def clear_storage(self, tree):
            """As SGLang's handler, this ignores the tree's result."""
            self.tree_cache = tree
            return module.ClearHiCacheReqOutput(success=True).success

    with start_tree(server) as tree:
        assert not tree.clear_storage_backend()
        assert "kvfence purge" in caplog.text
        assert not Scheduler().clear_storage(tree)
    assert Scheduler().clear_storage(object())
