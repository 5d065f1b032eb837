"""Fresh reads on any member of a group."""
