"""Whom a request calls, and when."""
