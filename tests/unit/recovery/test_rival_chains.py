"""Chains of rival recoveries and choices, against a model that tracks each copy's writes."""

import itertools
import random
from typing import NamedTuple

import pytest
from msgspec.structs import replace

from tests.support.recovery import HIGH, LOW, build_copy, build_report
from tests.support.recovery_ranking import (
    build_fence,
    build_live_group,
    build_owner_copy,
    choose_copy,
)
from topicring.recovery.procedure import _build_restoration


class ModelCopy(NamedTuple):
    generation: int = 1  # Also its group's id.
    write_count: int = 0  # Since its group's takeover.
    restored_writes: frozenset = frozenset()
    discarded_writes: frozenset = frozenset()  # By an operator's choice.
    fences: tuple = ()  # In descending order.

    @property
    def writes(self):
        return self.restored_writes | {(self.generation, x) for x in range(self.write_count)}

    def build_holder(self):
        report = build_report("a", self.generation, (1, 10 + self.write_count))
        return build_copy(report, generation=self.generation)


def recover_copies(copies, generation, choose_rival=None):
    """Return the new group's copy, or None if that needs an operator and `choose_rival` is None."""
    known = {fence.generation: fence for copy in copies for fence in copy.fences}
    fences = [known[generation] for generation in sorted(known, reverse=True)]
    holders = [copy.build_holder() for copy in copies]
    choice = choose_copy(holders, fences)
    if choice.copy is None:
        if choose_rival is None:
            return None
        choice = choice._replace(copy=choose_rival(choice.rivals))
    writes = copies[holders.index(choice.copy.holder)].writes
    missing = frozenset().union(*(copy.writes for copy in list_sides(copies))) - writes
    discarded = frozenset().union(*(copy.discarded_writes for copy in copies))
    assert choice.rivals or missing <= discarded
    options = {
        "restorations": (_build_restoration(choice),),
        "resolves_conflict": choice.is_contested,
    }
    fence = build_fence(generation, tuple(known), **options)
    return ModelCopy(generation, 0, writes, discarded | missing, (fence, *fences))


def list_sides(copies):
    """Return the copies whose groups no recovery of another one has replaced."""
    replaced = {x for c in copies for fence in c.fences for x in (1, *fence.known_generations)}
    return [copy for copy in copies if copy.generation not in replaced]


def generate_trees(recovery_count):
    """Yield the groups, each restored from any state of an earlier one, and those states."""
    if recovery_count == 0:
        yield [ModelCopy()], []
        return
    for groups, sources in generate_trees(recovery_count - 1):
        for group, write_count in itertools.product(groups, range(3)):
            source = group._replace(write_count=write_count)
            yield [*groups, recover_copies([source], 100 * recovery_count)], [*sources, source]


@pytest.mark.parametrize("has_quarantined_copies", [False, True])
def test_operator_is_needed_exactly_if_there_are_several_sides(has_quarantined_copies):
    for groups, sources in generate_trees(3):
        leaves = list_sides(groups)
        for counts in itertools.product(range(2), repeat=len(leaves)):
            sides = [x._replace(write_count=n) for x, n in zip(leaves, counts, strict=True)]
            copies = sorted(sides + sources if has_quarantined_copies else sides, reverse=True)
            assert (recover_copies(copies, 1000) is None) == (len(sides) > 1)


def test_chain_of_settlements_discards_no_write_without_an_operator():
    rng, settlement_count = random.Random(0), 0
    for _ in range(2000):
        groups = [ModelCopy(write_count=1)]
        for generation in range(100, 900, 100):
            group = rng.choice(groups)
            copies = [group._replace(write_count=rng.randint(0, group.write_count))]
            if rng.random() < 0.5:
                copies = list_sides(rng.sample(groups, rng.randint(1, len(groups))))
            if copy := recover_copies(copies, generation, rng.choice((None, rng.choice))):
                settlement_count += copy.fences[0].resolves_conflict
                groups.append(copy._replace(write_count=rng.randrange(2)))
    assert settlement_count > 1000


def build_partial_fence(generation, interval):
    return replace(build_fence(generation), intervals=(interval,), dead_ids=())


def test_earlier_recovery_of_other_keys_does_not_hide_restored_writes():
    source = ModelCopy(write_count=1, fences=(build_partial_fence(100, LOW),))
    written = recover_copies([ModelCopy()], 300)._replace(write_count=1)
    assert recover_copies([recover_copies([source], 200), written], 400) is None


def test_rival_recoveries_of_other_keys_are_no_contest():
    fences = [build_partial_fence(generation, LOW) for generation in (200, 100)]
    assert not choose_copy([build_owner_copy("a", 1, 1)], fences).is_contested


@pytest.mark.parametrize(("generation", "expected_name"), [(100, "a"), (200, "b")])
def test_kept_group_that_no_fence_covers_selects_the_side_of_its_generation(
    generation, expected_name
):
    fences = [build_partial_fence(generation, HIGH) for generation in (200, 100)]
    copies = [build_owner_copy("a", 2, 100), build_owner_copy("b", 3, 200)]
    group = build_live_group("c", 4, LOW)
    group.state.generation = generation
    assert choose_copy(copies, fences, ["c"], [group]).copy.holder.name == expected_name
