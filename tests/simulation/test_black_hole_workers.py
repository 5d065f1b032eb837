"""An MTU black hole on a host that runs both the leader and a learner of one group."""

import asyncio

from tests.support.simulation.health_steps import MAX_STALL, get_voters, register_batch
from tests.support.simulation.script import define_script_test


@define_script_test(5)
async def test_write_resumes_in_time_beside_two_workers_behind_an_mtu_black_hole(controller):
    exchange = controller.exchange
    worker = exchange.add_worker(get_voters(controller)[0])
    await exchange.wait_until_converged()
    learner = exchange.add_node()
    await exchange.wait_until_converged()
    leader, writer, *_ = voters = get_voters(controller)
    assert leader.host is worker.host and learner not in voters
    learner.kill()  # The next leader then waits for the inherited lease under every seed.
    await asyncio.sleep(10)
    with controller.degrade_interface(leader.host, max_frame_bytes=9000):
        start_time = exchange.scheduler.now
        # The entry exceeds a packet, but is small enough to share the link of the heartbeats.
        assert await register_batch(controller, writer, row_count=20, timeout=2 * MAX_STALL)
        assert exchange.scheduler.now - start_time < MAX_STALL
    learner.start()


@define_script_test(5)
async def test_successor_renews_no_lease_on_the_host_of_a_reported_black_hole(controller):
    exchange = controller.exchange
    worker = exchange.add_worker(get_voters(controller)[0])
    await exchange.wait_until_converged()
    leader, writer, *_ = get_voters(controller)
    with controller.degrade_interface(leader.host, max_frame_bytes=9000):
        leader.peer.endpoint.has_diverted.set()  # It checks its links, which no entry has blocked.
        await exchange.wait_until(lambda: not leader.is_leader)
        await asyncio.sleep(4.5)
        start_time = exchange.scheduler.now
        assert await register_batch(controller, writer, row_count=20, timeout=2 * MAX_STALL)
        assert exchange.scheduler.now - start_time < 1
    assert worker.host is leader.host
