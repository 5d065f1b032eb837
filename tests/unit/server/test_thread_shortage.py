"""A running peer needs no new thread for work whose failure would end it."""

import asyncio
import threading
from unittest import mock

import pytest

from topicring.model.errors import UnavailableError
from topicring.model.manifest import Manifest
from topicring.runtime.environment import SystemRuntime
from topicring.server.tls_contexts import PeerContexts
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
