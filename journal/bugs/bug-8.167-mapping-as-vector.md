# 8.167: a mapping that is no `dict` was read as its keys

- **Found by** a model testing the clients.
- **Symptom.** `register(UserDict({0: 0.5, 1: 0.25, 2: 0.25}), source)` stored the vector 0, 1, 2. A mapping as a column of `register_many` gave its keys too.
- **Cause.** Only `dict` was refused.
- **Fix.** Every `Mapping` is refused.
- **Test.** `tests/unit/client/test_bulk_arguments.py`.
- **Retest.** `MappingProxyType` and `ChainMap` are refused too; a `Series` and a dict's values still work.
