import asyncio
import json

from tests.support.http_requests import post_text
from topicring.model.errors import UnavailableError


def test_stalled_lookups_delay_no_other_query_of_their_batch(server, monkeypatch):
    async def stall_lookup(key, timeout):
        if any(key):
            return await get_descriptor(key, timeout)
        async with asyncio.timeout(30):
            while len(server.coordinator.filters) < 2:
                await asyncio.sleep(0.01)
        raise UnavailableError("the range is down")

    get_descriptor = server.coordinator.get_descriptor
    monkeypatch.setattr(server.coordinator, "get_descriptor", stall_lookup)
    live_queries = [{"like": server.register_descriptor([1, 2, 3])}, {"vector": [0, 0, 0]}]
    text = json.dumps({"queries": [{"like": "0" * 96}] * 70 + live_queries})
    answers = json.loads(post_text(server, "/v1/query/batch", text)[1])["answers"]
    assert ["results" in answer for answer in answers] == [False] * 70 + [True] * 2
