"""Compares the members' rows, so that one whose rows are wrong stops serving them.

The leader appends a `RowCheck`. Each member captures its rows as it applies that entry, and hashes
them in the background. The leader collects the voters' hashes, and appends a `RowVerdict` if a
majority has the same one. A member of that release with another hash ends its membership.

Only hashes of one entry are compared, so a member that lags compares late or not at all. Without a
majority there is no verdict, and nobody discards anything.
"""

import asyncio
import contextlib
import logging
import weakref
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from topicring.index.row_hash import RowHasher
from topicring.model.errors import TopicringError, UnavailableError
from topicring.model.ring import PeerInfo, generate_id
from topicring.protocol.commands import Annotation, RowCheck, RowHash, RowVerdict, encode_command
from topicring.protocol.method import Method
from topicring.raft.driver.log import ReplicatedLog
from topicring.replica.context import ReplicaContext
from topicring.replica.state.machine import RangeMachine
from topicring.replica.state.range_state import RangeState
from topicring.runtime.diagnostics import ActiveWarning
from topicring.runtime.release import RELEASE_VERSION
from topicring.runtime.tasks import Signal, TaskSet, gather_results
from topicring.storage.errors import CorruptDataError, DiskFailedError

logger = logging.getLogger(__name__)

# The period grows with the range, which bounds the share of a core that the hashes take.
MIN_PERIOD = 120.0
MAX_PERIOD = 6 * 3600.0
PERIOD_PER_BYTE = 300.0 / (1 << 20)
DELAY_SHARE = 0.75  # Of the period. The rest is for the check itself.
# After each page, a member pauses for this multiple of its duration: all members hash at once.
PAUSE_FACTOR = 9
MAX_PAUSE = 0.5
HASH_WAIT_TIMEOUT = 3.0
CALL_TIMEOUT = 5.0
RETRY_DELAY = 2.0
MIN_AGREEING_COUNT = 2  # The founder of a recovered group is its only voter for a while.

# Takes a check's id. None if the member has no hash for it, or not yet.
GET_ROW_HASH: Method[int, RowHash | None] = Method(252, int, RowHash | None)


class RowMismatchError(Exception):
    """This member's rows differ from those of a majority of the voters."""


@dataclass
class _Check:
    id: int
    index: int
    state: weakref.ref[RangeState]  # A snapshot replaces it, and with it any wrong row.
    is_hashing: bool = True
    own_hash: RowHash | None = None
    majority_hash: RowHash | None = None


