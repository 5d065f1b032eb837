"""Draw docs/images/rates.png from results/rates.csv, whose rows are `topicring bench` stages."""

import csv
import itertools
from pathlib import Path

from matplotlib.figure import Figure

ROOT = Path(__file__).parent.parent


def main() -> None:
    with (ROOT / "benchmarks/results/rates.csv").open() as file:
        rows = list(csv.DictReader(file))
    figure = Figure(figsize=(10, 4.6), layout="constrained")
    latency, goodput = figure.subplots(1, 2)
    for label, group in itertools.groupby(rows, lambda row: row["exchange"]):
        stages = list(group)
        rates = [float(stage["query_rate"]) for stage in stages]
        for axes, column in ((latency, "query_p99_ms"), (goodput, "rate_answered_in_300_ms")):
            axes.loglog(rates, [float(stage[column]) for stage in stages], "o-", label=label)
    latency.axhline(300, color="grey", linestyle=":")
    latency.set(xlabel="Offered queries/s", ylabel="p99 in ms (a miss counts as 3,000)")
    goodput.set(xlabel="Offered queries/s", ylabel="Queries/s answered within 300 ms")
    figure.legend(*latency.get_legend_handles_labels(), loc="outside lower center", ncols=2)
    figure.savefig(ROOT / "docs/images/rates.png", dpi=110)


if __name__ == "__main__":
    main()
