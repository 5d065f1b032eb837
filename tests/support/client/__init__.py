"""Fixtures and scripted peers for the tests of the clients."""
