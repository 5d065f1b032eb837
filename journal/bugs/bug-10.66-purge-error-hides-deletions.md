# 10.66: `delete --publisher` deleted everything, and reported only a refusal

- **Found by** an independent tester's script. It is [10.56](bug-10.56-text-registration-error.md) in another place.
- **Cause.** The error of a later request ended the command before it printed its count.
- **Fix.** The counts are printed in any case, also by `--institution`, and the error repeats their sum.
- **Test.** `test_failed_purge_reports_what_it_deleted`.
