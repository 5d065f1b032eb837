"""The campaign's file of results."""

from collections import Counter

import click
import pytest

from tests.support.simulation.campaign import run_campaign
from tests.support.simulation.run import Report


def test_resumed_campaign_skips_recorded_cases_and_reports_their_failures(tmp_path):
    results_path, started_cases = tmp_path / "results.txt", []

    def run_case(case):
        started_cases.append(case)
        if case == 2:
            raise ValueError("first line\nsecond line")
        return Report("digest", 1.0, 1, 1, 1, {}, Counter())

    for cases in (range(1, 4), range(1, 6)):
        with pytest.raises(click.ClickException, match=r"^2 failed"):
            run_campaign(run_case, cases, 1, "--seeds N", results_path)
    assert started_cases == [1, 2, 3, 4, 5]
    outcomes = [line.split()[0] for line in results_path.read_text().splitlines()]
    assert outcomes == ["ok", "FAIL", "ok", "ok", "ok"]
