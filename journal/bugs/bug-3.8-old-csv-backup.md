# A CSV backup by 0.3.0 was refused or changed

Found by a model testing the file commands. The title `#N/A` refused the backup, and `'#MeToo' tweets` lost
its first character.

**Cause.** 0.4.0 escaped more cells than 0.3.0, and read both with its own rule.

**Fix.** A cell that is quoted as `export` quotes it is never an error value. Both releases can write
`'#MeToo' tweets` for different titles, and nothing else in their files need differ, so no reader can be right
for both unaided. `--apostrophes` selects either release's exact rule. The first fix kept every apostrophe
that another closes, which changed the 0.4.0 title `#1 farmers' market`. The second refused such a cell, except
a quoted hashtag without a final `s`, and still changed `#rockin' data`. Now a possible elision or prime is refused too.
So is a file that would be read by both rules, such as `'NA` beside an unescaped `#N/A`, which only 0.3.0 writes.
New exports write no closed quotation of this kind.

**Open.** A stray apostrophe is still misread without the option: the 0.4.0 title `#MeToo' tweets`, and the 0.3.0 title `'#MeToo`.
Exports of them by the real releases equal, byte for byte, the other release's exports of the ordinary titles
`'#MeToo' tweets` and `#MeToo`. Refusing the first pair would refuse those backups, which is this bug's first symptom.
That refusal was built: it also stopped a real 0.4.0 backup with the titles `#MeToo` and `Unknown`. An id covers no title, so it cannot decide either.
An expected failure shows both.

**Test.** `tests/unit/files/test_dialects.py`

**Why no refusal.** Here the user knows the release, so a refusal could be answered. But for `'#MeToo` it stops every 0.4.0 backup with a title such as `#MeToo`, whose restore is documented.
For `'#MeToo' tweets` it would stop no correct restore of a 0.4.0 backup, and would be the safer rule. It would again refuse the 0.3.0 backup of this bug's report, to protect a title with an unbalanced
apostrophe directly after a leading hashtag. The result names each such row instead.

**Closed in 0.6.** `--dialect` names the release, and the hashtag rules are gone: see [the fixed dialects](../file-dialects.md).
