# 10.565: clients that resend early can sustain an overload (open)

- **Found by** a model reading the known issues. It was not measured again.
- **Symptom.** Clients that resend a query after 250 ms can turn a load that fits into lasting refusals. Clients of 0.6.0 can fill a slow link with refused writes.
- **Cause.** Each delay adds requests, and a peer cannot limit what a client sends. The Python clients [limit their retries](bug-10.472-read-retries-outlast-overload.md).
- **Test.** None: it is a figure of throughput near saturation. `test_retries_cost_neither_the_leader_nor_the_capacity` covers retried writes.
