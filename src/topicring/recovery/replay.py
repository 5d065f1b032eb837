"""Applies the whole log of a copy for a recovery, even if deduplication records are damaged.

The checkpoint has a fingerprint of each request whose record is lost. An entry that may repeat one
is omitted. Afterwards their issue times count as evicted, so a later duplicate is refused.
"""

import logging

from topicring.index.capture import SharedSegments
from topicring.model.manifest import Manifest
from topicring.model.request_id import get_issue_time_ms
from topicring.protocol.commands import DecodedCommand, Write
from topicring.replica.ownership import apply_without_rows
from topicring.replica.state.machine import apply_command
from topicring.replica.state.range_state import RangeState
from topicring.replica.state.record_run import compute_fingerprint
from topicring.replica.state.snapshot import open_state, split_content
from topicring.storage.file_store import is_file_intact
from topicring.storage.files import Content

logger = logging.getLogger(__name__)


class LogReplay:
    """Its methods block."""

    def __init__(
        self,
        manifest: Manifest,
        content: Content,
        shared: SharedSegments | None = None,
        has_rows: bool = True,
    ) -> None:
        """Unless it `has_rows`, only the ownership and the request ids of `state` are valid."""
        self._lost_requests: set[bytes] = set()
        self.omitted_row_count = 0
        self._apply_command = apply_command if has_rows else apply_without_rows
        # Intact records stay in their files. With `lost_requests`, all of them would be in memory.
        parts = split_content(content)
        is_intact = parts is None or all(map(is_file_intact, parts[0].files))
        lost_requests = None if is_intact else self._lost_requests
        self.state = open_state(
            manifest, content, None, lost_requests, shared=shared, has_rows=has_rows
        )

    @property
    def has_lost_records(self) -> bool:
        return bool(self._lost_requests)

    def apply_command(self, command: DecodedCommand, index: int) -> None:
        if isinstance(command, Write):
            self.state.last_write_index = index
        if not (self._lost_requests and isinstance(command, Write)):
            self._apply_command(self.state, command, index)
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
