"""Groups of Raft members on fake networks, and their checkers."""
