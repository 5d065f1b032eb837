# 8.114: eight clients' batches took all of a replica's views

- **Found by** a model testing the [fix for one such client](bug-8.75-batches-take-all-views.md).
- **Symptom.** Beside 150 loops of costly batches from 8 addresses, 46 and 49% of a sequential client's batch queries got `overloaded`.
- **Cause.** A client that held up to three views could take the last free one.
- **Fix.** The last four views are for clients that hold none. None of 2,514 such queries was then refused, in three runs. With one reserved view, 6 and 13% still were.
- **Cost.** A client alone gets 23 views instead of 26. Enough clients still take all views, and the requests of one 0.4.0 peer count as one client.
- **Test.** `test_several_clients_leave_a_view_for_another` in `tests/simulation/test_view_shares.py`.
- **Retested.** Beside 200 loops of filtered batches from 3, 16 and 40 addresses, none of 250 sequential batches had an error.
