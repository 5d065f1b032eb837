"""Every surveyed peer's own check of a recovery's grant, before the fence and before a takeover.

A fence that is relayed or stored is never checked. Its grant may have expired, or its root may be
retired, and a peer that ignored the fence for that would serve keys which have a new owner.
"""

from collections.abc import Iterable

import msgspec

from topicring.curve.interval import Interval, parse_interval
from topicring.curve.interval_set import IntervalSet
from topicring.fencing.fence import CopyVersion, Fence
from topicring.model.errors import ForbiddenError, InvalidRequestError, UnauthenticatedError
from topicring.model.recovery import RecoveryGrant, RecoveryRequest
from topicring.model.ring import GroupId, PeerInfo
from topicring.model.versions import PROTOCOL_VERSION_7
from topicring.protocol.commands import Takeover
from topicring.protocol.method import Method, Sender
from topicring.recovery.messages import ImportRequest, TakeoverRequest
from topicring.transport.endpoint import Endpoint
from topicring.trust.recovery_grant import verify_grant
from topicring.trust.tokens import TokenVerifier


class SignedGrant(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    document: str
    root_updates: tuple[str, ...]  # The sender's, for a receiver that has missed a new root.


# These need protocol version 7. The first changes nothing, and raises `ForbiddenError`.
CHECK_FENCE: Method[tuple[SignedGrant, Fence], bool] = Method(150, tuple[SignedGrant, Fence], bool)
TAKE_OVER_GRANTED: Method[tuple[SignedGrant, TakeoverRequest], bool] = Method(
    151, tuple[SignedGrant, TakeoverRequest], bool
)
TAKE_OVER_GRANTED_IMPORTS: Method[tuple[SignedGrant, ImportRequest], bool] = Method(
    152, tuple[SignedGrant, ImportRequest], bool
)


def supports_grant_check(*peers: PeerInfo) -> bool:
    return all(peer.version >= PROTOCOL_VERSION_7 for peer in peers)


class GrantChecker:
    def __init__(self, endpoint: Endpoint, verifier: TokenVerifier) -> None:
        self._endpoint = endpoint
        self._verifier = verifier
        endpoint.register(CHECK_FENCE, self._handle_fence_check)

    def check_fence(
        self, signed_grant: SignedGrant, fence: Fence, takeover: Takeover | None = None
    ) -> RecoveryRequest:
        """Raise `ForbiddenError` unless the grant covers `fence`, and this peer's `takeover`."""
        name, ring_id = self._endpoint.local.name, self._endpoint.ring_id
        roots = self._verifier.roots.add_updates(signed_grant.root_updates)
        try:
            grant = verify_grant(signed_grant.document, roots)
            if ring_id is not None and grant.request.ring_id != f"{ring_id:016x}":
                raise ForbiddenError(f"it is for ring {grant.request.ring_id}")
            _check_fence_scope(grant, fence)
            if takeover is not None:
                _check_takeover_scope(grant.request, fence, takeover, name)
        except (UnauthenticatedError, InvalidRequestError, ForbiddenError) as error:
            raise ForbiddenError(f"peer {name} refuses the grant: {error}") from error
        return grant.request

    def _handle_fence_check(self, request: tuple[SignedGrant, Fence], _: Sender) -> bool:
        self.check_fence(*request)
        return True


def _check_fence_scope(grant: RecoveryGrant, fence: Fence) -> None:
    request = grant.request
    if fence.survey_time is None or fence.known_generations != tuple(request.fence_generations):
        raise ForbiddenError("it was already used, or another recovery has run")
    # The median of the survey: one peer's wrong clock must not block a recovery.
    grant.check_time(fence.survey_time)
    _check_group_ids(fence.dead_ids, request.lost_groups)
    _check_group_ids(fence.replaced_ids, request.replaced_groups)
    # The takeovers of `--restore` depend on who leads, so its grant fixes only the replaced ranges.
    ranges = request.replaced_groups.values() or (takeover.range for takeover in request.takeovers)
    _check_intervals(fence.intervals, ranges, "reassign")
    _check_intervals(
        (source.interval for source in fence.restorations if source.version == CopyVersion(0, 0)),
        (text for takeover in request.takeovers for text in takeover.empty_ranges),
        "empty",
    )


def _check_takeover_scope(
    request: RecoveryRequest, fence: Fence, takeover: Takeover, peer_name: str
) -> None:
    _check_group_ids(takeover.dead_ids, request.lost_groups)
    is_listed = bool(request.replaced_groups) or any(
        (granted.peer, granted.range) == (peer_name, str(takeover.interval))
        for granted in request.takeovers
    )
    if not is_listed or takeover.generation != fence.generation:
        raise ForbiddenError(f"it does not assign {takeover.interval} to this peer")


def _check_group_ids(group_ids: Iterable[GroupId], granted_ids: Iterable[str]) -> None:
    if other_ids := {f"{group_id:016x}" for group_id in group_ids}.difference(granted_ids):
        raise ForbiddenError(f"it does not give up group {min(other_ids)}")


def _check_intervals(
    intervals: Iterable[Interval], granted_ranges: Iterable[str], action: str
) -> None:
    try:
        granted = IntervalSet(map(parse_interval, granted_ranges))
    except ValueError as error:
        raise ForbiddenError(f"it has a malformed range: {error}") from error
    for interval in intervals:
        if gaps := granted.find_gaps(interval):
            raise ForbiddenError(f"it does not {action} the range {gaps[0]}")
