# 8.176: `gt` missed a list that held its bound

- **Found by** a model testing the fix of [8.142](bug-8.142-timestamp-order.md), which caused it.
- **Symptom.** A field held 1 and 2 March in UTC. `gt` 1 March did not match it, though it did with the client of 0.4.0.
- **Cause.** The client added the bound's `Z` form to `not_in`, which rejects the whole descriptor if any element equals it.
- **Fix.** `gt` sends the bound in its own spelling, as `lte` and 0.4.0 do. A field has one condition, and no operator excludes a single element, so no filter is right for both cases.
- **Cost.** On a peer of 0.4.0, which lacks the second fix of 8.142, `gt` a pandas value includes an equal `Z` value, and `gt` a whole-second `datetime` misses the fractions of that second.
- **Test.** `test_gt_matches_a_list_that_also_holds_the_bound`.
- **Retest.** On real peers, `gt` matched such a list of `datetime` or pandas values.
- **Second retest.** After that fix, 576 filters on 16 times and their 120 pairs were right on real peers.
