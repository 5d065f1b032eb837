# 8.210: the page's "starts with" missed numbers with an exponent

- **Found by** a model comparing the page's answers with brute force.
- **Symptom.** "starts with 1" missed a number that is displayed as `1e-7`. "starts with 1e" matched no number.
- **Cause.** The page asked the peer only for numbers of at least the prefix, and took a prefix with `e` for text.
- **Fix.** For a prefix that can start an exponent form, the bound is 0.
- **Cost.** For such a prefix, the page also reads and discards the smaller numbers, so it can reach its page limit sooner. It then shows an error.
- **Test.** `test_prefix_matches_numbers_displayed_with_an_exponent`.
- **A second model** compared 26 conditions over 88 values with the displayed text on real peers, and found no difference. The cost is real: behind 12,000 nearer values of 1 to 4, "starts with 5" now shows that error.
