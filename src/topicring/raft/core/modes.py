"""The choice of a configuration's lease mode. A group switches only to or from the quorum mode."""

from msgspec.structs import replace

from topicring.model.clocks import LeaseMode
from topicring.protocol.raft_state import Configuration
from topicring.raft.core import rules

_MODES_BY_COST = (LeaseMode.ONE_HOST, LeaseMode.THREE_CLOCK, LeaseMode.QUORUM)


def is_mode_valid(configuration: Configuration) -> bool:
    return rules.can_use_mode(configuration, configuration.settings.lease_mode)


def set_mode(configuration: Configuration, mode: LeaseMode) -> Configuration:
    return replace(configuration, settings=replace(configuration.settings, lease_mode=mode))


def set_best_mode(configuration: Configuration) -> Configuration:
    """Return `configuration` with leases, if it has none and its members allow them."""
    if configuration.settings.lease_mode is not LeaseMode.QUORUM:
        # Release 0.4 chose three clocks also for voters that share a host.
        is_valid = is_mode_valid(configuration)
        return configuration if is_valid else set_mode(configuration, LeaseMode.QUORUM)
    mode = next(
        lease_mode for lease_mode in _MODES_BY_COST if rules.can_use_mode(configuration, lease_mode)
    )
    return set_mode(configuration, mode)
