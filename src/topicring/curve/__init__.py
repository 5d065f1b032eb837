"""Hilbert keys, key intervals and interval-to-box geometry. Pure."""
