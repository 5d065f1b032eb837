"""Overlapping updates, repeated deletions by source, cancellations and counts beside a crash."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.support.faults.history import Cancellation, Count, History, Listing, SourceDeletion
from tests.support.faults.history_builders import (
    FIRST,
    HEADER,
    LOAD,
    UNKNOWN,
    build_call,
    build_query,
    build_row,
    build_write,
    find_promises,
)

PARTS = [replace(build_row(4 + part), source=f"shared#part={part}") for part in range(2)]
KEPT, OTHER = (replace(row, version=None) for row in PARTS)
NEWER = replace(FIRST, version=2)
UPDATE = [
    build_write(2, *PARTS),
    build_call(SourceDeletion, 4, "key", KEPT.id, [OTHER], [{"id": OTHER.id, "deleted": True}]),
]
CANCELLED = [build_write(2, NEWER, **UNKNOWN), build_call(Cancellation, 4, "key-2", [FIRST], True)]


def build_source_listing(start, *rows):
    return build_call(Listing, start, rows=list(rows), source="shared")


@pytest.mark.parametrize(
    ("calls", "is_valid"),
    [
        ([*UPDATE, build_source_listing(6, PARTS[0])], True),
        ([*UPDATE, build_source_listing(6, *PARTS)], False),
        (
            [
                *UPDATE,
                build_call(SourceDeletion, 4, "other", OTHER.id, [KEPT]),
                build_source_listing(6),
            ],
            False,
        ),
        (
            [
                UPDATE[0],
                build_call(SourceDeletion, 4, "key", KEPT.id, [OTHER], status=207),
                build_write(6, replace(OTHER, version=2)),
                replace(UPDATE[1], start=8, end=9),
                build_source_listing(10, PARTS[0]),
            ],
            False,
        ),
        ([*CANCELLED, build_query(6, FIRST, k=1)], True),
        ([*CANCELLED, build_query(6, NEWER, k=1)], False),
        *[([build_call(Count, 2, count)], count == 3) for count in (2, 3, 4)],
    ],
)
def test_checker_judges_updates_cancellations_and_counts(calls, is_valid):
    assert bool(find_promises(History(HEADER, [LOAD, *calls]))) != is_valid


async def test_updates_while_a_leader_is_killed(start_exchange):
    exchange = await start_exchange(10)
    key_range, _ = await exchange.wait_until_healthy()
    updates = asyncio.create_task(
        exchange.workload.generate_updates(10, is_stopped := asyncio.Event())
    )
    await exchange.wait_for_progress()
    await exchange.kill_peers(key_range["leader"])
    await exchange.write_to_range(key_range)
    await exchange.start_peers(key_range["leader"])
    await exchange.wait_for_progress()
    await exchange.recorder.fetch_count()
    is_stopped.set()
    await updates
    await exchange.verify_promises()
