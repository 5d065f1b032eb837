# 10.202: a spent founding ticket returned after a power loss

- **Found by** an independent tester's script, on a file system that drops unsynced changes.
- **Cause.** `discard_ticket` unlinked the ticket without syncing its directory. The outputs of `request-admission`, `admit-institution`, `grant-recovery` and `recover --request`, and the new directory of `issue-peer`, were not synced either.
- **Fix.** One function deletes the ticket, and one writes those outputs.
- **Tests.** `test_discarded_ticket_is_synced`, `test_output_file_is_synced_with_its_directory_unless_it_is_a_device`.
