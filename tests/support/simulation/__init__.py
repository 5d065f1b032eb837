"""The simulator. tests/simulation/README.md describes it."""
