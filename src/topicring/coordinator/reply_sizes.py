"""The memory that replies take at their coordinator, which counts against its memory budget."""

from topicring.protocol.replica_messages import RawHit, ScanReply, SearchReply, SelectReply

HIT_OVERHEAD_BYTES = 220  # Its tuple, its distance, its key, and the header of its payload.


def count_hit_bytes(hits: list[RawHit]) -> int:
    byte_count = HIT_OVERHEAD_BYTES * len(hits)
    for hit in hits:  # With cold caches, `sum` and `map` take longer than this loop.
        byte_count += len(hit[2])
    return byte_count


def count_reply_bytes(reply: object) -> int:
    """A reply without rows counts as empty."""
    if type(reply) is SearchReply:
        return count_hit_bytes(reply.hits)
    if type(reply) is SelectReply:
        return sum(map(len, reply.hits))
    return len(reply.rows) if type(reply) is ScanReply else 0
