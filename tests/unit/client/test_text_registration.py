"""A registration by text never reports a stored descriptor as refused."""

import pickle
from unittest.mock import AsyncMock

import pytest

from topicring import PartialReplacementError
from topicring.client import text_registration
from topicring.model import errors
from topicring.model.encoder import EncoderSpec


@pytest.mark.parametrize(
    "error_type", [errors.UnavailableError, errors.ForbiddenError, errors.RequestExpiredError]
)
def test_failed_deletion_reports_the_stored_id(client_type, server, monkeypatch, error_type):
    monkeypatch.setattr(text_registration, "require_encoder", lambda _: EncoderSpec)
    monkeypatch.setattr(text_registration, "compute_encoder_digest", lambda _: bytes(32))
    monkeypatch.setattr(text_registration, "format_topic_space", lambda _: None)
    monkeypatch.setattr(text_registration, "_embed_text", lambda *_: [1, 2, 3])
    server.coordinator.delete_source = AsyncMock(side_effect=error_type("refused"))
    with (
        client_type(server.url, server.token) as client,
        pytest.raises(errors.OutcomeUnknownError, match=r"was registered.*refused") as raised,
    ):
        client.register(text="sea ice", source="s", timeout=2)
    assert isinstance(raised.value.__cause__, error_type)
    copied = pickle.loads(pickle.dumps(raised.value))
    assert type(copied) is PartialReplacementError
    assert [key.hex() for key in server.coordinator.rows] == [copied.id]
