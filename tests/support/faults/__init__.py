"""Real peers under faults, and the history checker. tests/faults/README.md describes them."""
