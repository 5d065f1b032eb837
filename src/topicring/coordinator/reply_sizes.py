"""The memory that replies take at their coordinator, which counts against its memory budget."""

import operator

from topicring.protocol.replica_messages import RawHit, ScanReply, SearchReply, SelectReply

HIT_OVERHEAD_BYTES = 220  # Its tuple, its distance, its key, and the header of its payload.

_get_payload = operator.itemgetter(2)


def count_hit_bytes(hits: list[RawHit]) -> int:
    return sum(map(len, map(_get_payload, hits)), HIT_OVERHEAD_BYTES * len(hits))


def count_reply_bytes(reply: object) -> int:
    """A reply without rows counts as empty."""
    if type(reply) is SearchReply:
        return count_hit_bytes(reply.hits)
    if type(reply) is SelectReply:
        return sum(map(len, reply.hits))
    return len(reply.rows) if type(reply) is ScanReply else 0
