"""An HTTP client that records every request and response. It uses no product code."""

import random
import time
import uuid
import zlib
from collections import Counter

import aiohttp
import msgspec
from msgspec.structs import replace

from tests.support.faults.history import (
    PART_SEPARATOR,
    Cancellation,
    Count,
    Listing,
    Lookup,
    Query,
    Row,
    SourceDeletion,
    Write,
)

# Seconds to wait for a response after the request's own timeout_ms.
RESPONSE_GRACE_PERIOD = 20
CONNECT_ATTEMPTS = 8
# A peer with this many open requests is tried last, so that a silent one does not absorb the load.
BACKLOG_THRESHOLD = 8
ITEM_STATUSES = {"overloaded": 429, "unavailable": 503}


def create_session():
    return aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0))


def create_idempotency_key():
    """Return a UUIDv7."""
    random_bits = uuid.uuid4().int & ((1 << 76) - 1)
    return str(uuid.UUID(int=(time.time_ns() // 10**6) << 80 | 7 << 76 | random_bits))


def parse_version(metadata):
    """Return the version of a recorded write, or a negative checksum of any other `metadata`."""
    version = metadata.get("version")
    if len(metadata) == 1 and type(version) is int and version >= 0:
        return version
    return ~zlib.crc32(msgspec.json.encode(metadata, order="sorted"))


def parse_row(document):
    source, metadata = document["source"], document["metadata"]
    if metadata.keys() == {"version", PART_SEPARATOR}:
        source += PART_SEPARATOR + metadata.pop(PART_SEPARATOR)
    return Row(
        source,
        parse_version(metadata),
        document["id"],
        document.get("vector"),
        document.get("distance"),
    )


def parse_answer(query, document):
    query.rows = [parse_row(result) for result in document["results"]]
    query.partial = document["partial"]
    query.missing_ranges = document["missing_ranges"]


def build_query_request(query):
    return {"vector": query.vector, "k": query.k, **query.options}


def build_descriptor(row):
    source, separator, part = row.source.partition(PART_SEPARATOR)
    metadata = {"version": row.version, **({separator: part} if separator else {})}
    return {"vector": row.vector, "source": source, "metadata": metadata}


def build_write_request(rows):
    # aiohttp repeats a DELETE on a closed connection, which would hide an attempt.
    if rows[0].version is None:
        return "/v1/descriptors/delete", {"ids": [row.id for row in rows]}
    descriptors = list(map(build_descriptor, rows))
    if len(rows) == 1:
        return "/v1/descriptors", descriptors[0]
    return "/v1/descriptors/batch", {"descriptors": descriptors}


class Recorder:
    """Passes each finished call to `record_call`. Without a `url`, a call uses a random peer."""

    def __init__(self, session, get_urls, token, record_call, timeout_ms):
        self.session = session
        self.get_urls = get_urls
        self.token = token
        self.record_call = record_call
        self.timeout_ms = timeout_ms
        self._open_request_counts = Counter()

    async def send_write(self, rows, idempotency_key=None, **options):
        rows = [Row(row.source, row.version, row.id, row.vector) for row in rows]
        write = Write(idempotency_key or create_idempotency_key(), rows)
        headers = self._build_headers(write)
        path, body = build_write_request(rows)
        if document := await self._send_request(write, path, body, headers, **options):
            for row, result in zip(rows, document.get("results", [document]), strict=True):
                row.id = result["id"]
                row.deleted = result.get("deleted")
                row.error_code = result.get("error", {}).get("code")
        self.record_call(write)
        return write

    async def send_source_deletion(self, kept_id, rows, idempotency_key=None, **options):
        rows = [Row(row.source, vector=row.vector) for row in rows]
        deletion = SourceDeletion(idempotency_key or create_idempotency_key(), kept_id, rows)
        options |= {"source": rows[0].source.partition(PART_SEPARATOR)[0], "except": kept_id}
        options |= {"method": "DELETE", "headers": self._build_headers(deletion)}
        if document := await self._send_request(deletion, "/v1/descriptors", **options):
            deletion.results = document["results"]
        self.record_call(deletion)
        return deletion

    async def send_cancellation(self, row, idempotency_key):
        call = Cancellation(idempotency_key, [Row(row.source, id=row.id)])
        body, headers = {"ids": [row.id]}, self._build_headers(call)
        if document := await self._send_request(call, "/v1/descriptors/cancel", body, headers):
            call.is_prevented = document["results"][0].get("prevented", False)
        self.record_call(call)

    async def fetch_count(self):
        if document := await self._send_request(count := Count(), "/v1/publishers"):
            count.descriptor_count = sum(
                entry["descriptor_count"] for entry in document["publishers"]
            )
        self.record_call(count)

    async def send_query(self, vector, k=20, query_options=None, **options):
        query = Query(vector, k, options=query_options or {})
        body = build_query_request(query)
        if document := await self._send_request(query, "/v1/query", body, **options):
            parse_answer(query, document)
        self.record_call(query)
        return query

    async def send_query_batch(self, queries, **options):
        """Record each `Query` as a call of its own, with the times of the whole batch."""
        batch, body = Query([], 0), {"queries": list(map(build_query_request, queries))}
        document = await self._send_request(batch, "/v1/query/batch", body, **options)
        answers = document["answers"] if document else [None] * len(queries)
        for request, answer in zip(queries, answers, strict=True):
            query = replace(batch, vector=request.vector, k=request.k, options=request.options)
            if answer and (error := answer.get("error")):
                query.error_code, query.error_message = error["code"], error["message"]
                # An item has no status or header of its own.
                query.status, query.retry_after = ITEM_STATUSES.get(error["code"], 500), "0"
            elif answer:
                query.status = 200
                parse_answer(query, answer)
            self.record_call(query)

    async def send_lookup(self, row, **options):
        lookup = Lookup(row.source)
        if document := await self._send_request(lookup, f"/v1/descriptors/{row.id}", **options):
            lookup.rows = [parse_row(document)]
        self.record_call(lookup)
        return lookup

    async def fetch_listing(self, page_size=10_000, **options):
        listing = Listing(source=options.get("source"))
        parameters = {"limit": page_size, "cursor": ""}
        while parameters["cursor"] is not None:
            page = await self._send_request(listing, "/v1/descriptors", **options, **parameters)
            if page is None:
                break
            listing.rows += map(parse_row, page["descriptors"])
            parameters["cursor"] = page["next_cursor"]
        self.record_call(listing)
        return listing

    def _build_headers(self, call):
        return {"Authorization": f"Bearer {self.token}", "Idempotency-Key": call.idempotency_key}

    def _choose_urls(self):
        urls = self.get_urls()
        urls = random.sample(urls, min(len(urls), CONNECT_ATTEMPTS))
        return sorted(urls, key=lambda url: self._open_request_counts[url] >= BACKLOG_THRESHOLD)

    async def _send_request(self, call, path, body=None, headers=None, url=None, **parameters):
        """Store the times and the status in `call`, and return the body of a 2xx response."""
        parameters.setdefault("timeout_ms", self.timeout_ms)
        default_timeout = parameters["timeout_ms"] / 1000 + RESPONSE_GRACE_PERIOD
        timeout = parameters.pop("response_timeout", default_timeout)
        method = parameters.pop("method", "GET" if body is None else "POST")
        call.start = call.start or time.monotonic()
        call.status = None
        for call.url in [url] if url else self._choose_urls():
            self._open_request_counts[call.url] += 1
            try:
                async with self.session.request(
                    method,
                    call.url + path,
                    params=parameters,
                    json=body,
                    headers=headers,
                    allow_redirects=False,
                    middlewares=(send_once,) if method == "DELETE" else (),
                    timeout=aiohttp.ClientTimeout(timeout),
                ) as response:
                    content = await response.read()
                call.status = response.status
                call.retry_after = response.headers.get("Retry-After")
            except aiohttp.ClientConnectorError:
                continue  # Nothing was sent.
            except (aiohttp.ClientError, TimeoutError):
                pass
            finally:
                self._open_request_counts[call.url] -= 1
            break
        else:
            # As an unknown outcome, a deletion would excuse the loss of its descriptor.
            call.error_code = "not_sent"
        call.end = time.monotonic()
        return None if call.status is None else parse_response(call, content)


async def send_once(request, send_request):
    try:
        return await send_request(request)
    except aiohttp.ClientConnectorError:
        raise
    except aiohttp.ClientConnectionError as error:  # aiohttp would repeat a DELETE.
        raise aiohttp.ClientError from error


def parse_response(call, content):
    if call.status in (200, 207):
        return msgspec.json.decode(content)
    try:
        error = msgspec.json.decode(content)["error"]
        call.error_code, call.error_message = error["code"], error["message"]
    except (msgspec.DecodeError, KeyError):
        call.error_message = repr(content[:200])
    return None
