"""Retry decisions, on scripted replies and a virtual clock. No test here opens a socket."""

import json
import pickle

import pytest

from tests.support.client.scripted_replies import (
    DISCONNECTED,
    REGISTERED,
    TIMED_OUT,
    URLS,
    ScriptedShell,
    create_batch_response,
    create_error,
    create_forwarded_error,
)
from topicring.client import procedures, queries
from topicring.client.effects import HttpResponse, TransportFailure
from topicring.client.errors import BulkWriteError
from topicring.client.retry import Session
from topicring.model import errors
from topicring.model.api import QueryRequest
from topicring.model.errors import InvalidRequestError

REFUSED = TransportFailure(ConnectionRefusedError(), may_have_arrived=False)


def test_retries_share_one_key_and_the_next_call_avoids_the_failed_url():
    shell = ScriptedShell(DISCONNECTED, REGISTERED)
    assert shell.register_row() == shell.register_row() == "ab"
    assert [request.url for request in shell.requests] == [URLS[0], URLS[1], URLS[1]]
    first, retry, second = (request.headers["Idempotency-Key"] for request in shell.requests)
    assert first == retry != second


@pytest.mark.parametrize(
    "first",
    [
        DISCONNECTED,
        TIMED_OUT,
        create_error(errors.OutcomeUnknownError),
        create_error(errors.TopicringError),
        HttpResponse(503, b"<html>proxy</html>"),
        HttpResponse(200, b"{"),
    ],
)
@pytest.mark.parametrize(
    "later",
    [REFUSED, create_error(errors.UnavailableError), create_error(errors.RequestExpiredError)],
)
def test_unknown_outcome_stays_unknown(first, later):
    with pytest.raises(errors.OutcomeUnknownError):
        ScriptedShell(first, later).register_row()


@pytest.mark.parametrize(
    ("reply", "expected_type"),
    [
        (REFUSED, errors.UnavailableError),
        (TIMED_OUT, errors.OutcomeUnknownError),
        (create_error(errors.OverloadedError, "1"), errors.OverloadedError),
    ],
)
def test_all_attempts_fit_one_deadline(reply, expected_type):
    shell = ScriptedShell(reply, timeout=10)
    with pytest.raises(expected_type):
        shell.register_row()
    assert 6 < shell.now <= 10
    assert {request.url for request in shell.requests} == set(URLS)
    assert len(shell.requests) < 40
    for request in shell.requests:
        assert int(request.target.partition("timeout_ms=")[2]) < request.timeout * 1000


def test_query_after_a_partial_answer_goes_to_another_peer():
    stats = {"peers_contacted": 1, "ranges_searched": 1, "rounds": 1}
    answer = {"results": [], "partial": True, "missing_ranges": [], "stats": stats}
    shell = ScriptedShell(HttpResponse(200, json.dumps(answer).encode()))
    for _ in URLS:
        shell.run_procedure(queries.query_nearest(shell.session, [1], None, QueryRequest(), None))
    assert [request.url for request in shell.requests] == URLS


def test_retry_after_is_honoured():
    shell = ScriptedShell(create_error(errors.OverloadedError, "3"), REGISTERED, urls=URLS[0])
    shell.register_row()
    assert 3 < shell.now < 4


def test_permanent_refusal_is_not_retried():
    shell = ScriptedShell(create_error(errors.UnauthenticatedError))
    with pytest.raises(errors.UnauthenticatedError):
        shell.register_row()
    assert len(shell.requests) == 1


def test_wrong_url_fails_fast_but_a_restart_is_waited_for():
    shell = ScriptedShell(*[REFUSED] * 4, REGISTERED, *[REFUSED] * 20, REGISTERED)
    with pytest.raises(errors.UnavailableError, match="cannot connect"):
        shell.register_row()
    assert shell.now < 1
    assert shell.register_row() == shell.register_row() == "ab"


def test_read_sends_no_token_and_is_never_an_unknown_outcome():
    shell = ScriptedShell(TIMED_OUT, urls="http://a.test")
    with pytest.raises(errors.UnavailableError):
        shell.read_resource()
    assert all("Authorization" not in request.headers for request in shell.requests)