class RowVerifier:
    def __init__(
        self,
        context: ReplicaContext,
        log: ReplicatedLog,
        machine: RangeMachine,
        on_mismatch: Callable[[RowMismatchError], None],
    ) -> None:
        self.warning = ActiveWarning(logger)  # On a leader whose voters differ without a majority.
        self._context = context
        self._log = log
        self._machine = machine
        self._on_mismatch = on_mismatch
        self._check: _Check | None = None
        # Every member keeps it, so that a change of leader postpones no check.
        self._finished_at = context.runtime.get_time()
        self._changed = Signal()
        self._tasks = TaskSet(is_critical=False)

    async def close(self) -> None:
        await self._tasks.close()

    def record_command(self, command: Annotation) -> None:
        """Call as `command` is applied."""
        if isinstance(command, RowCheck):
            self._start_check(command.id)
        if not isinstance(command, RowVerdict):
            return
        self._finished_at = self._context.runtime.get_time()
        if (check := self._check) and check.id == command.check_id:
            check.majority_hash = command.majority_hash
            self._compare_hashes(check)

    async def wait_for_hash(self, check_id: int) -> RowHash | None:
        def get_finished_check() -> _Check | None:
            check = self._check
            return check if check and check.id == check_id and not check.is_hashing else None

        self._log.request_commit_index()
        await self._changed.wait_for(get_finished_check, HASH_WAIT_TIMEOUT)
        return check.own_hash if (check := get_finished_check()) else None

    async def run_checks(self) -> None:
        """Run on the leader."""
        get_time = self._context.runtime.get_time
        try:
            while True:
                # The range may shrink meanwhile.
                while (delay := self._compute_due_time() - get_time()) > 0:
                    await asyncio.sleep(min(delay, MIN_PERIOD))
                try:
                    await self._run_check()
                except TopicringError:
                    await asyncio.sleep(RETRY_DELAY)
                else:
                    self._finished_at = get_time()
        finally:
            self.warning.message = None

    def _compute_due_time(self) -> float:
        return self._finished_at + DELAY_SHARE * self._compute_period()

    def _compute_period(self) -> float:
        byte_count = self._machine.state.table.estimate_sizes().encoded_bytes
        return min(max(PERIOD_PER_BYTE * byte_count, MIN_PERIOD), MAX_PERIOD)

    def _start_check(self, check_id: int) -> None:
        state = self._machine.state
        # A member that replays its log hashes only for the last check.
        is_outdated = any(
            type(command) is RowCheck for command in reversed(self._machine.pending.values())
        )
        if is_outdated or (self._check and self._check.is_hashing) or state.interval is None:
            return
        self._check = _Check(check_id, self._log.applied_index + 1, weakref.ref(state))
        hasher = RowHasher(state.table.capture(state.interval), state.manifest.dimensions)
        self._tasks.spawn(self._hash_rows(self._check, hasher))

    async def _hash_rows(self, check: _Check, hasher: RowHasher) -> None:
        runtime = self._context.runtime
        try:
            # Damage that a checksum reveals has a repair of its own.
            with contextlib.suppress(CorruptDataError, DiskFailedError):
                start_time = runtime.get_time()
                while await runtime.run_at_low_priority(hasher.hash_page):
                    duration = runtime.get_time() - start_time
                    await asyncio.sleep(min(PAUSE_FACTOR * duration, MAX_PAUSE))
                    start_time = runtime.get_time()
                check.own_hash = RowHash(RELEASE_VERSION, hasher.compute_digest())
        finally:
            check.is_hashing = False
            self._changed.notify()
        self._compare_hashes(check)

    def _compare_hashes(self, check: _Check) -> None:
        own, majority = check.own_hash, check.majority_hash
        is_comparable = own and majority and own.release == majority.release
        if is_comparable and own != majority and check.state() is self._machine.state:
            self._on_mismatch(
                RowMismatchError(
                    f"at log index {check.index}, its rows differed from those of a majority of "
                    "the voters"
                )
            )

    async def _run_check(self) -> None:
        configuration = self._log.configuration
        if self._log.is_changing_members:
            raise UnavailableError("the voters are changing")
        voters = {
            member.peer.name: member.peer for member in configuration.members if member.is_voter
        }
        check_id = generate_id(self._context.runtime.rng)
        await self._append_command(RowCheck(check_id))
        hashes: dict[str, RowHash] = {}
        get_time, delay = self._context.runtime.get_time, RETRY_DELAY
        deadline = get_time() + self._compute_period()
        while get_time() < deadline:
            peers = [peer for name, peer in voters.items() if name not in hashes]
            if not peers:
                break
            results = await gather_results(*(self._fetch_hash(peer, check_id) for peer in peers))
            hashes |= {
                peer.name: result for peer, result in zip(peers, results, strict=True) if result
            }
            for row_hash, count in Counter(hashes.values()).most_common(1):
                if 2 * count > len(voters) and count >= MIN_AGREEING_COUNT:
                    await self._append_command(RowVerdict(check_id, row_hash))
                    self.warning.clear()
                    return
            await asyncio.sleep(delay)
            delay = min(2 * delay, MIN_PERIOD)
        if len({row_hash.release for row_hash in hashes.values()}) < len(set(hashes.values())):
            digests = ", ".join(
                f"{name} has {row_hash.digest.hex()}" for name, row_hash in hashes.items()
            )
            self.warning.set(
                f"the voters' rows differ, and no majority agrees, so all keep serving: {digests}; "
                "run `topicring sync` for the range's publishers"
            )

    async def _append_command(self, command: RowCheck | RowVerdict) -> None:
        # Without a timeout, so that entries do not pile up in a group that cannot commit.
        await self._log.submit_command(encode_command(command), is_deferrable=True)

    async def _fetch_hash(self, peer: PeerInfo, check_id: int) -> RowHash | None:
        if peer.name == self._context.endpoint.local.name:
            return await self.wait_for_hash(check_id)
        try:
            return await self._context.endpoint.call(peer, GET_ROW_HASH, check_id, CALL_TIMEOUT)
        except TopicringError:
            return None
