"""Bulk loading of a profile through the HTTP batch API."""

import asyncio
import itertools
import time
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from topicring.bench import workload
from topicring.bench.api import ExchangeApi
from topicring.bench.http_client import HttpClient
from topicring.bench.rows import RowSize, derive_metadata, format_loaded_source
from topicring.bench.settings import Settings, Target
from topicring.model.api import RegisterRequest

Batch = tuple[NDArray[np.int64], workload.Vectors]  # Row indices and their vectors.


async def load_share(target: Target, settings: Settings, worker_index: int) -> float:
    """Register every row whose index in its part is `worker_index` modulo the process count.

    Returns the monotonic time of the first request. Sorting the rows takes seconds before it.
    """
    is_sorted = settings.load_order == "topic"
    batches = (generate_sorted_batches if is_sorted else generate_batches)(settings, worker_index)
    batches = itertools.chain(list(itertools.islice(batches, 1)), batches)
    started_at = time.monotonic()

    async def send_batches(api: ExchangeApi) -> None:
        for batch in batches:
            await api.register_batch(_build_descriptors(batch, settings.row_size))

    async with HttpClient(target.urls) as client:
        apis = [
            ExchangeApi(client, target.token, target.topic_space)
            for _ in range(settings.load_concurrency)
        ]
        await asyncio.gather(*map(send_batches, apis))
    return started_at


def generate_batches(settings: Settings, worker_index: int) -> Iterator[Batch]:
    stride = settings.process_count
    chunk_size = settings.batch_size * stride
    for first_row, row_count, seed in list_loaded_parts(settings):
        chunks = workload.generate_vector_chunks(settings.profile, row_count, seed, chunk_size)
        for number, chunk in enumerate(chunks):
            rows = np.arange(worker_index, len(chunk), stride, dtype=np.int64)
            if len(rows):
                yield first_row + number * chunk_size + rows, chunk[rows]


def generate_sorted_batches(settings: Settings, worker_index: int) -> Iterator[Batch]:
    if not (batches := list(generate_batches(settings, worker_index))):
        return
    indices, vectors = map(np.concatenate, zip(*batches, strict=True))
    batches.clear()
    topics = [
        workload.generate_topics(settings.profile, row_count, seed)[
            worker_index :: settings.process_count
        ]
        for _, row_count, seed in list_loaded_parts(settings)
    ]
    order = np.argsort(np.concatenate(topics), kind="stable")
    for start in range(0, len(order), settings.batch_size):
        rows = order[start : start + settings.batch_size]
        yield indices[rows], vectors[rows]


def list_loaded_parts(settings: Settings) -> list[workload.Part]:
    """Return the parts that this instance loads."""
    number, count = settings.load_share
    return workload.list_parts(settings.descriptor_count, settings.data_seed)[number - 1 :: count]


def _build_descriptors(batch: Batch, row_size: RowSize) -> list[RegisterRequest]:
    indices, vectors = batch
    sources = [format_loaded_source(index, row_size) for index in indices.tolist()]
    metadata = [derive_metadata(source, row_size) for source in sources]
    return list(map(RegisterRequest, vectors.tolist(), sources, metadata))
