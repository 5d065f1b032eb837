"""Applies the whole log of a copy for a recovery, even if deduplication records are damaged.

The checkpoint has a fingerprint of each request whose record is lost. An entry that may repeat one
is omitted. Afterwards their issue times count as evicted, so a later duplicate is refused.
"""

import logging

from topicring.model.manifest import Manifest
from topicring.model.request_id import get_issue_time_ms
from topicring.protocol.commands import DecodedCommand, Write
from topicring.replica.state.machine import apply_command
from topicring.replica.state.range_state import RangeState
from topicring.replica.state.record_run import compute_fingerprint
from topicring.replica.state.snapshot import open_state
from topicring.storage.files import Content

logger = logging.getLogger(__name__)


class LogReplay:
    """Its methods block."""

    def __init__(self, manifest: Manifest, content: Content) -> None:
        self._lost_requests: set[bytes] = set()
        self.omitted_row_count = 0
        self.state = open_state(manifest, content, None, self._lost_requests)

    @property
    def has_lost_records(self) -> bool:
        return bool(self._lost_requests)

    def apply_command(self, command: DecodedCommand, index: int) -> None:
        if not (self._lost_requests and isinstance(command, Write)):
            apply_command(self.state, command, index)
            return
        for write in command.split_requests():
            if self._may_have_been_rejected(write):
                self.omitted_row_count += write.row_count
            else:
                apply_command(self.state, write, index)

    def finish(self) -> RangeState:
        if self._lost_requests:
            logger.warning(
                "the copy has lost the deduplication records of %d requests; omitting %d logged "
                "rows that may be duplicates",
                len(self._lost_requests),
                self.omitted_row_count,
            )
            times_ms = set(map(get_issue_time_ms, self._lost_requests))
            self.state.history.add_evicted_spans((time_ms, time_ms) for time_ms in times_ms)
        return self.state

    def _may_have_been_rejected(self, write: Write) -> bool:
        """With fewer records, the replay evicts later, and would admit a write that had expired."""
        is_past_retention = get_issue_time_ms(write.request_key) <= (write.last_issue_time_ms or 0)
        return is_past_retention or compute_fingerprint(write.request_key) in self._lost_requests
