# Listing lost peers without steady traffic

**Problem.** 40 s after 3 of 19 peers died, `status` said "Peers 16" and named none. A record forgets a member 30 s after its last
heartbeat, and a range without a leader cannot update its record, so it looked healthy for up to 30 s.

## Options

Only the last was built. The others' figures are estimates for 4,000 peers, of which 400 are lost.

| Option | Cost | Why not |
|---|---|---|
| A heartbeat of each peer, gossiped | 4,000 messages a period to every peer | The idle budget |
| A shared set, like the revocations | One change sends the whole set, 26 KB, at each differing digest, and syncs the file with the fences | Release 0.5.0 never merges an unknown set, so every digest with it would differ |
| Each group's log | None when idle | A merge or a recovery ends the group, and the list matters most after a recovery |
| Leaders announce each loss | One flood for each loss | Nobody announces a group that dies whole, or a peer that dies between two groups |
| **Each peer notes what its map loses** | Below | Chosen: whoever was once in a map is listed |

The map cannot show a departure or a gateway, so only those are announced. Witnesses disagree by seconds, so rosters never become equal,
and have no digest. They are fetched whole: twice at a start, and when an operator asks.

For the 10 s bound, a heartbeat for each range would be 200 messages to each peer in under 10 s. `/v1/peers` instead asks one member of
each range, at most every 3 s. With the lease of 3.5 s and a wait of 1.5 s, no healthy answer is over 8 s old.

## Cost

One process with a map of 200 ranges and 4,000 members, and 400 entries; the least of 5 runs on a busy machine, so the two columns
had different loads. A member has a round every 12 s, and a leader every 3 s.

| | First version | Now |
|---|---|---|
| A round without a change | 272 µs | 54 µs: the map is read only after a structural change, or every fifth round |
| A round after a change of members | 10.8 ms | 0.74 ms: only the changed records are compared |
| `GET /v1/peers`, without its calls | 15 ms | 7 ms, unchanged code; 818 KB |

An idle ring sends nothing for it, except a gateway's one call in 5 s. The release adds about 6 bytes to a member in a record.

## What went wrong

- After a restart of all peers, a departed peer became `down`, with a new time. A follower publishes its checkpoint's old members
  until it has replayed its log, and that counted as a sighting. Now only a leader's record does.
- That rule was also used to choose whom a leaving peer tells. Just after a change of members it found nobody, and about 1 departure in 9 was
  listed as `down`. Any reachable member now qualifies: 0 of 188 seeds.
- A split's founders are in no record until their group owns keys. Recently lost peers are therefore asked, and shown as `impaired` if they answer.
