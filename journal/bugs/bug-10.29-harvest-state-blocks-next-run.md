# 10.29: saved state blocked later harvests

- **Found by** two scripts of independent testers: a refused first page made every later file fail for 6 hours, and a power loss left `malformed database schema`.
- **Cause.** All files shared one saved progress. With `synchronous = NORMAL`, a torn journal can pass its checksum, and the damaged cache was kept.
- **Fix.** A file with a next page is refused before anything is saved. The database syncs fully, is checked when it is opened, and is replaced if it is damaged.
- **Tests.** `test_refused_page_does_not_affect_the_next_file`, `test_damaged_state_is_replaced`.
