# A CSV backup by 0.3.0 was refused or changed

Found by a model testing the file commands. The title `#N/A` refused the backup, and `'#MeToo' tweets` lost
its first character.

**Cause.** 0.4.0 escaped more cells than 0.3.0, and read both with its own rule.

**Fix.** A cell that is quoted as `export` quotes it is never an error value. Both releases can write
`'#MeToo' tweets` for different titles, and nothing else in their files need differ, so no reader can be right
for both unaided. `--apostrophes` selects either release's exact rule. The first fix kept every apostrophe
that another closes, which changed the 0.4.0 title `#1 farmers' market`. Such a cell is now refused, except
a quoted hashtag without a final `s`: that refusal would stop a restore for the far likelier reading. So the
0.4.0 title `#rockin' data` still gains an apostrophe, and the result names its row (an expected failure).
A 0.3.0 title such as `'NA` needs the option. New exports write no closed quotation of this
kind.

**Test.** `tests/unit/files/test_dialects.py`
