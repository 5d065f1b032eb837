"""Checks of a member's own health, and of the liveness of other groups."""
