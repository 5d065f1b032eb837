"""Performance experiments on a scale model of 4,000 peers: `python -m tests.simulation.load`."""
