"""Failover and retries: one deadline and, for a write, one idempotency key for all attempts."""

import math
import os
import random
import time
from collections.abc import Callable, Iterable
from typing import SupportsFloat, TypeVar
from urllib.parse import quote

import msgspec

from topicring.client.claims import decode_claims
from topicring.client.effects import HttpRequest, HttpResponse, Procedure, Reply, TransportFailure
from topicring.client.pacing import BatchSizer, UploadQueue, UploadWindow
from topicring.client.peers import PeerSelector, is_confidential, normalize_url
from topicring.client.read_retries import ReadRetryLimiter
from topicring.client.refusals import decode_error, is_state_dependent, may_have_accepted_token
from topicring.model.api import (
    DEFAULT_READ_TIMEOUT,
    DEFAULT_WRITE_TIMEOUT,
    ENCODER_LOAD_TIMEOUT,
    MAX_TIMEOUT,
    ErrorResponse,
    RegisterRequest,
)
from topicring.model.errors import (
    ERROR_CODES,
    ErrorReason,
    ForbiddenError,
    InsufficientStorageError,
    InvalidRequestError,
    NotFoundError,
    OutcomeUnknownError,
    OverloadedError,
    TooLargeError,
    TopicringError,
    UnauthenticatedError,
    UnavailableError,
)
from topicring.model.request_id import (
    format_request_id,
    generate_request_id,
    get_issue_time,
    parse_request_id,
)

T = TypeVar("T")

# The default deadline has room for this many attempts that time out.
ATTEMPTS_PER_DEADLINE = 4
# How long after the peer's own timeout its explicit answer may still arrive.
RESPONSE_MARGIN = 1.0
# The client tries up to this many URLs without a delay, and then backs off.
URLS_PER_ROUND = 3
MIN_BACKOFF = 0.1
MAX_BACKOFF = 2.0
# A write that waits for an `UploadWindow` asks again after this long for each write ahead of it.
WINDOW_POLL_INTERVAL = 0.001
MIN_WINDOW_POLL_INTERVAL = 0.01
# By default, a client that has never reached a peer gives up after this many tries of each URL.
FIRST_CONTACT_TRIES = 2

_UNSENT_MESSAGE = "the request was not sent: earlier writes of this client congest the ring"
_ABSENCE_REASONS = (ErrorReason.ABSENT_DESCRIPTOR, ErrorReason.ABSENT_AFTER_EARLIER_ATTEMPT)


def is_retryable(error: TopicringError) -> bool:
    return isinstance(error, OverloadedError | UnavailableError | OutcomeUnknownError)


def merge_errors(earlier: TopicringError | None, latest: TopicringError) -> TopicringError:
    """A refusal speaks only of its own attempt, so an earlier unknown outcome stays unknown."""
    if isinstance(earlier, OutcomeUnknownError) and not isinstance(latest, OutcomeUnknownError):
        earlier.__cause__ = latest
        return earlier
    return latest


class RunningWrite(msgspec.Struct):
    """What a call in progress may write. The call removes an item once it knows the outcome."""

    items: list[RegisterRequest | str]
    deleted_source: str | None = None


class UnknownWrite(msgspec.Struct):
    """The descriptors that a finished call may still write; see `settlement`."""

    recorded_at: float
    rows: list[RegisterRequest]  # Those whose ids are not known yet.
    ids: set[str]
    registered_sources: frozenset[str] = frozenset()
    deleted_source: str | None = None  # Of a deletion by source, which may affect any of its ids.
    sources_by_id: dict[str, str] = {}  # Of the registrations whose ids are known.


