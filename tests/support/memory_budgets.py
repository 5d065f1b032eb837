"""Gives the memory budgets of a test a fixed size."""

from unittest import mock

from topicring.runtime import memory_budget


def fix_budget(byte_count):
    """Return a patch. A budget that exists already follows it from its next measurement on."""
    return mock.patch.multiple(
        memory_budget,
        MIN_BUDGET_BYTES=byte_count,
        MAX_BUDGET_BYTES=byte_count,
        BYTES_PER_MEASUREMENT=0,
    )
