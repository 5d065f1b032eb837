"""Changes a row in one member, as a bug would.

Usage: python -m tests.support.row_changes ARGUMENTS... runs `topicring ARGUMENTS` with a short
period between row checks. SIGUSR1 then changes the member's first row.
"""

import asyncio
import runpy
import signal
from unittest import mock

from msgspec.structs import replace

from topicring.replica import verification
from topicring.replica.replica import Replica

SHORT_PERIOD = 3.0


def use_short_period():
    return mock.patch.multiple(verification, MIN_PERIOD=SHORT_PERIOD, PERIOD_PER_BYTE=0.0)


def change_row(replica, letter=b"X"):
    """Replace the first letter of the first row's source. Every stored checksum stays valid."""
    table = replica.state.table
    row = table.scan(replica.state.interval, 1)
    head, field, tail = row.payloads.partition(b'"source":"')
    table.upsert(replace(row, payloads=head + field + letter + tail[1:]))


def main():
    start_replica = Replica.start

    async def start_and_watch_signal(replica):
        await start_replica(replica)
        asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, change_row, replica)

    with use_short_period(), mock.patch.object(Replica, "start", start_and_watch_signal):
        runpy.run_module("topicring", run_name="__main__")


if __name__ == "__main__":
    main()
