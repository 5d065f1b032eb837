import asyncio
import threading

from topicring.runtime.environment import SystemRuntime


async def test_delay_is_that_of_the_oldest_read_without_a_thread():
    runtime, may_finish, now = SystemRuntime(), threading.Event(), 0.0
    runtime.get_time = lambda: now
    reads = [runtime.run_disk_read(may_finish.wait) for _ in range(20)]
    reads[-1].cancel()
    now = 3.0
    delay = runtime.get_disk_read_delay()
    may_finish.set()
    assert delay == 3.0
    await asyncio.gather(*reads[:-1], runtime.run_disk_read(int))
    await asyncio.to_thread(runtime._disk_readers.shutdown)
    assert runtime.get_disk_read_delay() == 0
