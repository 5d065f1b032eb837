"""Bulk calls that refusals pace, on a virtual clock."""

import heapq
import itertools
import json
import random

import pytest

from tests.support.client.scripted_replies import URLS
from topicring.client import bulk, procedures
from topicring.client.effects import HttpRequest, HttpResponse
from topicring.client.retry import Session
from topicring.coordinator.quotas import BURST_SECONDS

WRITE_RATE = 500
BATCH_SIZE = 500
LATENCY = 0.05
# As release 0.6.0 sends it. A literal, so that a change of `error_texts` fails here.
WRITE_RATE_MESSAGE = (
    "publisher portal has exceeded its token's write rate of 500 descriptors a second; retry in "
    "1 s, or ask the issuer for a larger --write-rate"
)
CONGESTION_MESSAGE = "the queue is full"


class RateLimitedRing:
    """Runs procedures concurrently, and refuses the batches that exceed WRITE_RATE."""

    def __init__(self, urls, message):
        self._message = message
        self.now = self._paid_until = 0.0
        self.session = Session(urls, "secret", clock=lambda: self.now)
        self.session.rng = random.Random(0)
        self.saved_row_counts = []  # Of each batch.

    def plan_load(self, row_count):
        """Return a bulk call, and the procedures that run its batches as the shells do."""
        sources = [f"{index:0400}" for index in range(row_count)]
        write = bulk.plan_registration(
            self.session, [[1]] * row_count, sources, None, None, BATCH_SIZE, None
        )
        batches = write.plan_batches()

        def run_batches():
            for procedure in batches:
                yield from procedure

        return write, [run_batches() for _ in range(bulk.DEFAULT_CONCURRENCY)]

    def run_procedures(self, concurrent_procedures):
        sequence = itertools.count()
        events = [(0.0, next(sequence), procedure, None) for procedure in concurrent_procedures]
        while events:
            self.now, _, procedure, reply = heapq.heappop(events)
            try:
                effect = procedure.send(reply)
            except StopIteration:
                continue
            is_request = isinstance(effect, HttpRequest)
            delay, reply = (LATENCY, self._answer_request(effect)) if is_request else (effect, None)
            heapq.heappush(events, (self.now + delay, next(sequence), procedure, reply))

    def _answer_request(self, request):
        if (rows := json.loads(request.body).get("descriptors")) is None:
            return HttpResponse(200, b'{"id": "ab"}')
        paid_until = max(self._paid_until, self.now - BURST_SECONDS) + len(rows) / WRITE_RATE
        if paid_until > self.now:
            error = {"code": "overloaded", "message": self._message}
            return HttpResponse(429, json.dumps({"error": error}).encode(), "1")
        self._paid_until = paid_until
        self.saved_row_counts.append(len(rows))
        return HttpResponse(200, json.dumps({"results": [{"id": "ab"}] * len(rows)}).encode())


@pytest.mark.parametrize("urls", [URLS[0], URLS])
def test_load_at_the_write_rate_completes_in_whole_batches(urls):
    ring, row_count = RateLimitedRing(urls, WRITE_RATE_MESSAGE), 120 * WRITE_RATE
    write, workers = ring.plan_load(row_count)
    ring.run_procedures(workers)
    assert len(write.collect_results()) == row_count
    assert set(ring.saved_row_counts) == {BATCH_SIZE}


@pytest.mark.parametrize("call_count", [1, 4])
@pytest.mark.parametrize("urls", [URLS[0], URLS])
def test_later_batches_starve_none_that_waits_for_the_window(urls, call_count):
    ring, row_count = RateLimitedRing(urls, CONGESTION_MESSAGE), 240 * WRITE_RATE // call_count
    writes, workers = zip(*(ring.plan_load(row_count) for _ in range(call_count)), strict=True)
    ring.run_procedures(itertools.chain(*workers))
    assert [len(write.collect_results()) for write in writes] == [row_count] * call_count


@pytest.mark.parametrize("message", [WRITE_RATE_MESSAGE, CONGESTION_MESSAGE], ids=["rate", "queue"])
def test_refused_batches_delay_no_single_write(message):
    ring, durations = RateLimitedRing(URLS[0], message), []

    def register_rows():
        for _ in range(20):
            yield 1.0
            start_time = ring.now
            yield from procedures.register_descriptor(ring.session, [1], "s", None, None)
            durations.append(ring.now - start_time)

    _, workers = ring.plan_load(30 * WRITE_RATE)
    ring.run_procedures([*workers, register_rows()])
    assert durations == pytest.approx([LATENCY] * 20)
