"""What a leader verifies before it appends a write."""

import pytest
from msgspec.structs import replace

from tests.unit.replica.support import MANIFEST, build_deletion, generate_rows
from topicring.model.errors import InvalidRequestError
from topicring.replica.writes import MAX_PUBLISHER_BYTES, validate_write

ROWS = generate_rows(2)


@pytest.mark.parametrize(
    "change",
    [
        {"request_id": bytes(15)},
        {"request_id": bytes(17 + MAX_PUBLISHER_BYTES)},
        {"keys": b""},
        {"keys": ROWS.get_key(1) + ROWS.get_key(0)},
    ],
)
def test_malformed_write_is_refused(change):
    with pytest.raises(InvalidRequestError):
        validate_write(replace(build_deletion(1, ROWS), **change), MANIFEST.dimensions)
