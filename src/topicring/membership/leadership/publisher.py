"""Publishes the group's range record, with its measured load."""

import asyncio

import msgspec

from topicring.balancing.readers import ReaderPolicy
from topicring.gossip.gossip import Gossip
from topicring.health.liveness import LivenessMonitor
from topicring.membership.leadership.reconfigurator import Reconfigurator
from topicring.model.ring import RangeRecord
from topicring.replica.replica import Replica

PUBLICATION_PERIOD = 2.0
# Coordinators avoid a lagging member until a record says that it has caught up.
LAGGING_PUBLICATION_PERIOD = 0.5


class RecordPublisher:
    def __init__(
        self,
        gossip: Gossip,
        replica: Replica,
        reconfigurator: Reconfigurator,
        liveness: LivenessMonitor,
        readers: ReaderPolicy,
    ) -> None:
        self.record: RangeRecord | None = None  # The last one published.
        self._gossip = gossip
        self._replica = replica
        self._reconfigurator = reconfigurator
        self._liveness = liveness
        self._readers = readers
        self._sequence = 0

    async def run(self) -> None:
        while True:
            is_lagging = self.record is not None and self.record.load.impairments
            await asyncio.sleep(LAGGING_PUBLICATION_PERIOD if is_lagging else PUBLICATION_PERIOD)
            self.publish_record()

    def publish_record(self) -> None:
        self.record = self._measure_group() if self._replica.log.is_leader else None
        if self.record is not None:
            self._gossip.publish_record(self.record)

    def _measure_group(self) -> RangeRecord | None:
        replica = self._replica
        if (record := replica.build_record()) is None:
            return None
        unreachable_ids, impairments = [], []
        for state in self._reconfigurator.get_states():
            if state.member.is_absent:
                continue
            # A leaving member counts as gone, so that other groups see the need to replace it.
            is_lost = state.is_faulty and state.has_failed
            if state.is_leaving or not state.is_reachable or is_lost:
                unreachable_ids.append(state.member.id)
            if state.is_reachable and state.impairment is not None:
                impairments.append((state.member.id, state.impairment))
        rows, write_meter = replica.state.rows, replica.write_meter
        if self.record is None or self.record.interval != record.interval:
            write_meter.restart_averages(record.interval)
        share = record.load.descriptor_count / max(1, rows.row_count)
        size = replica.machine.estimate_table_size().scale(share)
        load = msgspec.structs.replace(
            record.load,
            **msgspec.structs.asdict(size),
            outside_bounds_count=rows.count_outside_bounds(record.interval),
            query_rate=sum(replica.log.get_member_health(m.id).read_rate for m in record.members),
            write_rate=write_meter.requests.rate,
            distinct_write_rate=write_meter.distinct_writes.rate,
            unreachable_ids=tuple(unreachable_ids),
            impairments=tuple(impairments),
            low_space_ids=tuple(voter.id for voter in replica.space.list_low_space_voters()),
            leaderless_groups=self._liveness.leaderless_groups,
            standby_ids=self._readers.standby_ids,
            substitute_ids=self._readers.substitute_ids,
        )
        self._sequence += 1
        return msgspec.structs.replace(record, sequence=self._sequence, load=load)
