# 10.213: the founding ticket stays valid after a ring is founded elsewhere (partly open)

- **Found by** the design of [the ticket](../founding-ticket.md).
- **Symptom.** After `bootstrap --first-ring` on another host, a `bootstrap` on the host of `init` founds a second ring without a declaration, if its founders reach no peer of the first. So did a ticket that was restored with a home directory.
- **Cause.** Nothing on that host differs from an exchange without a ring, until a `renew` there reaches the ring.
- **Fix.** The ticket is valid only with the change time that `init` has recorded beside it, which no restore of files can set. The cost: a first `bootstrap` after a `chown`, in a container's next layer, or after an `init` of 0.6.0, which recorded no such time, needs `--first-ring`.
- **Remains.** The ring on another host, and a restored disk image. Both leave every byte on the host of `init` as it was.
- **Considered, and not built.**
  - An expiry only shortens the window.
  - Dropping the ticket, so that every `bootstrap` needs `--first-ring`, would put that option into every script, and so into the second run too.
- **Tests.** `test_spent_ticket_stays_invalid_after_a_restore_of_the_home_directory`, and `test_ticket_ends_when_a_copy_of_the_directory_founds_the_ring`, which is expected to fail.
