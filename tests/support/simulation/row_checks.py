"""Fails a run in which a member is blamed for rows that no test has changed."""

import contextlib
from unittest import mock

from topicring.replica.verification import RowVerifier


@contextlib.contextmanager
def forbid_false_mismatches(exchange):
    compare_hashes, scheduler = RowVerifier._compare_hashes, exchange.scheduler

    def compare_and_check(verifier, check):
        own, majority = check.own_hash, check.majority_hash
        if own and majority and own.release == majority.release:
            exchange.counters["row_comparisons"] += 1
            if own != majority and not exchange.has_changed_rows:
                error = AssertionError(f"the rows differ at log index {check.index}")
                scheduler.record_failure(scheduler.current_process, "false mismatch", error)
        compare_hashes(verifier, check)

    with mock.patch.object(RowVerifier, "_compare_hashes", compare_and_check):
        yield
