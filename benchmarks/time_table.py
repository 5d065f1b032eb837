"""Prints where the hosts' time went in each phase, from the files of `record_host.py`.

    python benchmarks/time_table.py --phase load START END --phase harvest START END */host.jsonl

START and END are Unix times. A host has finished a phase at the last sample in which `--counter`
changed by over 0.1%; the shares of time are then taken until 90% of the hosts had finished.
"""

import argparse
import json
from pathlib import Path

import numpy as np

Samples = list[dict[str, float]]

SHARES = ("peer_user", "peer_system", "other_cpu", "steal", "iowait", "idle")
RATES = ("cpu_wait", "disk_wait", "sent_mb", "read_mb", "written_mb", "searches")


def read_samples(path: Path) -> Samples:
    samples = [json.loads(line) for line in path.read_text().splitlines() if line.endswith("}")]
    samples = [sample for sample in samples if "peers" in sample]
    for sample in samples:
        sample["other_cpu"] = sample["busy"] - sample["peer_user"] - sample["peer_system"]
    return samples


def select_samples(samples: Samples, start: float, end: float) -> Samples:
    return [sample for sample in samples if start <= sample["time"] <= end]


def find_finish_time(samples: Samples, counter: str) -> float:
    final = samples[-1][counter]
    finished = len(samples) - 1
    while finished and abs(samples[finished - 1][counter] - final) <= final / 1000:
        finished -= 1
    return samples[finished]["time"]


def compute_rate(samples: Samples, counter: str) -> float:
    first, last = samples[0], samples[-1]
    return (last[counter] - first[counter]) / (last["time"] - first["time"])


def describe_host(samples: Samples) -> dict[str, float]:
    shares = {name: 100 * compute_rate(samples, name) / samples[0]["cores"] for name in SHARES}
    return (
        {f"{name} %": share for name, share in shares.items()}
        | {f"{name}/s": compute_rate(samples, name) for name in RATES}
        | {
            f"least {name}": min(s[name] for s in samples)
            for name in ("available_mb", "free_disk_mb")
        }
        | {name: samples[-1][name] for name in ("rows", "leaders")}
    )


def print_phase(hosts: dict[str, Samples], start: float, end: float, counter: str | None) -> None:
    hosts = {name: select_samples(samples, start, end) for name, samples in hosts.items()}
    hosts = {name: samples for name, samples in hosts.items() if len(samples) > 1}
    if counter:
        finished = {name: find_finish_time(samples, counter) for name, samples in hosts.items()}
        half, most, last = np.quantile(list(finished.values()), [0.5, 0.9, 1], method="higher")
        print(f"Finished after {half - start:.0f} s (half), {most - start:.0f} s (90%), ", end="")
        print(f"{last - start:.0f} s ({max(finished, key=finished.get)})\n")
        hosts = {name: select_samples(samples, start, most) for name, samples in hosts.items()}
    figures = {name: describe_host(samples) for name, samples in hosts.items() if len(samples) > 1}
    busiest = min(figures, key=lambda name: figures[name]["idle %"] + figures[name]["iowait %"])
    print(f"| {len(figures)} hosts | Mean | Least | Most | Busiest: {busiest} |")
    print("|---|--:|--:|--:|--:|")
    for name in figures[busiest]:
        values = [host[name] for host in figures.values()]
        cells = np.mean(values), min(values), max(values), figures[busiest][name]
        print(f"| {name} |", " | ".join(f"{cell:,.2f}" for cell in cells), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", type=Path, nargs="+", help="each in a directory named as its host")
    parser.add_argument("--phase", nargs=3, action="append", metavar=("NAME", "START", "END"))
    parser.add_argument("--counter", help="such as rows or ready; none for a phase of steady load")
    options = parser.parse_args()
    hosts = {path.parent.name: read_samples(path) for path in options.paths}
    for name, start, end in options.phase:
        print(f"\n## {name}\n")
        print_phase(hosts, float(start), float(end), options.counter)


if __name__ == "__main__":
    main()
