"""Each kind of request, as an open or closed loop of `AsyncClient`s, for overload_matrix.py."""

import asyncio
import contextlib
import functools
import itertools
import random
import re
import time
from typing import NamedTuple

import numpy as np

from topicring import BulkWriteError, TopicringError

INITIAL_ROW_COUNT = 30_000
# Of a publisher. Later registrations replace them. Fewer would make concurrent calls share rows.
MAX_ROW_COUNT = 150_000
CATEGORY_COUNT = 20
FILTER_KEY = "metadata.category"


class Sample(NamedTuple):
    start_time: float
    end_time: float
    outcome: str  # "ok", or an error's code.
    message: str  # The error's, without numbers.


class RequestGenerator:
    def __init__(self, clients, row_indices):
        self._clients, self._rng = itertools.cycle(clients), random.Random()
        self._vectors = np.random.default_rng(0).random((INITIAL_ROW_COUNT, 16)).round(3).tolist()
        letters, rng = "abcdefghijklmnopqrstuvwxyz", random.Random(0)
        words = ["".join(rng.choices(letters, k=2 + index % 9)) for index in range(3000)]
        self._text = " ".join(self._rng.choices(words, k=200_000))  # It compresses like prose.
        self._row_indices = itertools.cycle(row_indices)
        self._ids = []

    async def register_rows(self, row_count, metadata_bytes=1000):
        indices = list(itertools.islice(self._row_indices, row_count))
        vectors = [self._vectors[index % INITIAL_ROW_COUNT] for index in indices]
        sources = [f"https://data.example/{index}" for index in indices]
        metadata = [self._generate_metadata(index, metadata_bytes) for index in indices]
        if row_count == 1:
            await next(self._clients).register(vectors[0], sources[0], metadata[0])
        else:
            await next(self._clients).register_many(vectors, sources, metadata)

    async def compute_ids(self):
        sources = [f"https://data.example/{index}" for index in range(3000)]
        self._ids = await next(self._clients).compute_ids(self._vectors[:3000], sources, timeout=60)

    async def delete_rows(self):
        await next(self._clients).delete_many(self._rng.sample(self._ids, 1000))

    async def delete_source(self):
        await next(self._clients).delete_source(f"https://data.example/{next(self._row_indices)}")

    async def query_nearest(self, k=20, has_filter=False):
        condition = {FILTER_KEY: self._rng.randrange(CATEGORY_COUNT)} if has_filter else None
        await next(self._clients).query(
            self._choose_vector(), k, filter=condition, allow_partial=False
        )

    async def query_batch(self):
        vectors = [self._choose_vector() for _ in range(50)]
        await next(self._clients).query_many(vectors, 10, allow_partial=False)

    async def count_facets(self):
        vector = self._choose_vector()
        await next(self._clients).count_facets(
            vector, 500, facets=[FILTER_KEY], allow_partial=False
        )

    async def list_page(self):
        async for _ in next(self._clients).list_descriptors(page_size=500):
            break

    def _choose_vector(self):
        return self._rng.choice(self._vectors)

    def _generate_metadata(self, index, byte_count):
        offset = self._rng.randrange(len(self._text) - byte_count)
        description = self._text[offset : offset + byte_count]
        return {"category": index % CATEGORY_COUNT, "description": description}


class Kind(NamedTuple):
    send_request: object  # A coroutine function of a `RequestGenerator`.
    concurrency: int  # Of the closed loop.
    has_long_timeout: bool = False  # 60 s instead of 8.


def bind_arguments(method, *arguments):
    return lambda generator: method(generator, *arguments)


register_rows = functools.partial(bind_arguments, RequestGenerator.register_rows)
query_nearest = functools.partial(bind_arguments, RequestGenerator.query_nearest)
# The reads come first: the writes change the sizes of the rows, and delete some.
KINDS = {
    "query": Kind(query_nearest(20), 16),
    "large_query": Kind(query_nearest(300), 6),
    "filtered_query": Kind(query_nearest(20, True), 16),
    "query_batch": Kind(RequestGenerator.query_batch, 4, has_long_timeout=True),
    "facets": Kind(RequestGenerator.count_facets, 6),
    "listing": Kind(RequestGenerator.list_page, 4, has_long_timeout=True),
    "single": Kind(register_rows(1), 200, has_long_timeout=True),
    "small_batches": Kind(register_rows(50), 16, has_long_timeout=True),
    "default_bulk": Kind(register_rows(2000), 2, has_long_timeout=True),
    "long_rows": Kind(register_rows(300, 6000), 2, has_long_timeout=True),
    "deletions": Kind(RequestGenerator.delete_rows, 4, has_long_timeout=True),
    "source_deletion": Kind(RequestGenerator.delete_source, 64, has_long_timeout=True),
}


def describe_error(error):
    if isinstance(error, BulkWriteError):
        errors = *error.unknown.values(), *error.refused.values()
        error = min(errors, key=lambda cause: type(cause) is TopicringError)  # That is "not sent".
    return error.code, re.sub(r"[0-9a-f]{8,}|\d+", "N", str(error))[-100:]


async def run_load(clients, row_indices, kind_name, call_rate, concurrency, get_end_time):
    """Start calls at `call_rate`, or in `concurrency` closed loops. Return a `Sample` of each."""
    generator, kind, samples = RequestGenerator(clients, row_indices), KINDS[kind_name], []

    async def send_call(start_time):
        try:
            await kind.send_request(generator)
            outcome = "ok", ""
        except TopicringError as error:
            outcome = describe_error(error)
        samples.append(Sample(start_time, time.monotonic(), *outcome))

    async def repeat_calls():
        while time.monotonic() < get_end_time():
            await send_call(time.monotonic())

    async with contextlib.AsyncExitStack() as stack, asyncio.TaskGroup() as tasks:
        for client in clients:
            await stack.enter_async_context(client)
        if kind_name == "deletions":
            await generator.compute_ids()
        for _ in range(concurrency):
            tasks.create_task(repeat_calls())
        due_time = time.monotonic()
        while call_rate and max(due_time, time.monotonic()) < get_end_time():
            if (delay := due_time - time.monotonic()) > 0:  # A busy loop must not lower the rate.
                await asyncio.sleep(delay)
            tasks.create_task(send_call(time.monotonic()))
            due_time += random.uniform(0.5, 1.5) / call_rate
    return samples
