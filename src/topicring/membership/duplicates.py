"""What a process does when peers refuse it, because another process has its name."""

import logging
import math
from collections.abc import Callable

from topicring.replica.context import ReplicaContext
from topicring.transport.hello import DuplicateNameError

logger = logging.getLogger(__name__)

REPORT_DURATION = 30.0


class DuplicateMonitor:
    def __init__(
        self,
        context: ReplicaContext,
        has_been_member: Callable[[], bool],
        on_fatal_error: Callable[[DuplicateNameError], None],
    ) -> None:
        self._get_time = context.runtime.get_time
        self._has_been_member = has_been_member
        self._on_fatal_error = on_fatal_error
        self._error: DuplicateNameError | None = None
        self._seen_at = -math.inf
        context.endpoint.watch_duplicates(self._handle_refusal)

    def get_error(self) -> DuplicateNameError | None:
        """Return why peers have lately refused this process."""
        return self._error if self._get_time() - self._seen_at < REPORT_DURATION else None

    def _handle_refusal(self, error: DuplicateNameError) -> None:
        """A member keeps running: its group may need its copy, and the other process has none."""
        if not self._has_been_member():
            self._on_fatal_error(error)
        elif self.get_error() is None:
            logger.warning("other peers refuse this process: %s", error)
        self._error, self._seen_at = error, self._get_time()
