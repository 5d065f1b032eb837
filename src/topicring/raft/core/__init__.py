"""Raft with read leases and restart recovery. Pure: events in, effects out."""
