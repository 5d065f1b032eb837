"""The backlog of refused reads, on a virtual clock."""

import heapq
import itertools
import random

from tests.support.client.scripted_replies import URLS, create_error
from topicring.client import procedures
from topicring.client.effects import HttpRequest, HttpResponse
from topicring.client.retry import Session
from topicring.model.errors import OverloadedError

CAPACITY = 100  # Reads a second.
MAX_QUEUE_DURATION = 0.2


def run_reads(start_times, timeout=None, refusal_cost=0.0):
    """Return each read's start time and latency, which is None if it was refused."""
    now, busy_until, sequence, results = 0.0, 0.0, itertools.count(), []
    session = Session(URLS, clock=lambda: now)
    session.rng = rng = random.Random(0)
    events = [
        (time, next(sequence), time, procedures.get_resource(session, "/", dict, timeout), None)
        for time in start_times
    ]
    while events:
        now, _, start_time, procedure, reply = heapq.heappop(events)
        try:
            effect = procedure.send(reply)
        except (StopIteration, OverloadedError) as end:
            results.append((start_time, now - start_time if type(end) is StopIteration else None))
            continue
        if not isinstance(effect, HttpRequest):
            due_time, reply = now + effect, None
        elif busy_until > now + MAX_QUEUE_DURATION:
            busy_until += refusal_cost / CAPACITY
            due_time, reply = now + 0.01, create_error(OverloadedError, str(rng.randint(1, 4)))
        else:
            due_time = busy_until = max(busy_until, now) + 1 / CAPACITY
            reply = HttpResponse(200, b"{}")
        heapq.heappush(events, (due_time, next(sequence), start_time, procedure, reply))
    return results


def list_start_times(start_time, duration, load):
    rate = int(load * CAPACITY)
    return [start_time + index / rate for index in range(duration * rate)]


def test_load_near_the_capacity_recovers_within_10_s():
    results = run_reads(list_start_times(0, 20, load=3) + list_start_times(20, 30, load=0.9))
    latencies = [latency for start_time, latency in results if start_time > 30]
    assert None not in latencies
    assert max(latencies) < 2 / CAPACITY


def test_refusals_leave_the_capacity_to_answers():
    results = run_reads(list_start_times(0, 10, load=3), timeout=60, refusal_cost=0.1)
    assert sum(latency is not None for _, latency in results) == len(results)


def test_burst_that_fits_its_timeout_is_not_limited():
    results = run_reads(list_start_times(0, 1, load=2))
    assert sum(latency > 1 for _, latency in results) > 50
