"""The untimed requests of a benchmark, which retry through random peers until they succeed."""

import asyncio
import random
import re
import time
from collections.abc import AsyncIterator, Callable
from typing import TypeVar
from urllib.parse import quote

import msgspec

from topicring.bench.http_client import CONNECTION_FAILED, TIMED_OUT, HttpClient
from topicring.bench.settings import BenchmarkError
from topicring.model.api import (
    DEFAULT_WRITE_TIMEOUT,
    MAX_BATCH_SIZE,
    MAX_PAGE_SIZE,
    BatchDeleteRequest,
    BatchRegisterRequest,
    BatchResponse,
    Descriptor,
    DescriptorPage,
    Hit,
    QueryRequest,
    QueryResponse,
    RegisterRequest,
)
from topicring.model.request_id import format_request_id, generate_request_id

T = TypeVar("T")

ATTEMPT_TIMEOUT = DEFAULT_WRITE_TIMEOUT + 5.0
READ_TIMEOUT = 30.0
WRITE_TIMEOUT = 300.0
MIN_RETRY_DELAY = 0.05
MAX_RETRY_DELAY = 1.0

_ERROR_CODE = re.compile(rb'"code": ?"(\w+)"')


def generate_idempotency_key(rng: random.Random) -> str:
    return format_request_id(generate_request_id(time.time(), rng))


def format_write_headers(token: str, idempotency_key: str) -> str:
    return f"Authorization: Bearer {token}\r\nIdempotency-Key: {idempotency_key}\r\n"


def declare_topic_space(path: str, topic_space: str | None) -> str:
    return path if topic_space is None else f"{path}?topic_space={quote(topic_space, safe='')}"


def get_failure_cause(status: int, body: bytes) -> str:
    if status in (CONNECTION_FAILED, TIMED_OUT):
        return "timeout" if status == TIMED_OUT else "connection_failed"
    match = _ERROR_CODE.search(body)
    return match[1].decode() if match else f"http_{status}"


def is_retryable(status: int) -> bool:
    return status == 429 or not 400 <= status < 500


def compute_retry_delay(failure_count: int, rng: random.Random) -> float:
    delay = MIN_RETRY_DELAY * (1 << min(failure_count, 10))
    return min(delay, MAX_RETRY_DELAY) * rng.uniform(0.5, 1.0)


class ExchangeApi:
    def __init__(self, client: HttpClient, token: str, topic_space: str | None = None) -> None:
        self.client = client
        self._token = token
        self._topic_space = topic_space
        self._rng = random.Random()
        # Writes stay with one peer until it fails: its first batch may open a link to every group.
        self._write_server = self._rng.choice(client.servers)

    async def read_json(self, path: str, response_type: type[T]) -> T:
        body = await self._send_until_accepted("GET", path, b"", None, READ_TIMEOUT)
        return msgspec.json.decode(body, type=response_type)

    async def find_nearest(self, vector: list[float]) -> list[Hit]:
        return msgspec.json.decode(await self.send_query(vector, 1), type=QueryResponse).results

    async def send_query(self, vector: list[float], k: int) -> bytes:
        request = msgspec.json.encode(QueryRequest(vector=vector, k=k))
        return await self._send_until_accepted("POST", "/v1/query", request, None, READ_TIMEOUT)

    async def write_json(self, path: str, body: bytes, idempotency_key: str = "") -> bytes:
        key = idempotency_key or generate_idempotency_key(self._rng)
        return await self._send_until_accepted("POST", path, body, key, WRITE_TIMEOUT)

    async def register_batch(self, descriptors: list[RegisterRequest]) -> list[str]:
        """Return the ids, in the order of `descriptors`."""
        return await self._write_batch("/v1/descriptors/batch", BatchRegisterRequest, descriptors)

    async def delete_ids(self, ids: list[str]) -> None:
        for start in range(0, len(ids), MAX_BATCH_SIZE):
            batch = ids[start : start + MAX_BATCH_SIZE]
            await self._write_batch("/v1/descriptors/delete", BatchDeleteRequest, batch)

    async def _write_batch(
        self, path: str, build_request: Callable[[list[T]], object], items: list[T]
    ) -> list[str]:
        """Resend only the items that failed, so that one slow range adds no load to the others."""
        ids: list[str] = []

        def encode_failed_rows(response: bytes) -> bytes:
            nonlocal ids, items
            results = msgspec.json.decode(response, type=BatchResponse).results
            ids = ids or [result.id for result in results]
            items = [item for item, result in zip(items, results, strict=True) if result.error]
            return msgspec.json.encode(build_request(items))

        body, key = msgspec.json.encode(build_request(items)), generate_idempotency_key(self._rng)
        encode_failed_rows(
            await self._send_until_accepted(
                "POST", path, body, key, WRITE_TIMEOUT, encode_failed_rows
            )
        )
        return ids

    async def list_descriptors(self) -> AsyncIterator[list[Descriptor]]:
        path = f"/v1/descriptors?limit={MAX_PAGE_SIZE}&timeout_ms=15000"
        page = await self.read_json(path, DescriptorPage)
        yield page.descriptors
        while page.next_cursor is not None:
            page = await self.read_json(f"{path}&cursor={quote(page.next_cursor)}", DescriptorPage)
            yield page.descriptors

    async def _send_until_accepted(
        self,
        method: str,
        path: str,
        body: bytes,
        key: str | None,
        timeout: float,
        encode_failed_rows: Callable[[bytes], bytes] | None = None,
    ) -> bytes:
        deadline = time.monotonic() + timeout
        failure_count, status = 0, 200
        if key is not None:
            path = declare_topic_space(path, self._topic_space)
        while True:
            server = self._rng.choice(self.client.servers)
            if key is not None:
                server = self._write_server = self._write_server if status in (200, 207) else server
            headers = "" if key is None else format_write_headers(self._token, key)
            request = server.format_request(method, path, body, headers)
            status, response = await self.client.fetch_response(server, request, ATTEMPT_TIMEOUT)
            if status == 200:
                return response
            cause = get_failure_cause(status, response)
            if cause == "request_expired":
                key = generate_idempotency_key(self._rng)  # Delayed copies are refused too.
            if time.monotonic() > deadline or not (
                is_retryable(status) or cause == "request_expired"
            ):
                detail = response[:300].decode(errors="replace")
                raise BenchmarkError(f"{method} {server.url}{path} failed with {cause} {detail}")
            if status == 207 and encode_failed_rows:
                body = encode_failed_rows(response)
            await asyncio.sleep(compute_retry_delay(failure_count, self._rng))
            failure_count += 1
