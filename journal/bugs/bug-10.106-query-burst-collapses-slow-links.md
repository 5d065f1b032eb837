# 10.106: a burst of queries on slow links started a collapse that outlasted it

- **Found by** an independent tester's script: 40 to 70 s after a burst at 10 Mbit/s, 20% of the queries got a complete answer, and ranges had lost their leaders.
- **Cause.** Only the event loop's lag counted as overload. Late replies caused hedges, wider searches and quorum reads, which filled the links further.
- **Fix.** An entry peer keeps [a window of reads](../full-links.md) that follows the congestion of its links. Meanwhile late replies cause no further calls, and members refuse reads whose replies would queue.
- **Test.** `tests/unit/http/test_read_window.py`, `test_late_replies_in_a_congested_network_cause_no_further_searches` and `test_members_refuse_the_reads_that_their_links_cannot_carry`.
