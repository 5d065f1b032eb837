"""The plan of a recovery, and the administrator's grant of it."""

from collections.abc import Sequence
from typing import Annotated, Literal

import msgspec

from topicring.model.errors import InvalidRequestError

GRANT_LIFETIME = 3600.0
# A recovery's time becomes a request floor, which is never lowered.
MAX_ADMINISTRATOR_CLOCK_OFFSET = 60.0

_UnixTime = Annotated[float, msgspec.Meta(ge=0, le=1e11)]


class ImportReport(msgspec.Struct, forbid_unknown_fields=True):
    range: str
    peer: str  # The range reverts to the copy on this peer.


class TakeoverReport(msgspec.Struct, forbid_unknown_fields=True):
    peer: str
    is_new_group: bool  # False if `peer` leads a live group.
    range: str  # What the group owns afterwards.
    restored_ranges: list[str]  # These revert to the copy on `peer`.
    empty_ranges: list[str]  # No copy of these survives.
    descriptor_count: int  # In the whole copy on `peer`.
    last_write_time: _UnixTime | None  # The latest issue time of a write in that copy.
    imports: list[ImportReport] = []


class CopyReport(msgspec.Struct, forbid_unknown_fields=True):
    range: str  # The part of the copy that the plan is about.
    peer: str
    group: str
    descriptor_count: int  # In the whole copy.
    last_write_time: _UnixTime | None


class RecoveryOptions(msgspec.Struct, frozen=True):
    """The operator's choices that shape a plan."""

    kept_names: Sequence[str] = ()
    given_up_names: Sequence[str] = ()
    restored_groups: Sequence[str] = ()  # Ids, as `status` prints them.


class RecoveryRequest(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    """What the administrator reads and signs. The peer compares it with a new survey's plan."""

    format_version: Literal[1] = 1
    exchange_id: str
    ring_id: str
    plan_id: str  # A digest of the takeovers, with the identity of each copy.
    survey_time: _UnixTime  # The median of the surveyed peers' clocks.
    # Of the recoveries so far. Publishing a fence adds one, which spends the grant.
    fence_generations: list[int]
    is_minority: bool  # The survey reached at most half of the ranges.
    lost_groups: list[str]
    takeovers: list[TakeoverReport]
    stopped_peers: list[str]  # Given up: they do not answer.
    running_peers: list[str]  # Given up: they run, but cannot show their copies.
    kept_peers: list[str]  # The values of `--keep`.
    rejected_copies: list[CopyReport] = []  # The rivals of the copies that `--keep` chooses.
    restored_copies: list[CopyReport] = []  # The quarantined copies that `--restore` chooses.
    replaced_groups: dict[str, str] = {}  # The range of each serving group that those replace.
    # The unreadable descriptors in the chosen copies, by peer. Unset without any, so that a request
    # without damage suits release 0.6.0 too.
    damaged_counts: dict[str, int] | msgspec.UnsetType = msgspec.UNSET

    @property
    def options(self) -> RecoveryOptions:
        restored_groups = [copy.group for copy in self.restored_copies]
        return RecoveryOptions(self.kept_peers, self.running_peers, restored_groups)


class RecoveryReport(RecoveryRequest, kw_only=True):
    """A request, and figures for the operator that may change without changing the plan."""

    reachable_peer_count: int
    unreachable_peers: list[str]
    former_peers: list[str]  # Unreachable too, but revoked, or members of no group.

    def build_request(self) -> RecoveryRequest:
        fields = RecoveryRequest.__struct_fields__
        return RecoveryRequest(**{name: getattr(self, name) for name in fields})


class RecoveryGrant(msgspec.Struct):
    request: RecoveryRequest
    issued_at: float  # On the administrator's clock.

    def check_time(self, ring_time: float) -> None:
        """Raise unless the grant is valid when the median of the peers' clocks is `ring_time`."""
        if (lead := self.request.survey_time - self.issued_at) > MAX_ADMINISTRATOR_CLOCK_OFFSET:
            raise _build_clock_error(f"{lead:,.0f} s ahead of")
        if (age := ring_time - self.issued_at) < -MAX_ADMINISTRATOR_CLOCK_OFFSET:
            raise _build_clock_error(f"{-age:,.0f} s behind")
        if age > GRANT_LIFETIME:
            raise InvalidRequestError(
                f"nothing was done: the grant expired {age - GRANT_LIFETIME:,.0f} s ago by the "
                "peers' clocks; request a new one with `topicring recover --request FILE`"
            )


def _build_clock_error(offset: str) -> InvalidRequestError:
    return InvalidRequestError(
        f"nothing was done: the median of the peers' clocks is at least {offset} the "
        f"administrator's clock, and the limit is {MAX_ADMINISTRATOR_CLOCK_OFFSET:.0f} s. "
        "Synchronize the clocks, and start again with a new request"
    )
