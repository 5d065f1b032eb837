"""The sizes of batches and the retries after refusals, on a virtual clock."""

import collections
import heapq
import itertools
import json

import pytest

from tests.support.client.scripted_replies import (
    REGISTERED,
    TIMED_OUT,
    URLS,
    ScriptedShell,
    create_batch_response,
    create_error,
)
from topicring.client import bulk, pacing, procedures, settlement
from topicring.client.effects import HttpRequest, HttpResponse
from topicring.client.errors import BulkWriteError
from topicring.client.retry import Session
from topicring.model.errors import OverloadedError, UnauthenticatedError

OVERLOADED = create_error(OverloadedError, "1")


class SlowUplink:
    """Saves each batch whose upload ends within its attempt."""

    def __init__(self, bytes_per_second):
        self.bytes_per_second = bytes_per_second
        self.now = 0.0
        self.session = Session(URLS, "secret", clock=lambda: self.now)
        self.saved_batches = []  # Each idempotency key, with its sources.
        self.timeout_count = 0

    def register_rows(self, sources, metadata_bytes=4000):
        metadata = [{"text": "x" * metadata_bytes}] * len(sources)
        vectors, batch_size = [[1]] * len(sources), bulk.DEFAULT_BATCH_SIZE
        write = bulk.plan_registration(
            self.session, vectors, sources, metadata, None, batch_size, None
        )
        for procedure in write.plan_batches():
            reply = None
            while (effect := advance_procedure(procedure, reply)) is not None:
                reply = self._run_effect(effect)
        assert [result.id for result in write.collect_results()] == sources

    def _run_effect(self, effect):
        if not isinstance(effect, HttpRequest):
            self.now += effect
            return None
        duration = len(effect.body) / self.bytes_per_second
        self.now += min(duration, effect.timeout)
        if duration > effect.timeout:
            self.timeout_count += 1
            return TIMED_OUT
        sources = [row["source"] for row in json.loads(effect.body)["descriptors"]]
        self.saved_batches.append((effect.headers["Idempotency-Key"], sources))
        return HttpResponse(200, json.dumps({"results": [{"id": s} for s in sources]}).encode())


def advance_procedure(procedure, reply):
    """Return the next effect, or None at the end."""
    try:
        return procedure.send(reply)
    except StopIteration:
        return None


def list_sources(row_count):
    return list(map(str, range(row_count)))


@pytest.mark.parametrize("bytes_per_second", [80_000, 300_000])
def test_batches_fit_a_slow_uplink(bytes_per_second):
    uplink = SlowUplink(bytes_per_second)
    uplink.register_rows(list_sources(5000))
    assert uplink.timeout_count == 0
    duration = len(uplink.saved_batches[-2][1]) * 4000 / bytes_per_second
    assert duration == pytest.approx(pacing.TARGET_BATCH_DURATION, rel=0.1)


def test_second_batch_on_a_fast_link_is_full():
    uplink = SlowUplink(100e6)
    uplink.register_rows(list_sources(12_000), metadata_bytes=1000)
    assert [len(sources) for _, sources in uplink.saved_batches][1:3] == [5000, 5000]


def test_unused_batch_size_expires():
    uplink = SlowUplink(100e6)
    uplink.register_rows(list_sources(5000))
    uplink.now += pacing.BATCH_SIZE_LIFETIME
    uplink.bytes_per_second = 100_000
    uplink.register_rows(list_sources(5000))
    assert uplink.timeout_count == 0


def test_batch_that_times_out_is_resent_in_parts_that_keep_each_source_whole():
    uplink = SlowUplink(100e6)
    uplink.register_rows(list_sources(5000))
    uplink.saved_batches.clear()
    uplink.bytes_per_second = 400_000
    uplink.register_rows(list_sources(1000) * 2)
    keys, parts = zip(*uplink.saved_batches, strict=True)
    assert (uplink.timeout_count, len(set(keys))) == (1, 1)
    assert len(parts) > 1
    assert sum(len(set(part)) for part in parts) == 1000


def test_rows_of_a_timed_out_batch_stay_unknown_if_their_part_is_never_sent():
    uplink = SlowUplink(100e6)
    uplink.register_rows(list_sources(5000))
    uplink.bytes_per_second = 100_000
    with pytest.raises(BulkWriteError) as failure:
        uplink.register_rows(list_sources(2000))
    assert failure.value.saved
    assert len(failure.value.saved) + len(failure.value.unknown) == 2000


