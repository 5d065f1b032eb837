# No handoff of 8 MB completed at 10 Mbit/s

**Found by** a model testing rebalancing. With every link at the documented minimum, each merge timed out and began again, and `leave` never ended.

**Cause.** The copier kept 16 stages (4 MB) in flight at any bandwidth. The target's leader sends each to every member, which takes 13 s
for 4 followers, and a stage failed after a fixed 12 s. Leaders also took the full queue for a slow uplink of their own, and resigned.

**Fix.** The window starts at 128 KiB, and follows the measured commit rate, so that it holds about a second of work. Stages shrink with it.
A stage that timed out behind others is sent again, and the copy fails only after 12 s without any commit. During a copy, the leader
ignores its round trips, and compares the bytes that it sent to all members with its limit.

**Wrong guess.** The window alone seemed enough. When the bandwidth dropped under a full window, two leaders of the target resigned in turn, and each discarded its queue.

**Cost.** A copy needs about 5 more round trips to reach its full window. A leader with only added latency resigns after a copy, not during it.

**Test.** `tests/simulation/test_slow_links.py`, with a group of 20.
