# 2.2: rows from a reused buffer were stored wrongly

- **Found by** a model testing the clients.
- **Symptom.** With a generator that refills one array or dict, 99 of 100 rows, and as many answers of `query_many`, had the last row's values.
- **Cause.** A batch was collected before it was converted, and metadata was encoded at each attempt.
- **Fix.** Each row is converted, and its metadata encoded, before the next is read. So is a filter.
- **Cost.** Metadata is converted in Python, row by row. That was not timed.
- **Tests.** `tests/unit/client/test_caller_environment.py`.
