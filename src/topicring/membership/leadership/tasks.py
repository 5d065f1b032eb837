"""The background tasks of one leadership term."""

from topicring.gossip.gossip import Gossip
from topicring.health.liveness import LivenessMonitor
from topicring.health.member_health import HealthMonitor
from topicring.membership.leadership.publisher import RecordPublisher
from topicring.membership.leadership.readers import ReaderManager
from topicring.membership.leadership.rebalancer import Rebalancer
from topicring.membership.leadership.reconfigurator import Reconfigurator
from topicring.membership.leadership.stop_granter import StopGranter
from topicring.membership.leadership.transfer import LeadershipTransfer
from topicring.replica.context import ReplicaContext
from topicring.replica.replica import Replica
from topicring.replica.writes.eviction import evict_damaged_records, evict_old_records
from topicring.runtime.tasks import TaskSet


class LeaderTasks:
    """Starts the tasks. None keeps state that the next leader needs: that is all in the log."""

    def __init__(
        self,
        context: ReplicaContext,
        gossip: Gossip,
        replica: Replica,
        liveness: LivenessMonitor,
        health: HealthMonitor,
    ) -> None:
        self.term = replica.log.term
        self.reconfigurator = Reconfigurator(context, gossip.range_map, replica)
        readers = ReaderManager(context, gossip.range_map, replica, self.reconfigurator)
        self.publisher = RecordPublisher(
            gossip, replica, self.reconfigurator, liveness, readers.policy
        )
        self.rebalancer = Rebalancer(
            context, gossip.range_map, replica, self.reconfigurator, self.publisher
        )
        self.stop_granter = StopGranter(context, replica, self.reconfigurator)
        leadership_transfer = LeadershipTransfer(context, replica, self.reconfigurator, health)
        self._tasks = TaskSet()
        self._tasks.spawn(self.reconfigurator.probe_while_idle())
        self._tasks.spawn(leadership_transfer.report_saturation())
        for component in (
            self.reconfigurator,
            self.publisher,
            self.rebalancer,
            leadership_transfer,
        ):
            self._tasks.spawn(component.run())
        self._tasks.spawn(readers.run(self.publisher.publish_record))
        self._tasks.spawn(replica.verifier.run_checks())
        self._tasks.spawn(evict_old_records(context.runtime, replica))
        self._tasks.spawn(evict_damaged_records(replica))

    async def close(self) -> None:
        await self._tasks.close()