@pytest.mark.parametrize("url", ["http://a.test", "http://localhost.test", "http://127.0.0.1.test"])
def test_token_needs_an_opt_in_for_plain_http_to_another_host(url):
    shell = ScriptedShell(REGISTERED, urls=url)
    with pytest.raises(errors.ForbiddenError, match="allow_insecure_token"):
        shell.register_row()
    assert shell.requests == []
    assert ScriptedShell(REGISTERED, urls=url, allow_insecure_token=True).register_row() == "ab"
    mixed = ScriptedShell(REFUSED, REGISTERED, urls=[url, "http://[::1]:1"])
    mixed.register_row()
    assert {request.url for request in mixed.requests} == {"http://[::1]:1"}


@pytest.mark.parametrize(
    "urls", [None, [], "a.test:80", "ftp://a.test", "http://a.test:x", "http://a b"]
)
def test_malformed_urls_are_refused(urls):
    with pytest.raises(errors.InvalidRequestError, match="url"):
        Session(urls)


def test_batch_resends_only_failed_rows_with_the_same_key():
    shell = ScriptedShell(
        create_batch_response("overloaded", None, "outcome_unknown"),
        create_batch_response(None, None),
    )
    assert len(shell.register_rows(3)) == 3
    first, retry = shell.requests
    assert [row["source"] for row in json.loads(retry.body)["descriptors"]] == ["0", "2"]
    assert first.headers["Idempotency-Key"] == retry.headers["Idempotency-Key"]


def test_bulk_failure_accounts_for_every_row():
    shell = ScriptedShell(
        create_batch_response(None, None, None, None),
        create_batch_response(None, "unavailable", "outcome_unknown", "clock_skew"),
        create_batch_response("unavailable", "unavailable"),
        REFUSED,
    )
    with pytest.raises(BulkWriteError, match="5 rows saved, 4 refused, 1 unknown") as raised:
        shell.register_rows(10, batch_size=4)
    error = pickle.loads(pickle.dumps(raised.value))  # As from a process pool.
    assert (list(error.saved), list(error.refused), list(error.unknown)) == (
        [0, 1, 2, 3, 4],
        [5, 7, 8, 9],
        [6],
    )


def test_row_refused_after_a_lost_batch_response_is_unknown():
    shell = ScriptedShell(DISCONNECTED, create_batch_response(None, "request_expired"))
    with pytest.raises(BulkWriteError) as raised:
        shell.register_rows(2)
    assert (list(raised.value.saved), list(raised.value.unknown)) == ([0], [1])


def test_invalid_row_of_a_page_raises_a_topicring_error():
    shell = ScriptedShell(HttpResponse(200, b'{"descriptors":[{"id":1}],"next_cursor":null}'))
    page = shell.run_procedure(procedures.get_page(shell.session, None, 10, None, None, None))
    with pytest.raises(errors.TopicringError, match="invalid descriptor"):
        list(page.decode_descriptors())


@pytest.mark.parametrize("batch_size", [0, 1e3, "10"])
def test_invalid_batch_size_is_refused(batch_size):
    with pytest.raises(InvalidRequestError, match="batch_size must be an integer"):
        ScriptedShell(REFUSED).register_rows(1, batch_size)


@pytest.mark.parametrize(
    ("reason", "timeout", "expected_duration"),
    [("encoder_loading", None, 68), ("encoder_loading", 8, 8), (None, None, 8)],
)
def test_default_timeout_includes_the_load_of_a_peers_encoder(reason, timeout, expected_duration):
    error = create_forwarded_error(errors.UnavailableError, "loading", reason=reason)
    shell = ScriptedShell(error, timeout=timeout)
    with pytest.raises(errors.UnavailableError):
        shell.read_resource()
    assert expected_duration - 3 < shell.now <= expected_duration


def test_lookup_is_split_after_413():
    too_large, page = (
        HttpResponse(413, b""),
        HttpResponse(200, b'{"descriptors":[],"next_id":null}'),
    )
    shell, ids = ScriptedShell(too_large, page, too_large), [f"{index:096x}" for index in range(6)]
    first = shell.run_procedure(procedures.get_lookup_page(shell.session, ids, "", False, None))
    assert json.loads(shell.requests[1].body)["ids"] == ids[:3] and first.next_cursor == ids[3]
    with pytest.raises(errors.TooLargeError):
        shell.run_procedure(procedures.get_lookup_page(shell.session, ids, ids[3], False, None))