class Session:
    """The settings and failover state that all calls of one client share."""

    def __init__(
        self,
        urls: str | Iterable[str],
        token: str | None = None,
        timeout: float | None = None,
        allow_insecure_token: bool = False,
        clock: Callable[[], float] = time.monotonic,
        topic_space: str | None = None,
    ) -> None:
        if not (topic_space is None or (isinstance(topic_space, str) and topic_space)):
            raise InvalidRequestError(f"topic_space must be a name, got {topic_space!r}")
        self.topic_space = topic_space
        is_collection = isinstance(urls, Iterable) and not isinstance(urls, str)
        self.urls = [normalize_url(str(url)) for url in (urls if is_collection else [urls])]
        if not self.urls:
            raise InvalidRequestError("urls must hold at least one URL, got none")
        self.write_urls = [url for url in self.urls if allow_insecure_token or is_confidential(url)]
        self.timeout = timeout
        self.clock = clock
        self.selector = PeerSelector()
        self.batch_sizer = BatchSizer()
        # By process id, since a forked child has none of its parent's requests, and by `is_bulk`.
        self._upload_queues: dict[tuple[int, bool], UploadQueue] = {}
        self._upload_windows: dict[tuple[int, bool, str], UploadWindow] = {}  # And by URL.
        self._read_limiters: dict[int, ReadRetryLimiter] = {}
        # Has no state, so forked processes never share idempotency keys.
        self.rng = random.SystemRandom()
        self.has_reached_peer = False
        self.close_count = 0  # A call does not retry after `close`, which would reopen the client.
        self.settlement_count = 0  # A call that waits for its turn ends at `settle_writes`.
        self.unknown_writes: dict[str, UnknownWrite] = {}  # By idempotency key.
        self._running_writes: dict[int, dict[str, RunningWrite]] = {}  # By process id.
        self.next_cleanup_time = -math.inf
        if not isinstance(token, str | None):
            raise InvalidRequestError(f"token must be a string, got {type(token).__name__}")
        self._token = (token or "").strip()

    def __reduce__(self) -> tuple[object, ...]:
        """A copy in another process has only the settings."""
        may_use_all_urls = self.write_urls == self.urls
        settings = self._token, self.timeout, may_use_all_urls, self.clock, self.topic_space
        return Session, (self.urls, *settings)

    @property
    def running_writes(self) -> dict[str, RunningWrite]:
        """By idempotency key. A forked child must not cancel the calls that its parent runs."""
        return self._running_writes.setdefault(os.getpid(), {})

    @property
    def write_rate(self) -> int:
        """Of the token, in descriptors a second. 0 means no limit."""
        return claims.write_rate if (claims := decode_claims(self._token)) else 0

    def get_upload_queue(self, is_bulk: bool) -> UploadQueue:
        key = os.getpid(), is_bulk
        return self._upload_queues.get(key) or self._upload_queues.setdefault(key, UploadQueue())

    def get_upload_window(self, url: str, is_bulk: bool) -> UploadWindow:
        key = os.getpid(), is_bulk, url
        return self._upload_windows.get(key) or self._upload_windows.setdefault(key, UploadWindow())

    def get_read_limiter(self) -> ReadRetryLimiter:
        key = os.getpid()
        return self._read_limiters.get(key) or self._read_limiters.setdefault(
            key, ReadRetryLimiter()
        )

    def get_publisher(self) -> str:
        self.check_write_access()
        if (claims := decode_claims(self._token)) is None:
            raise UnauthenticatedError("token is not a publisher token")
        return claims.publisher

    def check_open(self, close_count: int) -> None:
        """Raise if the client was closed since it had `close_count`."""
        if self.close_count != close_count:
            raise UnavailableError("the client was closed before the request was sent")

    def check_write_access(self) -> None:
        if not self._token:
            raise UnauthenticatedError("a write needs a publisher token, and none was given")
        if not (self._token.isascii() and self._token.isprintable()):
            raise UnauthenticatedError("token must be one line of ASCII text")
        if not self.write_urls:
            raise ForbiddenError(
                f"refusing to send the token over plain HTTP to {self.urls[0]}; "
                "use https, or opt in with allow_insecure_token (--allow-insecure-token)"
            )

    def build_write_headers(self, idempotency_key: str | None) -> dict[str, str]:
        self.check_write_access()
        if idempotency_key is None:
            idempotency_key = format_request_id(generate_request_id(time.time(), self.rng))
        return {"Authorization": f"Bearer {self._token}", "Idempotency-Key": idempotency_key}


