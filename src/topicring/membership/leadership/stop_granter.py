"""Answers the members' requests to stop. `membership/stop_grants.py` has the rule."""

import logging
import math
from collections.abc import Sequence

import xxhash

from topicring.balancing.placement import MemberState
from topicring.membership.leadership.reconfigurator import CHANGE_TIMEOUT, Reconfigurator
from topicring.membership.stop_grants import GRANT_DURATION, find_stop_obstacle, list_active_grants
from topicring.model.worker_names import get_credential_name
from topicring.protocol.commands import StopGrant, StopGrants
from topicring.replica.context import ReplicaContext
from topicring.replica.replica import Replica

logger = logging.getLogger(__name__)

MAX_REUSED_AGE = 5.0  # Bounds the entries that repeated requests append.
WAIT_LIFETIME = 10.0  # A refused peer keeps its position for this long.
PRIORITY_PERIOD = 60.0


class StopGranter:
    def __init__(
        self, context: ReplicaContext, replica: Replica, reconfigurator: Reconfigurator
    ) -> None:
        self._context = context
        self._replica = replica
        self._reconfigurator = reconfigurator
        self._wait_expiries: dict[str, float] = {}  # By name.

    async def grant_stop(self, name: str, incarnation: int) -> str | None:
        """Return None once the process has a committed grant, or else why it must wait."""
        log = self._replica.log
        states = self._reconfigurator.get_states()
        if self._has_recent_grant(name, incarnation):
            return self._find_obstacle(states, name, ())
        self._wait_expiries[name] = self._context.runtime.get_time() + WAIT_LIFETIME
        if obstacle := self._find_obstacle(states, name, self._list_earlier_waiters(name)):
            return obstacle
        # A voter that has just crashed still looks healthy.
        voter_ids = {state.member.id for state in states if state.member.is_voter}
        configuration_index = log.configuration.index
        confirmed = await self._reconfigurator.confirm_states(voter_ids)
        is_stable = log.configuration.index == configuration_index and not log.is_changing_members
        if confirmed is None or not is_stable:
            return "its group is changing its members"
        # No other task runs from this check until the append.
        if obstacle := self._find_obstacle(confirmed, name, ()):
            return obstacle
        await self.record_grant(name, incarnation, GRANT_DURATION)
        logger.info("granted a stop to %s", name)
        return None

    async def record_grant(self, name: str, incarnation: int, duration: float) -> None:
        """Log a grant without a check: one that another group gave cannot be withdrawn."""
        replica = self._replica
        others = [
            grant for grant in list_active_grants(self._context, replica) if grant.name != name
        ]
        expiry = replica.log.get_voter_time() + min(duration, GRANT_DURATION)
        self._wait_expiries.pop(name, None)
        grant = StopGrant(name, incarnation, expiry)
        await replica.propose(StopGrants((*others, grant)), CHANGE_TIMEOUT)

    def _has_recent_grant(self, name: str, incarnation: int) -> bool:
        now, grants = self._replica.log.get_voter_time(), self._replica.state.stop_grants
        return any(
            (grant.name, grant.incarnation) == (name, incarnation)
            and abs(now + GRANT_DURATION - grant.expiry) < MAX_REUSED_AGE
            for grant in grants
        )

    def _find_obstacle(
        self, states: Sequence[MemberState], name: str, waiter_names: Sequence[str]
    ) -> str | None:
        holder_names = [grant.name for grant in list_active_grants(self._context, self._replica)]
        low_space_voters = self._replica.space.list_low_space_voters()
        return find_stop_obstacle(states, low_space_voters, name, [*holder_names, *waiter_names])

    def _list_earlier_waiters(self, name: str) -> list[str]:
        """All groups use one order, so hosts with workers in several cannot block each other.

        It changes each period, so a peer that asks all the time delays the others only for a while.
        """
        now = self._context.runtime.get_time()
        self._wait_expiries = {key: end for key, end in self._wait_expiries.items() if end > now}
        period = math.floor(self._replica.log.get_voter_time() / PRIORITY_PERIOD)

        def get_position(name: str) -> int:
            return xxhash.xxh3_64_intdigest(f"{period} {get_credential_name(name)}".encode())

        return [other for other in self._wait_expiries if get_position(other) < get_position(name)]
