"""Peer assembly, the HTTP API, the web page and metrics."""
