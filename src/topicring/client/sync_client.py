"""The blocking client, and the one definition of both clients' public methods.

The body of such a method is an *operation*: it does no I/O, and returns a procedure, batches or a
page fetcher. Its decorator runs that. `AsyncClient` runs the same operation on an event loop.
"""

import threading
import time
from collections.abc import Callable, Iterable, Iterator
from ssl import SSLContext
from types import GenericAlias
from typing import Concatenate, ParamSpec, Self, TypeVar, cast

from topicring.client import bulk, procedures, queries, settlement, source_deletion
from topicring.client.base import (
    BaseClient,
    Batches,
    PageFetcher,
    copy_signature,
    get_result_type,
)
from topicring.client.effects import BlockingJob, HttpRequest, Procedure, Reply
from topicring.client.encoding import Metadata, Vector, convert_descriptor, convert_vector
from topicring.client.sync_transport import SyncTransport
from topicring.client.text_registration import register_text
from topicring.client.threads import run_concurrently
from topicring.model import api
from topicring.model.descriptor import parse_id
from topicring.model.encoder import validate_text
from topicring.model.errors import InvalidRequestError

P = ParamSpec("P")
T = TypeVar("T")


def _wrap_procedure(
    operation: Callable[Concatenate["Client", P], Procedure[T]],
) -> Callable[Concatenate["Client", P], T]:
    def run_procedure(client: "Client", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return client._run_procedure(operation(client, *args, **kwargs))

    copy_signature(operation, run_procedure, "Client", get_result_type(operation))
    return run_procedure


def _wrap_batches(
    operation: Callable[Concatenate["Client", P], Batches[T]],
) -> Callable[Concatenate["Client", P], list[T]]:
    def run_batches(client: "Client", /, *args: P.args, **kwargs: P.kwargs) -> list[T]:
        batches = operation(client, *args, **kwargs)
        client._run_batches(batches.write, batches.concurrency)
        return batches.collect_results()

    copy_signature(operation, run_batches, "Client", GenericAlias(list, get_result_type(operation)))
    return run_batches


def _wrap_listing(
    operation: Callable[Concatenate["Client", P], PageFetcher],
) -> Callable[Concatenate["Client", P], Iterator[api.Descriptor]]:
    def iterate_pages(
        client: "Client", /, *args: P.args, **kwargs: P.kwargs
    ) -> Iterator[api.Descriptor]:
        fetch_page, cursor = operation(client, *args, **kwargs), None
        while True:
            page = client._run_procedure(fetch_page(cursor))
            yield from page.decode_descriptors()
            if (cursor := page.next_cursor) is None:
                return

    copy_signature(operation, iterate_pages, "Client", Iterator[api.Descriptor])
    return iterate_pages


class Client(BaseClient):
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

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        self._transport.close()

    @_wrap_procedure
    def query(
        self,
        vector: Vector | None = None,
        k: int = api.DEFAULT_K,
        *,
        like: str | None = None,
        text: str | None = None,
        filter: queries.Filter | None = None,
        distinct: queries.Distinct | None = None,
        max_distance: float | None = None,
        max_ranges: int | None = None,
        fields: Iterable[str] | None = None,
        after: queries.After | None = None,
        allow_partial: bool = True,
        explain: bool = False,
        timeout: float | None = None,
    ) -> Procedure[api.QueryResponse]:
        """Return the `k` descriptors nearest to `vector`, `text`, or the descriptor with id `like`.

        `filter`, `distinct` and `max_distance` restrict which descriptors qualify, and `after`
        takes the last hit of the previous page; after `text`, pass it with that page's `vector`.
        `max_ranges` searches only the most promising ranges, so its answer may be partial.
        `fields` lists the top-level metadata keys to return. See docs/http-api.md#query-options.

        A partial answer emits PartialResultWarning; with `allow_partial=False` it raises
        PartialResultError. `explain` fills `stats.searched_ranges` and `stats.calls`.
        """
        request = queries.build_request(
            k, explain, filter, distinct, max_distance, after, max_ranges=max_ranges, fields=fields
        )
        request.text = None if text is None else validate_text(text)
        answer = yield from queries.query_nearest(self._session, vector, like, request, timeout)
        queries.check_answers([answer], allow_partial)
        return answer

    @_wrap_procedure
    def query_many(
        self,
        vectors: Iterable[Vector] | None = None,
        k: int = api.DEFAULT_K,
        *,
        texts: Iterable[str] | None = None,
        filter: queries.Filter | None = None,
        distinct: queries.Distinct | None = None,
        max_distance: float | None = None,
        max_ranges: int | None = None,
        fields: Iterable[str] | None = None,
        allow_partial: bool = True,
        explain: bool = False,
        timeout: float | None = None,
    ) -> Procedure[list[api.QueryResponse]]:
        """Like `query` for each row of a matrix of any length, or each of `texts`, in batches."""
        request = queries.build_request(
            k, explain, filter, distinct, max_distance, max_ranges=max_ranges, fields=fields
        )
        answers = yield from queries.query_many(self._session, vectors, request, timeout, texts)
        queries.check_answers(answers, allow_partial)
        return answers

    @_wrap_procedure
    def count_facets(
        self,
        vector: Vector | None = None,
        k: int | None = None,
        *,
        facets: Iterable[str],
        like: str | None = None,
        text: str | None = None,
        filter: queries.Filter | None = None,
        max_distance: float | None = None,
        max_ranges: int | None = None,
        allow_partial: bool = True,
        timeout: float | None = None,
    ) -> Procedure[api.FacetResponse]:
        """Count the values of the filter keys `facets` over the results of such a `query`.

        `k` may be up to 10,000. With `max_distance` and no `k`, all within that distance count.
        """
        request = queries.build_request(1, False, filter, None, max_distance, max_ranges=max_ranges)
        request.vector, request.like = None if vector is None else convert_vector(vector), like
        request.text = None if text is None else validate_text(text)
        answer = yield from queries.count_facets(
            self._session, facets, k, max_distance, request, timeout
        )
        queries.check_answers([answer], allow_partial)
        return answer

    @_wrap_procedure
    def register(
        self,
        vector: Vector | None = None,
        source: str = "",
        metadata: Metadata | None = None,
        *,
        text: str | None = None,
        timeout: float | None = None,
    ) -> Procedure[str]:
        """Register a descriptor, or replace its metadata. Return its id once it is on 3 disks.

        Instead of `vector`, this machine can embed `text`, with the extra `text`. That descriptor
        then replaces all others of `source`. `timeout` applies to each of those steps.
        """
        if vector is not None and text is None:
            return procedures.register_descriptor(self._session, vector, source, metadata, timeout)
        if text is not None and vector is None:
            return register_text(self._session, text, source, metadata, timeout)
        raise InvalidRequestError("a registration needs exactly one of vector and text")

    @_wrap_batches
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
    ) -> Batches[str]:
        """Register rows in concurrent batches. Return their ids, or raise BulkWriteError.

        `publishers` names each row's publisher. Only an administrator can name another.
        """
        write = bulk.plan_registration(
            self._session, vectors, sources, metadata, publishers, batch_size, timeout
        )
        return Batches(write, concurrency, lambda result: result.id)

    @_wrap_procedure
    def delete(self, descriptor_id: str, *, timeout: float | None = None) -> Procedure[bool]:
        """Delete a descriptor. Return False if it was absent."""
        return procedures.delete_descriptor(self._session, descriptor_id, timeout)

    @_wrap_batches
    def delete_many(
        self,
        ids: Iterable[str],
        *,
        batch_size: int = bulk.DEFAULT_BATCH_SIZE,
        concurrency: int = bulk.DEFAULT_CONCURRENCY,
        timeout: float | None = None,
    ) -> Batches[bool]:
        """Delete descriptors. Return whether each was present, or raise BulkWriteError."""
        write = bulk.plan_deletion(self._session, ids, batch_size, timeout)
        return Batches(write, concurrency, lambda result: bool(result.deleted))

    @_wrap_procedure
    def delete_source(
        self,
        source: str,
        *,
        keep: str | None = None,
        publisher: str | None = None,
        timeout: float | None = None,
    ) -> Procedure[list[str]]:
        """Delete the descriptors of `source`, but not the one with id `keep`.

        Return the deleted ids, or raise PartialDeletionError. `publisher` defaults to the token's.
        """
        return source_deletion.delete_source(
            self._session, source, keep, publisher, timeout, needs_ids=True
        )

    @_wrap_procedure
    def settle_writes(self, *, timeout: float | None = None) -> Procedure[None]:
        """Cancel this client's writes with an unknown outcome, or raise OutcomeUnknownError.

        They may have taken effect already, but cannot after this returns. A later write of this
        client does the same by itself for its own descriptors.
        """
        return settlement.settle_writes(self._session, timeout)

    @_wrap_procedure
    def get(self, descriptor_id: str, *, timeout: float | None = None) -> Procedure[api.Descriptor]:
        """Return a descriptor, or raise NotFoundError."""
        return procedures.get_descriptor(self._session, descriptor_id, timeout)

    @_wrap_listing
    def list_descriptors(
        self,
        *,
        publisher: str | None = None,
        source: str | None = None,
        key_range: api.KeyRange | None = None,
        durable: bool = False,
        page_size: int = api.MAX_PAGE_SIZE,
        timeout: float | None = None,
    ) -> PageFetcher:
        """Iterate over the matching descriptors in id order, fetching one page at a time.

        With `durable`, raise UnavailableError unless the listed state is on 3 disks.
        """
        return lambda cursor: procedures.get_page(
            self._session, cursor, page_size, publisher, source, timeout, durable, key_range
        )

    @_wrap_listing
    def get_many(
        self, ids: Iterable[str], *, durable: bool = False, timeout: float | None = None
    ) -> PageFetcher:
        """Iterate over those of the descriptors that exist, in id order, one page at a time."""
        ascending = sorted({parse_id(descriptor_id).hex() for descriptor_id in ids})
        return lambda cursor: procedures.get_lookup_page(
            self._session, ascending, cursor or "", durable, timeout
        )

    @_wrap_procedure
    def list_digests(
        self,
        cursor: str | None = None,
        *,
        publisher: str | None = None,
        durable: bool = False,
        timeout: float | None = None,
    ) -> Procedure[api.DigestPage]:
        """Return one page of ids, each with a digest of the publisher, source and metadata."""
        return procedures.get_digest_page(self._session, cursor, publisher, durable, timeout)

    @_wrap_procedure
    def compute_ids(
        self,
        vectors: Iterable[Vector],
        sources: Iterable[str],
        *,
        publishers: Iterable[str] | None = None,
        timeout: float | None = None,
    ) -> Procedure[list[str]]:
        """Return the ids that `register_many` would give these rows. Write nothing."""
        sources = list(sources)
        names = [None] * len(sources) if publishers is None else publishers
        rows = [
            convert_descriptor(vector, source, None, name)
            for vector, source, name in zip(vectors, sources, names, strict=True)
        ]
        return settlement.compute_row_ids(self._session, rows, lambda: timeout)

    @_wrap_procedure
    def count_descriptors(
        self, *, publisher: str | None = None, timeout: float | None = None
    ) -> Procedure[dict[str, int]]:
        """Return the count of each publisher that has descriptors, largest first."""
        return procedures.count_descriptors(self._session, publisher, timeout)

    @_wrap_procedure
    def check_deletions(
        self,
        since: dict[str, int] | None = None,
        *,
        skipped_ranges: Iterable[api.KeyRange] = (),
        allow_partial: bool = False,
        timeout: float | None = None,
    ) -> Procedure[api.DeletionCheck]:
        """Name the publishers with a deletion since the check whose `positions` are `since`."""
        return procedures.check_deletions(
            self._session, since, skipped_ranges, allow_partial, timeout
        )

    @_wrap_procedure
    def get_ring(self, *, timeout: float | None = None) -> Procedure[api.Ring]:
        """Return the answering peer's map of the ring."""
        return procedures.get_resource(self._session, "/v1/ring", api.Ring, timeout)

    @_wrap_procedure
    def get_peers(self, *, timeout: float | None = None) -> Procedure[api.PeerList]:
        """Return the ring's peers with their states, also those lost in the last 30 days."""
        return procedures.get_resource(self._session, "/v1/peers", api.PeerList, timeout)

    @_wrap_procedure
    def get_exchange(self, *, timeout: float | None = None) -> Procedure[api.Exchange]:
        """Return the exchange's manifest."""
        return procedures.get_resource(self._session, "/v1/exchange", api.Exchange, timeout)

    @_wrap_procedure
    def get_status(
        self, *, memory: bool = False, timeout: float | None = None
    ) -> Procedure[api.Status]:
        """Return the answering peer's state; with `memory`, also its `pss_bytes`."""
        return procedures.get_status(self._session, memory, timeout)

    def _create_transport(self, ssl_context: SSLContext | None) -> None:
        self._transport = SyncTransport(ssl_context)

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
                reply = None
                if isinstance(effect, HttpRequest):
                    reply = self._transport.send_request(effect)
                elif isinstance(effect, BlockingJob):
                    effect.run()
                else:
                    time.sleep(effect)
        finally:
            procedure.close()  # An interrupted write records its unknown outcome.
        raise InterruptedError  # Ends the thread of a batch that Ctrl-C abandoned.

    def _run_batches(self, write: bulk.BulkWrite, concurrency: int) -> None:
        concurrency = write.limit_concurrency(concurrency)
        try:
            run_concurrently(self._run_procedure, write.plan_batches(), concurrency)
        finally:
            write.abandon_batches()
