"""Enforces each publisher's write rate and descriptor quota, over all coordinators.

One leader, chosen by rendezvous hashing, keeps a publisher's account in memory. It adds up the
registered rows, and counts the real descriptors only when that sum reaches the quota. While it is
unreachable, the next leader in that order or the entry peer keeps one. See journal/quotas.md.
"""

import asyncio
import contextlib
import heapq
import math
from dataclasses import dataclass

import msgspec
import xxhash

from topicring.coordinator.context import CoordinatorContext
from topicring.coordinator.publishers import count_descriptors
from topicring.model.api import MAX_BATCH_SIZE
from topicring.model.errors import (
    OverloadedError,
    QuotaExceededError,
    TooLargeError,
    TopicringError,
    UnavailableError,
)
from topicring.model.ring import PeerInfo
from topicring.transport.method import Method, Sender

BURST_SECONDS = 10
CHARGE_TIMEOUT = 2.0
COUNT_TIMEOUT = 10.0
# A write of at most this share of each limit does not wait for its charge.
UNCHECKED_FRACTION = 0.001
# Tokens without limits, and deletions, change a count without a charge.
MAX_COUNT_AGE = 3600.0
# Any other peer than the first keeper misses most charges.
MAX_FALLBACK_COUNT_AGE = 60.0
# Of the quota, and at least one batch: what an account admits while a count is overdue.
UNCOUNTED_FRACTION = 0.1
# Bounds the calls that a publisher at its quota causes.
COUNTED_RANGES_PER_SECOND = 50


