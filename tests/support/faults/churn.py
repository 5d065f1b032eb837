"""Makes peers of a `topicring cluster up` directory join, leave and crash at a steady rate."""

import asyncio
import itertools
import json
import random
import time
from pathlib import Path

import psutil

from tests.support.faults.exchange import run_command

# Half of the events are joins, so the cluster keeps its size.
EVENT_CYCLE = ("join", "kill", "join", "leave")


def find_process(peer):
    """Return the peer's process, or None. A process that reuses its pid is not returned."""
    try:
        process = psutil.Process(peer["pid"]) if peer["pid"] else None
        paths = [Path(file.path) for file in process.open_files()] if process else []
    except psutil.Error:
        return None
    return process if Path(peer["pid_file"]).resolve() in paths else None


class ChurnDriver:
    def __init__(self, data_directory, seed, report_event):
        self._data_directory = data_directory
        self._random = random.Random(seed)
        self._report_event = report_event
        self._removed_names = set()
        # Excludes a peer that is still joining, whose exit would fail its `cluster add`.
        self._joined_peers = self._load_peers()
        # `cluster add` rewrites cluster.json, so joins run one at a time.
        self._join_lock = asyncio.Lock()

    async def run_events(self, share_per_minute, duration):
        """Start events on schedule, even if earlier ones still run. Return the failure count."""
        peer_count = sum(find_process(peer) is not None for peer in self._joined_peers)
        if not peer_count:
            raise ValueError(f"no peer of {self._data_directory} is running")
        interval = 60 / (share_per_minute * peer_count)
        tasks = []
        for event in itertools.islice(itertools.cycle(EVENT_CYCLE), round(duration / interval)):
            tasks.append(asyncio.create_task(self._run_event(event)))
            await asyncio.sleep(interval)
        return sum("error" in report for report in await asyncio.gather(*tasks))

    def _load_peers(self):
        return json.loads((self._data_directory / "cluster.json").read_text())["peers"]

    def _choose_peer(self):
        peers = [peer for peer in self._joined_peers if peer["name"] not in self._removed_names]
        self._random.shuffle(peers)
        for peer in peers:
            if process := find_process(peer):
                self._removed_names.add(peer["name"])
                return peer, process
        raise RuntimeError(f"no peer of {self._data_directory} is running")

    async def _run_event(self, event):
        start = time.monotonic()
        report = {"event": event, "start": round(start, 3)}
        try:
            if event == "join":
                async with self._join_lock:
                    await run_command(
                        "cluster", "add", "--peers", 1, "--data-dir", self._data_directory
                    )
                    self._joined_peers = self._load_peers()
            else:
                peer, process = self._choose_peer()
                report["peer"] = peer["name"]
                if event == "kill":
                    process.kill()
                else:
                    await run_command("leave", "--data-dir", peer["data_dir"])
        except RuntimeError as error:
            report["error"] = str(error)
        report["seconds"] = round(time.monotonic() - start, 3)
        self._report_event(report)
        return report
