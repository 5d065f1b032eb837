"""Sends raw JSON text and rows to the test server."""

import http.client

import pytest


def register_rows(server, row_count):
    rows = [{"vector": [row / 7, 0, 1], "source": f"s{row}"} for row in range(row_count)]
    return server.send_request("POST", "/v1/descriptors/batch", {"descriptors": rows})


ROW = '"vector": [1, 2, 3], "source": "s"'


@pytest.fixture
def filters(server):
    server.coordinator.filters.clear()
    return server.coordinator.filters


def post_text(server, path, text):
    connection = http.client.HTTPConnection(server.url.removeprefix("http://"))
    connection.request("POST", path, text, {"Authorization": f"Bearer {server.token}"})
    response = connection.getresponse()
    status, body = response.status, response.read().decode()
    connection.close()
    return status, body
