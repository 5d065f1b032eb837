"""The local control socket, for commands that only a peer's operator may give.

The socket is in Linux's abstract namespace, so the data directory's path may have any length and
the directory holds only regular files. Its name is random, and stored in the data directory. The
kernel's record of the connecting user decides access: the peer's own user, or root.
"""

import asyncio
import logging
import os
import secrets
import socket
import struct
from collections.abc import Awaitable, Callable, Container, Mapping
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

import msgspec

from topicring.model.errors import (
    ForbiddenError,
    InvalidRequestError,
    OutcomeUnknownError,
    TopicringError,
    UnavailableError,
    build_error,
)
from topicring.runtime.files import is_out_of_space, path_exists, write_private_file
from topicring.runtime.tasks import TaskSet
from topicring.server.supervisor.directories import get_worker_directory, list_existing_workers
from topicring.storage.errors import DiskFailedError

logger = logging.getLogger(__name__)

# Takes the command's arguments, and returns a JSON-serialisable result.
CommandHandler = Callable[[dict[str, Any]], Awaitable[Any]]

_NAME_FILE = "control-socket"
_UCRED = struct.Struct("iII")  # pid, uid, gid
_REQUEST_TIMEOUT = 10.0
_MAX_REQUEST_BYTES = 8 << 20  # A grant of a recovery has up to 4 MiB.
_CANCELLATION_TIMEOUT = 3.0


class CommandCancelledError(TopicringError):
    """The peer has confirmed that it stopped the command before its end."""


class _Request(msgspec.Struct):
    command: str
    arguments: dict[str, Any]


class _Reply(msgspec.Struct):
    result: Any = None
    error: tuple[str, str] | None = None  # The code and the message.
    is_cancelled: bool = False


