# 6.4: `--safe-to-stop` passed, and the range then refused registrations

- **Found by** a model testing the operator's tools.
- **Symptom.** With 2 of 5 voters within their disk reserve, a stop of a third gave 507.
- **Cause.** The check counted healthy voters. A registration also needs them to have room, which only the voters knew.
- **Fix.** The range's record names the voters without room, and the check fails if the stop would leave too few others. A range that is already full passes: otherwise no peer could restart with a higher limit.
- **Cost.** A new hint in range records, and `low_space_voters` in `GET /v1/ring`. A 0.4.0 leader does not report it.
- **Test.** `tests/simulation/test_safe_to_stop.py`.
