# 8.39: a key within its timeout got `request_expired`

- **Found by** a model that checked a recorded history. A regression of 2.5, never released.
- **Symptom.** A write with `timeout_ms=12000` waited 7 s in a paused peer, and was refused because a concurrent one had a later key.
- **Cause.** The key's age was compared with the remaining timeout, so the wait counted twice.
- **Fix.** The coordinator also gets the request's full timeout, and compares with that.
- **Cost.** None.
- **Tests.** `tests/simulation/test_late_writes.py`, `tests/unit/http/test_late_requests.py`.
