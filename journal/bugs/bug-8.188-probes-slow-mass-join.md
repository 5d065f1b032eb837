# 8.188: the probes of new peers disturbed a ring that many joined

- **Found by** a model testing the second fix of 5.22, which caused it. It was never released.
- **Symptom.** 200 simulated peers joined 150 in 30 ranges with data, with one core for each 30 peers. The table has the first 10 s, for 2 seeds where it has two figures.
- **Cause.** Each new peer opened a link to every group at once, although the dialer postpones those links while the ring regroups. The first measurement had only 20 joiners and no cost of CPU.
- **Fix.** A peer probes only if there are at most 8 groups to probe. In a larger ring, only the reports apply, as before that fix.
- **Cost.** The first 20 s of 5.22 are open again in larger rings.
- **Replaced** by the final rule of [5.22](bug-5.22-diskless-voter-leaves-early.md), which closes those 20 s. A peer probes over links that it has anyway, and tries one unlinked group every 10 s.
- **Retest.** 200 simulated peers joined 150 on 12 saturated hosts, with 2 seeds. The second table compares the two rules over the 40 s of regrouping.
- **Test.** `test_new_peer_probes_one_unlinked_group_in_each_pass`.

| Variant | Handshakes | Probes | Remarks |
|---|---|---|---|
| No probes | 3,511; 3,523 | 120; 156 | All ready after 8.5 s. The groups' terms summed to 61 or 62 above their first. |
| Every group | 5,969; 5,951 | 13,137; 16,322 | Ready after 10 s. The sum reached 75 and 83. |
| Through a voter of the own group | 5,688 | 11,891 | Ready after 10 s. The sum reached 87. |
| Only while the event loop has spare capacity | 5,915 | 13,526 | The sum reached 73. |
| The same, one at a time | 6,447 | 12,186 | 8 peers were unready after 10 s. |
| Delayed by 0.5 s for each range | 3,407; 3,556 | 122; 131 | When the probes came, 6 and 13 peers were unready again, and the sum reached 64 and 76. |
| At most 8 groups (chosen) | 3,407 | 122 | Ready after 8.5 s. The sum stayed at 57. |

| Variant | Handshakes after 10 s | After 40 s | Probes after 40 s | Sum of terms above the first | Unready after 40 s |
|---|---|---|---|---|---|
| At most 8 groups | 2,004; 2,040 | 5,294; 5,148 | 0; 0 | 81; 84 | 9; 12 |
| Linked groups, and one other | 2,060; 2,035 | 5,845; 5,743 | 5,526; 5,217 | 76; 74 | 11; 10 |
