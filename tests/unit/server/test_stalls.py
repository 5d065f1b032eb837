import asyncio
import time
from concurrent.futures import ThreadPoolExecutor

from topicring.server.stalls import STALL_MESSAGE, THRESHOLD_VARIABLE, log_stalls


def block_event_loop():
    time.sleep(0.3)


async def test_stall_is_logged_with_the_function_that_caused_it(monkeypatch, caplog):
    monkeypatch.setenv(THRESHOLD_VARIABLE, "20")
    task = asyncio.create_task(log_stalls())
    await asyncio.sleep(0.01)
    block_event_loop()
    await asyncio.sleep(0.01)
    task.cancel()
    stalls = [record for record in caplog.records if record.message == STALL_MESSAGE]
    assert any("block_event_loop" in stall.stacks.get("MainThread", "") for stall in stalls)


async def test_detector_is_off_by_default_and_with_an_invalid_threshold(monkeypatch, caplog):
    monkeypatch.delenv(THRESHOLD_VARIABLE, raising=False)
    await log_stalls()
    monkeypatch.setenv(THRESHOLD_VARIABLE, "soon")
    await log_stalls()
    assert caplog.messages == [f"{THRESHOLD_VARIABLE} must be a positive integer, got 'soon'"]


async def test_sample_keeps_no_local_of_another_thread_alive(monkeypatch, caplog):
    """A referenced frame keeps its locals, such as a view that keeps a buffer from growing."""
    monkeypatch.setenv(THRESHOLD_VARIABLE, "20")
    buffer = bytearray(1)

    def hold_view():
        view = memoryview(buffer)
        time.sleep(0.3)
        return len(view)

    task = asyncio.create_task(log_stalls())
    await asyncio.sleep(0.01)
    with ThreadPoolExecutor(1) as executor:
        executor.submit(hold_view).result()
    buffer += bytes(100)
    await asyncio.sleep(0.01)
    task.cancel()
    stalls = [record for record in caplog.records if record.message == STALL_MESSAGE]
    assert any("hold_view" in stack for stall in stalls for stack in stall.stacks.values())
