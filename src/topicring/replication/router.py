"""Delivers a peer's replication traffic to the log of its current membership."""

from collections.abc import Awaitable
from typing import Protocol

from topicring.model.errors import UnavailableError
from topicring.model.ring import GroupId, MemberId, PeerInfo
from topicring.replication.messages import (
    FETCH_CHUNK,
    SEND_BULK_MESSAGE,
    SEND_MESSAGE,
    Chunk,
    ChunkRequest,
    Envelope,
)
from topicring.storage.disk import Identity
from topicring.transport.endpoint import Endpoint
from topicring.transport.method import Sender


class LogReceiver(Protocol):
    def handle_envelope(self, envelope: Envelope, peer: PeerInfo) -> None: ...

    def handle_chunk_request(self, request: ChunkRequest) -> Awaitable[Chunk]: ...


class LogRouter:
    def __init__(self, endpoint: Endpoint) -> None:
        self.endpoint = endpoint
        self._receivers: dict[tuple[GroupId, MemberId], LogReceiver] = {}
        endpoint.register(SEND_MESSAGE, self._route_envelope)
        endpoint.register(SEND_BULK_MESSAGE, self._route_envelope)
        endpoint.register(FETCH_CHUNK, self._route_chunk_request)

    def add_route(self, identity: Identity, receiver: LogReceiver) -> None:
        self._receivers[identity.group_id, identity.member_id] = receiver

    def remove_route(self, identity: Identity) -> None:
        self._receivers.pop((identity.group_id, identity.member_id), None)

    def _route_envelope(self, envelope: Envelope, sender: Sender) -> None:
        receiver = self._receivers.get((envelope.group_id, envelope.receiver_id))
        if receiver is not None:
            receiver.handle_envelope(envelope, sender.peer)

    def _route_chunk_request(self, request: ChunkRequest, sender: Sender) -> Awaitable[Chunk]:
        receiver = self._receivers.get((request.group_id, request.receiver_id))
        if receiver is None:
            raise UnavailableError(f"member {request.receiver_id:x} is not on this peer")
        return receiver.handle_chunk_request(request)
