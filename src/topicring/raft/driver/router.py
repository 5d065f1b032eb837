"""Delivers a peer's replication traffic to the log of its current membership."""

from collections.abc import Awaitable, Callable
from typing import Protocol

from topicring.model.errors import UnavailableError
from topicring.model.ring import GroupId, MemberId, PeerInfo
from topicring.protocol.method import Sender
from topicring.protocol.raft_methods import (
    CHOOSE_SOURCE,
    END_TRANSFER,
    FETCH_TRANSFER_PART,
    GET_VOTER_REPORT,
    POLL_VOTER,
    POLL_VOTER_WITH_DIGEST,
    SEND_BULK_MESSAGE,
    SEND_MESSAGE,
    Envelope,
    PollReply,
    SourceReply,
    SourceRequest,
    TransferPartRequest,
    VoterReport,
)
from topicring.raft.driver.catch_up import EntrySource
from topicring.raft.driver.file_methods import (
    FETCH_ENTRIES,
    FETCH_FILE_PART,
    LIST_FILES,
    EntryBatch,
    EntryRequest,
    FilePartRequest,
)
from topicring.raft.driver.transfer import SnapshotSource
from topicring.storage.disk import Identity
from topicring.transport.endpoint import Endpoint


class LogReceiver(Protocol):
    snapshot_source: SnapshotSource
    entry_source: EntrySource
    identity: Identity

    def handle_envelope(self, envelope: Envelope, peer: PeerInfo) -> None: ...

    def handle_poll(self) -> PollReply: ...

    def build_report(self) -> VoterReport: ...


class LogRouter:
    def __init__(self, endpoint: Endpoint) -> None:
        self.endpoint = endpoint
        self._receivers: dict[GroupId, LogReceiver] = {}
        self.closed_log_count = 0
        # Gets the envelopes of the groups that have no running log here.
        self.handle_unrouted: Callable[[Envelope, PeerInfo], None] = lambda *_: None
        endpoint.register(SEND_MESSAGE, self._route_envelope)
        endpoint.register(SEND_BULK_MESSAGE, self._route_envelope)
        endpoint.register(CHOOSE_SOURCE, self._route_source_request)
        endpoint.register(
            FETCH_TRANSFER_PART,
            lambda request, sender: self._get_source(request, sender).serve_part(request),
        )
        endpoint.register(
            LIST_FILES,
            lambda request, sender: self._get_source(request, sender).list_files(request),
        )
        endpoint.register(
            FETCH_FILE_PART,
            lambda request, sender: self._get_source(request, sender).serve_files(request),
        )
        endpoint.register(FETCH_ENTRIES, self._route_entry_request)
        endpoint.register(END_TRANSFER, self._route_end_of_transfer)
        endpoint.register(POLL_VOTER, lambda ids, _: self._get_receiver(*ids).handle_poll()[:3])
        endpoint.register(
            POLL_VOTER_WITH_DIGEST, lambda ids, _: self._get_receiver(*ids).handle_poll()
        )
        endpoint.register(GET_VOTER_REPORT, lambda ids, _: self._get_receiver(*ids).build_report())

    def add_route(self, identity: Identity, receiver: LogReceiver) -> None:
        self._receivers[identity.group_id] = receiver

    def remove_route(self, identity: Identity) -> None:
        self._receivers.pop(identity.group_id, None)
        self.closed_log_count += 1

    def _route_envelope(self, envelope: Envelope, sender: Sender) -> None:
        """Route by group: a sender may know this peer only under an earlier id."""
        receiver = self._receivers.get(envelope.group_id)
        if receiver is not None:
            receiver.handle_envelope(envelope, sender.peer)
        else:
            self.handle_unrouted(envelope, sender.peer)

    def _get_source(
        self, request: TransferPartRequest | FilePartRequest, sender: Sender
    ) -> SnapshotSource:
        source = self._get_receiver(request.group_id, request.receiver_id).snapshot_source
        source.check_receiver(sender.peer)
        return source

    def _route_entry_request(
        self, request: EntryRequest, _: Sender
    ) -> Awaitable[EntryBatch | None]:
        receiver = self._get_receiver(request.group_id, request.receiver_id)
        return receiver.entry_source.serve_entries(request)

    def _route_source_request(self, request: SourceRequest, _: Sender) -> SourceReply:
        receiver = self._get_receiver(request.group_id, request.receiver_id)
        return receiver.snapshot_source.choose_source(request)

    def _route_end_of_transfer(self, request: TransferPartRequest, _: Sender) -> None:
        if receiver := self._receivers.get(request.group_id):
            receiver.snapshot_source.end_transfer(request)

    def _get_receiver(self, group_id: GroupId, member_id: MemberId) -> LogReceiver:
        receiver = self._receivers.get(group_id)
        if receiver is None or receiver.identity.member_id != member_id:
            raise UnavailableError(f"member {member_id:x} is not on this peer")
        return receiver
