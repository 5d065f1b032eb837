"""Runs `topicring ARGUMENTS` as the next release would, for tests of rolling upgrades.

That release has the next protocol version, and
- appends a field to search requests, which it sends only to peers whose record has its version;
- proposes a new log command, once every member of the group has its version;
- shortens leases, but still waits for those of this release.
It logs the first use of the field and of the command.
"""

import asyncio
import contextlib
import functools
import logging
import runpy
import sys

import msgspec

from topicring.model import clocks
from topicring.transport import frames

PROGRAM = (sys.executable, "-P", __file__)
VERSION = frames.PROTOCOL_VERSION + 1
FIELD_MESSAGE = "received the new request field"
COMMAND_MESSAGE = "applied the new log command"


class Marker(msgspec.Struct, array_like=True, tag=127):
    pass


@functools.cache
def log_once(message):
    logging.getLogger("topicring.next_version").warning(message)


def add_request_field():
    from topicring.protocol.replica_messages import SEARCH, ClientSearchRequest
    from topicring.transport.endpoint import Endpoint

    class NextSearchRequest(ClientSearchRequest):
        label: str | None = None

    decode_request, send_request = (
        msgspec.msgpack.Decoder(NextSearchRequest),
        Endpoint._send_request,
    )

    def decode_search(body):
        request = decode_request.decode(body)
        if request.label:
            log_once(FIELD_MESSAGE)
        return request

    def send_by_version(endpoint, peer, method, request, call):
        if method is SEARCH and peer.version >= VERSION:
            request = NextSearchRequest(**msgspec.structs.asdict(request), label="new")
        send_request(endpoint, peer, method, request, call)

    SEARCH.decode_request, Endpoint._send_request = decode_search, send_by_version


def add_log_command():
    from topicring.model.errors import TopicringError
    from topicring.protocol import commands
    from topicring.replica.replica import Replica
    from topicring.replica.state import machine

    apply_command, start_replica = machine.apply_command, Replica.start

    def apply_any_command(state, command, index):
        if isinstance(command, Marker):
            return log_once(COMMAND_MESSAGE)
        return apply_command(state, command, index)

    async def propose_markers(replica):
        while True:
            await asyncio.sleep(0.2)
            if replica.log.is_leader and replica.log.configuration.version >= VERSION:
                with contextlib.suppress(TopicringError):
                    await replica.propose(Marker(), 1.0)

    async def start_with_markers(replica):
        await start_replica(replica)
        replica._tasks.spawn(propose_markers(replica))

    commands._decoder = msgspec.msgpack.Decoder(commands.Command | Marker)
    machine.apply_command, Replica.start = apply_any_command, start_with_markers


def main():
    frames.MIN_PROTOCOL_VERSION, frames.PROTOCOL_VERSION = VERSION - 1, VERSION
    clocks.LEASE_DURATION -= 0.5
    add_request_field()
    add_log_command()
    runpy.run_module("topicring", run_name="__main__")


if __name__ == "__main__":
    main()
