"""Replays a stored replica, and digests what it does."""

import functools
import hashlib

from topicring.curve.interval import KEY_SPACE
from topicring.model.manifest import Manifest
from topicring.protocol.commands import decode_command
from topicring.replica.state.machine import apply_command
from topicring.replica.state.snapshot import convert_stream, open_state
from topicring.storage.files import Content

MANIFEST = Manifest(exchange_id="replay", dimensions=4)


def compute_digest(values):
    return hashlib.sha256(repr(list(values)).encode()).hexdigest()[:32]


def count_requests(history):
    return len(history.records) if hasattr(history, "records") else history.request_count


def list_request_keys(history):
    return history.records if hasattr(history, "records") else history.iterate_request_keys()


async def compute_replay_digests(disk):
    """Return digests of the values on which all members of a group must agree."""
    stored = await disk.load(functools.partial(convert_stream, MANIFEST))
    state = open_state(MANIFEST, Content(stored.snapshot.chunks, stored.snapshot.files), None)
    history, results, evictions = state.history, [], []
    for entry in stored.entries:
        command = decode_command(entry.command, MANIFEST.dimensions)
        result = apply_command(state, command, entry.index)
        results.append(getattr(result, "name", result))
        evictions.append((count_requests(history), history.evicted_spans))
    rows = state.table.scan(KEY_SPACE, state.table.row_count)
    return {
        "entry_count": len(results),
        "descriptor_count": len(rows),
        "request_count": count_requests(history),
        "results": compute_digest(results),
        "evictions": compute_digest(evictions),
        "descriptors": compute_digest([rows.key_data, rows.vector_data, rows.payloads]),
        "requests": compute_digest(sorted(list_request_keys(history))),
        "ownership": compute_digest(
            [state.interval.start, state.interval.end, state.generation, history.floor]
        ),
    }
