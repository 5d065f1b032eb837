"""The rule by which the members of a group take turns to stop, with grants in the group's log.

A grant only delays other grants, and a shrinking of the group. No repair and no stop waits for
one. It ends at a time on the voters' clocks, or once its holder has restarted.
"""

from collections.abc import Collection, Sequence

from topicring.balancing.placement import MemberState
from topicring.model.ring import COPY_COUNT, Member
from topicring.model.worker_names import get_credential_name
from topicring.protocol.commands import StopGrant, StopGrants
from topicring.replica.context import ReplicaContext
from topicring.replica.replica import Replica

# Beyond `api.STOP_WINDOW`, it covers the age of a reused grant, the reply, and the stop itself.
GRANT_DURATION = 45.0


def list_active_grants(context: ReplicaContext, replica: Replica) -> list[StopGrant]:
    """Return none unless this member leads. A grant counts from its append."""
    grants = replica.state.stop_grants
    for command in replica.machine.pending.values():
        if type(command) is StopGrants:
            grants = command.grants
    if not (grants and replica.log.is_leader):
        return []
    now, get_incarnation = replica.log.get_voter_time(), context.endpoint.get_incarnation
    return [
        grant
        for grant in grants
        if 0 < grant.expiry - now <= 2 * GRANT_DURATION  # The clocks may have stepped back.
        and get_incarnation(grant.name) in (None, grant.incarnation)
    ]


def count_remaining_voters(
    states: Sequence[MemberState], stopping_names: Collection[str], excluded: Sequence[Member] = ()
) -> int:
    """Count the healthy voters that stay, even if each stopping learner first replaces one.

    The workers of one credential stop together, and have at most one voter.
    """
    stopping = set(map(get_credential_name, stopping_names))
    voters = [state for state in states if state.member.is_voter]
    staying_count = sum(
        state.is_healthy
        and not (state.is_leaving or state.member in excluded)
        and state.member.peer.credential_name not in stopping
        for state in voters
    )
    return staying_count - len(stopping - {state.member.peer.credential_name for state in voters})


def find_stop_obstacle(
    states: Sequence[MemberState],
    low_space_voters: Sequence[Member],
    name: str,
    earlier_names: Sequence[str],
) -> str | None:
    """Return why the peer `name` must not stop, given that `earlier_names` may."""
    required_count = max(COPY_COUNT, sum(state.member.is_voter for state in states) // 2 + 1)
    # A range that is already full loses nothing, and a higher limit needs a restart.
    if count_remaining_voters(states, (), low_space_voters) < required_count:
        low_space_voters = ()
    if (count := count_remaining_voters(states, [name])) < required_count:
        return f"its group would have {count} healthy voters, and needs {required_count}"
    if count_remaining_voters(states, [name], low_space_voters) < required_count:
        full_names = ", ".join(voter.peer.name for voter in low_space_voters)
        return f"its range would refuse registrations, because there is no room on {full_names}"
    if count_remaining_voters(states, [name, *earlier_names], low_space_voters) < required_count:
        return f"it is the turn of {', '.join(sorted(set(earlier_names) - {name}))}"
    return None
