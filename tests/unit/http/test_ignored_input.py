"""A request is understood whole or refused."""

import pytest


@pytest.mark.parametrize("method", ["DELETE", "GET"])
@pytest.mark.parametrize("is_chunked", [False, True])
def test_body_of_an_operation_without_one_is_refused(server, method, is_chunked):
    body = b'{"except": "%b"}' % server.register_descriptor([0, 0, 0], "s").encode()
    target = "/v1/descriptors?source=s"
    response = server.send_request(method, target, iter([body]) if is_chunked else body)
    assert response.status == 400 and "takes no body" in response.body["error"]["message"]
    assert len(server.coordinator.rows) == 1
    assert server.send_request(method, target, iter([]) if is_chunked else b"{}").status == 200


@pytest.mark.parametrize("method", ["DELETE", "GET"])
def test_parameter_that_is_not_utf8_is_refused(server, method):
    server.register_descriptor([0, 0, 0], "caf\ufffd")
    response = server.send_request(method, "/v1/descriptors?source=caf%E9")
    assert response.status == 400 and "must be UTF-8" in response.body["error"]["message"]
    assert len(server.coordinator.rows) == 1
    assert server.send_request(method, "/v1/descriptors?source=caf%EF%BF%BD").status == 200
