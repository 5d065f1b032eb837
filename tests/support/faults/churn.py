"""Makes peers of a `topicring cluster up` directory join, leave and crash at a steady rate."""

import asyncio
import itertools
import json
import random
import time
from pathlib import Path

import aiohttp
import psutil

from tests.support.faults.exchange import fetch_json, run_command

# Half of the events are joins, so the cluster keeps its size.
EVENT_CYCLES = {
    "mixed": ("join", "kill", "join", "leave"),
    "kills": ("kill-leader", "join", "kill", "join", "kill", "join"),
}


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

    async def run_events(self, share_per_minute, duration, cycle_name="mixed"):
        """Start events on schedule, even if earlier ones still run. Return the failure count."""
        peer_count = sum(find_process(peer) is not None for peer in self._joined_peers)
        if not peer_count:
            raise ValueError(f"no peer of {self._data_directory} is running")
        interval = 60 / (share_per_minute * peer_count)
        tasks = []
        events = itertools.cycle(EVENT_CYCLES[cycle_name])
        for event in itertools.islice(events, round(duration / interval)):
            tasks.append(asyncio.create_task(self._run_event(event)))
            await asyncio.sleep(interval)
        return sum("error" in report for report in await asyncio.gather(*tasks))

    def _load_peers(self):
        return json.loads((self._data_directory / "cluster.json").read_text())["peers"]

    def _list_remaining_peers(self):
        return [peer for peer in self._joined_peers if peer["name"] not in self._removed_names]

    async def _fetch_leaders(self):
        peers = self._list_remaining_peers()
        async with aiohttp.ClientSession() as session:
            for peer in peers:
                if ring := await fetch_json(session, peer["url"] + "/v1/ring"):
                    names = {key_range["leader"] for key_range in ring["ranges"]}
                    return [peer for peer in peers if peer["name"] in names]
        return []

    def _choose_peer(self, peers):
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
                is_leader = event == "kill-leader"
                peers = await self._fetch_leaders() if is_leader else self._list_remaining_peers()
                peer, process = self._choose_peer(peers)
                report["peer"] = peer["name"]
                if event == "leave":
                    await run_command("leave", "--data-dir", peer["data_dir"])
                else:
                    process.kill()
        except RuntimeError as error:
            report["error"] = str(error)
        report["seconds"] = round(time.monotonic() - start, 3)
        self._report_event(report)
        return report
