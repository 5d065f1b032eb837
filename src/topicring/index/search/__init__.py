"""Exact nearest-neighbour search of segments. It knows rows, and nothing of their payloads."""
