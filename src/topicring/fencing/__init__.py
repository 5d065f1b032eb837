"""Keeps the copies that a recovery has replaced from serving, and from being lost."""
