"""Enforces each publisher's write rate and descriptor quota, over all coordinators.

One leader, chosen by rendezvous hashing, keeps a publisher's account in memory. It adds up the
registered rows, and counts the real descriptors only when that sum reaches the quota. While it is
unreachable, the next leader in that order or the entry peer keeps one, and the entry peer reports
those rows to the first leader later. See journal/quotas.md.

An institution's limit is the quota of one more account, which counts all of its publishers.
"""

import asyncio
import contextlib
import functools
import heapq
import math
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import msgspec
import xxhash

from topicring.coordinator.context import CoordinatorContext
from topicring.coordinator.publishers import count_descriptors
from topicring.model import error_texts
from topicring.model.api import MAX_BATCH_SIZE
from topicring.model.errors import (
    OverloadedError,
    QuotaExceededError,
    TooLargeError,
    TopicringError,
    UnavailableError,
)
from topicring.model.ring import GroupId, PeerInfo, RangeRecord
from topicring.protocol.method import Method, Sender
from topicring.runtime.tasks import gather_results
from topicring.transport.health import SUSPICION_DURATION
from topicring.trust.names import is_own_publisher

BURST_SECONDS = 10
CHARGE_TIMEOUT = 2.0
COUNT_TIMEOUT = 10.0
# A write of at most this share of each limit does not wait for its charge.
UNCHECKED_FRACTION = 0.001
# Tokens without limits, and deletions, change a count without a charge.
MAX_COUNT_AGE = 3600.0
# Any other peer than the first quota owner misses most charges.
MAX_FALLBACK_COUNT_AGE = 60.0
# Of the quota, and at least one batch: what an account admits while a count is overdue.
UNCOUNTED_FRACTION = 0.1
# Bounds the calls that a publisher at its quota causes.
COUNTED_RANGES_PER_SECOND = 50
QUOTA_OWNER_CHECK_INTERVAL = 5.0
REPORT_INTERVAL = 1.0
# A count misses the admitted rows that are still in flight, so one at the quota is repeated.
RECOUNT_DELAY = 3.0
# For an institution, only this long after an accepted charge does a small write not wait.
INSTITUTION_UNCHECKED_DURATION = 1.0
INSTITUTION_PREFIX = "@"  # Of the name of its account. No publisher starts with it.


