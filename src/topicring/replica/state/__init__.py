"""A group's replicated state, and the effect of each command on it."""
