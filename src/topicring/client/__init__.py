"""Synchronous and asynchronous HTTP clients, file import and sync."""
