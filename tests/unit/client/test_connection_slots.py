import asyncio

import pytest

from tests.support.client.scripted_replies import URLS
from topicring.client import connection_slots, procedures
from topicring.client.connection_slots import MAX_OPENING_CONNECTIONS, ConnectionSlots, Slot
from topicring.client.retry import Session


def fill_openings():
    """Return slots with one connection in use, whose further openings never finish."""
    slots = ConnectionSlots(256)
    slots.try_acquire_slot()
    slots.finish_opening()
    for _ in range(MAX_OPENING_CONNECTIONS):
        assert slots.try_acquire_slot() is Slot.OPENING
    assert slots.try_acquire_slot() is None
    return slots


async def test_stalled_openings_do_not_block_an_idle_connection():
    slots = fill_openings()
    waiter = asyncio.create_task(slots.wait_for_slot(60))
    await asyncio.sleep(0)
    slots.release_slot(Slot.CONNECTED, is_reusable=True)
    assert slots.try_acquire_slot() is None
    assert await waiter is Slot.CONNECTED


@pytest.mark.parametrize("is_granted", [False, True])
async def test_cancelled_waiter_keeps_no_connection(is_granted):
    slots = fill_openings()
    waiter = asyncio.create_task(slots.wait_for_slot(60))
    await asyncio.sleep(0)
    steps = [waiter.cancel, lambda: slots.release_slot(Slot.CONNECTED, is_reusable=True)]
    for step in reversed(steps) if is_granted else steps:
        step()
    await asyncio.wait([waiter])
    assert slots.try_acquire_slot() is Slot.CONNECTED


def test_expired_connection_is_not_idle(monkeypatch):
    monkeypatch.setattr(connection_slots, "KEEPALIVE_TIMEOUT", -1.0)
    slots = fill_openings()
    slots.release_slot(Slot.CONNECTED, is_reusable=True)
    assert slots.try_acquire_slot() is None


def test_waiting_request_returns_to_no_url():
    now, urls = 0.0, []
    session = Session(URLS, clock=lambda: now)
    request = next(procedures.get_resource(session, "/", dict, None))
    for _ in range(4):
        urls.append(request.url)
        session.selector.record_failure(request.url, now := now + 0.1)
        request = request.rebuild()
    assert urls == [URLS[0], *[URLS[1]] * 3]
