# Limits for each publisher

## Problem

One token added 500,000 rows in 11 s, and nothing named its publisher. A limit must hold over 4,000 coordinators, although each
sees a write of a given publisher only rarely.

| Option (only the last was built) | Assessment |
|---|---|
| A bucket at each coordinator | The limit is multiplied by the number of peers. |
| A share of the quota in each range | A publisher's topics cluster, so a fair share refuses honest catalogs. |
| The largest publishers in each range record | Adds to all gossip, and misses a publisher that is spread thinly. |
| Count before each write | 200 calls for each of 500 writes a second. |
| **One account for each publisher, at a leader chosen by rendezvous hashing** | One call for each request. It counts only at the quota, after a change of leader, and hourly. |

A write of up to 0.1% of a limit, which by default is 50 rows, is charged in the background, so it waits for no round trip. After a
refusal, that coordinator charges first. The account is not replicated: losing it forgives 10 s of the rate.

Ranking all ranges for each charge took 32 µs at 100 ranges, and 281 µs at 1,000. The ranking is now kept until the members or the layout change, and a lookup takes 1 µs.

## Counts

Keeping a count for each publisher in the table would add to every write and merge. A scan in a worker thread takes 52 ms of CPU for
250,000 rows of 4,000 publishers (3 runs, shared machine). A replica reuses the result for a second per 50,000 rows, so counting
takes about 1% of a core however often clients ask.

At first the quota used those counts too. In a ring of 125,000 rows, a publisher with a quota of 2,500 then stored 4,000: the
recount was 2 s old, and erased the rows that had just been charged. One publisher is now counted afresh, by a kernel that skips
other rows by their stored hash. That takes 6 ms for the same table, or 14 ms if every row is the publisher's.

## Defaults

These are judgements, not measurements of publishers. The quota, 2,000,000, is 4% of an exchange of 50M, and leaves a catalog of
400,000 sources five descriptors each. At 5,000 rows a second, that catalog loads in under 7 minutes.
