# 8.111: Several short pauses outlasted a recovery

- **Found by** a model comparing `formal/fences.pml` with the code.
- **Symptom.** A majority was paused for 10 s at a time, and ran for 2 ms in between. `recover` succeeded. The majority then reported acknowledged descriptors as absent.
- **Cause.** Each pause was below the limit of 15 s. The model assumes that a peer runs long enough between two pauses to be called, and nothing ensured that.
- **Fix.** Pauses of 2 s or more add up if they are under 3 s apart. The measured gap includes the time until the member's next timer.
- **Rejected.** Adding up shorter stalls: an overloaded host would then stop a ring that lacks a voter.
- **Cost.** Such a series has [the cost of one long pause](bug-1.11-returning-majority.md).
- **Test.** `test_pauses_in_quick_succession_count_as_one`.
