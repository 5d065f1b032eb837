import os

import pytest

from topicring.model.request_id import generate_request_id
from topicring.model.ring import generate_id
from topicring.runtime.environment import SystemRuntime


@pytest.mark.parametrize("draw_id", [generate_id, lambda rng: generate_request_id(1.0, rng)[8:]])
def test_restored_process_draws_another_id(draw_id, monkeypatch):
    monkeypatch.setattr(os, "urandom", bytes)  # The kernel's state is restored too.
    rng = SystemRuntime().rng
    state, ids = rng.getstate(), set()
    for _ in range(20):
        rng.setstate(state)
        ids.add(draw_id(rng))
    assert len(ids) == 20


@pytest.mark.parametrize("bit_count", [1, 32, 33, 63, 64])
def test_draw_has_the_requested_width(bit_count):
    rng = SystemRuntime().rng
    assert max(rng.getrandbits(bit_count) for _ in range(200)).bit_length() == bit_count
