# 10.211: grouped integers were published as fractions

- **Found by** an independent tester: `1.250` between tabs, and `1,250` between semicolons, became 1.25, although the manual promised a refusal.
- **Cause.** Each delimiter implied a decimal separator. Tabs and bars imply no locale, and a semicolon is also chosen by hand.
- **Fix.** Only commas as the delimiter, an export and the typed formats imply decimal points. Otherwise another number or `--decimal` must decide.
- **Test.** `test_only_a_comma_as_the_delimiter_implies_a_decimal_separator`.
