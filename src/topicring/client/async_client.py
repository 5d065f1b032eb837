"""The asyncio client: a shell that performs the I/O of the shared procedures."""

import asyncio
import time
from collections.abc import AsyncIterator, Iterable
from ssl import SSLContext
from typing import Self, TypeVar, cast

from topicring.client import bulk, procedures, queries, settlement, source_deletion
from topicring.client.async_transport import AsyncTransport
from topicring.client.effects import HttpRequest, Procedure, Reply
from topicring.client.encoding import Metadata, Vector
from topicring.client.retry import Session
from topicring.model import api

T = TypeVar("T")

# A cancellation takes one iteration of the event loop for each nested task.
_CANCELLATION_ITERATIONS = 4
# Reading a batch blocks the event loop. If it takes this long, no batch may be in flight meanwhile.
_SLOW_INPUT_DURATION = 0.25


class AsyncClient:
    """`Client` for asyncio, with the same arguments and methods. Use it on one event loop."""

    def __init__(
        self,
        urls: str | Iterable[str],
        token: str | None = None,
        *,
        timeout: float | None = None,
        ssl_context: SSLContext | None = None,
        allow_insecure_token: bool = False,
        topic_space: str | None = None,
    ) -> None:
        self._session = Session(urls, token, timeout, allow_insecure_token, topic_space=topic_space)
        self.urls = tuple(self._session.urls)
        self._transport = AsyncTransport(ssl_context)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        self._session.close_count += 1
        await self._transport.close()

    async def query(
        self,
        vector: Vector | None = None,
        k: int = api.DEFAULT_K,
        *,
        like: str | None = None,
        filter: queries.Filter | None = None,
        distinct: queries.Distinct | None = None,
        max_distance: float | None = None,
        after: queries.After | None = None,
        allow_partial: bool = True,
        explain: bool = False,
        timeout: float | None = None,
    ) -> api.QueryResponse:
        """Return the `k` descriptors nearest to `vector`, or to the descriptor with id `like`.

        `filter`, `distinct` and `max_distance` restrict which descriptors qualify, and `after`
        takes the last hit of the previous page. See docs/http-api.md#query-options.

        A partial answer emits PartialResultWarning; with `allow_partial=False` it raises
        PartialResultError. `explain` fills `stats.searched_ranges`.
        """
        request = queries.build_request(k, explain, filter, distinct, max_distance, after)
        procedure = queries.query_nearest(self._session, vector, like, request, timeout)
        answer = await self._run_procedure(procedure)
        queries.check_answers([answer], allow_partial)
        return answer

    async def query_many(
        self,
        vectors: Iterable[Vector],
        k: int = api.DEFAULT_K,
        *,
        filter: queries.Filter | None = None,
        distinct: queries.Distinct | None = None,
        max_distance: float | None = None,
        allow_partial: bool = True,
        explain: bool = False,
        timeout: float | None = None,
    ) -> list[api.QueryResponse]:
        """Like `query` for each row of a matrix of any length, in batches."""
        request = queries.build_request(k, explain, filter, distinct, max_distance)
        answers = await self._run_procedure(
            queries.query_many(self._session, vectors, request, timeout)
        )
        queries.check_answers(answers, allow_partial)
        return answers

    async def register(
        self,
        vector: Vector,
        source: str,
        metadata: Metadata | None = None,
        *,
        timeout: float | None = None,
    ) -> str:
        """Register a descriptor, or replace its metadata. Return its id once it is on 3 disks."""
        return await self._run_procedure(
            procedures.register_descriptor(self._session, vector, source, metadata, timeout)
        )

    async def register_many(
        self,
        vectors: Iterable[Vector],
        sources: Iterable[str],
        metadata: Iterable[Metadata | None] | None = None,
        *,
        publishers: Iterable[str] | None = None,
        batch_size: int = bulk.DEFAULT_BATCH_SIZE,
        concurrency: int = bulk.DEFAULT_CONCURRENCY,
        timeout: float | None = None,
    ) -> list[str]:
        """Register rows in concurrent batches. Return their ids, or raise BulkWriteError.

        `publishers` names each row's publisher. Only an administrator can name another.
        """
        write = bulk.plan_registration(
            self._session, vectors, sources, metadata, publishers, batch_size, timeout
        )
        return [result.id for result in await self._run_batches(write, concurrency)]

    async def delete(self, descriptor_id: str, *, timeout: float | None = None) -> bool:
        """Delete a descriptor. Return False if it was absent."""
        return await self._run_procedure(
            procedures.delete_descriptor(self._session, descriptor_id, timeout)
        )

    async def delete_many(
        self,
        ids: Iterable[str],
        *,
        batch_size: int = bulk.DEFAULT_BATCH_SIZE,
        concurrency: int = bulk.DEFAULT_CONCURRENCY,
        timeout: float | None = None,
    ) -> list[bool]:
        """Delete descriptors. Return whether each was present, or raise BulkWriteError."""
        write = bulk.plan_deletion(self._session, ids, batch_size, timeout)
        return [bool(result.deleted) for result in await self._run_batches(write, concurrency)]

    async def delete_source(
        self,
        source: str,
        *,
        keep: str | None = None,
        publisher: str | None = None,
        timeout: float | None = None,
    ) -> list[str]:
        """Delete the descriptors of `source`, but not the one with id `keep`.

        Return the deleted ids, or raise PartialDeletionError. `publisher` defaults to the token's.
        """
        return await self._run_procedure(
            source_deletion.delete_source(self._session, source, keep, publisher, timeout)
        )

    async def settle_writes(self, *, timeout: float | None = None) -> None:
        """Cancel this client's writes with an unknown outcome, or raise OutcomeUnknownError.

        They may have taken effect already, but cannot after this returns. A later write of this
        client does the same by itself for its own descriptors.
        """
        await self._run_procedure(settlement.settle_writes(self._session, timeout))

    async def get(self, descriptor_id: str, *, timeout: float | None = None) -> api.Descriptor:
        """Return a descriptor, or raise NotFoundError."""
        return await self._run_procedure(
            procedures.get_descriptor(self._session, descriptor_id, timeout)
        )

    async def list_descriptors(
        self,
        *,
        publisher: str | None = None,
        source: str | None = None,
        key_range: api.KeyRange | None = None,
        durable: bool = False,
        page_size: int = api.MAX_PAGE_SIZE,
        timeout: float | None = None,
    ) -> AsyncIterator[api.Descriptor]:
        """Iterate over the matching descriptors in id order, fetching one page at a time.

        With `durable`, raise UnavailableError unless the listed state is on 3 disks.
        """
        cursor = None
        while True:
            page = await self._run_procedure(
                procedures.get_page(
                    self._session, cursor, page_size, publisher, source, timeout, durable, key_range
                )
            )
            for descriptor in page.decode_descriptors():
                yield descriptor
            if (cursor := page.next_cursor) is None:
                return

    async def count_descriptors(
        self, *, publisher: str | None = None, timeout: float | None = None
    ) -> dict[str, int]:
        """Return the count of each publisher that has descriptors, largest first."""
        return await self._run_procedure(
            procedures.count_descriptors(self._session, publisher, timeout)
        )

    async def check_deletions(
        self,
        since: dict[str, int] | None = None,
        *,
        skipped_ranges: Iterable[api.KeyRange] = (),
        allow_partial: bool = False,
        timeout: float | None = None,
    ) -> api.DeletionCheck:
        """Name the publishers with a deletion since the check whose `positions` are `since`."""
        return await self._run_procedure(
            procedures.check_deletions(self._session, since, skipped_ranges, allow_partial, timeout)
        )

    async def get_ring(self, *, timeout: float | None = None) -> api.Ring:
        """Return the answering peer's map of the ring."""
        return await self._run_procedure(
            procedures.get_resource(self._session, "/v1/ring", api.Ring, timeout)
        )

    async def get_exchange(self, *, timeout: float | None = None) -> api.Exchange:
        """Return the exchange's manifest."""
        return await self._run_procedure(
            procedures.get_resource(self._session, "/v1/exchange", api.Exchange, timeout)
        )

    async def get_status(self, *, memory: bool = False, timeout: float | None = None) -> api.Status:
        """Return the answering peer's state; with `memory`, also its `pss_bytes`."""
        return await self._run_procedure(procedures.get_status(self._session, memory, timeout))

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
                if isinstance(effect, HttpRequest):
                    reply = await self._transport.send_request(effect)
                else:
                    reply = None
                    await asyncio.sleep(effect)
        finally:
            procedure.close()  # An interrupted write records its unknown outcome.

    async def _run_batches(self, write: bulk.BulkWrite, concurrency: int) -> list[api.BatchResult]:
        concurrency = write.limit_concurrency(concurrency)
        running: set[asyncio.Task[None]] = set()
        is_input_slow, read_start_time = False, time.monotonic()
        try:
            for procedure in write.plan_batches():
                is_input_slow |= time.monotonic() - read_start_time > _SLOW_INPUT_DURATION
                running.add(asyncio.create_task(self._run_procedure(procedure, is_batch=True)))
                while len(running) >= (1 if is_input_slow else concurrency):
                    finished, running = await asyncio.wait(
                        running, return_when=asyncio.FIRST_COMPLETED
                    )
                    await asyncio.gather(*finished)
                read_start_time = time.monotonic()
            await asyncio.gather(*running)
        finally:
            write.abandon_batches()
            for task in running:
                task.cancel()
        return write.collect_results()
