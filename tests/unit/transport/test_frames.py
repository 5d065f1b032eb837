import asyncio
import contextlib
import random

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from tests.support.transport import ECHO, MANIFEST, limit_memory_growth, simulate, start_node
from topicring.model.clocks import LEASE_DURATION, MAX_LEASE_DURATION
from topicring.model.errors import InvalidRequestError
from topicring.model.ring import PeerInfo
from topicring.protocol.method import Method
from topicring.transport import frames
from topicring.transport.address import parse_address
from topicring.transport.frames import HEADER, LENGTH, FrameReader, ProtocolError
from topicring.transport.hello import Hello

NESTED = Method(9, tuple[list[PeerInfo], dict[str, tuple[int, ...]], Hello | None], int)


class RawClient:
    """Sends arbitrary frames to a node under test."""

    def __init__(self, node):
        self.node = node
        self.frames = []
        self.is_closed = False

    async def send_frames(self, target, outgoing):
        def create_receiver(connection):
            for frame in outgoing:
                connection.send_frame(frame)
            return self

        await self.node.run_function(
            self.node.network.connect, target.peer.address, create_receiver
        )
        await asyncio.sleep(0.1)

    def handle_frame(self, frame):
        self.frames.append(frame)

    def handle_close(self):
        self.is_closed = True


def encode_hello(peer, version=frames.PROTOCOL_VERSION, **fields):
    hello = Hello(peer, None, MANIFEST.compute_digest(), 1, "calls", min_version=version, **fields)
    return HEADER.pack(frames.HELLO, 0, version) + msgspec.msgpack.encode(hello)


def mutate_bytes(data, rng):
    mutated = bytearray(data)
    for _ in range(rng.randint(1, 3)):
        start = rng.randrange(len(mutated) + 1)
        mutated[start : start + rng.choice([0, 1, 1, 100])] = rng.randbytes(
            rng.choice([0, 1, 1, 5])
        )
    return bytes(mutated)


@given(st.lists(st.binary(max_size=40)), st.integers(1, 50))
def test_reader_restores_frames_from_any_chunking(expected, chunk_size):
    stream = b"".join(LENGTH.pack(len(frame)) + frame for frame in expected)
    received = []
    reader = FrameReader(lambda frame: received.append(bytes(frame)))
    for start in range(0, len(stream), chunk_size):
        reader.feed_data(stream[start : start + chunk_size])
    assert received == expected


def test_reader_refuses_an_oversized_frame_from_its_prefix():
    with pytest.raises(ProtocolError, match="exceeds"):
        FrameReader(print).feed_data(LENGTH.pack(frames.MAX_FRAME_BYTES + 1))


@pytest.mark.timeout(60)
def test_fuzzed_stream_yields_only_its_own_bytes():
    rng = random.Random(1)
    with limit_memory_growth(32 << 20):
        for _ in range(5000):
            stream, received = mutate_bytes((LENGTH.pack(5) + b"frame") * 3, rng), []
            with contextlib.suppress(ProtocolError):
                FrameReader(received.append).feed_data(stream)
            assert stream.startswith(b"".join(LENGTH.pack(len(part)) + part for part in received))


@simulate
async def test_peers_link_only_if_each_waits_for_the_leases_of_the_other(fabric, a, b):
    for fields, is_compatible in (
        ({"lease_duration": MAX_LEASE_DURATION + 1}, False),
        ({"max_lease_duration": LEASE_DURATION - 1}, False),
        ({"lease_duration": 1.0, "max_lease_duration": MAX_LEASE_DURATION + 1}, True),
    ):
        await RawClient(a).send_frames(b, [encode_hello(a.peer, **fields)])
        assert b.endpoint.is_connected(a.peer) == is_compatible


@simulate
async def test_malformed_frame_closes_the_link(fabric, a, b):
    b.endpoint.register(NESTED, lambda request, sender: 0)
    header = HEADER.pack(frames.REQUEST, NESTED.number, 1)
    with limit_memory_growth(256 << 20):
        for frame in [
            b"",
            HEADER.pack(99, 0, 0),
            header,
            header + b"\x93\xdd\xff\xff\xff\xff",  # An array that claims 2**32 - 1 items.
            header + b"\x93\x90\x81\xa1\xff\x90\xc0",  # Invalid UTF-8.
            header + b"\x93\x90\x80\x81\xa1x" + b"\x91" * 100_000,  # Deep nesting.
        ]:
            client = RawClient(a)
            await client.send_frames(b, [encode_hello(a.peer), frame])
            assert client.is_closed, frame[:40]


@pytest.mark.timeout(120)
@simulate
async def test_fuzzed_frames_never_raise_into_the_loop(fabric, a, b):
    b.endpoint.register(NESTED, lambda request, sender: 0)
    rng = fabric.scheduler.create_rng("fuzz")
    body = msgspec.msgpack.encode(([a.peer], {"key": (1, 2)}, None))
    with limit_memory_growth(256 << 20):
        for _ in range(500):
            outgoing = [encode_hello(a.peer)] + [
                HEADER.pack(rng.randrange(10), NESTED.number, rng.getrandbits(64)) + body
                for _ in range(4)
            ]
            index = rng.randrange(len(outgoing))
            outgoing[index] = mutate_bytes(outgoing[index], rng)
            await RawClient(a).send_frames(b, outgoing)
    assert await (await start_node(fabric, "c")).call(b) == b"ping"


@simulate
async def test_refused_hello_gets_the_reason_and_no_service(fabric, a, b):
    request = HEADER.pack(frames.REQUEST, ECHO.number, 1) + msgspec.msgpack.encode(b"x")
    lowest, version = frames.MIN_PROTOCOL_VERSION, frames.PROTOCOL_VERSION
    for hello, reason in [
        (encode_hello(a.peer, lowest - 1), b"version %d, not %d" % (lowest - 1, lowest)),
        (encode_hello(a.peer, version + 1), b"version %d, not %d" % (version + 1, version)),
        (encode_hello(PeerInfo("other", "a:1", "a", "local")), b"not in its certificate"),
        (
            encode_hello(msgspec.structs.replace(a.peer, institution="other")),
            b"institution 'other'",
        ),
    ]:
        client = RawClient(a)
        await client.send_frames(b, [hello, request])
        assert reason in client.frames[0]
        assert client.is_closed and b.received == []


def test_parse_address():
    assert parse_address("peer.example:7000") == ("peer.example", 7000)
    assert parse_address("[::1]:0") == ("::1", 0)
    for text in ["", "host", ":1", "host:", "host:65536", "host:-1", "::1:80", "http://host:1"]:
        with pytest.raises(InvalidRequestError, match="HOST:PORT"):
            parse_address(text)