def test_write_waits_for_retry_after_although_other_urls_remain():
    shell = ScriptedShell(OVERLOADED, REGISTERED)
    shell.register_row()
    assert 1 < shell.now < 2
    refusal = create_batch_response("overloaded")
    shell = ScriptedShell(HttpResponse(207, refusal.body, "1"), create_batch_response(None))
    shell.register_rows(1)
    assert 1 < shell.now < 2


def test_write_without_time_for_retry_after_asks_another_url():
    shell = ScriptedShell(OVERLOADED, REGISTERED, timeout=1)
    shell.register_row()
    assert [request.url for request in shell.requests] == URLS


def test_read_asks_another_url_at_once():
    shell = ScriptedShell(OVERLOADED, HttpResponse(200, b"{}"))
    shell.read_resource()
    assert shell.now < 0.01


def run_open_loop(call_rate, commit_rate, duration):
    """Write to a range that queues 2 s of writes, and refuses the rest. Count what happens."""
    now, busy_until, sequence, counts = 0.0, 0.0, itertools.count(), collections.Counter()
    session, metadata = Session(URLS, "secret", clock=lambda: now), {"text": "x" * 4000}
    events = [
        (
            index / call_rate,
            next(sequence),
            procedures.register_descriptor(session, [1], "s", metadata, None),
            None,
        )
        for index in range(duration * call_rate)
    ]
    while events:
        now, _, procedure, reply = heapq.heappop(events)
        try:
            effect = procedure.send(reply)
        except (StopIteration, OverloadedError) as end:
            counts["saved" if isinstance(end, StopIteration) else "refused"] += 1
            continue
        counts["requests" if isinstance(effect, HttpRequest) else "waits"] += 1
        if not isinstance(effect, HttpRequest):
            due_time, reply = now + effect, None
        elif busy_until > now + 2:
            due_time, reply = now + 0.01, OVERLOADED
        else:
            due_time = busy_until = max(busy_until, now) + 1 / commit_rate
            reply = REGISTERED
        heapq.heappush(events, (due_time, next(sequence), procedure, reply))
    counts["capacity"] = commit_rate * now
    return counts


def test_excess_of_an_overload_waits_in_the_client():
    counts = run_open_loop(call_rate=120, commit_rate=40, duration=60)
    assert counts["saved"] > 0.9 * counts["capacity"]
    assert counts["refused"] > 1000
    assert counts["requests"] < 1.3 * counts["saved"]


@pytest.mark.parametrize("work_duration", [30, 45])
def test_burst_that_fits_its_timeout_is_saved(work_duration):
    counts = run_open_loop(call_rate=10 * work_duration, commit_rate=10, duration=1)
    assert counts["refused"] == 0


def test_load_that_fits_never_waits():
    counts = run_open_loop(call_rate=1000, commit_rate=1001, duration=3)
    assert (counts["saved"], counts["waits"]) == (3000, 0)


@pytest.mark.parametrize(
    ("status", "is_open"), [(200, False), (None, False), (503, True), (207, True)]
)
def test_outage_of_one_range_does_not_close_the_window(status, is_open):
    window = pacing.UploadWindow()
    for _ in range(100):
        window.start_upload(1000)
    window.finish_upload(1000, 0.0, 15.0, status)
    assert window.is_open(15.0, queue_index=0) == is_open


def test_batch_that_waits_for_its_turn_does_not_start_after_another_has_failed():
    shell = ScriptedShell(create_error(UnauthenticatedError), urls=URLS[0])
    write = bulk.plan_registration(shell.session, [[1]] * 2, ["a", "b"], None, None, 1, None)
    first, second = itertools.islice(write.plan_batches(), 2)
    shell.session.get_upload_window(URLS[0], True).record_refusal(1 << 20, 1.0, 0.0, 0.0)
    assert isinstance(next(second), float)
    shell.run_procedure(first)
    shell.run_procedure(second)
    assert len(shell.requests) == 1


def test_write_that_waits_for_its_turn_ends_unsent_at_settle_writes():
    shell = ScriptedShell(REGISTERED, urls=URLS[0])
    shell.session.get_upload_window(URLS[0], False).record_refusal(1 << 20, 1.0, 0.0, 0.0)
    write = procedures.register_descriptor(shell.session, [1], "s", None, None)
    assert isinstance(next(write), float)
    shell.run_procedure(settlement.settle_writes(shell.session, None))
    with pytest.raises(OverloadedError):
        shell.run_procedure(write)
    assert shell.requests == []


def test_window_ends_with_the_congestion():
    window = pacing.UploadWindow()
    window.record_refusal(1 << 20, 1.0, 0.0, 0.1)
    assert not window.is_open(0.2, queue_index=0)
    window.start_upload(100 << 20)
    now = 0.2 + pacing.WINDOW_LIFETIME
    assert window.is_open(now, queue_index=0)
