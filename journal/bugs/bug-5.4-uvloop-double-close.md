# 5.4: with uvloop 0.21, a timed-out dial aborted the peer

- **Found by** a model testing the lowest allowed versions of the dependencies.
- **Symptom.** SIGABRT, or other clients' connections closed, after a dial to a host name was cancelled.
- **Cause.** Before 0.23, uvloop closes the descriptor of a cancelled `create_connection(sock=...)`, and the socket object later closes that number again.
- **Fix.** The package requires uvloop 0.23. The lock file already had 0.24.
- **Cost.** None.
- **Test.** `tests/unit/test_dependencies.py` checks the bound. No test runs the lowest versions of all dependencies.
