"""The first state of a split's new group, which its founders take from their copies of the source.

Each captures the interval as it applies Begin, so all have the same rows. The source then stages
only the deduplication records, and the keys that were written after Begin.
"""

import asyncio
from typing import NamedTuple

from topicring.protocol.steps import Incoming, SourcePhase
from topicring.replica.state.range_state import RangeState
from topicring.replica.state.snapshot import RangeCapture
from topicring.storage.disk import Disk
from topicring.storage.files import Content

_LIFETIME = 30.0  # Longer than the offer of a founder.


class SplitCapture(NamedTuple):
    handoff_id: int
    capture: RangeCapture


def capture_split(state: RangeState, peer_name: str) -> SplitCapture | None:
    """Call just after an accepted Begin. Return None unless `peer_name` founds its target."""
    if (outgoing := state.outgoing) is None or outgoing.phase is not SourcePhase.COPYING:
        return None
    handoff = outgoing.handoff
    if not handoff.is_split or all(m.peer.name != peer_name for m in handoff.target.members):
        return None
    first_state = RangeState(state.manifest)
    first_state.incoming = Incoming(handoff, outgoing.begin_index)
    return SplitCapture(
        handoff.id, RangeCapture(first_state, state.table.capture(handoff.interval))
    )


class SplitRows:
    """Keeps the files of a `SplitCapture` beyond the end of the membership that captured them."""

    def __init__(self) -> None:
        self._contents: dict[int, Content] = {}  # By handoff id.

    async def keep_capture(self, disk: Disk, split: SplitCapture) -> None:
        chunks, files = await disk.write_files(split.capture.persist)
        self._contents = {split.handoff_id: Content(chunks, await disk.stage_files(files))}
        asyncio.get_running_loop().call_later(_LIFETIME, self.take_content, split.handoff_id)

    def take_content(self, handoff_id: int) -> Content | None:
        return self._contents.pop(handoff_id, None)
