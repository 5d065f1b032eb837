"""Resolves the host names of peers, so that a slow or failed DNS server blocks no other dial."""

import _thread
import asyncio
import contextlib
import socket
import threading

from aiohappyeyeballs import AddrInfoType

# After this long, a dial uses the addresses of the last lookup that succeeded.
MAX_LOOKUP_WAIT = 0.25
MAX_CACHED_NAMES = 8192
THREAD_START_TIMEOUT = 5.0

_Name = tuple[str, int]
_Result = list[AddrInfoType] | Exception


class Resolver:
    """Each name has one lookup at a time, in a thread of its own: libuv runs only two at once."""

    def __init__(self) -> None:
        self._cache: dict[_Name, list[AddrInfoType]] = {}  # The oldest entry comes first.
        self._lookups: dict[_Name, asyncio.Future[_Result]] = {}

    async def resolve_host(self, host: str, port: int) -> list[AddrInfoType]:
        """Raises `OSError` or `ValueError` only for a name that was never resolved."""
        name = host, port
        lookup, cached = self._lookups.get(name) or self._start_lookup(name), self._cache.get(name)
        await asyncio.wait([lookup], timeout=MAX_LOOKUP_WAIT if cached else None)
        result = lookup.result() if lookup.done() else TimeoutError()
        if not isinstance(result, Exception):
            return result
        if cached:
            return cached
        raise result

    def _start_lookup(self, name: _Name) -> asyncio.Future[_Result]:
        loop = asyncio.get_running_loop()
        is_claimed = threading.Lock()  # By the thread or by `fail_lookup`, whichever runs first.

        def fail_lookup(reason: object) -> None:
            if is_claimed.acquire(blocking=False):
                self._finish_lookup(name, OSError(f"cannot resolve {name[0]}: {reason}"))

        def run_lookup() -> None:
            if not is_claimed.acquire(blocking=False):
                return
            try:
                result: _Result = list(socket.getaddrinfo(*name, type=socket.SOCK_STREAM))
            except (OSError, ValueError) as error:
                result = error
            except MemoryError:
                result = OSError("no memory for a lookup")
            with contextlib.suppress(RuntimeError):  # The loop has closed.
                loop.call_soon_threadsafe(self._finish_lookup, name, result)

        lookup = self._lookups[name] = loop.create_future()
        try:
            # A lookup that hangs must not delay the exit of the process. `Thread.start` would block
            # the event loop forever if the new thread lacked the memory to run.
            _thread.start_new_thread(run_lookup, ())
        except RuntimeError as error:
            fail_lookup(error)
        else:
            loop.call_later(THREAD_START_TIMEOUT, fail_lookup, "its thread did not start")
        return lookup

    def _finish_lookup(self, name: _Name, result: _Result) -> None:
        self._lookups.pop(name).set_result(result)
        if not isinstance(result, Exception):
            self._cache.pop(name, None)
            self._cache[name] = result
            if len(self._cache) > MAX_CACHED_NAMES:
                del self._cache[next(iter(self._cache))]
