"""Drives the client's procedures with scripted replies."""

import itertools
import json

from topicring.client import bulk, procedures
from topicring.client.effects import HttpRequest, HttpResponse, TransportFailure
from topicring.client.retry import Session


def create_forwarded_error(error_type, message, **fields):
    body = json.dumps({"error": {"code": error_type.code, "message": message, **fields}}).encode()
    return HttpResponse(error_type.http_status, body, is_direct=False)


URLS = ["https://a.test", "https://b.test"]
DISCONNECTED = TransportFailure(ConnectionResetError(), may_have_arrived=True)
TIMED_OUT = TransportFailure(TimeoutError(), may_have_arrived=True)
REGISTERED = HttpResponse(200, b'{"id": "ab", "future_field": 1}')


def create_error(error_type, retry_after=""):
    body = json.dumps({"error": {"code": error_type.code, "message": "reason"}}).encode()
    return HttpResponse(error_type.http_status, body, retry_after)


def create_batch_response(*codes):
    results = [{"id": "ab", "error": code and {"code": code, "message": code}} for code in codes]
    return HttpResponse(207, json.dumps({"results": results}).encode())


class ScriptedShell:
    """Answers requests with `replies`, and repeats the last of them."""

    def __init__(self, *replies, urls=URLS, **settings):
        self.now = 0.0
        self.requests = []
        self.session = Session(urls, "secret", clock=lambda: self.now, **settings)
        self._replies = itertools.chain(replies, itertools.repeat(replies[-1]))

    def run_procedure(self, procedure):
        reply = None
        try:
            while True:
                effect, reply = procedure.send(reply), None
                if isinstance(effect, HttpRequest):
                    self.requests.append(effect)
                    reply = next(self._replies)
                    self.now += effect.timeout if reply is TIMED_OUT else 0.001
                else:
                    self.now += effect
        except StopIteration as stop:
            return stop.value

    def register_row(self):
        return self.run_procedure(
            procedures.register_descriptor(self.session, [1], "s", None, None)
        )

    def register_rows(self, row_count, batch_size=10):
        sources = list(map(str, range(row_count)))
        write = bulk.plan_registration(
            self.session, [[1]] * row_count, sources, None, None, batch_size, None
        )
        for procedure in write.plan_batches():
            self.run_procedure(procedure)
        return write.collect_results()

    def read_resource(self):
        return self.run_procedure(procedures.get_resource(self.session, "/v1/ring", dict, None))
