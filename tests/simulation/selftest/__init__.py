"""Tests of the simulator itself, and of its checkers on histories that break a promise."""
