import pytest

from tests.support.simulation.recovery_harness import RecoveryHarness
from tests.support.simulation.recovery_steps import SEED_COUNT


@pytest.fixture(params=range(SEED_COUNT or 1))
def harness(request, monkeypatch):
    return RecoveryHarness(request.param, monkeypatch)
