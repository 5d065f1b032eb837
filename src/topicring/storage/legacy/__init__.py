"""Reads copies of formats 1 to 3: a log in SQLite, and a snapshot as one stream of chunks."""
