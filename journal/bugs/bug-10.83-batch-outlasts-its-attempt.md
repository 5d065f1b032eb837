# 10.83: a default `sync` from a slow site never saved a row

- **Found by** an independent tester's script: 10,000 rows of 4 KB, from a machine with a 10 Mbit/s uplink.
- **Cause.** A batch ended at 5,000 rows, here 20 MB. Two of them shared the uplink, each attempt had 16 s, and a retry sent the same body.
- **Fix.** Batches start at 512 KiB, and follow what takes 4 s. One that has become too large is sent in parts under its key, and rows of one source stay in one part.
- **Tests.** `tests/unit/client/test_pacing.py`.
