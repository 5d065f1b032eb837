"""Descriptors, the manifest, range records and errors. Pure."""
