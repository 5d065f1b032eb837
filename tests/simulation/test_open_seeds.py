"""Seeds of a campaign whose failure is not explained yet."""

from tests.support.open_bugs import mark_open_bug
from tests.support.simulation.run import run_scenario
from tests.support.simulation.scenario import generate_scenario


@mark_open_bug("9.1: not diagnosed", match="a recovery dropped applied entries")
def test_confirmed_election_of_three_voters_keeps_the_applied_entries():
    run_scenario(generate_scenario(811176))
