# 10.130: a key that release 0.4.0 retired could sign revocations until the next replacement

**Found by** a model reading [4.15](bug-4.15-retired-key-signs-revocations.md).

**Symptom.** Peers enforced a new list of such a key, and only warned.

**Cause.** That retirement has no list, so only a further statement of the new key can separate earlier lists from later ones. A root update from a daily `renew` had been rejected, because two copies of the directory could sign rival ones.

**Fix.** The statement is an entry of the revocation list, whose copies merge. The administrator's `renew` first adopts all lists, and then signs that entry with the current key. A peer that has it accepts only current keys.

**Limits.** It needs one `renew` by the administrator, which `status` demands. A peer with an empty disk accepts the old key until gossip brings the entry.

**Test.** `test_closing_entry_of_only_a_current_key_ends_the_lists_of_a_key_that_0_4_retired` and `test_status_demands_renew_after_a_retirement_without_a_list`.
