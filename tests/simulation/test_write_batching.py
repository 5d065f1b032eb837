import asyncio
import random
from unittest import mock

from tests.support.simulation.health_steps import get_voters, register_batch
from tests.support.simulation.script import define_script_test, run_script
from tests.support.simulation.write_steps import delete_absent_key
from topicring.coordinator import writes
from topicring.model.batch import build_batch
from topicring.model.request_id import add_request_scope, generate_request_id
from topicring.protocol.compression import get_decompressed_size
from topicring.protocol.replica_messages import RowOutcome
from topicring.replica.replica import Replica
from topicring.replica.writes import commit
from topicring.runtime.lag import HostLoadMeter
from topicring.runtime.overload import TARGET_LAG, OverloadMonitor
from topicring.transport.link import Link


@define_script_test(5, 5)
async def test_sparse_writes_share_appends_only_on_a_busy_host(controller):
    leader, follower, *_ = controller.get_voters(controller.get_group_ids()[0])

    async def send_deletion(delay):
        await asyncio.sleep(delay)
        return await delete_absent_key(controller, leader, may_relay=False, timeout=1.5)

    async def count_appends(gap):
        machine = follower.replica.machine
        with mock.patch.object(machine, "track_entries", wraps=machine.track_entries) as tracker:
            replies = await asyncio.gather(*(send_deletion(gap * step) for step in range(1, 41)))
        assert [reply.outcomes for reply in replies] == [bytes([RowOutcome.ABSENT])] * 40
        return tracker.call_count

    assert await count_appends(0.03) == 40
    with mock.patch.object(OverloadMonitor, "sustained_lag", TARGET_LAG):
        assert await count_appends(0.03) == 40
    assert await count_appends(0.0) <= 3
    with mock.patch.object(HostLoadMeter, "get_busy_share", lambda *_: 0.9):
        assert await count_appends(0.0) <= 3
        assert await count_appends(0.03) == 40 // commit.MIN_EFFICIENT_WRITES
        assert await count_appends(0.1) == 20
        with mock.patch.object(commit, "SHORTAGE_PERIOD_PER_MEMBER", 0.12):  # As for 20 members.
            assert await count_appends(0.1) == 40 // commit.MIN_EFFICIENT_WRITES


@define_script_test(5, request_rate=0)
async def test_overdue_writes_share_an_entry_and_undo_no_write_of_their_hold(controller):
    leader = get_voters(controller)[0]
    runtime, log, keys = leader.peer.runtime, leader.replica.log, []

    async def register_row(source, age):
        request_id = generate_request_id(runtime.get_wall_time() - age, runtime.rng)
        vector = [0.5] * leader.peer.manifest.dimensions
        batch = build_batch(leader.peer.manifest, ["p"], [vector], [source], [{"age": age}])
        keys.append(batch.key_data)
        scoped_id = add_request_scope(request_id, "p")
        return (await leader.peer.coordinator.register(batch, scoped_id, 5.0))[0]

    async def register_rows():
        overdue_writes = [register_row(f"s{index}", age=30) for index in range(40)]
        return await asyncio.gather(
            *overdue_writes, register_row("shared", age=20), register_row("shared", age=30)
        )

    first_index = log.last_index
    *outcomes, older_outcome = await leader.process.run(register_rows())
    assert outcomes == [RowOutcome.APPLIED] * 41
    assert isinstance(older_outcome, writes.SupersededError)
    assert log.last_index - first_index < 10
    # The final check accepts only the rows of the simulated clients.
    request_id = generate_request_id(runtime.get_wall_time(), runtime.rng)
    await leader.process.run(leader.peer.coordinator.delete(keys, None, request_id, 5.0))


def test_large_command_is_compressed():
    async def run_steps(controller):
        leader = get_voters(controller)[0]
        log = leader.replica.log
        with mock.patch.object(log, "submit_command", wraps=log.submit_command) as submit_command:
            assert await register_batch(controller, leader, row_count=100)
        command = submit_command.call_args.args[0]
        assert len(command) < get_decompressed_size(command)

    run_script(run_steps, (5,))


@define_script_test(5, 5)
async def test_reharvest_beside_queries_takes_an_append_a_heartbeat_and_probes_no_link(controller):
    first_id, second_id = controller.get_group_ids()
    machine = controller.get_voters(first_id)[1].replica.machine
    entries, rng, tasks = controller.get_voters(second_id), random.Random(0), []
    start_time, start_probe, pending_counts = (
        controller.exchange.scheduler.now,
        Link.start_probe,
        [],
    )

    def record_probe(link):
        pending_counts.append(link.pending_count)
        start_probe(link)

    with (
        mock.patch.object(Replica, "is_serving_queries", True),
        mock.patch.object(writes, "BATCHING_PERIOD_PER_PEER", 0.1),  # As for 1,000 peers.
        mock.patch.object(machine, "track_entries", wraps=machine.track_entries) as tracker,
        mock.patch.object(Link, "start_probe", record_probe),
    ):
        # Holds begin once two writes have overlapped.
        tasks.append(asyncio.create_task(register_batch(controller, entries[0], 15)))
        tasks.append(asyncio.create_task(register_batch(controller, entries[0], 15)))
        for _ in range(210):
            tasks.append(asyncio.create_task(register_batch(controller, rng.choice(entries), 15)))
            await asyncio.sleep(rng.expovariate(7))
        assert all(await asyncio.gather(*tasks))
    assert tracker.call_count < 1.5 * (controller.exchange.scheduler.now - start_time)
    assert not any(pending_counts)
