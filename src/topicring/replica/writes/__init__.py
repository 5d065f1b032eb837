"""A write's path through its group, from the leader's checks to the commit."""
