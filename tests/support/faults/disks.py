"""Copies and damages the data directories of real peers."""

import resource
import shutil
import signal

import psutil

from tests.support.faults.exchange import wait_until


def delete_watermark(exchange, name):
    """Lose the tmpfs file, as a reboot does."""
    exchange.cluster.get_peer(name).find_watermark_path().unlink()


def limit_file_size(exchange, name, byte_count):
    """Make every write past `byte_count` fail, in every file of the peer."""
    limits = byte_count, resource.RLIM_INFINITY
    resource.prlimit(exchange.get_pid(name), resource.RLIMIT_FSIZE, limits)


async def copy_disk(exchange, name, destination):
    exchange.send_signal(signal.SIGSTOP, name)
    process = psutil.Process(exchange.get_pid(name))
    await wait_until(lambda: process.status() == psutil.STATUS_STOPPED, f"{name} is stopped")
    shutil.copytree(exchange.get_data_directory(name), destination)
    exchange.send_signal(signal.SIGCONT, name)
