# 10.167: an exchange with shortened vectors could not be refitted

- **Found by** an independent tester's script, on real processes.
- **Symptom.** `init` refused its export as a sample. With texts as the sample, `import` refused the export.
- **Cause.** `init` always fitted a new projection, whose digest names the topic space.
- **Fix.** `--encoder` accepts the old exchange directory, and keeps its encoder.
- **Rejected.** The projection in the export's record: existing exports lack it, 0.6.0 refuses an unknown field there, and at 16 dimensions its 35,000 characters exceed a spreadsheet's cell.
- **Test.** `tests/integration/test_text_search.py::test_export_moves_to_a_refitted_exchange_with_the_same_encoder`.
