"""Evaluates the shipped alert rules, with `promtool`, on what real processes export."""

import json
import shutil
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families

from tests.support.peer_processes import TIMEOUT

RULES_PATH = Path(__file__).parents[2] / "deploy" / "topicring.rules.yml"

needs_promtool = pytest.mark.skipif(
    not shutil.which("promtool"), reason="needs Debian's prometheus package"
)


def format_selector(name, **labels):
    return name + "{" + ",".join(f'{key}="{value}"' for key, value in labels.items()) + "}"


def format_alert(name, **labels):
    return format_selector("ALERTS", alertstate="firing", alertname=name, **labels)


def scrape_metrics(url):
    """Return the value of each gauge as Prometheus stores it, with `up` and the target's labels."""
    labels = {"job": "topicring", "instance": "target"}
    try:
        with urllib.request.urlopen(f"{url}/metrics", timeout=TIMEOUT) as response:
            text = response.read().decode()
    except OSError:
        return {format_selector("up", **labels): 0}
    values = {format_selector("up", **labels): 1}
    for family in text_string_to_metric_families(text):
        for sample in family.samples if family.type == "gauge" else ():
            # The clock of `promtool` starts at 0.
            offset = time.time() if sample.name.endswith("_timestamp_seconds") else 0
            values[format_selector(sample.name, **labels, **sample.labels)] = sample.value - offset
    return values


def has_result(expression, *scrapes):
    """Evaluate `expression` after `scrapes`, one a minute, of which the last lasts 20 minutes."""
    timeline = [*scrapes, *[scrapes[-1]] * 20]
    series = [
        {"series": name, "values": " ".join(f"{s[name]:f}" if name in s else "_" for s in timeline)}
        for name in {name for scrape in scrapes for name in scrape}
    ]
    check = {
        "expr": f"count({expression}) > bool 0",
        "eval_time": f"{len(timeline) - 1}m",
        "exp_samples": [{"labels": "{}", "value": 1}],
    }
    test = {"interval": "1m", "input_series": series, "promql_expr_test": [check]}
    with tempfile.NamedTemporaryFile("w", suffix=".yml") as file:
        json.dump({"rule_files": [str(RULES_PATH)], "tests": [test]}, file)
        file.flush()
        command = ["promtool", "test", "rules", file.name]
        result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode and "got: nil" not in result.stdout + result.stderr:
        pytest.fail(result.stdout + result.stderr)
    return result.returncode == 0


def has_samples(url, expression):
    """Tell whether `expression` has a result after 20 minutes of the present metrics at `url`."""
    return has_result(expression, scrape_metrics(url))
