"""Finds the members of a leaderless group that have restarted at new addresses.

Only a leader can write an address to the configuration, and electing one needs links between the
voters. Links are keyed by the name in the certificate, so an address needs no version and no
trust: once a dial succeeds, every message to that name uses the link, in both directions.
"""

import asyncio

from topicring.gossip.range_map import RangeMap
from topicring.model.errors import TopicringError
from topicring.model.ring import PeerInfo
from topicring.protocol.membership_messages import LOCATE_PEERS, LocateReply
from topicring.protocol.method import Sender
from topicring.replica.context import ReplicaContext
from topicring.replica.replica import Replica

CALL_TIMEOUT = 1.5


class MemberLocator:
    def __init__(self, context: ReplicaContext, range_map: RangeMap) -> None:
        self._endpoint = context.endpoint
        self._rng = context.runtime.rng
        self._range_map = range_map
        context.endpoint.register(LOCATE_PEERS, self._handle_request)

    async def connect_members(self, replica: Replica) -> None:
        """Make one attempt to open a link to each voter of the group that has none."""
        # After a restart, the applied configuration may be much older.
        peers = (member.peer for member in replica.log.latest_configuration.get_slots())
        names = [peer.name for peer in peers if not self._endpoint.is_connected(peer)]
        if not names:
            return
        contacts = self._get_rendezvous_peers(replica) + self._sample_connected_peers(2)
        replies = await self._query_peers(contacts, names)
        replies += await self._query_peers([p for reply in replies for p in reply.referrals], names)
        # These calls serve only to open the links.
        await self._query_peers([peer for reply in replies for peer in reply.peers], [])

    def _get_rendezvous_peers(self, replica: Replica) -> list[PeerInfo]:
        """Return the leaders of the ring neighbours, which every member of the group asks."""
        state = replica.state
        interval = state.interval or (state.handoff.interval if state.handoff else None)
        neighbours = self._range_map.get_neighbours(interval) if interval else []
        return [leader for record in neighbours if (leader := record.get_leader())]

    def _sample_connected_peers(self, count: int) -> list[PeerInfo]:
        peers = self._endpoint.get_connected_peers()
        return self._rng.sample(peers, min(count, len(peers)))

    async def _query_peers(self, peers: list[PeerInfo], names: list[str]) -> list[LocateReply]:
        async def query_peer(peer: PeerInfo) -> LocateReply | None:
            try:
                return await self._endpoint.call(peer, LOCATE_PEERS, names, CALL_TIMEOUT)
            except TopicringError:
                return None

        return list(filter(None, await asyncio.gather(*map(query_peer, dict.fromkeys(peers)))))

    def _handle_request(self, names: list[str], _: Sender) -> LocateReply:
        requested_names = set(names)
        peers = [p for p in self._endpoint.get_connected_peers() if p.name in requested_names]
        return LocateReply(peers, self._sample_connected_peers(1))
