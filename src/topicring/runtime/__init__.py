"""Injected clock, randomness and worker threads; task supervision; durable file operations."""
