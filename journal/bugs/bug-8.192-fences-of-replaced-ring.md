# 8.192: an empty peer carried a replaced ring's fences into the new ring

- **Found by** a model reading the code for [8.171](bug-8.171-empty-peer-joins-replaced-ring.md), and reproduced on 13 real peers.
- **Symptom.** The replaced ring had once run `recover`. An empty peer reached a host that returned with its data, and was then restarted with `--join` to the new ring.
  All 3 peers of the new ring reported "fenced by a recovery". Without the earlier `recover`, the peer joined normally.
- **Cause.** A peer saved fences at once, but the ring id only once its map had no gap. A peer without a ring id also accepted fences in a request.
  A fence names no ring, and covers every overlapping group of a lower generation.
- **Fix.** A peer takes the sender's ring id with its first fence, and saves both in one write. It discards both if that ring has been replaced.
- **Cost.** Such a peer needs one more restart to join the new ring, or an empty directory if the new ring does not know the old id.
- **Test.** `tests/simulation/test_fence_origin.py`.
- **Attempt to break it.** A model testing restores let an empty peer reach one returning host of a recovered and replaced ring, on real peers. With `--join` corrected,
  it joined the new ring at its second start. That ring was never fenced, and its listing did not change.
