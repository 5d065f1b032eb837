"""The operators' limits of disk and memory in a random run."""

import asyncio
import contextlib
import math
from unittest import mock

from topicring.raft.driver.machine import MEMORY_MARGIN_BYTES
from topicring.recovery.quarantine import QuarantineCleaner
from topicring.replica.space import IDLE_CHECK_PERIOD
from topicring.storage.errors import CorruptDataError

_UPDATE_INTERVAL = 0.5
_ROW_BYTES = 300
# Relative to the initial rows. The lowest limits hold only a part of them.
_LIMIT_RATIOS = (1.5, 3.0, 6.0, math.inf)
# A range needs twice its size, and a quarter of the disk is the margin.
_SUFFICIENT_RATIO = 3.0
_FINAL_WRITE_BYTES = 200_000


async def wait_for_free_reserves(exchange):
    """Fails unless every peer notices its raised limit, and frees its obsolete files."""

    def find_warning():
        spaces = [node.replica.space for node in exchange.nodes.values() if node.replica]
        messages = (space.warning.message or space.memory_warning.message for space in spaces)
        return next(filter(None, messages), None)

    await asyncio.sleep(IDLE_CHECK_PERIOD)
    await exchange.wait_until_resolved(find_warning)
    await asyncio.sleep(IDLE_CHECK_PERIOD)  # The leaders' reports of low space expire.


async def wait_for_redundant_copies(exchange, group_id):
    """Fails unless every peer deletes its quarantined copies of `group_id`, which has lost nothing.

    The peers act as if they lacked space, since the raised disk limits may have room for them.
    """

    def find_copy():
        for node in exchange.nodes.values():
            for name in (image := node.drive.image).quarantined:
                with contextlib.suppress(CorruptDataError):
                    if image.load_quarantined(name).identity.group_id == group_id:
                        return f"peer {node.name} keeps the redundant copy {name}"
        return None

    with mock.patch.object(QuarantineCleaner, "_lacks_space", lambda _: True):
        await exchange.wait_until_resolved(find_copy)


class ResourceLimits:
    """Once the faults stop, a limit is raised only until all rows would just fit."""

    def __init__(self, injector):
        self._injector = injector
        self._exchange = injector.exchange
        self._rng = injector.exchange.scheduler.create_rng("limits")
        self._limits = {}  # By node: of the disk, and of the memory.
        self._min_limit = 0
        self._kept_bytes = {}  # By node and name.

    async def run(self):
        while True:
            if self._injector.is_stopping:
                byte_count = _FINAL_WRITE_BYTES + self._count_state_bytes()
                self._min_limit = max(self._min_limit, _SUFFICIENT_RATIO * byte_count)
            for node in self._exchange.nodes.values():
                self._apply_limits(node)
            await asyncio.sleep(_UPDATE_INTERVAL)

    def _count_state_bytes(self):
        """The members of a group differ in their segments, and so in their stored bytes."""
        replicas = [node.replica for node in self._exchange.nodes.values() if node.replica]

        def count_table_bytes(state):
            copies = (r.state for r in replicas if r.state.interval == state.interval)
            stored_sizes = [copy.table.estimate_sizes().stored_bytes for copy in copies]
            return max(*state.table.estimate_sizes()[:2], *stored_sizes)

        states = self._exchange.monitor.get_owning_states()
        return sum(
            count_table_bytes(state) + max(state.history.estimate_bytes()) for state in states
        )

    def _count_kept_bytes(self, node):
        """Return the size of the quarantined copies that `node` must not delete."""
        if not (group_ids := self._exchange.losing_group_ids):
            return 0
        image = node.drive.image
        # A later copy reuses the name of a deleted one.
        previous = self._kept_bytes.get(node, {})
        sizes = self._kept_bytes[node] = {}
        for name in image.quarantined:
            sizes[name] = previous.get(name, 0)
            if name not in previous:
                with contextlib.suppress(CorruptDataError):
                    if image.load_quarantined(name).identity.group_id in group_ids:
                        sizes[name] = image.count_bytes(f"/{name}/")
        return sum(sizes.values())

    def _apply_limits(self, node):
        scenario = self._exchange.scenario
        if node not in self._limits:
            size = max(300, scenario.initial_row_count) * (_ROW_BYTES + scenario.metadata_bytes)
            self._limits[node] = [size * self._rng.choice(_LIMIT_RATIOS) for _ in range(2)]
        limits = (int(min(max(limit, self._min_limit), 1 << 50)) for limit in self._limits[node])
        node.drive.max_bytes, max_memory_bytes = limits
        node.drive.max_bytes += 4 * self._count_kept_bytes(node) // 3  # With its margin.
        if node.peer:
            used_bytes = node.replica.machine.estimate_size().memory_bytes if node.replica else 0
            free_bytes = max_memory_bytes - used_bytes
            # The margin would exceed any simulated range, so it counts only within the limit.
            node.peer.runtime.available_memory = (free_bytes + MEMORY_MARGIN_BYTES) * (
                free_bytes > 0
            )
