"""Random balancing decisions. The real policy starts too few handoffs to test their races."""

from unittest import mock

from topicring.balancing.actions import Cut, Donate, Merge, Relocate, Shift, Split
from topicring.balancing.balancer import Balancer
from topicring.model.ring import VOTER_COUNT

_ACTION_PROBABILITY = 0.4


def patch_balancer(rng):
    """Return a context in which every leader takes random actions besides the planned ones."""
    plan_action = Balancer.plan_action

    def plan_random_action(balancer, own, range_map, *args):
        if rng.random() >= _ACTION_PROBABILITY:
            return plan_action(balancer, own, range_map, *args)
        window = sorted((rng.random(), rng.random()))
        basis = rng.choice(("rows", "writes"))
        actions = [Split(Cut("high", *window, basis), VOTER_COUNT)]
        for target in range_map.get_neighbours(own.interval):
            side = "low" if target.interval < own.interval else "high"
            shift = Shift(target, Cut(side, *window, basis))
            actions += [shift, shift, shift, Merge(target), Relocate(target), Donate(target, 1)]
        return rng.choice(actions)

    return mock.patch.object(Balancer, "plan_action", plan_random_action)
