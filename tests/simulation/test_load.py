"""The performance experiments run. `python -m tests.simulation.load` runs them at a useful size."""

from tests.simulation.load.__main__ import run_experiment

SMALL_RING = {"region_count": 1, "group_count": 2, "hosts_per_region": 5, "rows_per_range": 200}


def test_fault_experiment_reports_each_phase():
    report = run_experiment("slow-host", idle=1, healthy=3, fault=3, recovery=3, **SMALL_RING)
    rows = [[cell.strip() for cell in line.split("|")] for line in report.splitlines()[2:6]]
    assert [row[0] for row in rows] == ["idle", "healthy", "fault", "recovery"]
    assert all(float(row[2]) > 0 and float(row[-1]) > 0 for row in rows[1:])


def test_founding_experiment_grows_the_ring():
    assert "healthy and spread" in run_experiment("founding", **SMALL_RING)


def test_bulk_load_experiment_loads_every_row():
    assert "loaded 100%" in run_experiment("bulk-load", idle=1, **SMALL_RING)
