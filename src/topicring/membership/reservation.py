"""Lets only one `bootstrap` command at a time found a ring on this peer."""

import math
from collections.abc import Sequence

from topicring.membership.new_groups import OFFER_LIFETIME
from topicring.model.errors import InvalidRequestError
from topicring.protocol.membership_messages import RESERVE_FOUNDER
from topicring.protocol.method import Sender
from topicring.runtime.environment import Runtime
from topicring.transport.endpoint import Endpoint


class FounderReservation:
    def __init__(self, runtime: Runtime, endpoint: Endpoint, seeds: Sequence[str]) -> None:
        self._runtime = runtime
        self._endpoint = endpoint
        self._seeds = list(seeds)
        self._command_id: int | None = None
        self._expiry = -math.inf
        endpoint.register(RESERVE_FOUNDER, self._handle_reservation)

    def _handle_reservation(self, command_id: int, _: Sender) -> list[str] | None:
        if self._endpoint.ring_id is not None:
            raise InvalidRequestError(
                f"peer {self._endpoint.local.name} has joined ring {self._endpoint.ring_id:x} "
                "since this command started; a ring is founded once"
            )
        now = self._runtime.get_time()
        if command_id != self._command_id and now <= self._expiry:
            return None
        self._command_id, self._expiry = command_id, now + OFFER_LIFETIME
        return self._seeds