class ControlServer:
    """Start it only while holding the data directory's lock.

    A command in `cancellable_commands` is cancelled when its client closes the connection or exits.
    Every other command runs to its end.
    """

    address: bytes  # Set by `start`.

    def __init__(
        self,
        data_directory: Path,
        handlers: Mapping[str, CommandHandler],
        cancellable_commands: Container[str] = (),
    ) -> None:
        self._data_directory = data_directory
        self._handlers = handlers
        self._cancellable_commands = cancellable_commands
        self._tasks = TaskSet(is_critical=False)
        self._server: asyncio.Server | None = None

    async def start(self) -> None:
        path = self._data_directory / _NAME_FILE
        try:
            write_private_file(path, secrets.token_hex(16).encode())
        except OSError as error:
            # With the last name, a peer on a full disk still serves reads, deletes and `recover`.
            if not (is_out_of_space(error) and path_exists(path)):
                raise DiskFailedError(f"cannot write {path}: {error}") from error
        listener = socket.socket(socket.AF_UNIX)
        self.address = _read_address(self._data_directory)
        listener.bind(self.address)
        self._server = await asyncio.start_unix_server(
            self._accept_connection, sock=listener, limit=_MAX_REQUEST_BYTES
        )

    async def close(self) -> None:
        if self._server is not None:
            self._server.close()
        await self._tasks.close()

    def _accept_connection(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self._tasks.spawn(self._serve_connection(reader, writer))

    async def _serve_connection(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with closing(writer):
            try:
                user_id = _get_remote_user(writer.get_extra_info("socket"))
                # Closing before the request is read would reset the connection, and lose the reply.
                request = await self._read_request(reader)
                _check_access(user_id, os.geteuid())
                reply = await self._run_command(request, reader)
            except TopicringError as error:
                reply = _Reply(error=(error.code, str(error)))
            if not writer.is_closing():
                writer.write(msgspec.json.encode(reply) + b"\n")

    async def _run_command(self, request: _Request, reader: asyncio.StreamReader) -> _Reply:
        try:
            async with asyncio.timeout(None) as scope:
                watcher = self._tasks.spawn(self._watch_client(request, reader, scope))
                try:
                    return _Reply(await self._handlers[request.command](request.arguments))
                finally:
                    watcher.cancel()
        except TimeoutError:
            if not scope.expired():
                raise
            logger.warning("cancelled the command %s, because its client has gone", request.command)
            return _Reply(is_cancelled=True)
        except TopicringError as error:
            logger.warning("the command %s failed: %s", request.command, error)
            raise

    async def _watch_client(
        self, request: _Request, reader: asyncio.StreamReader, scope: asyncio.Timeout
    ) -> None:
        with suppress(OSError):
            await reader.read(1)
        if request.command in self._cancellable_commands:
            scope.reschedule(0)

    async def _read_request(self, reader: asyncio.StreamReader) -> _Request:
        try:
            async with asyncio.timeout(_REQUEST_TIMEOUT):
                request = msgspec.json.decode(await reader.readline(), type=_Request)
        except (OSError, ValueError) as error:
            raise InvalidRequestError(f"invalid control request: {error!r}") from error
        if request.command not in self._handlers:
            raise InvalidRequestError(f"unknown control command {request.command!r}")
        return request


def send_command(data_directory: Path, command: str, timeout: float, **arguments: Any) -> Any:
    """Run `command` in the peer that serves `data_directory`, and return its result.

    After a `KeyboardInterrupt` or `timeout` seconds, it asks the peer to cancel the command. It
    raises `CommandCancelledError` if the peer confirms that, or returns a result that came first.
    """
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(timeout)
        directory = _connect_to_any_worker(connection, data_directory)
        # Anyone can bind a stopped peer's abstract name, so check the other side too.
        owner = (directory / _NAME_FILE).stat().st_uid
        _check_access(_get_remote_user(connection), owner)
        data = bytearray()
        try:
            with suppress(OSError):
                connection.sendall(msgspec.json.encode(_Request(command, arguments)) + b"\n")
            _receive_line(connection, data)
        except KeyboardInterrupt:
            if not _request_cancellation(connection, data):
                raise
        if not _request_cancellation(connection, data):
            raise OutcomeUnknownError(
                f"the peer on {data_directory} exited or did not answer {command!r} within "
                f"{timeout:g} seconds; the command may still take effect"
            )
    return _decode_result(command, data)


async def call_command(address: bytes, command: str, **arguments: Any) -> Any:
    """Like `send_command`, for another worker of this process's user. Cancellation is passed on."""
    try:
        with socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as connection:
            connection.connect(address)  # uvloop cannot connect to an abstract name.
            _check_access(_get_remote_user(connection), os.geteuid())
            reader, writer = await asyncio.open_unix_connection(
                sock=connection.dup(), limit=_MAX_REQUEST_BYTES
            )
        with closing(writer):
            writer.write(msgspec.json.encode(_Request(command, arguments)) + b"\n")
            return _decode_result(command, await reader.readuntil())
    except (OSError, asyncio.IncompleteReadError) as error:
        raise UnavailableError(f"a worker exited before it answered {command!r}") from error


def _connect_to_any_worker(connection: socket.socket, data_directory: Path) -> Path:
    """Return the directory of the first worker that accepts. Each answers for its whole host."""
    for number in list_existing_workers(data_directory):
        directory = get_worker_directory(data_directory, number)
        with suppress(FileNotFoundError, ConnectionRefusedError):
            connection.connect(_read_address(directory))
            return directory
    raise UnavailableError(f"no peer is running on {data_directory}")


def _decode_result(command: str, data: bytes | bytearray) -> Any:
    reply = msgspec.json.decode(data, type=_Reply)
    if reply.is_cancelled:
        raise CommandCancelledError(f"{command} was interrupted or timed out, and is cancelled")
    if reply.error is not None:
        raise build_error(*reply.error)
    return reply.result


def _receive_line(connection: socket.socket, data: bytearray) -> None:
    with suppress(OSError):
        while not data.endswith(b"\n") and (chunk := connection.recv(1 << 16)):
            data += chunk


def _request_cancellation(connection: socket.socket, data: bytearray) -> bool:
    """Return whether `data` then holds a reply. Has no effect on a command that has ended."""
    with suppress(OSError):
        connection.shutdown(socket.SHUT_WR)
    connection.settimeout(_CANCELLATION_TIMEOUT)
    _receive_line(connection, data)
    return data.endswith(b"\n")


def _read_address(data_directory: Path) -> bytes:
    name = (data_directory / _NAME_FILE).read_bytes()
    # The inode keeps a copy of the directory from addressing the original's peer.
    status = data_directory.stat()
    return b"\0topicring-%b-%x-%x" % (name, status.st_dev, status.st_ino)


def _get_remote_user(connection: socket.socket) -> int:
    credentials = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _UCRED.size)
    return int(_UCRED.unpack(credentials)[1])


def _check_access(user_id: int, owner_id: int) -> None:
    if user_id not in (0, owner_id):
        raise ForbiddenError(f"the control socket belongs to user {owner_id}, not user {user_id}")
