"""The plan of a recovery election that waits for an operator's confirmation."""

import msgspec


class ElectionPlan(msgspec.Struct, frozen=True):
    plan_id: str  # Changes with the member id of any elector, and so with each of their reboots.
    electors: list[str]  # The voters whose disks the operator confirms.
    missing_voters: list[str]  # The other peers with a slot: unreachable, or without a usable copy.
    # No elector has ruled out that the range was recovered with a grant while they were down.
    may_have_missed_recovery: bool
