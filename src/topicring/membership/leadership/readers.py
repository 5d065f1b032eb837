"""Applies the policy of balancing/readers.py to the group's log."""

import asyncio
from collections import Counter
from collections.abc import Callable

from topicring.balancing.readers import MIN_STANDBY_COUNT, ReaderPolicy
from topicring.gossip.range_map import RangeMap
from topicring.membership.leadership.reconfigurator import Reconfigurator
from topicring.model.ring import VOTER_COUNT, RangeLoad, get_expected_members
from topicring.model.versions import PROTOCOL_VERSION_7
from topicring.replica.context import ReplicaContext
from topicring.replica.replica import Replica

CHECK_PERIOD = 1.0
PROMOTION_CHECK_PERIOD = 0.2


class ReaderManager:
    def __init__(
        self,
        context: ReplicaContext,
        range_map: RangeMap,
        replica: Replica,
        reconfigurator: Reconfigurator,
    ) -> None:
        record = range_map.get_record(replica.identity.group_id)
        self.policy = ReaderPolicy(record.load if record else RangeLoad())
        self._runtime = context.runtime
        self._range_map = range_map
        self._replica = replica
        self._reconfigurator = reconfigurator
        self._peer_counts: Counter[str] | None = None
        self._counted_revision = -1
        replica.log.set_standby_members(self.policy.unleased_ids)

    async def run(self, publish_record: Callable[[], None]) -> None:
        policy, log, range_map = self.policy, self._replica.log, self._range_map
        while True:
            await range_map.structure_changed.wait_until(self._may_have_standby_members)
            await asyncio.sleep(PROMOTION_CHECK_PERIOD if policy.is_promoting else CHECK_PERIOD)
            if not log.is_leader:
                continue
            published_ids = policy.standby_ids, policy.substitute_ids
            states, now = self._reconfigurator.get_states(), self._runtime.get_time()
            policy.update_roles(states, self._count_peers(), len(range_map.routes), now)
            log.set_standby_members(policy.unleased_ids)
            if published_ids != (policy.standby_ids, policy.substitute_ids):
                publish_record()

    def _may_have_standby_members(self) -> bool:
        is_large = len(self._replica.log.configuration.members) >= VOTER_COUNT + MIN_STANDBY_COUNT
        return is_large or bool(self.policy.standby_ids or self.policy.substitute_ids)

    def _count_peers(self) -> Counter[str] | None:
        """Return the ring's peers by region; None if one would drop `standby_ids` from records."""
        if self._counted_revision != self._range_map.member_revision:
            self._counted_revision = self._range_map.member_revision
            records = self._range_map.get_records()
            peers = [member.peer for record in records for member in get_expected_members(record)]
            is_upgraded = all(peer.version >= PROTOCOL_VERSION_7 for peer in peers)
            self._peer_counts = Counter(peer.region for peer in peers) if is_upgraded else None
        return self._peer_counts