class Charge(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    publisher: str
    row_count: int
    quota: int  # 0 means no limit, as in `write_rate`.
    write_rate: int
    is_admitted: bool = False  # The rows count even if the charge is refused.


CHARGE_ROWS: Method[Charge, bool] = Method(35, Charge, bool, may_forward=True)


@dataclass
class _Account:
    paid_until: float = -math.inf  # When the write rate has covered all admitted rows.
    descriptor_count: int = 0  # The last count, plus the rows admitted since it began.
    counted_at: float = -math.inf
    count_started_at: float = -math.inf  # Of the last count, even if it failed.
    uncounted_row_count: int = 0  # Admitted while the count was overdue.
    counting: asyncio.Task[None] | None = None


class QuotaEnforcer:
    def __init__(self, context: CoordinatorContext) -> None:
        self._context = context
        self._accounts: dict[str, _Account] = {}
        self._refused_publishers: set[str] = set()  # Their last charge from here was refused.
        context.endpoint.register(CHARGE_ROWS, self._apply_charge)

    async def charge_rows(self, charge: Charge, timeout: float) -> None:
        """Raise if the rows must not be written, or if `timeout` passes before that is known."""
        burst = BURST_SECONDS * charge.write_rate or math.inf
        if charge.row_count > burst:
            raise TooLargeError(
                f"with the token's write rate of {charge.write_rate:,} a second, a batch has at "
                f"most {burst:,} descriptors, got {charge.row_count:,}; send smaller batches"
            )
        is_small = charge.row_count <= UNCHECKED_FRACTION * min(charge.quota or math.inf, burst)
        if is_small and charge.publisher not in self._refused_publishers:
            charge.is_admitted = True
            self._context.tasks.spawn(self._settle_charge(charge))
            return
        if timeout > 0:
            task = self._context.tasks.spawn(self._settle_charge(charge))
            if (await asyncio.wait([task], timeout=timeout))[0]:
                if refusal := task.result():
                    raise refusal
                return
        raise UnavailableError(
            "nothing was written: the timeout passed before the token's limits were checked"
        )

    async def _settle_charge(self, charge: Charge) -> OverloadedError | QuotaExceededError | None:
        try:
            if not await self._send_charge(charge):
                await self._apply_charge(charge)
        except (OverloadedError, QuotaExceededError) as refusal:
            self._refused_publishers.add(charge.publisher)
            return refusal
        self._refused_publishers.discard(charge.publisher)
        return None

    async def _send_charge(self, charge: Charge) -> bool:
        """Return False if no keeper has answered."""
        endpoint, keepers = self._context.endpoint, self._list_keepers(charge.publisher)
        keeper = next((each for each in keepers if each and not endpoint.is_suspected(each)), None)
        if keeper is None:
            return False
        try:
            return await endpoint.call(keeper, CHARGE_ROWS, charge, CHARGE_TIMEOUT)
        except (OverloadedError, QuotaExceededError):
            raise
        except TopicringError:
            return False

    def _list_keepers(self, publisher: str) -> list[PeerInfo | None]:
        name = publisher.encode()
        records = heapq.nlargest(
            2,
            (route.record for route in self._context.range_map.routes),
            key=lambda record: xxhash.xxh3_64_intdigest(name, record.group_id),
        )
        return [record.get_leader() for record in records]

    async def _apply_charge(self, charge: Charge, _: Sender | None = None) -> bool:
        account = self._accounts.setdefault(charge.publisher, _Account())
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
        return True

    async def _refresh_count(self, account: _Account, charge: Charge) -> bool:
        """Return False if the count is still overdue."""
        context, publisher = self._context, charge.publisher
        is_full = account.descriptor_count + charge.row_count > charge.quota
        is_overdue, now = self._is_count_overdue(account, publisher), context.runtime.get_time()
        if not (is_full or is_overdue):
            return True
        min_age = len(context.range_map.routes) / COUNTED_RANGES_PER_SECOND
        due_time = account.count_started_at + (min_age if is_full else 2 * COUNT_TIMEOUT)
        if account.counting is None and now >= due_time:
            account.count_started_at = now
            account.counting = context.tasks.spawn(self._count_account(account, publisher))
        # Below the quota, a count that waits for a lost range delays charges only at its start.
        start_time = now if is_full else account.count_started_at
        if account.counting and (timeout := start_time + CHARGE_TIMEOUT / 2 - now) > 0:
            await asyncio.wait([account.counting], timeout=timeout)
        return not self._is_count_overdue(account, publisher)

    def _is_count_overdue(self, account: _Account, publisher: str) -> bool:
        age = self._context.runtime.get_time() - account.counted_at
        if age < MAX_FALLBACK_COUNT_AGE:
            return False
        keeper = next(iter(self._list_keepers(publisher)), None)
        return (
            age >= MAX_COUNT_AGE or not keeper or keeper.name != self._context.endpoint.local.name
        )

    async def _count_account(self, account: _Account, publisher: str) -> None:
        context, previous_count = self._context, account.descriptor_count
        now = context.runtime.get_time()
        with contextlib.suppress(TopicringError):
            counts = await count_descriptors(context, publisher, COUNT_TIMEOUT)
            account.descriptor_count += counts[publisher] - previous_count
            account.counted_at, account.uncounted_row_count = now, 0
        account.counting = None


def _find_refusal(
    account: _Account, charge: Charge, now: float, is_count_overdue: bool
) -> OverloadedError | QuotaExceededError | None:
    if charge.quota and account.descriptor_count + charge.row_count > charge.quota:
        return QuotaExceededError(
            f"publisher {charge.publisher} has {account.descriptor_count:,} descriptors, and "
            f"{charge.row_count:,} more would exceed its token's quota of {charge.quota:,}; delete "
            "some, or ask the issuer for a token with a larger --quota"
        )
    allowance = max(UNCOUNTED_FRACTION * charge.quota, MAX_BATCH_SIZE)
    if is_count_overdue and account.uncounted_row_count + charge.row_count > allowance:
        return OverloadedError(
            f"the descriptors of publisher {charge.publisher} cannot be counted for its quota, "
            f"because a range does not answer, and it has added {account.uncounted_row_count:,} "
            "meanwhile; retry later"
        )
    if not charge.write_rate:
        return None
    if (delay := account.paid_until + charge.row_count / charge.write_rate - now) > 0:
        return OverloadedError(
            f"publisher {charge.publisher} has exceeded its token's write rate of "
            f"{charge.write_rate:,} descriptors a second; retry in "
            f"{math.ceil(delay)} s, or ask the issuer for a larger --write-rate"
        )
    return None
