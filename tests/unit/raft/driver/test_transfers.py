import asyncio
import random
from unittest import mock

from msgspec.structs import replace

from tests.support.raft.cluster import ListCapture, ListMachine, Server, run_in_simulation
from tests.support.simulation.interface import Shaper
from tests.support.simulation.runtime import SimulatedRuntime
from topicring.raft.driver import download
from topicring.raft.driver.transfer import SnapshotSource
from topicring.storage.errors import DiskFullError

STATE_BYTES = 5_500_000
SLOW_RATE = 150_000


async def found_loaded_group(cluster):
    await cluster.found_group()
    for seed in range(10):
        await cluster[1].propose(random.Random(seed).randbytes(STATE_BYTES // 10))
    await asyncio.sleep(3.0)  # The log is trimmed.


def record_requests():
    serve_files = SnapshotSource.serve_files
    return mock.patch.object(SnapshotSource, "serve_files", autospec=True, side_effect=serve_files)


def list_requests(recorder):
    return [call.args[1] for call in recorder.call_args_list]


def count_requested_bytes(recorder):
    return sum(count for request in list_requests(recorder) for _, _, count in request.spans)


async def add_learner(cluster, **interface):
    (learner,) = await cluster.add_learners(1)
    cluster.fabric.update_interface(learner.host, **interface)
    return learner


@run_in_simulation
async def test_slow_link_receives_each_byte_once_despite_an_election(cluster):
    await found_loaded_group(cluster)
    with record_requests() as recorder:
        learner = await add_learner(cluster, downlink=Shaper(cluster.scheduler, SLOW_RATE))
        await asyncio.sleep(25.0)
        assert "arrives from p" in learner.log.download_warning.message
        cluster[1].host.power_off()
        await asyncio.sleep(2.0)
        await cluster.wait_until_converged(timeout=1.2 * STATE_BYTES / SLOW_RATE - 27.0)
    assert count_requested_bytes(recorder) < STATE_BYTES + 100
    assert learner.log.download_warning.message is None


@run_in_simulation
async def test_member_installs_no_snapshot_of_a_term_that_it_has_not_entered(cluster):
    async def delay_download(downloader):
        await asyncio.sleep(2.0)

    await cluster.found_group()
    await asyncio.sleep(3.0)  # The log is trimmed.
    with mock.patch.object(download.SnapshotDownloader, "_wait_after_crashes", delay_download):
        learner = await add_learner(cluster)
        await cluster.wait_until(lambda: learner.log._node.follower.needs_snapshot)
        with (
            mock.patch.object(learner.log, "handle_envelope"),
            mock.patch.object(learner.log._local, "get_election_delay", return_value=10.0),
        ):
            for leader, successor in ((cluster[1], cluster[2]), (cluster[2], cluster[1])):
                await leader.process.run(leader.log.transfer_leadership(successor.id))
                assert await cluster.wait_for_leader() is successor
            await asyncio.sleep(5.0)
            assert learner.log.last_position[0] <= learner.log.term < cluster[1].log.term
        await cluster.wait_until_converged()


@run_in_simulation
async def test_transfer_resumes_after_its_connection_breaks(cluster):
    await found_loaded_group(cluster)
    with record_requests() as recorder:
        learner = await add_learner(cluster, downlink=Shaper(cluster.scheduler, SLOW_RATE))
        await asyncio.sleep(10.0)

        async def break_links():
            for link in list(learner.endpoint._pool.get_links()):
                link.fail("reset")

        await learner.process.run(break_links())
        await cluster.wait_until_converged(timeout=40.0)
    requests = list_requests(recorder)
    assert len({request.transfer_id for request in requests}) == 1
    assert len(requests) == len({request.spans for request in requests}) + 1


@run_in_simulation
async def test_source_is_in_the_same_region_until_it_fails(cluster):
    get_local_peer = Server.peer.fget

    def get_peer(server):
        region = "south" if server.id in (4, 6) else "north"
        return replace(get_local_peer(server), region=region)

    with mock.patch.object(Server, "peer", property(get_peer)), record_requests() as recorder:
        await found_loaded_group(cluster)
        await add_learner(cluster, downlink=Shaper(cluster.scheduler, 10 * SLOW_RATE))
        await asyncio.sleep(1.0)
        assert {request.receiver_id for request in list_requests(recorder)} == {4}
        cluster[4].host.power_off()
        await cluster.wait_until_converged(timeout=8.0)
    assert list_requests(recorder)[-1].receiver_id in (2, 3, 5)


@run_in_simulation
async def test_learner_behind_an_mtu_black_hole_is_not_caught_up_and_says_why(cluster):
    await found_loaded_group(cluster)
    learner = await add_learner(cluster, max_frame_bytes=1400)
    for _ in range(120):
        await asyncio.sleep(0.5)
        assert cluster[1].log.get_member_health(learner.id).impairment is not None
    assert "MTU" in learner.log.download_warning.message
    cluster.fabric.update_interface(learner.host, max_frame_bytes=float("inf"))
    await cluster.wait_until_converged(timeout=30.0)


@run_in_simulation
async def test_snapshot_that_does_not_fit_is_not_downloaded(cluster):
    await found_loaded_group(cluster)
    with record_requests() as recorder:
        with mock.patch.object(SimulatedRuntime, "available_memory", STATE_BYTES):
            learner = await add_learner(cluster)
            await asyncio.sleep(10.0)
            assert "10.5 MiB of memory" in learner.log.download_warning.message
            learner.drive.capacity_bytes = STATE_BYTES
        await asyncio.sleep(10.0)
        assert "10.5 MiB of disk space" in learner.log.download_warning.message
    assert not list_requests(recorder)
    learner.drive.capacity_bytes *= 3
    await cluster.wait_until_converged()


@run_in_simulation
async def test_crash_loop_downloads_ever_more_rarely_until_memory_is_added(cluster):
    await found_loaded_group(cluster)
    crashes = []

    def crash_on_open(machine, content, store):
        if content.files:
            crashes.append(len(content.files))
            cluster[6].process.kill()
        return []

    with (
        mock.patch.object(download, "MIN_RECORDED_MEMORY_BYTES", 0),
        mock.patch.object(ListMachine, "open_state", crash_on_open),
    ):
        learner = await add_learner(cluster)
        for _ in range(120):
            await asyncio.sleep(1.0)
            if not learner.process.is_alive:
                await learner.start()
    assert len(crashes) == 4  # Twice at once, then after 30 s and after another 60 s.
    assert "add memory" in learner.log.download_warning.message
    with mock.patch.object(SimulatedRuntime, "available_memory", 1 << 51):
        await learner.restart()
        await cluster.wait_until_converged(timeout=5.0)


@run_in_simulation
async def test_voters_checkpoint_at_different_times(cluster):
    await cluster.found_group()
    for _ in range(200):
        await cluster[1].propose(bytes(64 << 10))
    await asyncio.sleep(1.0)
    assert len({server.drive.image.replica.snapshot.point.index for server in cluster.servers}) >= 4


@run_in_simulation
async def test_idle_member_gives_back_the_space_of_a_state_that_has_shrunk(cluster):
    await cluster.found_group(3)
    for number in range(40):
        await cluster[1].propose(bytes([number]) * (1 << 20))
    await cluster.wait_until_converged()
    await asyncio.sleep(5.0)
    for server in cluster.servers:
        del server.machine.commands[2:]
    await asyncio.sleep(60.0)
    assert all(server.drive.image.count_bytes() < 2 << 20 for server in cluster.servers)


@run_in_simulation
async def test_failed_capture_is_not_the_end_of_a_snapshot(cluster):
    await found_loaded_group(cluster)
    failures, serve_part, persist = [MemoryError()], SnapshotSource.serve_part, ListCapture.persist

    def export_chunks(capture):
        for index, command in enumerate(capture._commands):
            if index == 3 and failures:
                raise failures.pop()
            yield command

    def persist_on_learner(capture, store):
        if store is not cluster.servers[-1].disk.files:
            raise DiskFullError("a source without space for new files serves the stream")
        return persist(capture, store)

    async def lose_error_reply(source, request):
        try:
            return await serve_part(source, request)
        except MemoryError:
            return await serve_part(source, request)  # As the receiver does after a reset.

    with (
        mock.patch.object(ListCapture, "export_chunks", export_chunks),
        mock.patch.object(ListCapture, "persist", persist_on_learner),
        mock.patch.object(SnapshotSource, "serve_part", lose_error_reply),
    ):
        learner = await add_learner(cluster)
        await cluster.wait_until(lambda: learner.machine.commands)
    assert not failures and learner.machine.commands == cluster[1].machine.commands
