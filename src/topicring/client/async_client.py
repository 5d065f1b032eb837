"""The asyncio client: it runs the operations of `Client` on an event loop."""

import asyncio
import inspect
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator
from ssl import SSLContext
from types import GenericAlias
from typing import Any, Concatenate, ParamSpec, Self, TypeVar, cast

from topicring.client import bulk
from topicring.client.async_transport import AsyncTransport
from topicring.client.base import (
    BaseClient,
    Batches,
    PageFetcher,
    copy_signature,
    get_result_type,
)
from topicring.client.effects import BlockingJob, HttpRequest, Procedure, Reply
from topicring.client.sync_client import Client
from topicring.model import api

P = ParamSpec("P")
T = TypeVar("T")

# A cancellation takes one iteration of the event loop for each nested task.
_CANCELLATION_ITERATIONS = 4
# Reading a batch blocks the event loop. If it takes this long, no batch may be in flight meanwhile.
_SLOW_INPUT_DURATION = 0.25


def _wrap_procedure(
    method: Callable[Concatenate[Client, P], T],
) -> Callable[Concatenate["AsyncClient", P], Coroutine[Any, Any, T]]:
    operation: Callable[..., Procedure[T]] = inspect.unwrap(method)

    async def run_procedure(client: "AsyncClient", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return await client._run_procedure(operation(client, *args, **kwargs))

    copy_signature(operation, run_procedure, "AsyncClient", get_result_type(operation))
    return run_procedure


def _wrap_batches(
    method: Callable[Concatenate[Client, P], list[T]],
) -> Callable[Concatenate["AsyncClient", P], Coroutine[Any, Any, list[T]]]:
    operation: Callable[..., Batches[T]] = inspect.unwrap(method)

    async def run_batches(client: "AsyncClient", /, *args: P.args, **kwargs: P.kwargs) -> list[T]:
        batches = operation(client, *args, **kwargs)
        await client._run_batches(batches.write, batches.concurrency)
        return batches.collect_results()

    copy_signature(
        operation, run_batches, "AsyncClient", GenericAlias(list, get_result_type(operation))
    )
    return run_batches


def _wrap_listing(
    method: Callable[Concatenate[Client, P], Iterator[api.Descriptor]],
) -> Callable[Concatenate["AsyncClient", P], AsyncIterator[api.Descriptor]]:
    operation: Callable[..., PageFetcher] = inspect.unwrap(method)

    async def iterate_pages(
        client: "AsyncClient", /, *args: P.args, **kwargs: P.kwargs
    ) -> AsyncIterator[api.Descriptor]:
        fetch_page, cursor = operation(client, *args, **kwargs), None
        while True:
            page = await client._run_procedure(fetch_page(cursor))
            for descriptor in page.decode_descriptors():
                yield descriptor
            if (cursor := page.next_cursor) is None:
                return

    copy_signature(operation, iterate_pages, "AsyncClient", AsyncIterator[api.Descriptor])
    return iterate_pages


class AsyncClient(BaseClient):
    """`Client` for asyncio, with the same arguments and methods. Use it on one event loop."""

    query = _wrap_procedure(Client.query)
    query_many = _wrap_procedure(Client.query_many)
    count_facets = _wrap_procedure(Client.count_facets)
    register = _wrap_procedure(Client.register)
    register_many = _wrap_batches(Client.register_many)
    delete = _wrap_procedure(Client.delete)
    delete_many = _wrap_batches(Client.delete_many)
    delete_source = _wrap_procedure(Client.delete_source)
    settle_writes = _wrap_procedure(Client.settle_writes)
    get = _wrap_procedure(Client.get)
    list_descriptors = _wrap_listing(Client.list_descriptors)
    get_many = _wrap_listing(Client.get_many)
    list_digests = _wrap_procedure(Client.list_digests)
    compute_ids = _wrap_procedure(Client.compute_ids)
    count_descriptors = _wrap_procedure(Client.count_descriptors)
    check_deletions = _wrap_procedure(Client.check_deletions)
    get_ring = _wrap_procedure(Client.get_ring)
    get_peers = _wrap_procedure(Client.get_peers)
    get_exchange = _wrap_procedure(Client.get_exchange)
    get_status = _wrap_procedure(Client.get_status)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        self._session.close_count += 1
        await self._transport.close()

    def _create_transport(self, ssl_context: SSLContext | None) -> None:
        self._transport = AsyncTransport(ssl_context)

    async def _run_procedure(self, procedure: Procedure[T], is_batch: bool = False) -> T:
        reply: Reply | None = None
        close_count = self._session.close_count
        try:
            # A write whose task was just cancelled must record its unknown outcome first.
            for _ in range(_CANCELLATION_ITERATIONS if self._session.running_writes else 0):
                await asyncio.sleep(0)
            if not is_batch:  # A `BulkWrite` checks this itself, to report each row.
                self._session.check_open(close_count)
            while True:
                try:
                    effect = procedure.send(reply)
                except StopIteration as stop:
                    return cast(T, stop.value)
                reply = None
                if isinstance(effect, HttpRequest):
                    reply = await self._transport.send_request(effect)
                elif isinstance(effect, BlockingJob):
                    await asyncio.to_thread(effect.run)
                else:
                    await asyncio.sleep(effect)
        finally:
            procedure.close()  # An interrupted write records its unknown outcome.

    async def _run_batches(self, write: bulk.BulkWrite, concurrency: int) -> None:
        concurrency = write.limit_concurrency(concurrency)
        running: set[asyncio.Task[None]] = set()
        is_input_slow, read_start_time = False, time.monotonic()
        try:
            for procedure in write.plan_batches():
                if (read_duration := time.monotonic() - read_start_time) > _SLOW_INPUT_DURATION:
                    is_input_slow = True
                    write.extend_deadlines(read_duration)
                running.add(asyncio.create_task(self._run_procedure(procedure, is_batch=True)))
                while len(running) >= (1 if is_input_slow else concurrency):
                    finished, running = await asyncio.wait(
                        running, return_when=asyncio.FIRST_COMPLETED
                    )
                    await asyncio.gather(*finished)
                read_start_time = time.monotonic()
            write.extend_deadlines(time.monotonic() - read_start_time)  # The read that ended it.
            await asyncio.gather(*running)
        finally:
            write.abandon_batches()
            for task in running:
                task.cancel()
