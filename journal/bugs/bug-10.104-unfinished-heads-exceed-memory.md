# 10.104: unfinished request heads had no limit in total

- **Found by** a test of the new budget: 1,200 connections with unfinished heads took a peer from 330 to 781 MiB.
- **Cause.** Each of 4,096 connections could hold 512 KiB of headers.
- **Fix.** Heads and unparsed input count against the budget. A connection whose input does not fit is closed.
- **Test.** `test_unfinished_heads_keep_to_the_budget`.
