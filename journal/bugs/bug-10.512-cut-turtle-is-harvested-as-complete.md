# 10.512: a Turtle response without a length that was cut once was harvested as complete

- **Found by** an independent tester's script. The cut record lost keywords, and the exit code was 0.
- **Cause.** Such a response was confirmed only before a withdrawal, and only by its sources.
- **Fix.** The page is downloaded up to 3 times, until two responses are as long as the longest. Otherwise the longest is published as an incomplete listing. This replaces the second listing for that case. Comparing the records would never confirm one with a timestamp.
- **Limit.** Two cuts at the same length look whole.
- **Test.** `test_turtle_without_a_length_is_confirmed`.
