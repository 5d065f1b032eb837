"""A replicated log: drives the consensus core with a disk, a network and timers."""
