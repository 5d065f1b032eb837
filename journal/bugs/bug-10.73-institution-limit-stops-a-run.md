# 10.73: `import` and `sync` stop half applied at an institution's limit

- **Found by** the design of the file commands.
- **Cause.** They plan for the token's quota. No operation tells a publisher its institution's limit and usage, and other publishers change the usage during the run.
- **Fix.** Open, and not tried: it needs a reservation of capacity. Nothing is lost, and the command can be repeated under a higher limit.
- **Test.** `test_run_above_the_institutions_limit_writes_nothing`, an expected failure.
