# 8.174: a stopping peer closed a new connection under its request

- **Found by** a model testing the operator's tools, which saw one write log `ValueError: negative file descriptor`, and then a write to a closed transport.
- **Cause.** `Listener.close` cancelled the tasks that open accepted connections. uvloop then closes the transport without `connection_lost`, and `is_closing` stays false.
  A request that had already arrived failed on the closed socket, and the shutdown waited its 2 s for that connection.
- **Fix.** Without TLS, `close` lets the openings finish, which takes a few iterations. They then end like any other connection. With TLS, a cancelled opening has no request yet.
- **Not shown.** The cause was found by reading, and reproduced on the listener alone. The original log is lost, so it is not certain that its peer was stopping.
- **Cost.** None.
- **Test.** `test_close_leaves_opening_connections_to_their_protocol`.
- **Attempt to break it.** A real peer got SIGTERM or SIGINT 12 times, while 100 clients opened a plain HTTP connection for each write, and dropped a fifth of them. It exited with 0 within 1 s each time, and logged no error.
