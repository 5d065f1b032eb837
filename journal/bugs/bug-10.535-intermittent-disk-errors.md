# 10.535: a disk that failed now and then raised no alert

- **Found by** an independent tester's script, with a real Prometheus.
- **Symptom.** With 1 failed sync in 100, a peer was out of service half of the time. The alert was pending 11 times, and never fired.
- **Cause.** `disk_failed` ends at each successful retry, and the rule needed 5 minutes without a gap.
- **Fix.** The rule counts that fault for 3 minutes after its end. One failure still raises no alert.
- **Test.** `tests/integration/alert_cases.yml`.
