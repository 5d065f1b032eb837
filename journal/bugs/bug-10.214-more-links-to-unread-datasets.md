# 10.214: `harvest` withdrew a dataset behind three more forms of link or total

- **Found by** an independent tester of 10.38 and 10.39, who tried 17 forms.
- **Cause.** A total that JSON-LD's context does not define was dropped. data.json's `hasPart` was read only without a prefix. A sub-catalog that named only its service counted as read.
- **Fix.** Each now makes the listing incomplete.
- **Left as it is.** A part whose stated type is no catalog, such as `Collection`, still withdraws: a portal's `WebPage` parts would otherwise block every withdrawal.
- **Test.** `test_link_to_more_datasets_withdraws_nothing`.
