"""Forking peers from a process that has loaded their code, so that they share its pages."""

import gc
import importlib
import logging
import os
import signal
import sys
import threading
from collections.abc import Callable, Iterable
from typing import NoReturn

from topicring.model.manifest import Manifest

logger = logging.getLogger(__name__)

# `ssl` and `socket` import these on first use, which would copy 1.5 MiB of pages into each peer.
_LAZY_STANDARD_MODULES = ("_strptime", "encodings.idna")


def preload_peer_code(manifest: Manifest, module_names: Iterable[str] = ()) -> None:
    from topicring.server.preparation import prepare_process  # Loads numba.

    gc.disable()  # Collections during the imports would take a tenth of their time.
    for module_name in ("topicring.server.process", *module_names, *_LAZY_STANDARD_MODULES):
        importlib.import_module(module_name)
    prepare_process(manifest)
    gc.enable()


def fork_child(run: Callable[[], object]) -> int:
    """Return the pid of a child that calls `run` and exits, with the code of any `SystemExit`."""
    if threading.active_count() > 1:
        raise RuntimeError(f"cannot fork with threads running: {threading.enumerate()}")
    # Otherwise the parent's handler could take a signal that is meant to stop the child.
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    try:
        if (pid := os.fork()) == 0:
            _run_in_child(run, mask)
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)
    return pid


def _run_in_child(run: Callable[[], object], mask: Iterable[int]) -> NoReturn:
    exit_code = 1
    try:
        signal.set_wakeup_fd(-1)
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)
        run()
        exit_code = 0
    except SystemExit as system_exit:
        exit_code = int(system_exit.code or 0)
    except BaseException:
        logger.exception("the process failed")
    finally:
        try:
            sys.stdout.flush()
            sys.stderr.flush()
        finally:
            os._exit(exit_code)  # Unwinding further would run the parent's cleanup.
