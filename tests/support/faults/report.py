"""Checks history files that exceed memory, one per process, and summarises their calls."""

import multiprocessing
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from itertools import islice, repeat

import numpy as np

from tests.support.faults.checker import count_outcomes
from tests.support.faults.history import History, Listing, Query, Write, read_calls, read_header

CALLS_PER_BLOCK = 8192
MAX_MESSAGES_PER_FILE = 20

_worker_state = {}


@dataclass
class FileReport:
    violation_count: int = 0
    messages: list[str] = field(default_factory=list)
    outcomes: Counter = field(default_factory=Counter)
    listing_sizes: list[int] = field(default_factory=list)
    durations: dict[type, list[float]] = field(default_factory=dict)

    def add_calls(self, calls, violations):
        self.violation_count += len(violations)
        self.messages += map(str, violations[: MAX_MESSAGES_PER_FILE - len(self.messages)])
        self.outcomes += count_outcomes(calls)
        for call in calls:
            self.durations.setdefault(type(call), []).append(call.end - call.start)
            if isinstance(call, Listing) and call.status == 200:
                self.listing_sizes.append(len(call.rows))


def check_files(checker, paths, process_count, calls_per_block=CALLS_PER_BLOCK):
    # Forked workers inherit `checker`, which is too large to pickle.
    context = multiprocessing.get_context("fork")
    _worker_state["checker"] = checker
    with ProcessPoolExecutor(process_count, context) as pool:
        return list(pool.map(check_file, paths, repeat(calls_per_block)))


def check_file(path, calls_per_block):
    report, header, all_calls = FileReport(), read_header(path), read_calls(path)
    while calls := list(islice(all_calls, calls_per_block)):
        report.add_calls(calls, _worker_state["checker"].find_violations(History(header, calls)))
    return report


def summarize_reports(reports):
    summary = {
        "outcomes": dict(sorted(sum((report.outcomes for report in reports), Counter()).items())),
        "listing_sizes": [size for report in reports for size in report.listing_sizes],
        "violation_count": sum(report.violation_count for report in reports),
    }
    for name, call_type in (("query_ms", Query), ("write_attempt_ms", Write)):
        if seconds := [
            value for report in reports for value in report.durations.get(call_type, ())
        ]:
            quantiles = (1000 * np.quantile(seconds, [0.5, 0.99, 1])).round(1).tolist()
            summary[name] = dict(zip(("p50", "p99", "max"), quantiles, strict=True))
    return summary
