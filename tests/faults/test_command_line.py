"""`python -m tests.faults` against a preloaded cluster with churn."""

import asyncio
import json
import os
import signal
import sys

import pytest

from tests.support.faults.exchange import get_loopback_host, run_command
from tests.support.faults.history import load_history, save_history
from topicring import Client


async def run_tool(*arguments):
    return await run_command(*arguments, program=(sys.executable, "-m", "tests.faults"))


@pytest.fixture
async def data_directory(tmp_path, monkeypatch, pytestconfig):
    monkeypatch.chdir(pytestconfig.rootpath)
    monkeypatch.delenv("TOPICRING_TOKEN", raising=False)
    options = ["--data-dir", tmp_path / "cluster"]
    await run_command("cluster", "up", "--peers=6", "--listen-host", get_loopback_host(), *options)
    yield tmp_path / "cluster"
    await run_command("cluster", "down", "--delete", *options)


async def test_interrupted_recording_holds_every_write(data_directory, tmp_path):
    options = ["--url-file", data_directory / "cluster.json", "--output-dir", tmp_path]
    command = [sys.executable, "-m", "tests.faults", "record", *options, "--duration=100"]
    process = await asyncio.create_subprocess_exec(*command, process_group=0)
    async with asyncio.timeout(90):
        while not any(path.stat().st_size for path in tmp_path.glob("*.jsonl")):
            await asyncio.sleep(0.1)
        os.killpg(process.pid, signal.SIGINT)
        assert await process.wait() == 0

    await run_tool("list", *options)
    summary = json.loads(await run_tool("check", *tmp_path.glob("*.jsonl")))
    assert summary["violation_count"] == 0


async def test_churn_is_recorded_and_checked(data_directory, tmp_path):
    url_file, vectors_path = data_directory / "cluster.json", tmp_path / "preloaded.npy"
    state = json.loads(url_file.read_text())
    with Client(state["peers"][0]["url"], state["token"]) as client:
        client.register_many([[index / 200] * 16 for index in range(200)], ["preloaded"] * 200)
    options = ["--url-file", url_file, "--output-dir", tmp_path]
    baseline_options = ["--url-file", url_file, "--output-dir", tmp_path / "baseline"]
    rates = ["--query-rate=20", "--write-rate=20", "--drift-rows=200", "--processes=2"]

    await run_tool("list", *baseline_options, "--save-vectors", vectors_path)
    baseline = ["--baseline", *tmp_path.glob("baseline/*.jsonl")]
    assert len(load_history(baseline[1]).calls[0].rows) == 200
    _, event_lines = await asyncio.gather(
        run_tool("record", *options, "--topics", vectors_path, *rates, "--duration=8"),
        run_tool("churn", "--data-dir", data_directory, "--share=5", "--duration=8"),
    )
    events = sorted(json.loads(line)["event"] for line in event_lines.splitlines())
    assert events == ["join", "join", "kill", "leave"]
    await run_tool("list", "--url-file", url_file, "--output-dir", tmp_path / "final")
    [listing_path] = tmp_path.glob("final/*.jsonl")
    check_arguments = ["check", listing_path, *tmp_path.glob("*.jsonl"), *baseline, "--processes=2"]
    summary = json.loads(await run_tool(*check_arguments))
    assert summary["violation_count"] == 0
    assert summary["listing_sizes"][0] > 200

    history = load_history(listing_path)
    rows = history.calls[0].rows
    rows.remove(next(row for row in rows if row.source == "preloaded"))
    save_history(history, listing_path)
    with pytest.raises(RuntimeError, match=r"P1: .* preloaded .* is missing"):
        await run_tool(*check_arguments)

    history = load_history(baseline[1])
    history.calls[0].rows.append(history.calls[0].rows[-1])
    save_history(history, baseline[1])
    with pytest.raises(RuntimeError, match="duplicate or unordered"):
        await run_tool(*check_arguments)

    listing_path.write_bytes(listing_path.read_bytes().replace(b'"type":', b'"type": '))
    with pytest.raises(ValueError, match="the recorder did not write"):
        load_history(listing_path)
