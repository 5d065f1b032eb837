"""Paused and slow peers, wall clock jumps and delayed duplicates."""

import asyncio
import signal
import time

from msgspec.structs import replace

from tests.support.faults.exchange import get_followers, wait_until
from tests.support.faults.skewed_clock import build_program, set_clock_offset

DAY = 86_400


async def send_until_admitted(send_request, *arguments, expected_status=200, **options):
    """Repeat a request only after 429: with little CPU, a resumed or restarted peer sheds load."""

    async def try_request():
        call = await send_request(*arguments, **options)
        return call.status != 429 and call

    call = await wait_until(try_request, f"{send_request.__name__} is admitted")
    assert call.status == expected_status, call.error_message
    return call


async def pause_during_write(exchange, key_range, name):
    """Pause `name` until a write is acknowledged, and resume it with reads in its sockets."""
    other_names = [other_name for other_name in exchange.running_names if other_name != name]
    url = exchange.get_url(name)
    exchange.send_signal(signal.SIGSTOP, name)
    row = await exchange.write_to_range(key_range, url=exchange.get_url(other_names[0]))
    reads = asyncio.gather(
        exchange.recorder.send_query(row.vector, url=url),
        exchange.recorder.send_lookup(row, url=url),
    )
    await exchange.wait_for_progress(3)

    # With the others paused, it can neither renew its expired lease nor use another replica.
    exchange.send_signal(signal.SIGSTOP, *other_names)
    exchange.send_signal(signal.SIGCONT, name)
    await send_until_admitted(
        exchange.recorder.send_query, row.vector, k=1, url=url, timeout_ms=2000, expected_status=503
    )
    exchange.send_signal(signal.SIGCONT, *other_names)
    await reads


async def test_learner_follower_and_leader_are_paused(start_exchange):
    exchange = await start_exchange(6)
    [key_range] = await exchange.wait_until_healthy()
    for name in (key_range["learners"][0], get_followers(key_range)[0], key_range["leader"]):
        await pause_during_write(exchange, key_range, name)
        await exchange.wait_until_healthy()
    await exchange.verify_promises()


async def test_one_peer_is_slow(start_exchange):
    exchange = await start_exchange(5)
    [key_range] = await exchange.wait_until_healthy()
    name = get_followers(key_range)[0]
    term = (await exchange.fetch_status(key_range["leader"]))["term"]

    async def throttle_peer():
        while True:
            exchange.send_signal(signal.SIGSTOP, name)
            try:
                await asyncio.sleep(0.5)
            finally:
                exchange.send_signal(signal.SIGCONT, name)
            await asyncio.sleep(0.01)

    start = time.monotonic()
    async with asyncio.TaskGroup() as tasks:
        throttle_task = tasks.create_task(throttle_peer())
        await exchange.wait_for_progress(80)
        throttle_task.cancel()
    await exchange.verify_promises()
    queries = [
        query for query in exchange.find_queries(start) if query.url != exchange.get_url(name)
    ]
    assert [query for query in queries if not query.is_complete] == []
    assert {status["term"] for status in await exchange.fetch_statuses()} == {term}


async def test_wall_clocks_jump(start_exchange, tmp_path):
    exchange = await start_exchange(5)
    names = list(exchange.running_names)
    await exchange.kill_peers(*names)
    for name in names:
        set_clock_offset(tmp_path / name, 0)
        exchange.spawn_peer(name, program=build_program(tmp_path / name))
    [key_range] = await exchange.wait_until_healthy()
    leader, followers = key_range["leader"], get_followers(key_range)

    # A lease on the wall clock would now expire early at the leader, and late at its holder.
    for name, days in zip([leader, *followers], [30, -30, 3, -3, 0], strict=True):
        set_clock_offset(tmp_path / name, days * DAY)
    await pause_during_write(exchange, key_range, followers[0])

    [key_range] = await exchange.wait_until_healthy()
    for name in names:
        set_clock_offset(tmp_path / name, -DAY)

    async def are_clocks_plausible():
        """The leader reads the voters' clocks only in their replies."""
        return not any("clock_error_seconds" in item for item in await exchange.fetch_statuses())

    await wait_until(are_clocks_plausible, "the median of the voters' clocks has the new offset")
    write = await exchange.recorder.send_write([exchange.workload.create_row()])
    assert write.error_code == "clock_skew"
    assert (await exchange.recorder.send_query(write.rows[0].vector)).is_complete

    for name in names:
        set_clock_offset(tmp_path / name, 0)
    await exchange.verify_promises()


async def test_delayed_duplicates_undo_nothing(start_exchange):
    exchange = await start_exchange(5)
    rows = [exchange.workload.create_row() for _ in range(200)]
    registration = await exchange.write_rows(rows)
    deletion = await exchange.write_rows([replace(row, version=None) for row in registration.rows])
    await exchange.write_rows([replace(row, version=0) for row in rows[:100]])

    async def send_duplicates():
        recorder = exchange.recorder
        for original in (registration, deletion):
            await send_until_admitted(recorder.send_write, original.rows, original.idempotency_key)
            listing = await send_until_admitted(recorder.fetch_listing)
            versions = {row.source: row.version for row in listing.rows}
            assert [versions.get(row.source) for row in rows] == [0] * 100 + [None] * 100

    await send_duplicates()

    await exchange.add_peers(5)
    _, upper_range = await exchange.wait_until_healthy()
    assert {row.id >= upper_range["start"] for row in registration.rows} == {True, False}
    await send_duplicates()

    names = list(exchange.running_names)
    await exchange.kill_peers(*names)
    await exchange.start_peers(*names)
    await exchange.wait_until_healthy()
    await send_duplicates()
    await exchange.verify_promises()
