"""A model of a ring, for the tests of the balancer."""
