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
    "restart": "VOTERS=3 CANDIDATES=2 TERMS=2 ENTRIES=2 REBOOTS=1",
    "handoff": "GROUPS=3 HANDOFFS=2 WRITES=2 OTHER_HANDOFFS=1",
}
HOLDER_RESTART_BOUNDS = "TERMS=1 ENTRIES=2 LEASE=1 REQUESTS=1 DELAYED_STATUSES=1 RESTARTS=1"
POWER_LOSS_BOUNDS = "VOTERS=3 CANDIDATES=2 TERMS=1 ENTRIES=2 REBOOTS=3"


@pytest.mark.parametrize(
    ("model", "bounds"),
    [*BOUNDS.items(), ("leases", HOLDER_RESTART_BOUNDS), ("restart", POWER_LOSS_BOUNDS)],
)
def test_model_has_no_violation(model, bounds):
    assert check_model(model, bounds).violation is None


@pytest.mark.parametrize(
    ("model", "variant"), [(model, variant) for model in BOUNDS for variant in list_variants(model)]
)
def test_model_without_a_rule_has_a_violation(model, variant):
    bounds = HOLDER_RESTART_BOUNDS if variant == "WITHOUT_STATUS_ORDER" else BOUNDS[model]
    assert check_model(model, f"{bounds} {variant}").violation is not None
