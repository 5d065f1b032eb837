"""A group's replicated log, in three layers: `core`, `storage` and `driver`."""