class Charge(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    publisher: str  # Or INSTITUTION_PREFIX and an institution.
    row_count: int
    quota: int  # 0 means no limit, as in `write_rate`.
    write_rate: int
    is_admitted: bool = False  # The rows count even if the charge is refused.


class Refund(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    """Returns rows that were certainly not written to the quota, but not to the write rate."""

    publisher: str
    row_count: int
    charged_at: float  # By the quota owner's monotonic clock.


# The first returns `Refund.charged_at`.
CHARGE_REFUNDABLE_ROWS: Method[Charge, float] = Method(117, Charge, float, may_forward=True)
REFUND_ROWS: Method[Refund, bool] = Method(118, Refund, bool, may_forward=True)

# The quota owner, `Refund.charged_at`, and whether that is not the first quota owner.
_Receipt = tuple[PeerInfo, float, bool]
_ChargeResult = _Receipt | OverloadedError | QuotaExceededError


@dataclass
class _Account:
    paid_until: float = -math.inf  # When the write rate has covered all admitted rows.
    descriptor_count: int = 0  # The last count, plus the rows admitted since it began.
    last_count: int = 0
    replaced_count: int = 0  # The part of `descriptor_count` that the running count replaces.
    refundable_since: float = -math.inf  # A count has replaced the earlier charges.
    quota_owner_term: tuple[GroupId, int] | None = None  # Of the first quota owner.
    counted_at: float = -math.inf
    count_started_at: float = -math.inf  # Of the last count, even if it failed.
    recount_time: float = math.inf
    uncounted_row_count: int = 0  # Admitted while the count was overdue.
    counting: asyncio.Task[None] | None = None


class QuotaEnforcer:
    def __init__(self, context: CoordinatorContext) -> None:
        self._context = context
        self._accounts: dict[str, _Account] = {}
        self._unchecked_deadlines: dict[str, float] = {}  # By account, after a charge from here.
        self._failure_times: dict[str, float] = {}  # Of the last failed charge, by quota owner.
        # By account: rows that this peer has admitted, and that the first quota owner has missed.
        self._unreported_counts: Counter[str] = Counter()
        self._reporting: asyncio.Task[None] | None = None
        self._quota_owner_check: asyncio.Task[None] | None = None
        self._quota_owner_indices: dict[str, list[int]] = {}  # Into the routes, by publisher.
        self._quota_owner_revision = -1, -1  # Of the range map, for `_quota_owner_indices`.
        context.endpoint.register(CHARGE_REFUNDABLE_ROWS, self._apply_charge)
        context.endpoint.register(REFUND_ROWS, self._apply_refund)

    async def charge_accounts(
        self, charges: Sequence[Charge], timeout: float
    ) -> Callable[[int], None]:
        """Like `charge_rows`, for the same rows in each account. A refusal refunds the others."""
        get_time, refunds = self._context.runtime.get_time, list[Callable[[int], None]]()

        def refund_rows(row_count: int) -> None:
            for refund in refunds:
                refund(row_count)

        self._context.write_clock.read_wall_time()  # A jump of the clock meanwhile must show.
        deadline = get_time() + timeout
        for charge in charges:
            try:
                refunds.append(await self.charge_rows(charge, deadline - get_time()))
            except TopicringError:
                refund_rows(charge.row_count)
                raise
        return refund_rows

    async def charge_rows(self, charge: Charge, timeout: float) -> Callable[[int], None]:
        """Raise if the rows must not be written, or if `timeout` passes before that is known.

        Return a function that refunds a number of these rows.
        """
        burst = BURST_SECONDS * charge.write_rate or math.inf
        if charge.row_count > burst:
            raise TooLargeError(
                f"with the token's write rate of {charge.write_rate:,} a second, a batch has at "
                f"most {burst:,} descriptors, got {charge.row_count:,}; send smaller batches"
            )
        is_small = charge.row_count <= UNCHECKED_FRACTION * min(charge.quota or math.inf, burst)
        first_deadline = -math.inf if _get_institution(charge.publisher) else math.inf
        deadline = self._unchecked_deadlines.get(charge.publisher, first_deadline)
        if is_small and self._context.runtime.get_time() < deadline:
            charge.is_admitted = True
            task = self._context.tasks.spawn(self._submit_charge(charge))
            return functools.partial(self._refund_rows, charge, task)
        if timeout > 0:
            task = self._context.tasks.spawn(self._submit_charge(charge))
            if (await asyncio.wait([task], timeout=timeout))[0]:
                if isinstance(result := task.result(), TopicringError):
                    raise result
                return functools.partial(self._refund_rows, charge, task)
            self._refund_rows(charge, task, charge.row_count)
        raise UnavailableError(
            "nothing was written: the timeout passed before the token's limits were checked"
        )

    def _refund_rows(
        self, charge: Charge, task: asyncio.Task[_ChargeResult], row_count: int
    ) -> None:
        async def send_refund() -> None:
            if isinstance(result := await task, TopicringError):
                return
            quota_owner, charged_at, is_fallback = result
            if is_fallback:
                self._unreported_counts -= Counter({charge.publisher: row_count})
            refund = Refund(charge.publisher, row_count, charged_at)
            with contextlib.suppress(TopicringError):  # The next count has the same effect.
                await self._context.endpoint.call(quota_owner, REFUND_ROWS, refund, CHARGE_TIMEOUT)

        self._context.tasks.spawn(send_refund())

    async def _submit_charge(self, charge: Charge) -> _ChargeResult:
        leaders = list(map(RangeRecord.get_leader, self._list_quota_owner_ranges(charge.publisher)))
        quota_owner = next(filter(self._is_reachable, filter(None, leaders)), None)
        is_fallback = quota_owner is None or quota_owner is not leaders[0]
        try:
            charged_at = await self._send_charge(quota_owner, charge) if quota_owner else None
            if quota_owner is None or charged_at is None:
                quota_owner, is_fallback = self._context.endpoint.local, True
                charged_at = await self._apply_charge(charge)
        except (OverloadedError, QuotaExceededError) as refusal:
            if is_fallback and charge.is_admitted:
                self._schedule_report(charge)
            self._unchecked_deadlines[charge.publisher] = -math.inf
            return refusal
        if is_fallback:
            self._schedule_report(charge)
        duration = (
            INSTITUTION_UNCHECKED_DURATION if _get_institution(charge.publisher) else math.inf
        )
        self._unchecked_deadlines[charge.publisher] = self._context.runtime.get_time() + duration
        return quota_owner, charged_at, is_fallback

    def _is_reachable(self, quota_owner: PeerInfo) -> bool:
        """A failed dial makes a peer suspected too, but a charge can take a relay."""
        endpoint = self._context.endpoint
        if not endpoint.is_suspected(quota_owner):
            return True
        failure_time = self._failure_times.get(quota_owner.name, -math.inf)
        has_failed = self._context.runtime.get_time() < failure_time + SUSPICION_DURATION
        return endpoint.has_failed_dial(quota_owner) and not has_failed

    async def _send_charge(self, quota_owner: PeerInfo, charge: Charge) -> float | None:
        """Return `Refund.charged_at`, or None if `quota_owner` has not answered."""
        endpoint = self._context.endpoint
        try:
            return await endpoint.call(quota_owner, CHARGE_REFUNDABLE_ROWS, charge, CHARGE_TIMEOUT)
        except (OverloadedError, QuotaExceededError):
            raise
        except TopicringError:
            self._failure_times[quota_owner.name] = self._context.runtime.get_time()
            return None

    def _schedule_report(self, charge: Charge) -> None:
        if charge.quota:
            self._unreported_counts[charge.publisher] += charge.row_count
            self._reporting = self._reporting or self._context.tasks.spawn(self._report_rows())

    async def _report_rows(self) -> None:
        """Rows that are reported twice, or already counted, only cause an earlier count."""

        async def report_account(publisher: str, row_count: int) -> None:
            records = self._list_quota_owner_ranges(publisher)
            if records and (quota_owner := records[0].get_leader()):
                # Without limits in the charge, only a relay's refusal can raise.
                with contextlib.suppress(OverloadedError):
                    charge = Charge(publisher, row_count, 0, 0, is_admitted=True)
                    if await self._send_charge(quota_owner, charge) is not None:
                        self._unreported_counts -= Counter({publisher: row_count})

        while self._unreported_counts:
            await asyncio.sleep(REPORT_INTERVAL)
            await gather_results(*(report_account(*i) for i in self._unreported_counts.items()))
        self._reporting = None

    def _list_quota_owner_ranges(self, publisher: str) -> list[RangeRecord]:
        range_map, name = self._context.range_map, publisher.encode()
        routes, revision = range_map.routes, (range_map.layout_version, range_map.member_revision)
        if revision != self._quota_owner_revision:
            self._quota_owner_revision, self._quota_owner_indices = revision, {}
        if publisher not in self._quota_owner_indices:
            self._quota_owner_indices[publisher] = heapq.nlargest(
                2,
                range(len(routes)),
                key=lambda index: xxhash.xxh3_64_intdigest(name, routes[index].record.group_id),
            )
        return [routes[index].record for index in self._quota_owner_indices[publisher]]

    async def _check_quota_owners(self) -> None:
        """Another group may keep an account only for a while, with no charge arriving here."""
        range_map, revision = self._context.range_map, -1

        def has_changed() -> bool:
            return range_map.structure_revision != revision

        while True:
            await range_map.structure_changed.wait_until(has_changed)
            revision = range_map.structure_revision
            for publisher, account in list(self._accounts.items()):
                self._check_quota_owner(account, publisher)
                await asyncio.sleep(0)
            await asyncio.sleep(QUOTA_OWNER_CHECK_INTERVAL)

    def _check_quota_owner(self, account: _Account, publisher: str) -> None:
        """Discard a count from another leader's term: this peer may have missed charges since."""
        records = self._list_quota_owner_ranges(publisher)
        quota_owner_term = (records[0].group_id, records[0].term) if records else None
        if quota_owner_term != account.quota_owner_term:
            account.quota_owner_term = quota_owner_term
            account.counted_at = account.count_started_at = -math.inf

    def _apply_refund(self, refund: Refund, _: Sender) -> bool:
        account, now = self._accounts.get(refund.publisher), self._context.runtime.get_time()
        if account and account.refundable_since < refund.charged_at <= now:
            account.descriptor_count -= refund.row_count
            account.uncounted_row_count = max(0, account.uncounted_row_count - refund.row_count)
            if not -math.inf < account.count_started_at < refund.charged_at:
                account.replaced_count -= refund.row_count
        return True

    async def _apply_charge(self, charge: Charge, _: Sender | None = None) -> float:
        if (account := self._accounts.get(charge.publisher)) is None:
            account = _Account(refundable_since=self._context.runtime.get_time())
            self._accounts[charge.publisher] = account
        self._quota_owner_check = self._quota_owner_check or self._context.tasks.spawn(
            self._check_quota_owners()
        )
        self._check_quota_owner(account, charge.publisher)
        is_overdue = bool(charge.quota) and not await self._refresh_count(account, charge)
        now = self._context.runtime.get_time()
        refusal = _find_refusal(account, charge, now, is_overdue)
        if refusal is None or charge.is_admitted:
            account.descriptor_count += charge.row_count
            if is_overdue:
                account.uncounted_row_count += charge.row_count
            if charge.write_rate:
                start = max(account.paid_until, now - BURST_SECONDS)
                account.paid_until = start + charge.row_count / charge.write_rate
        if refusal:
            raise refusal
        return now

    async def _refresh_count(self, account: _Account, charge: Charge) -> bool:
        """Return False if the count is still overdue."""
        context, publisher = self._context, charge.publisher
        is_full = account.descriptor_count + charge.row_count > charge.quota
        is_overdue, now = self._is_count_overdue(account, publisher), context.runtime.get_time()
        may_be_full = is_full or now >= account.recount_time
        if not (may_be_full or is_overdue):
            return True
        min_age = len(context.range_map.routes) / COUNTED_RANGES_PER_SECOND
        due_time = account.count_started_at + (min_age if may_be_full else 2 * COUNT_TIMEOUT)
        if account.counting is None and now >= due_time:
            account.count_started_at, account.replaced_count = now, account.descriptor_count
            account.recount_time = now + RECOUNT_DELAY if is_full else math.inf
            account.counting = context.tasks.spawn(self._count_account(account, publisher, now))
        # Below the quota, a count that waits for a lost range delays charges only at its start.
        start_time = now if is_full else account.count_started_at
        if account.counting and (timeout := start_time + CHARGE_TIMEOUT / 2 - now) > 0:
            await asyncio.wait([account.counting], timeout=timeout)
        return not self._is_count_overdue(account, publisher)

    def _is_count_overdue(self, account: _Account, publisher: str) -> bool:
        age = self._context.runtime.get_time() - account.counted_at
        if age < MAX_FALLBACK_COUNT_AGE:
            return False
        quota_owner = next(
            map(RangeRecord.get_leader, self._list_quota_owner_ranges(publisher)), None
        )
        return (
            age >= MAX_COUNT_AGE
            or not quota_owner
            or quota_owner.name != self._context.endpoint.local.name
        )

    async def _count_account(self, account: _Account, publisher: str, start_time: float) -> None:
        with contextlib.suppress(TopicringError):
            count = await self._count_descriptors(publisher)
            account.descriptor_count += count - account.replaced_count
            account.last_count, account.refundable_since = count, start_time
            # `_check_quota_owner` may have reset `count_started_at`. The count then stays overdue.
            account.counted_at, account.uncounted_row_count = account.count_started_at, 0
        account.counting = None

    async def _count_descriptors(self, publisher: str) -> int:
        if not (institution := _get_institution(publisher)):
            return (await count_descriptors(self._context, publisher, COUNT_TIMEOUT))[publisher]
        counts = await count_descriptors(self._context, None, COUNT_TIMEOUT)
        return sum(count for name, count in counts.items() if is_own_publisher(name, institution))


def _get_institution(account_name: str) -> str:
    """Return "" for the account of a publisher."""
    return account_name[1:] if account_name.startswith(INSTITUTION_PREFIX) else ""


def _find_refusal(
    account: _Account, charge: Charge, now: float, is_count_overdue: bool
) -> OverloadedError | QuotaExceededError | None:
    if institution := _get_institution(charge.publisher):
        subject, limit = f"institution {institution}", "its limit"
        remedy = "the administrator for a larger --max-descriptors"
    else:
        subject, limit = f"publisher {charge.publisher}", "its token's quota"
        remedy = "the issuer for a token with a larger --quota"
    if charge.quota and account.descriptor_count + charge.row_count > charge.quota:
        is_counted = not is_count_overdue and account.counted_at == account.count_started_at
        if not is_counted and account.last_count + charge.row_count <= charge.quota:
            return OverloadedError(
                f"{subject} may have reached {limit} of {charge.quota:,}, and its descriptors "
                "cannot be counted now; retry later"
            )
        return QuotaExceededError(
            f"{subject} has {account.descriptor_count:,} descriptors, and {charge.row_count:,} "
            f"more would exceed {limit} of {charge.quota:,}; delete some, or ask {remedy}"
        )
    allowance = max(UNCOUNTED_FRACTION * charge.quota, MAX_BATCH_SIZE)
    if is_count_overdue and account.uncounted_row_count + charge.row_count > allowance:
        return OverloadedError(
            f"the descriptors of {subject} cannot be counted for its quota, "
            f"because a range does not answer, and it has added {account.uncounted_row_count:,} "
            "meanwhile; retry later"
        )
    if not charge.write_rate:
        return None
    if (delay := account.paid_until + charge.row_count / charge.write_rate - now) > 0:
        return OverloadedError(
            f"publisher {charge.publisher} {error_texts.WRITE_RATE} of "
            f"{charge.write_rate:,} descriptors a second; retry in "
            f"{math.ceil(delay)} s, or ask the issuer for a larger --write-rate"
        )
    return None
