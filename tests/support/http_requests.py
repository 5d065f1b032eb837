"""Sends raw JSON text and rows to the test server."""


def register_rows(server, row_count):
    rows = [{"vector": [row / 7, 0, 1], "source": f"s{row}"} for row in range(row_count)]
    return server.send_request("POST", "/v1/descriptors/batch", {"descriptors": rows})
