# 10.213: the founding ticket stays valid after a ring is founded elsewhere (open)

- **Found by** the design of [the ticket](../founding-ticket.md).
- **Symptom.** After `bootstrap --first-ring` on another host, a `bootstrap` on the host of `init` founds a second ring without a declaration, if its founders reach no peer of the first. So does a ticket that is restored with a home directory.
- **Cause.** Nothing on that host differs from an exchange without a ring, until a `renew` there reaches the ring.
- **Considered, and not built.**
  - Binding the ticket to its file's change time would catch a restored home, but not the other host. It would also refuse a first `bootstrap` after a `chown`, or in a container's next layer.
  - An expiry only shortens the window.
  - Dropping the ticket, so that every `bootstrap` needs `--first-ring`, would put that option into every script, and so into the second run too.
- **Test.** `test_ticket_ends_when_a_copy_of_the_directory_founds_the_ring`, which is expected to fail.
