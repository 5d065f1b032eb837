"""The blocking client: a shell that performs the I/O of the shared procedures."""

import threading
import time
from collections.abc import Iterable, Iterator
from ssl import SSLContext
from typing import Self, TypeVar, cast

from topicring.client import bulk, procedures, queries, settlement, source_deletion
from topicring.client.effects import HttpRequest, Procedure, Reply
from topicring.client.encoding import Metadata, Vector
from topicring.client.retry import Session
from topicring.client.sync_transport import SyncTransport
from topicring.client.threads import run_concurrently
from topicring.model import api

T = TypeVar("T")


class Client:
    """A thread-safe client of one exchange. It uses no event loop, so it also works inside one.

    Args:
        urls: One or more peers. Calls go to the first that works.
        token: A publisher token. It is sent with writes only.
        timeout: Seconds for one call, batch or page, retries included. By default, 8 for a read
            and 60 for a write or page. Every method can override it.
        ssl_context: For https URLs. By default, the system's certificate authorities are trusted.
        allow_insecure_token: Send the token over plain HTTP to other hosts too.
        topic_space: Of this client's vectors. An exchange with another refuses queries and writes.
            One that was created with a topic space also refuses registrations without it.
    """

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
        self._transport = SyncTransport(ssl_context)

    @property
    def topic_space(self) -> str | None:
        """The topic space that queries and writes declare."""
        return self._session.topic_space

    @topic_space.setter
    def topic_space(self, name: str | None) -> None:
        self._session.topic_space = name

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        self._transport.close()

    def query(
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
        answer = self._run_procedure(procedure)
        queries.check_answers([answer], allow_partial)
        return answer

    def query_many(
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
        answers = self._run_procedure(queries.query_many(self._session, vectors, request, timeout))
        queries.check_answers(answers, allow_partial)
        return answers

    def register(
        self,
        vector: Vector,
        source: str,
        metadata: Metadata | None = None,
        *,
        timeout: float | None = None,
    ) -> str:
        """Register a descriptor, or replace its metadata. Return its id once it is on 3 disks."""
        return self._run_procedure(
            procedures.register_descriptor(self._session, vector, source, metadata, timeout)
        )

    def register_many(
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
        return [result.id for result in self._run_batches(write, concurrency)]

    def delete(self, descriptor_id: str, *, timeout: float | None = None) -> bool:
        """Delete a descriptor. Return False if it was absent."""
        return self._run_procedure(
            procedures.delete_descriptor(self._session, descriptor_id, timeout)
        )

    def delete_many(
        self,
        ids: Iterable[str],
        *,
        batch_size: int = bulk.DEFAULT_BATCH_SIZE,
        concurrency: int = bulk.DEFAULT_CONCURRENCY,
        timeout: float | None = None,
    ) -> list[bool]:
        """Delete descriptors. Return whether each was present, or raise BulkWriteError."""
        write = bulk.plan_deletion(self._session, ids, batch_size, timeout)
        return [bool(result.deleted) for result in self._run_batches(write, concurrency)]

    def delete_source(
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
        return self._run_procedure(
            source_deletion.delete_source(self._session, source, keep, publisher, timeout)
        )

    def settle_writes(self, *, timeout: float | None = None) -> None:
        """Cancel this client's writes with an unknown outcome, or raise OutcomeUnknownError.

        They may have taken effect already, but cannot after this returns. A later write of this
        client does the same by itself for its own descriptors.
        """
        self._run_procedure(settlement.settle_writes(self._session, timeout))

    def get(self, descriptor_id: str, *, timeout: float | None = None) -> api.Descriptor:
        """Return a descriptor, or raise NotFoundError."""
        return self._run_procedure(procedures.get_descriptor(self._session, descriptor_id, timeout))

    def list_descriptors(
        self,
        *,
        publisher: str | None = None,
        source: str | None = None,
        key_range: api.KeyRange | None = None,
        durable: bool = False,
        page_size: int = api.MAX_PAGE_SIZE,
        timeout: float | None = None,
    ) -> Iterator[api.Descriptor]:
        """Iterate over the matching descriptors in id order, fetching one page at a time.

        With `durable`, raise UnavailableError unless the listed state is on 3 disks.
        """
        cursor = None
        while True:
            page = self._run_procedure(
                procedures.get_page(
                    self._session, cursor, page_size, publisher, source, timeout, durable, key_range
                )
            )
            yield from page.decode_descriptors()
            if (cursor := page.next_cursor) is None:
                return

    def count_descriptors(
        self, *, publisher: str | None = None, timeout: float | None = None
    ) -> dict[str, int]:
        """Return the count of each publisher that has descriptors, largest first."""
        return self._run_procedure(procedures.count_descriptors(self._session, publisher, timeout))

    def check_deletions(
        self,
        since: dict[str, int] | None = None,
        *,
        skipped_ranges: Iterable[api.KeyRange] = (),
        allow_partial: bool = False,
        timeout: float | None = None,
    ) -> api.DeletionCheck:
        """Name the publishers with a deletion since the check whose `positions` are `since`."""
        return self._run_procedure(
            procedures.check_deletions(self._session, since, skipped_ranges, allow_partial, timeout)
        )

    def get_ring(self, *, timeout: float | None = None) -> api.Ring:
        """Return the answering peer's map of the ring."""
        return self._run_procedure(
            procedures.get_resource(self._session, "/v1/ring", api.Ring, timeout)
        )

    def get_exchange(self, *, timeout: float | None = None) -> api.Exchange:
        """Return the exchange's manifest."""
        return self._run_procedure(
            procedures.get_resource(self._session, "/v1/exchange", api.Exchange, timeout)
        )

    def get_status(self, *, memory: bool = False, timeout: float | None = None) -> api.Status:
        """Return the answering peer's state; with `memory`, also its `pss_bytes`."""
        return self._run_procedure(procedures.get_status(self._session, memory, timeout))

    def _run_procedure(
        self, procedure: Procedure[T], cancellation: threading.Event | None = None
    ) -> T:
        reply: Reply | None = None
        try:
            while not (cancellation and cancellation.is_set()):
                try:
                    effect = procedure.send(reply)
                except StopIteration as stop:
                    return cast(T, stop.value)
                if isinstance(effect, HttpRequest):
                    reply = self._transport.send_request(effect)
                else:
                    reply = None
                    time.sleep(effect)
        finally:
            procedure.close()  # An interrupted write records its unknown outcome.
        raise InterruptedError  # Ends the thread of a batch that Ctrl-C abandoned.

    def _run_batches(self, write: bulk.BulkWrite, concurrency: int) -> list[api.BatchResult]:
        concurrency = write.limit_concurrency(concurrency)
        try:
            run_concurrently(self._run_procedure, write.plan_batches(), concurrency)
        finally:
            write.abandon_batches()
        return write.collect_results()