class RequestAttempts:
    """The attempts of one logical request."""

    def __init__(
        self,
        session: Session,
        timeout: float | None,
        *,
        is_write: bool = False,
        is_bulk: bool = False,
        idempotency_key: str | None = None,
        topic_space: str | None = None,  # Declared if the session has none.
    ) -> None:
        self._topic_space = topic_space
        self._session = session
        self._close_count = session.close_count
        self._is_write = is_write
        self._is_bulk = is_bulk
        self._urls = session.write_urls if is_write else session.urls
        self._headers = session.build_write_headers(idempotency_key) if is_write else {}
        self._headers["Content-Type"] = "application/json"
        if timeout is None:
            timeout = session.timeout
        self._has_default_timeout = timeout is None
        peer_timeout = DEFAULT_WRITE_TIMEOUT if is_write or is_bulk else DEFAULT_READ_TIMEOUT
        if timeout is None:
            timeout = peer_timeout * ATTEMPTS_PER_DEADLINE
        elif not (isinstance(timeout, SupportsFloat) and 0 < timeout < math.inf):
            raise InvalidRequestError(
                f"timeout must be positive and finite seconds, got {timeout!r}"
            )
        timeout = float(timeout)
        self._peer_timeout = min(max(peer_timeout, timeout / ATTEMPTS_PER_DEADLINE), MAX_TIMEOUT)
        self._attempt_timeout = self._peer_timeout + RESPONSE_MARGIN
        if len(self._urls) > 1:  # A silent peer must leave time to ask another.
            self._attempt_timeout = min(self._attempt_timeout, timeout / 2)
        self._deadline = session.clock() + timeout
        # The deadline once a peer has reported that it is loading its encoder.
        self._loading_deadline = self._deadline + ENCODER_LOAD_TIMEOUT * self._has_default_timeout
        # An attempt with no time for its reply would turn a refusal into an unknown outcome. That
        # time is longer under congestion.
        self._min_attempt_timeout = self._attempt_timeout / 10
        self._min_congested_timeout = min(self._attempt_timeout, timeout / 2) / 2
        self._last_upload: tuple[UploadWindow, int, float] | None = None  # Its bytes and start.
        self._max_retry_reserve = timeout / ATTEMPTS_PER_DEADLINE
        self._is_refused_read = False  # Once it has got a 429.
        self._has_turn = False  # `wait_for_turn` has chosen the URL of the next attempt.
        self._url = self._urls[0]  # Of the last attempt.
        self._failure_count = 0
        self._backoff = MIN_BACKOFF
        self._retry_after = 0.0
        # Set once a whole attempt may have been written without a reply.
        self.unknown_outcome: OutcomeUnknownError | None = None
        # Set once a refusal came from a proxy, or through one, which may have sent another copy.
        self.has_unproven_refusal = False
        self.is_direct = True  # Of the last response.
        self.is_rate_limited = False  # The last failure was a refusal by the token's write rate.
        self._foreign_urls: set[str] = set()  # Those at which another server than a peer answers.

    @property
    def idempotency_key(self) -> str:
        return self._headers["Idempotency-Key"]

    def renew_key(self) -> None:
        """Make the next attempts a new write, with the same deadline and backoff."""
        self._headers = self._headers | self._session.build_write_headers(None)
        self.unknown_outcome, self.has_unproven_refusal = None, False

    def record_refusal(self, error: TopicringError) -> None:
        """Record an error of the last response, or of one of its items."""
        if self.is_direct or not self._is_write:
            return
        if isinstance(error, UnauthenticatedError):
            token = self._headers["Authorization"].removeprefix("Bearer ")
            # A leader compares the key with its clock up to a timeout after the token's check.
            wall_time = get_issue_time(parse_request_id(self.idempotency_key)) - self._peer_timeout
            self.has_unproven_refusal |= may_have_accepted_token(token, error, wall_time)
        else:
            self.has_unproven_refusal |= is_state_dependent(error)

    def extend_deadline(self, duration: float) -> None:
        self._deadline += duration

    def get_remaining_time(self) -> float:
        return max(self._deadline - self._session.clock(), 0.001)

    def has_time_for_attempt(self, delay: float = 0.0, is_congested: bool = False) -> bool:
        min_timeout = self._min_congested_timeout if is_congested else self._min_attempt_timeout
        return self._session.clock() + delay + min_timeout < self._deadline

    def wait_for_turn(self) -> Procedure[None]:
        """Wait while this client's writes congest the ring. Call before the key is used.

        A call that has sent nothing is certainly refused at its deadline, so it is the one to wait.
        """
        session, start_time = self._session, self._session.clock()
        settlement_count = session.settlement_count
        is_open = yield from self._wait_for_window(is_urgent=False)
        session.check_open(self._close_count)
        if not is_open or session.settlement_count != settlement_count:
            raise OverloadedError(_UNSENT_MESSAGE)
        if session.clock() > start_time + MAX_BACKOFF:
            self.renew_key()  # An old key would make the peers check the write like a late copy.
        self._has_turn = not session.unknown_writes  # Their cancellation may take long.

    def send_request(
        self,
        method: str,
        target: str,
        body: bytes | Callable[[], bytes] | None,
        response_type: type[T],
    ) -> Procedure[T]:
        """Repeat the request until it succeeds, is refused permanently, or the deadline passes.

        A callable `body` is called just before each attempt.
        """
        session = self._session
        failure: TopicringError | None = None
        while True:
            if self._has_turn:
                self._has_turn = False
            elif not self._is_write:
                self._url = session.selector.choose_url(self._urls, session.clock(), False)
            elif not (yield from self._wait_for_window(is_urgent=True)):
                raise merge_errors(
                    self.unknown_outcome, failure or OverloadedError(_UNSENT_MESSAGE)
                )
            data = body() if callable(body) else body
            if self._is_write:
                reply = yield from self._send_in_window(method, target, data)
            else:
                reply = yield self._build_request(method, target, data)
            if reply is None:
                raise TypeError("reply must be an HttpResponse or a TransportFailure, got None")
            try:
                result = self._decode_reply(self._url, reply, response_type)
            except TopicringError as error:
                failure = error
            else:
                session.selector.record_success(self._url)
                if not self._is_write:
                    session.get_read_limiter().record_answers(1)
                return result
            self.is_rate_limited = failure.reason == ErrorReason.WRITE_RATE
            if failure.reason == ErrorReason.ENCODER_LOADING:
                self._deadline = self._loading_deadline
            if isinstance(failure, OutcomeUnknownError):
                self.unknown_outcome = failure
            elif isinstance(failure, OverloadedError) and not self._is_write:
                self._is_refused_read = True
            elif isinstance(failure, OverloadedError) and not self.is_rate_limited:
                self.record_overload(1.0)
            if is_retryable(failure) or self._url in self._foreign_urls:
                self.avoid_peer()
                has_peer_url = not self._foreign_urls.issuperset(self._urls)
                if has_peer_url and (yield from self.wait_for_retry()):
                    continue
            raise merge_errors(self.unknown_outcome, failure)

    def record_overload(self, refused_share: float) -> None:
        """Record that this share of the last attempt's body was refused as an overload."""
        if self._last_upload is not None:
            window, body_bytes, start_time = self._last_upload
            window.record_refusal(body_bytes, refused_share, start_time, self._session.clock())

    def record_refused_queries(self) -> None:
        """Record that the last response refused queries of its batch as an overload."""
        self._is_refused_read = True
        self._session.get_read_limiter().record_answers(-1)

    def _wait_for_window(self, is_urgent: bool) -> Procedure[bool]:
        """Choose `_url`, and wait for its window. Return False if the call must end."""
        session = self._session
        now = start_time = session.clock()
        self._url = session.selector.choose_url(self._urls, now, should_rotate=self._is_bulk)
        with session.get_upload_queue(self._is_bulk).enqueue_write(is_urgent) as get_index:
            while not self._get_window().is_open(now, index := get_index(), now > start_time):
                delay = max(WINDOW_POLL_INTERVAL * index, MIN_WINDOW_POLL_INTERVAL)
                delay = min(delay, MAX_BACKOFF) * session.rng.uniform(0.5, 1.5)
                retry_time = 0.0 if is_urgent else self._estimate_retry_time()
                if not self.has_time_for_attempt(delay + retry_time, is_congested=True):
                    return False
                yield delay
                now = session.clock()
                if session.close_count != self._close_count:
                    return False
                self._url = session.selector.choose_url(self._urls, now, should_rotate=True)
        return True

    def _estimate_retry_time(self) -> float:
        """Return the time that a first attempt leaves, to resolve an unknown outcome."""
        queue = self._session.get_upload_queue(self._is_bulk)
        return min(2 * queue.attempt_duration, self._max_retry_reserve)

    def _get_window(self) -> UploadWindow:
        return self._session.get_upload_window(self._url, self._is_bulk)

    def _send_in_window(
        self, method: str, target: str, body: bytes | None
    ) -> Procedure[Reply | None]:
        window, clock = self._get_window(), self._session.clock
        body_bytes, start_time, reply = len(body or b""), clock(), None
        self._last_upload = window, body_bytes, start_time
        window.start_upload(body_bytes)
        try:
            reply = yield self._build_request(method, target, body)
            return reply
        finally:
            status = reply.status if isinstance(reply, HttpResponse) else None
            window.finish_upload(body_bytes, start_time, now := clock(), status)
            if status in (200, None):
                self._session.get_upload_queue(self._is_bulk).attempt_duration = now - start_time

    def avoid_peer(self) -> None:
        """Make later attempts and calls prefer another URL than that of the last attempt."""
        self._session.selector.record_failure(self._url, self._session.clock())

    def wait_for_retry(self) -> Procedure[bool]:
        """Return whether to make another attempt."""
        if not self._is_refused_read:
            return (yield from self._back_off())
        session, limiter = self._session, self._session.get_read_limiter()
        with limiter.enqueue_read(session.clock()) as may_wait:
            if not may_wait:
                return False
            while (yield from self._back_off()):  # Without a token, it skips that attempt.
                if limiter.try_take_token(session.clock()):
                    return True
        limiter.record_failure(session.clock())
        return False

    def _back_off(self) -> Procedure[bool]:
        """Wait if a round of URLs has failed. Return whether time for an attempt remains."""
        session = self._session
        self._failure_count += 1
        is_first_contact = self._has_default_timeout and not session.has_reached_peer
        if is_first_contact and self._failure_count >= FIRST_CONTACT_TRIES * len(self._urls):
            return False
        delay = 0.0
        # Every URL leads a write to the same leader, so another one would probably refuse it too.
        is_congested = self._is_write and self._retry_after > 0
        must_wait = is_congested and self.has_time_for_attempt(self._retry_after, is_congested)
        if must_wait or self._failure_count % min(len(self._urls), URLS_PER_ROUND) == 0:
            backoff = self._backoff * session.rng.uniform(0.5, 1.0)
            if must_wait and not self.has_time_for_attempt(self._retry_after + backoff, True):
                backoff = 0.0  # For a last attempt.
            delay = self._retry_after + backoff
            self._backoff, self._retry_after = min(2 * self._backoff, MAX_BACKOFF), 0.0
        if not self.has_time_for_attempt(delay, is_congested):
            return False
        if delay:
            yield delay
        return session.close_count == self._close_count

    def _build_request(
        self, method: str, target: str, body: bytes | None, earlier_urls: tuple[str, ...] = ()
    ) -> HttpRequest:
        def rebuild_request() -> HttpRequest:
            """It leaves only a peer that has failed meanwhile, and never returns to one.

            While all peers fail, each failure would otherwise move every waiting request.
            """
            urls = [self._url, *(url for url in self._urls if url not in earlier_urls)]
            self._url = self._session.selector.choose_url(urls, self._session.clock(), False)
            return self._build_request(method, target, body, (*earlier_urls, urls[0]))

        now = self._session.clock()
        timeout = max(min(self._attempt_timeout, self._deadline - now), 0.001)
        peer_timeout = min(self._peer_timeout, timeout - min(RESPONSE_MARGIN, timeout / 4))
        query = f"{'&' if '?' in target else '?'}timeout_ms={math.ceil(peer_timeout * 1000)}"
        if method != "GET" and (topic_space := self._session.topic_space or self._topic_space):
            query += f"&topic_space={quote(topic_space, safe='', errors='replace')}"
        return HttpRequest(
            self._url,
            method,
            target + query,
            self._headers,
            body,
            timeout,
            self._deadline - now - timeout / 10,  # Leaves time for the reply.
            rebuild_request,
        )

    def _decode_reply(self, url: str, reply: Reply, response_type: type[T]) -> T:
        if isinstance(reply, TransportFailure) and not reply.may_have_arrived:
            raise UnavailableError(f"cannot connect to {url}: {_describe_exception(reply.error)}")
        self._session.has_reached_peer = True
        lost_reply_type = OutcomeUnknownError if self._is_write else UnavailableError
        if isinstance(reply, TransportFailure):
            raise lost_reply_type(f"no response from {url}: {_describe_exception(reply.error)}")
        self.is_direct = reply.is_direct
        self._foreign_urls.discard(url)
        if reply.retry_after.isdecimal():
            self._retry_after = float(reply.retry_after)
        try:
            if reply.status in (200, 207):
                return msgspec.json.decode(reply.body, type=response_type)
            detail = msgspec.json.decode(reply.body, type=ErrorResponse).error
        except (msgspec.DecodeError, UnicodeDecodeError):
            raise self._classify_foreign_response(url, reply, lost_reply_type) from None
        if detail.code not in ERROR_CODES:  # API gateways use the same JSON structure.
            raise self._classify_foreign_response(url, reply, lost_reply_type)
        error = decode_error(detail)
        if isinstance(error, NotFoundError) and error.reason not in _ABSENCE_REASONS:
            if error.reason != ErrorReason.UNKNOWN_PATH:  # Gateways have reasons of their own.
                raise self._classify_foreign_response(url, reply, lost_reply_type)
            self._foreign_urls.add(url)
            message = f"url {url} does not lead to a peer's API: {error}"
            raise InvalidRequestError(message, reason=error.reason)
        is_refusal = is_retryable(error) or isinstance(error, InsufficientStorageError)
        if reply.status >= 500 and not is_refusal:
            raise lost_reply_type(f"{url} failed: {error}")
        self.record_refusal(error)
        raise error

    def _classify_foreign_response(
        self, url: str, response: HttpResponse, lost_reply_type: type[TopicringError]
    ) -> TopicringError:
        """No peer wrote `response`. A proxy may send any status after it has forwarded a write."""
        message = f"unexpected response from {url}: HTTP {response.status}, {response.body[:200]!r}"
        if response.proxy and response.status >= 400:
            message = f"no peer answered at {url}: {response.proxy.build_refusal(response.status)}"
        for error_type in (OverloadedError, TooLargeError):
            if response.status == error_type.http_status:
                self.has_unproven_refusal = True
                return error_type(message)
        if 300 <= response.status < 500:
            self._foreign_urls.add(url)
            if not self._is_write:
                return TopicringError(message)
        return lost_reply_type(message)


def _describe_exception(error: Exception) -> str:
    return str(error) or type(error).__name__
