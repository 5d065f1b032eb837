"""Overlapping updates of one source, repeats of their deletions, cancellations and counts."""

import asyncio
import random

from msgspec.structs import replace

from tests.support.faults.history import PART_SEPARATOR
from tests.support.faults.recorder import create_idempotency_key

UPDATE_SHARE = 0.05  # Of the rate of other writes.
COUNT_RATE = 0.2
# The short ones end in 207, 503 and 504 even without a fault.
TIMEOUTS_MS = (5, 50, 15_000, 15_000)
MAX_UPDATE_DELAY = 0.01


async def run_overlapping_updates(workload):
    """No other operation writes this source, so one of its descriptors must remain."""
    recorder, source = workload.recorder, workload.create_row().source
    rows = [
        replace(workload.create_row(), source=f"{source}{PART_SEPARATOR}{part}")
        for part in range(random.randint(2, 3))
    ]

    async def update_source(row):
        await asyncio.sleep(random.uniform(0, MAX_UPDATE_DELAY))
        if (write := await recorder.send_write([row])).status == 200:
            row.id, others = (
                write.rows[0].id,
                [other_row for other_row in rows if other_row is not row],
            )
            timeout_ms = random.choice(TIMEOUTS_MS)
            return await recorder.send_source_deletion(row.id, others, timeout_ms=timeout_ms)
        return None

    deletions = list(filter(None, await asyncio.gather(*map(update_source, rows))))
    await recorder.fetch_listing(source=source)
    if deletions:
        deletion, version = random.choice(deletions), workload.create_row().version
        write = await recorder.send_write([replace(row, version=version) for row in rows])
        await recorder.send_source_deletion(
            deletion.kept_id, deletion.rows, deletion.idempotency_key
        )
        if write.status == 200:
            await recorder.fetch_listing(source=source)


async def run_cancellation(workload):
    recorder, key = workload.recorder, create_idempotency_key()
    if (write := await recorder.send_write([workload.create_row()])).status != 200:
        return
    row = replace(write.rows[0], version=random.choice((None, workload.create_row().version)))
    await asyncio.gather(
        recorder.send_write([row], key, timeout_ms=random.choice(TIMEOUTS_MS)),
        recorder.send_cancellation(row, key),
    )
    await recorder.send_write([row], key)
    await recorder.send_lookup(row)
