# The page made false statements

Found by a model testing the web page. Live members of a leaderless range "did not answer", descriptors were
"sources", and nothing said that two "is" conditions are alternatives.

**Cause.** Only a leader reports its members, and the page took no report for a failure.

**Fix.** It says what is known, in the right unit, and explains the conditions. `True`, pairs separated by
spaces, Back after a reload and the focus after "More like this" are fixed too.

**Test.** `tests/unit/http/test_page.py`

A second model tried an empty exchange, and paused, killed and resumed voters up to the loss of every range, in Chromium on 10 peers. It found no false statement about a peer. The ring's total counts only ranges that are up.
