"""Ordinary operating conditions that must stop no range."""

import asyncio
import contextlib
import os
import resource
import socket
import subprocess
import tempfile
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from tests.support.faults.exchange import TOPICRING, get_followers, run_command, wait_until
from tests.support.faults.skewed_clock import build_program, set_clock_offset

FILE_DESCRIPTOR_LIMIT = 1024
IDLE_CONNECTION_COUNT = 1100


def read_log(exchange, name):
    return Path(exchange.cluster.get_peer(name).log_file).read_text()


async def test_learner_dies_just_after_two_voters_of_an_idle_group(start_exchange):
    exchange = await start_exchange(6, has_load=False)
    await exchange.load_vectors([exchange.workload.create_vector() for _ in range(20)])
    for delay in (0.5, 2.0):
        [key_range] = await exchange.wait_until_healthy()
        voter_names, [learner_name] = get_followers(key_range)[:2], key_range["learners"]
        await exchange.kill_peers(*voter_names)
        await asyncio.sleep(delay)
        await exchange.kill_peers(learner_name)
        await asyncio.sleep(5)  # The leader notices the voters' silence before the learner's.
        await exchange.write_to_range(key_range)
        await exchange.start_peers(*voter_names, learner_name)
    await exchange.verify_promises()


async def test_containers_with_one_data_directory_path_keep_their_ids(start_exchange, tmp_path):
    mount_point = tmp_path / "data"
    mount_point.mkdir()

    def build_container(directory, *command):
        script = 'mount --bind "$1" "$2" && shift 2 && exec "$@"'
        return "unshare", "-Urm", "sh", "-c", script, "sh", directory, mount_point, *command

    if subprocess.run(["env", *build_container(tmp_path, "true")]).returncode:
        pytest.skip("needs unprivileged mount namespaces")
    exchange = await start_exchange(3, has_load=False)
    names = list(exchange.running_names)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as runtime_directory:

        async def restart_containers():
            await asyncio.gather(*map(exchange.stop_peer, names))
            exchange.running_names.clear()
            for name in names:
                program = build_container(exchange.get_data_directory(name), *TOPICRING)
                options = "--data-dir", mount_point, "--runtime-dir", runtime_directory
                # The first start counts as a reboot, which a group of 3 must have confirmed.
                exchange.spawn_peer(name, *options, "--trust-disk", program=program)
            await exchange.wait_until_healthy()
            await exchange.load_vectors([exchange.workload.create_vector() for _ in range(20)])
            return [read_log(exchange, name).count("new member id") for name in names]

        # Only the first start finds no watermark in `runtime_directory`.
        assert await restart_containers() == await restart_containers() == [1, 1, 1]
        await exchange.verify_promises()


async def test_more_idle_connections_than_file_descriptors(start_exchange):
    exchange = await start_exchange(3)
    [key_range] = await exchange.wait_until_healthy()
    name = get_followers(key_range)[0]
    await exchange.kill_peers(name)
    script = f'ulimit -n {FILE_DESCRIPTOR_LIMIT} && exec "$@"'
    exchange.spawn_peer(name, program=("sh", "-c", script, "sh", *TOPICRING))
    await exchange.wait_until_healthy()

    _, own_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (own_limit, own_limit))
    url, directory = urlsplit(exchange.get_url(name)), exchange.get_data_directory(name)
    with contextlib.ExitStack() as stack:
        for _ in range(IDLE_CONNECTION_COUNT):
            address = url.hostname, url.port
            stack.enter_context(await asyncio.to_thread(socket.create_connection, address))
        # Each write needs this peer's disk, and a checkpoint opens new files.
        [log_path] = directory.glob("replica-*/log")
        first_log = stack.enter_context(log_path.open("rb"))
        while os.fstat(first_log.fileno()).st_nlink:
            await exchange.load_vectors([exchange.workload.create_vector() for _ in range(5000)])
        assert (await exchange.fetch_status(name))["ready"]
    assert "disk failed" not in read_log(exchange, name)
    await exchange.verify_promises()


async def test_leader_whose_wall_clock_is_behind_takes_writes(start_exchange, tmp_path):
    exchange = await start_exchange(3, has_load=False)
    names = list(exchange.running_names)
    await exchange.kill_peers(*names)
    for name in names:
        set_clock_offset(tmp_path / name, 0)
        exchange.spawn_peer(name, program=build_program(tmp_path / name))
    [key_range] = await exchange.wait_until_healthy()
    set_clock_offset(tmp_path / key_range["leader"], -90)
    await asyncio.sleep(2)  # The leader reads the clocks at each heartbeat.
    assert (await exchange.recorder.send_write([exchange.workload.create_row()])).status == 200
    await exchange.verify_promises()


async def test_a_recovery_waits_until_a_clock_a_day_ahead_is_corrected(start_exchange, tmp_path):
    exchange = await start_exchange(3, has_load=False)
    survivor, *lost_names = exchange.running_names
    await exchange.kill_peers(survivor, *lost_names)
    offset_path = tmp_path / survivor
    set_clock_offset(offset_path, 86_400)
    exchange.spawn_peer(survivor, program=build_program(offset_path))

    command = "recover", "--data-dir", exchange.get_data_directory(survivor), "--yes"

    async def is_clock_refused():
        with pytest.raises(RuntimeError) as refusal:  # For another reason until it has started.
            await run_command(*command)
        return "ahead of the administrator's clock" in str(refusal.value)

    await wait_until(is_clock_refused, "the recovery is refused")
    set_clock_offset(offset_path, 0)
    await run_command(*command)
    await exchange.start_peers(*lost_names)
    await exchange.verify_promises()
