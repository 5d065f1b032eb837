"""Conditions that a peer's operator should mend."""

import logging


class ActiveWarning:
    """Logged once when its condition begins, and shown in the peer's status until it ends."""

    def __init__(self, logger: logging.Logger) -> None:
        self.message: str | None = None
        self._logger = logger

    def set(self, message: str) -> None:
        """`message` names the cause and the remedy."""
        if self.message is None:
            self._logger.warning("%s", message)
        self.message = message

    def clear(self) -> None:
        if self.message is not None:
            self._logger.info("resolved: %s", self.message)
        self.message = None


def format_bytes(byte_count: float) -> str:
    return f"{byte_count / 2**20:,.1f} MiB"
