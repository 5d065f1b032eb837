# 8.150: a repeated label lost a metadata value

- **Found by** a model testing the clients. 0.4.0 has it too.
- **Symptom.** Of two values labelled `x` in a Series or a DataFrame's row, only the last was stored.
- **Cause.** `to_dict` overwrites a repeated key.
- **Fix.** The clients refuse such metadata. A DataFrame's row index may still repeat.
- **Test.** `test_repeated_label_is_refused` in `tests/unit/client/test_caller_environment.py`.
- **A second model** found that a whole DataFrame as the metadata of one descriptor lost the values of a repeated row label. It is now refused.
