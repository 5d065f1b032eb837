"""The chain of digests, by which two logs that agree at an entry agree on all earlier ones.

In Raft a position implies that, because a leader fills each index once. A leader that resumes from
a memory snapshot fills some again. So each entry has a digest of its content and of its
predecessor's digest, which it also names. Only the leader computes one: the others compare.

A digest of 0 is unknown, and proves nothing. Release 0.6.0 neither sets nor passes on digests, and
the chain starts again after such an entry.
"""

import msgspec
import xxhash

from topicring.protocol.raft_state import Configuration, Entry


def build_entry(
    index: int, term: int, command: bytes, configuration: Configuration | None, previous_digest: int
) -> Entry:
    """The index of `configuration` is ignored."""
    members = configuration.members if configuration else None
    settings = configuration.settings if configuration else None
    header = msgspec.msgpack.encode((previous_digest, index, term, members, settings))
    digest = xxhash.xxh3_64_intdigest(command, xxhash.xxh3_64_intdigest(header)) or 1
    return Entry(index, term, command, members, settings, previous_digest, digest)


def are_digests_different(digest: int, other_digest: int) -> bool:
    return digest != other_digest and digest != 0 and other_digest != 0
