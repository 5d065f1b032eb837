"""`topicring bench` against real peers."""

import json
import subprocess
import sys

from topicring import Client, LocalCluster
from topicring.bench.workload import generate_vectors

OPTIONS = "--descriptors 2000 --query-rate 50 --write-rate 20 --processes 1 --warmup 0 "
OPTIONS += "--settle-time 0 --idle-duration 0 --check-listing"


def start_bench(arguments):
    command = [sys.executable, "-m", "topicring", "bench", "--json", *arguments.split()]
    return subprocess.Popen(command, stdout=subprocess.PIPE)


def read_report(process, expected_exit_code=0):
    output, _ = process.communicate()
    assert process.returncode == expected_exit_code
    return json.loads(output)


def test_concurrent_instances_check_merge_clean_up_and_detect_a_loss(tmp_path):
    with LocalCluster(3, bounds=(0, 1)) as cluster:
        common = f"{OPTIONS} --token {cluster.token} --url " + " --url ".join(cluster.urls)
        assert read_report(start_bench(f"{common} --duration 0"))["summary"]["load_rate"] > 0

        common += " --load never"
        instances = [
            start_bench(f"{common} --duration 2 --entry-url {url} --output {tmp_path}/{index}")
            for index, url in enumerate(cluster.urls[:2])
        ]
        counts = [read_report(instance)["summary"]["checked_answers"] for instance in instances]
        merged = read_report(start_bench(f"--merge {tmp_path}/0 --merge {tmp_path}/1"))
        assert merged["summary"]["checked_answers"] == sum(counts) > 100
        assert merged["stages"][0]["query_rate"] == 100

        with Client(cluster.urls, token=cluster.token) as client:
            client.delete(client.query(generate_vectors("topics", 1, 5)[0], k=1).results[0].id)
        summary = read_report(start_bench(f"{common} --duration 0"), 1)["summary"]
        assert (summary["listed_descriptors"], summary["lost_results"]) == (1999, 1)


def test_harvest_is_checked_and_cleaned_up(tmp_path):
    common = f"{OPTIONS} --peers 3 --data-dir {tmp_path}"
    harvest = "--harvest-rate 600 --harvest-publishers 2 --harvest-sources 1000"
    report = read_report(start_bench(f"{common} {harvest} --duration 3"))
    assert report["stages"][0]["harvest_rate"] > 0
    assert report["summary"]["listed_descriptors"] > 2800
    summary = read_report(start_bench(f"{common} --duration 0"))["summary"]
    assert summary["listed_descriptors"] == 2000
