"""Time `harvest` from a mock CKAN site, a faceted search, and two further harvests.

A run counts only if its summary has the expected counts.
"""

import argparse
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))

from tests.support.catalog_server import CatalogServer, build_package
from tests.support.encoder_models import get_model_directory
from topicring import LocalCluster
from topicring.cli.demo_text_data import list_text_rows


def generate_packages(record_count, texts):
    generator = random.Random(0)
    for number in range(record_count):
        title, *sentences = generator.sample(texts, 4)
        west, south = generator.randrange(-180, 170), generator.randrange(-90, 80)
        corners = [[west, south], [west + 5, south], [west + 5, south + 5], [west, south]]
        geometry = json.dumps({"type": "Polygon", "coordinates": [corners]})
        yield build_package(
            number,
            title=title,
            notes=" ".join(sentences),
            tags=[{"name": word} for word in title.lower().split()[:4]],
            organization={"title": f"Office {generator.randrange(40)}"},
            resources=[{"format": name} for name in generator.sample(["CSV", "JSON", "WMS"], 2)],
            extras=[{"key": "spatial", "value": geometry}],
        )


def measure_command(label, environment, *arguments):
    command, start = [sys.executable, "-m", "topicring", *arguments, "--json"], time.monotonic()
    process = subprocess.Popen(command, env=environment, stdout=subprocess.PIPE)
    output = process.stdout.read()
    _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, output
    print(
        f"{label}: {time.monotonic() - start:.1f} s, {usage.ru_utime + usage.ru_stime:.1f} CPU s",
        flush=True,
    )
    return json.loads(output)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record_count", type=int)
    parser.add_argument("--texts", type=Path, help="A file with a sentence on each line.")
    options = parser.parse_args()
    texts = [row.description for row in list_text_rows()]
    texts = options.texts.read_text().splitlines() if options.texts else texts
    with (
        CatalogServer(generate_packages(options.record_count, texts)) as server,
        LocalCluster(5, encoder=get_model_directory()) as cluster,
        tempfile.TemporaryDirectory() as cache_directory,
    ):
        environment = os.environ | {"TOPICRING_URL": cluster.urls[0]}
        environment |= {"TOPICRING_TOKEN": cluster.token, "XDG_CACHE_HOME": cache_directory}

        def run_harvest(label, *expected_counts):
            report = measure_command(label, environment, "harvest", server.url)
            counts = report["embedded"], report["registered"], report["deleted"]
            assert counts == expected_counts, report

        run_harvest("First harvest", options.record_count, options.record_count, 0)
        query = "query", "--text", "air quality", "-k", "1000"
        for label in ("First faceted search", "Second faceted search"):
            answer = measure_command(label, environment, *query, "--facet", "metadata.licence")
        hits = measure_command("Its results", environment, *query)["results"]
        counts = {item["value"]: item["count"] for item in answer["facets"]["metadata.licence"]}
        assert counts == Counter(hit["metadata"]["licence"] for hit in hits)
        for _ in range(3):
            run_harvest("Unchanged harvest", 0, 0, 0)
        edited, withdrawn_count = server.packages[1::100], len(server.packages[::500])
        for package in edited:
            package["title"] += ", revised"
        del server.packages[::500]
        run_harvest("1% edited, 0.2% withdrawn", *[len(edited)] * 2, len(edited) + withdrawn_count)


if __name__ == "__main__":
    main()
