"""Spin finds no violation in the models, and finds one when any safety rule is removed."""

import shutil

import pytest

from formal.check import check_model, list_variants

pytestmark = pytest.mark.skipif(
    not (shutil.which("spin") and shutil.which("gcc")),
    reason="the formal models need Spin and a C compiler: apt-get install spin gcc",
)

BOUNDS = {
    "leases": "TERMS=2 ENTRIES=2 LEASE=1 REQUESTS=1 DELAYED_STATUSES=0 RESTARTS=0",
    "deadlines": "TERMS=2 LEASE=2 REQUESTS=1 RESTARTS=0",
    "readings": "READINGS=7",
    "modes": "LEASE=2",
    "release": "TERMS=2 REQUESTS=2 SLOTS=1 RESTARTS=1",
    "watermark": "IDS=3 STATES=1",
    "resumes": "OLD=31 NEW=31 RESTORED=3",
    "rollbacks": "OLD=7 NEW=7 ENTRIES=2",
    "disks": "PEERS=3 SLOTS=3 FAULTY=1 ENTRIES=5 FAULTS=1",
    "evidence": "PEERS=4 ENTRIES=4",
    "copies": "ENTRIES=4",
    "commits": "TERMS=3 ENTRIES=4",
    "forks": "LENGTH=3",
    "rivals": "",
    "fences": "VOTERS=3 COLOCATED=2",
    "disputes": "",
    "handoff": "GROUPS=3 HANDOFFS=2 WRITES=2 OTHER_HANDOFFS=1",
}
HOLDER_RESTART_BOUNDS = "TERMS=1 ENTRIES=2 LEASE=1 REQUESTS=1 DELAYED_STATUSES=1 RESTARTS=1"
# As bit masks: 3, 4 and 5 voters, a replacement among 3, and the growth from 3 and from 4.
VOTER_SETS = [
    f"OLD={old} NEW={new}" for old, new in [(7, 7), (15, 15), (31, 31), (7, 11), (7, 15), (15, 31)]
]
OTHER_BOUNDS = [
    ("leases", HOLDER_RESTART_BOUNDS),
    *(("resumes", f"{sets} RESTORED=3") for sets in VOTER_SETS),
    *(("rollbacks", f"{sets} ENTRIES=2") for sets in VOTER_SETS),
    *(("rollbacks", f"{sets} ENTRIES=0 FAST") for sets in VOTER_SETS),
]
VARIANT_BOUNDS = {
    "WITHOUT_CLOCK_MAJORITY": "OLD=31 NEW=31 ENTRIES=2",
    "WITHOUT_STATUS_ORDER": HOLDER_RESTART_BOUNDS,
    "WITHOUT_GRANT_AFTER_RESTART": "TERMS=2 LEASE=2 REQUESTS=1 RESTARTS=1",
    "WITHOUT_TOMBSTONE": "PEERS=4 SLOTS=3 FAULTY=1 ENTRIES=5 FAULTS=0",
    "WITHOUT_TOMBSTONE_POSITION": "PEERS=4 SLOTS=3 FAULTY=1 ENTRIES=5 FAULTS=0",
}


@pytest.mark.parametrize(
    ("model", "bounds"),
    list(dict.fromkeys([*BOUNDS.items(), *OTHER_BOUNDS])),
)
def test_model_has_no_violation(model, bounds):
    assert check_model(model, bounds).violation is None


@pytest.mark.parametrize(
    ("model", "variant"), [(model, variant) for model in BOUNDS for variant in list_variants(model)]
)
def test_model_without_a_rule_has_a_violation(model, variant):
    bounds = VARIANT_BOUNDS.get(variant, BOUNDS[model])
    assert check_model(model, f"{bounds} {variant}").violation is not None
