"""The server runs a repeated transfer at most once, and never after the worker has released its pages."""

from dataclasses import make_dataclass
from unittest import mock

import pytest

from kvfence.adapters.lmcache.retransmission import MIN_SERVER_ID, AnswerTable, Retransmitter

SERVER_ID, ANSWER, REFUSAL = 7, (b"event", True), (b"", False)


def test_copy_gets_the_first_answer():
    table, run_transfer = AnswerTable(SERVER_ID), mock.Mock(return_value=ANSWER)
    for sender_id, number in [("a", 1), ("a", 0), ("a", 1), ("b", 1), ("a", 0)]:
        assert table.run_once([SERVER_ID, sender_id, number, 0], run_transfer) == ANSWER
    assert run_transfer.call_count == 3


def test_late_copy_and_transfer_for_another_server_do_not_run():
    table, run_transfer = AnswerTable(SERVER_ID), mock.Mock(return_value=ANSWER)
    for number in (0, 1):
        table.run_once([SERVER_ID, "a", number, number], run_transfer)
    assert table.run_once([SERVER_ID, "a", 0, 0], run_transfer) == REFUSAL
    assert table.run_once([SERVER_ID + 1, "a", 2, 2], run_transfer) == REFUSAL
    assert run_transfer.call_count == 2


def test_transfer_that_raised_is_neither_repeated_nor_answered():
    table, run_transfer = AnswerTable(SERVER_ID), mock.Mock(side_effect=RuntimeError)
    for _ in range(2):
        with pytest.raises(RuntimeError):
            table.run_once([SERVER_ID, "a", 0, 0], run_transfer)
    assert run_transfer.call_count == 1


@pytest.mark.parametrize(("server_id", "send_count"), [(None, 1), (0, 1), (1 << 48, 1), (MIN_SERVER_ID, 2)])
def test_heartbeat_repeats_a_transfer_only_to_a_server_with_the_table(server_id, send_count):
    client = mock.Mock()
    send_store = client.store
    Retransmitter(client, lambda: server_id)
    client.store(make_dataclass("Key", ["request_configs"])(None))
    client.ping(1)
    assert send_store.call_count == send_count
