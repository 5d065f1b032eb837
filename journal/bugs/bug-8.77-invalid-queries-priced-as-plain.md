# 8.77: large invalid queries were priced as plain ones

- **Found by** a model testing one client against others.
- **Symptom.** Beside 32 connections with invalid bodies of 240 kB, another client's queries took a median of 0.78 s.
- **Cause.** Admission ignored a query's size, and the search for an error's cause visited any number of values.
- **Fix.** A query or a batch costs at least 0.1 ms for each kB beyond 2, and that search stops after 32,768 values. The median was then 0.01 s, and the maximum 1.1 s, in one run on a busy machine.
- **Cost.** A query that is padded beyond about 5 kB counts as a large read.
- **Test.** `tests/unit/http/test_query_costs.py`.
