"""Runs a plain query on one replica, without a coordinator."""

import math

import msgspec
import numpy as np

from topicring.curve.interval import KEY_SPACE
from topicring.protocol.replica_messages import SearchReply, SearchRequest
from topicring.replica.reads.freshness import read_fresh
from topicring.replica.reads.frozen_search import FrozenSearchService
from topicring.replica.reads.search import attempt_search


async def search_replica(node, vector, timeout=5.0, service=None, client_id=0):
    """Return the reply for k=1, as its caller would decode it."""
    service = service or FrozenSearchService(node.peer.runtime)
    vector = np.float32(vector).tobytes()
    request = SearchRequest(vector, 1, math.inf, KEY_SPACE.start, KEY_SPACE.end, 0, 0, timeout)
    result = read_fresh(node.replica, request, attempt_search)
    reply = await service.complete_search(node.replica, request, client_id, result)
    return msgspec.msgpack.decode(msgspec.msgpack.encode(reply), type=SearchReply)
