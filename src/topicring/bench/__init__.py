"""The load generator and its answer checker."""
