"""The peers that are running, but with which no link may open. They are not lost peers."""

from collections.abc import Callable
from typing import NamedTuple

# Longer than the interval at which gossip and elections dial a peer that they need.
REFUSAL_LIFETIME = 30.0


class _Refusal(NamedTuple):
    reason: str
    expiry: float


class RefusalTable:
    """The addresses whose latest dial ended in a refusal, by either side."""

    def __init__(self, get_time: Callable[[], float]) -> None:
        self._get_time = get_time
        self._refusals: dict[str, _Refusal] = {}

    def add_refusal(self, address: str, reason: str) -> None:
        now = self._get_time()
        self._refusals.pop(address, None)  # Keeps the entries in order of expiry.
        self._refusals[address] = _Refusal(reason, now + REFUSAL_LIFETIME)
        while self._refusals[oldest := next(iter(self._refusals))].expiry <= now:
            del self._refusals[oldest]

    def remove_refusal(self, address: str) -> None:
        self._refusals.pop(address, None)

    def get_reasons(self) -> dict[str, str]:
        """Return the reason for each address."""
        now = self._get_time()
        return {
            key: refusal.reason for key, refusal in self._refusals.items() if now < refusal.expiry
        }
