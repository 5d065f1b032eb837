"""Injected clock, randomness and worker threads, and task supervision."""
