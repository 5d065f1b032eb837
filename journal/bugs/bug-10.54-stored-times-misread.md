# 10.54: a `time` bound misread some stored times

- **Found by** an independent tester's script.
- **Symptom.** `2024-03-01T01:00:00,5+05:00` and `2024-03-01T120000+05:00` lost their offsets. `2024-03-01 24h mean` and `T24:00:00` matched nothing. In `2024-03-01 10-20 cm`, `-20` was an offset.
- **Cause.** The kernel ignored all that followed its first unknown character, and took any two digits after a space for an hour.
- **Fix.** It reads the comma, the basic format and the end of a day. A bare number after a space is an hour only below 24, and has an offset only at the end of the text. A fraction of an hour or a minute matches nothing.
  The plain fix for the comma would have read `...10:00:00,2024-03-02` as a fraction and the offset -03, so a comma before a date starts other text.
  As for `words`, the releases refuse each other's `time` bounds. `utc` bounds are unchanged.
- **Test.** `tests/unit/index/test_time_bounds.py`.
