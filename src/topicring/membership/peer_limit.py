"""An institution's limit on its peers, as the leader that admits one can check it.

The range map is only a hint, so peers that join different groups at once can exceed the limit.
"""

from collections.abc import Iterable, Sequence

from topicring.model.errors import QuotaExceededError
from topicring.model.ring import Member, PeerInfo, RangeRecord


def check_peer_limit(
    peer: PeerInfo, max_peers: int, records: Sequence[RangeRecord], own_members: Iterable[Member]
) -> None:
    """Raise if `peer` would be one credential too many. `own_members` may not be in `records` yet.

    A credential that is listed is never refused, and one that needs a replacement is not counted.
    """
    members = [
        *own_members,
        *(m for record in records for m in record.members + record.absent_members),
    ]
    members = [member for member in members if member.peer.institution == peer.institution]
    if any(member.peer.credential_name == peer.credential_name for member in members):
        return
    lost_ids = {member_id for record in records for member_id in record.load.unreachable_ids}
    names = {m.peer.credential_name for m in members if not (m.is_absent or m.id in lost_ids)}
    if len(names) >= max_peers:
        raise QuotaExceededError(
            f"institution {peer.institution} has {len(names):,} peers in the ring, and its limit "
            f"is {max_peers:,}; let one leave, or ask the administrator for a larger --max-peers"
        )
