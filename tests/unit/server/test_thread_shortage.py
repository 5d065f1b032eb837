"""A running peer needs no new thread for work whose failure would end it."""

import asyncio
import contextlib
import threading
from unittest import mock

import pytest

from tests.support.storage import build_snapshot, create_replica, open_disk
from topicring.model.errors import UnavailableError
from topicring.model.manifest import Manifest
from topicring.runtime.environment import SystemRuntime
from topicring.server.tls_contexts import PeerContexts
from topicring.transport import resolver
from topicring.trust import replacement
from topicring.trust.authority import Authority

THREAD_LIMIT = mock.patch.object(
    threading.Thread, "start", side_effect=RuntimeError("can't start new thread")
)


async def test_workers_run_at_the_thread_limit():
    runtime, barrier = SystemRuntime(), threading.Barrier(3, timeout=30)
    runtime.start_threads()
    with THREAD_LIMIT:
        indices = await asyncio.gather(
            runtime.run_in_worker(barrier.wait),
            runtime.run_in_worker(barrier.wait),
            runtime.run_at_low_priority(barrier.wait),
        )
    assert sorted(indices) == [0, 1, 2]


async def test_renewal_is_saved_after_the_thread_limit(tmp_path):
    authority = Authority.create(tmp_path / "exchange", Manifest(exchange_id="test"))
    arguments = authority.issue_peer("oslo"), tmp_path / "oslo.json", tmp_path
    contexts = PeerContexts(*arguments)
    replacement.introduce_root(authority)
    assert contexts.add_root_updates(authority.roots.signed_updates)
    with THREAD_LIMIT, pytest.raises(UnavailableError, match="thread"):
        await contexts.save_renewal()
    await contexts.save_renewal()
    assert PeerContexts(*arguments).credentials == contexts.credentials


@contextlib.contextmanager
def lose_new_threads():
    """Without memory, a new thread ends before it runs, and `Thread.start` never returns."""
    with (
        mock.patch("_thread.start_new_thread"),
        mock.patch.object(threading.Thread, "start", side_effect=RuntimeError) as start,
    ):
        yield
    start.assert_not_called()


async def test_checkpoint_and_verification_need_no_new_thread(tmp_path):
    async with open_disk(tmp_path) as disk:
        await create_replica(disk)
        with lose_new_threads():
            await disk.save_snapshot(build_snapshot(5), keep_later_entries=True)
            await disk.verify_replica()


async def test_disk_thread_survives_a_lack_of_memory_for_a_result(tmp_path):
    loop = asyncio.get_running_loop()
    effects = [MemoryError, mock.DEFAULT]
    async with asyncio.timeout(30), open_disk(tmp_path) as disk:
        with mock.patch.object(
            loop, "call_soon_threadsafe", wraps=loop.call_soon_threadsafe, side_effect=effects
        ):
            assert await disk.load() is None


async def test_lookup_fails_if_its_thread_never_runs(monkeypatch):
    monkeypatch.setattr(resolver, "THREAD_START_TIMEOUT", 0.01)
    with lose_new_threads(), pytest.raises(OSError, match="thread"):
        await resolver.Resolver().resolve_host("127.0.0.1", 1)
