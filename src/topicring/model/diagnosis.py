"""The result of `topicring doctor`."""

from typing import Literal

import msgspec

Outcome = Literal["ok", "warning", "failed", "skipped"]


class Finding(msgspec.Struct, frozen=True):
    check: str
    outcome: Outcome
    detail: str  # What was measured, and after a warning or a failure the remedy.
