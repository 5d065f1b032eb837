"""On a leader: chooses the range's dictionary, and seals the rows of large commands with it.

The dictionary is replicated state, and a sealed row uses the one at its position in the log.
"""

import contextlib
import functools
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from topicring.curve.interval import KEY_SPACE
from topicring.index.building import choose_dictionary
from topicring.index.sealing import has_valid_lengths, seal_batch
from topicring.model.batch import DescriptorBatch
from topicring.model.errors import TopicringError
from topicring.protocol.commands import Command, DictionaryChange, TimedWrite
from topicring.protocol.replica_messages import Registration
from topicring.protocol.steps import Stage
from topicring.replica.state.machine import RangeMachine
from topicring.runtime.environment import Runtime
from topicring.runtime.tasks import TaskSet

MIN_SEALED_BYTES = 4096  # Fewer rows cost the members less than the leader's cold code would.
# Of the table's long payloads. A later first dictionary would have every member compress them.
MIN_DICTIONARY_BYTES = 2 << 20
_SAMPLE_ROWS = 16_384
_COMMIT_TIMEOUT = 10.0


class Sealer:
    def __init__(
        self,
        runtime: Runtime,
        machine: RangeMachine,
        propose: Callable[[Command, float], Awaitable[object]],
    ) -> None:
        self._runtime = runtime
        self._machine = machine
        self._propose = propose
        self._tasks = TaskSet(is_critical=False)
        self._is_choosing = False
        # The dictionary is checked each time that a table's worth of rows has been written.
        self._bytes_until_check = 0

    async def close(self) -> None:
        await self._tasks.close()

    def seal_command(self, command: Command) -> Command:
        """Return `command`, or its sealed form. It must be the next entry of the log."""
        message = command.write if isinstance(command, TimedWrite) else command
        if not isinstance(message, Registration | Stage):
            return command
        self._bytes_until_check -= len(message.rows)
        if self._bytes_until_check < 0 and not self._is_choosing:
            self._check_dictionary()
        state = self._machine.state
        if len(message.rows) < MIN_SEALED_BYTES:
            return command
        if state.dictionary is None or DictionaryChange in map(
            type, self._machine.pending.values()
        ):
            return command
        batch = DescriptorBatch.decode(message.rows, state.manifest.dimensions)
        sealed = seal_batch(batch, state.dictionary)
        if sealed is batch or not has_valid_lengths(sealed):
            return command
        message = replace(message, rows=sealed.encode())
        return replace(command, write=message) if isinstance(command, TimedWrite) else message

    def _check_dictionary(self) -> None:
        table = self._machine.state.table
        self._bytes_until_check = MIN_DICTIONARY_BYTES - table.count_cold_payload_bytes()
        if self._bytes_until_check <= 0:
            self._bytes_until_check, self._is_choosing = table.estimate_sizes().encoded_bytes, True
            self._tasks.spawn(self._change_dictionary())

    async def _change_dictionary(self) -> None:
        state = self._machine.state
        try:
            sample = state.table.sample_rows(KEY_SPACE, _SAMPLE_ROWS)
            candidates = [*filter(None, [state.dictionary]), *state.table.list_dictionaries()]
            with contextlib.suppress(TopicringError):  # The members then compress for themselves.
                choose = functools.partial(choose_dictionary, sample, candidates)
                dictionary = await self._runtime.run_in_worker(choose)
                if dictionary is not None and dictionary is not state.dictionary:
                    command = DictionaryChange(dictionary.data, dictionary.ratio)
                    await self._propose(command, _COMMIT_TIMEOUT)
        finally:
            self._is_choosing = False
