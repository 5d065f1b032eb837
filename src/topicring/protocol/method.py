"""The vocabulary of remote calls: typed methods, the sender of a request, and call failures."""

from typing import Any, Generic, Protocol, TypeVar

import msgspec

from topicring.model.errors import TopicringError
from topicring.model.ring import PeerInfo

Request = TypeVar("Request")
Reply = TypeVar("Reply")


class Method(Generic[Request, Reply]):
    """A remote call, or a one-way message if `reply_type` is None.

    `number` identifies it on the wire: transport 0-9, replication 10-19, replica 20-39,
    gossip 40-49, membership and recovery 50-69, server 70-79.
    """

    def __init__(
        self,
        number: int,
        request_type: Any,
        reply_type: Any,
        *,
        is_bulk: bool = False,
        is_background: bool = False,
        may_forward: bool = False,
        ends_on_stall: bool = False,
        has_priority: bool = False,
    ) -> None:
        self.number = number
        self.decode_request = msgspec.msgpack.Decoder(request_type).decode
        self.decode_reply = msgspec.msgpack.Decoder(reply_type).decode
        # Bulk calls use a connection of their own, so that they delay no heartbeat or query.
        self.is_bulk = is_bulk
        # `--max-bandwidth` delays the reply, so no commit may wait for it. The handler is async.
        self.is_background = is_background
        # The request takes a relay rather than a new link. The handler's `Sender` is that relay.
        self.may_forward = may_forward
        # A late call has its link probed, and fails before its timeout if that link is stalled.
        self.ends_on_stall = ends_on_stall
        # Its frames bypass the link's queue, whole and in order. The sender must bound their bytes.
        self.has_priority = has_priority


class Sender(Protocol):
    """The origin of the request being handled."""

    @property
    def peer(self) -> PeerInfo: ...


class CallError(TopicringError):
    """A remote call got no reply."""


class NotSentError(CallError):
    """The request certainly did not reach the handler."""


class NoReplyError(CallError):
    """The request was sent, and may have been handled."""


# Only a relay raises these two. A handler's own failed call says nothing about its request, and
# reaches the caller as an internal error.
class RelayNotSentError(NotSentError):
    code = "relay_not_sent"


class RelayNoReplyError(NoReplyError):
    code = "relay_no_reply"
