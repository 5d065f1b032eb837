"""The state that a supervisor and its workers share, in memory that a fork keeps shared."""

import ctypes
import enum
import mmap
import time

from topicring.model.worker_names import MAX_WORKER_COUNT

HEARTBEAT_PERIOD = 0.5
START_TIMEOUT = 120.0  # A worker whose disk hangs reports no failure.
_HEARTBEAT_TIMEOUT = 3.0
_MAX_TEXT_BYTES = 1024
_MAX_SOCKET_NAME_BYTES = 108


class WorkerState(enum.IntEnum):
    UNUSED = 0  # It has not been started, or has left.
    STARTING = 1
    SERVING = 2
    STOPPING = 3
    EXITED = 4  # The supervisor will start it again.


class WorkerSlot(ctypes.Structure):
    """The worker writes it while it runs, and the supervisor otherwise."""

    _fields_ = (
        ("state", ctypes.c_int),
        ("is_ready", ctypes.c_bool),
        ("heartbeat_time", ctypes.c_double),
        ("start_time", ctypes.c_double),
        ("_control_name", ctypes.c_char * _MAX_SOCKET_NAME_BYTES),
        ("_failure", ctypes.c_char * _MAX_TEXT_BYTES),
    )

    @property
    def control_address(self) -> bytes:
        """An abstract socket's leading zero byte would end the stored string."""
        return b"\0" + bytes(self._control_name)

    @control_address.setter
    def control_address(self, address: bytes) -> None:
        self._control_name = address[1:]

    @property
    def failure(self) -> str:
        """Why the worker last exited, or cannot start; empty once it serves again."""
        return str(self._failure.decode(errors="ignore"))

    @failure.setter
    def failure(self, message: str) -> None:
        self._failure = message.encode(errors="replace")[:_MAX_TEXT_BYTES]

    @property
    def is_responsive(self) -> bool:
        return bool(time.monotonic() < self.heartbeat_time + _HEARTBEAT_TIMEOUT)

    @property
    def is_start_overdue(self) -> bool:
        is_starting = self.state == WorkerState.STARTING
        return bool(is_starting and time.monotonic() > self.start_time + START_TIMEOUT)


class WorkerTable(ctypes.Structure):
    _fields_ = (
        ("can_add_workers", ctypes.c_bool),  # The first worker sets this and the next.
        ("is_host_leaving", ctypes.c_bool),
        ("share_count", ctypes.c_int),  # Into how many parts the host's limits are divided now.
        ("disk_bytes", ctypes.c_int64),  # The largest capacity that a worker has measured.
        ("_slots", WorkerSlot * MAX_WORKER_COUNT),
    )

    @classmethod
    def create(cls) -> "WorkerTable":
        return cls.from_buffer(mmap.mmap(-1, ctypes.sizeof(cls)))

    def get_slot(self, number: int) -> WorkerSlot:
        slot: WorkerSlot = self._slots[number - 1]
        return slot

    def get_used_slots(self) -> dict[int, WorkerSlot]:
        """Return them by worker number, in ascending order."""
        return {number: slot for number, slot in enumerate(self._slots, 1) if slot.state}
