"""Framing, mutual TLS, the connection pool and remote calls."""
