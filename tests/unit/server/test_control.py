import asyncio
import errno
import os
import shutil
import signal
import socket
import threading

import pytest

from tests.support.open_bugs import mark_open_bug
from topicring.model.errors import ForbiddenError, InvalidRequestError, UnavailableError
from topicring.server import control
from topicring.server.control import CommandCancelledError, ControlServer, send_command
from topicring.server.supervisor.directories import get_worker_directory


@pytest.fixture
async def data_directory(tmp_path):
    async def echo_arguments(arguments):
        return arguments

    directory = tmp_path / ("d" * 200)  # Longer than the path of a Unix socket may be.
    directory.mkdir()
    server = ControlServer(directory, {"echo": echo_arguments})
    await server.start()
    yield directory
    await server.close()


async def test_command_returns_its_result(data_directory):
    assert await asyncio.to_thread(send_command, data_directory, "echo", 30, k=1) == {"k": 1}


async def test_server_restarts_on_a_full_disk(tmp_path, monkeypatch):
    def refuse_write(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    server = ControlServer(tmp_path, {"echo": asyncio.Queue().put})
    await server.start()
    await server.close()
    monkeypatch.setattr(control, "write_private_file", refuse_write)
    await server.start()
    assert await asyncio.to_thread(send_command, tmp_path, "echo", 30) is None
    await server.close()


@pytest.mark.parametrize(
    "is_hanging",
    [False, pytest.param(True, marks=mark_open_bug("10.533: it still accepts", "did not answer"))],
    ids=["exited", "hanging"],
)
async def test_second_worker_answers_for_a_failed_first_one(tmp_path, monkeypatch, is_hanging):
    monkeypatch.setattr(control, "_CANCELLATION_TIMEOUT", 0.1)
    directory = get_worker_directory(tmp_path, 2)
    directory.mkdir(parents=True)
    first, second = (ControlServer(d, {"echo": asyncio.Queue().put}) for d in (tmp_path, directory))
    await first.start()
    await first.close()
    await second.start()
    try:
        with socket.socket(socket.AF_UNIX) as listener:
            if is_hanging:  # The kernel completes connections, but no process reads them.
                listener.bind(first.address)
                listener.listen()
            timeout = 1 if is_hanging else 30
            assert await asyncio.to_thread(send_command, tmp_path, "echo", timeout) is None
    finally:
        await second.close()


async def test_unknown_command_is_refused(data_directory):
    with pytest.raises(InvalidRequestError, match="'absent'"):
        await asyncio.to_thread(send_command, data_directory, "absent", 30)


async def test_copied_directory_does_not_address_the_original(data_directory, tmp_path):
    copy = shutil.copytree(data_directory, tmp_path / "copy")
    with pytest.raises(UnavailableError, match="no peer is running"):
        await asyncio.to_thread(send_command, copy, "echo", 30)


async def test_other_user_is_refused(data_directory, monkeypatch):
    def get_remote_user(connection):
        is_server_side = bool(connection.getsockname())
        return os.geteuid() + is_server_side

    monkeypatch.setattr(control, "_get_remote_user", get_remote_user)
    with pytest.raises(ForbiddenError):
        await asyncio.to_thread(send_command, data_directory, "echo", 30)


@pytest.mark.parametrize("command", ["cancellable", "continuing"])
def test_interrupted_command_is_cancelled_only_if_the_peer_confirms_it(
    tmp_path, monkeypatch, command
):
    monkeypatch.setattr(control, "_CANCELLATION_TIMEOUT", 30 if command == "cancellable" else 0.1)
    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    loop, futures = asyncio.new_event_loop(), []

    async def interrupt_client(_):
        futures.append(loop.create_future())
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
        await futures[0]

    server = ControlServer(tmp_path, {command: interrupt_client}, {"cancellable"})
    loop.run_until_complete(server.start())
    (thread := threading.Thread(target=loop.run_forever)).start()
    try:
        with pytest.raises(
            CommandCancelledError if command == "cancellable" else KeyboardInterrupt
        ):
            send_command(tmp_path, command, 30)
        assert futures[0].cancelled() == (command == "cancellable")
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)
        asyncio.run_coroutine_threadsafe(server.close(), loop).result()
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()
