# 10.39: `rel: next` in JSON-LD was neither followed nor a defect

- **Found by** an independent tester's script.
- **Cause.** Only data.json's reader looked at the value of `rel`. JSON-LD also drops each key that its context does not define.
- **Fix.** Both readers test the values of any relation property, and undefined top-level keys get data.json's test. A link of a dataset is exempt.
- **Test.** `test_link_to_more_datasets_withdraws_nothing`.
