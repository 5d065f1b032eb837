import os

import pytest
from hypothesis import settings

# As in the commands. On a busy machine, more threads make a fit take 15 times the CPU.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
# Bound kernels then refuse other arrays than they were compiled for, also in child processes.
os.environ.setdefault("TOPICRING_CHECK_KERNELS", "1")
for name in ("http_proxy", "https_proxy", "no_proxy"):  # The tests bring their own proxies.
    os.environ.pop(name, None)
    os.environ.pop(name.upper(), None)

settings.register_profile("seeded", derandomize=True, deadline=None, database=None)
settings.load_profile("seeded")


@pytest.fixture(autouse=True, scope="session")
def isolate_state_directory(tmp_path_factory):
    os.environ["XDG_STATE_HOME"] = str(tmp_path_factory.mktemp("state"))


def pytest_addoption(parser):
    parser.addoption(
        "--seed-variant",
        type=int,
        default=0,
        help="run each simulation under another seed; a test must pass with every value",
    )


def pytest_configure(config):
    from tests.support.simulation.scheduler import Scheduler

    Scheduler.seed_variant = config.getoption("--seed-variant")
