"""Open-loop exact searches of real text on a local ring, by vector and in words.

    python benchmarks/text_search.py TEXTS.txt VECTORS.npy [--rows 1000000] [--peers 20]

TEXTS has one text on each line, in random order. VECTORS caches their embeddings, and is written if
it is absent. The last lines are the queries and the sample, and are not loaded.
"""

import asyncio
import time
from pathlib import Path

import click
import numpy as np
import psutil

from topicring import AsyncClient, Client, LocalCluster, TopicringError
from topicring.encoder.encoder import create_encoder
from topicring.model.encoder import format_topic_space
from topicring.oracle.distances import convert_to_stored
from topicring.oracle.search import find_nearest_rows

QUERY_COUNT = 10_000
SAMPLE_COUNT = 25_000
CHECKED_COUNT = 300
SETTLE_TIME = 15
K = 20


def wait_until_settled(client):
    generations, changed_at = None, time.monotonic()
    while time.monotonic() - changed_at < SETTLE_TIME:
        ranges = client.get_ring().ranges
        current = [entry.generation for entry in ranges]
        if current != generations or any(entry.handoff for entry in ranges):
            generations, changed_at = current, time.monotonic()
        time.sleep(1)
    return ranges


async def send_queries(urls, topics, rate, duration):
    """Return the latency from its scheduled time, and the answer or None, of each query."""
    rng = np.random.default_rng()
    clients = [AsyncClient(url) for url in urls]

    async def send_query(client, topic, scheduled_at):
        try:
            answer = await client.query(**topic, k=K, allow_partial=False)
        except TopicringError:
            answer = None
        return time.monotonic() - scheduled_at, answer

    for client in clients:  # Opens a connection, and loads the peer's model.
        await client.query(**topics[-1], timeout=60)
    tasks, start_time = [], time.monotonic()
    offsets = np.sort(rng.uniform(0, duration, round(rate * duration)))
    for index, offset in enumerate(offsets.tolist()):
        await asyncio.sleep(start_time + offset - time.monotonic())
        client, topic = clients[rng.integers(len(clients))], topics[index % len(topics)]
        tasks.append(asyncio.create_task(send_query(client, topic, start_time + offset)))
    results = await asyncio.gather(*tasks)
    for client in clients:
        await client.close()
    return results


def count_wrong_answers(rows, topics, answers):
    """Compare distances, because equal texts tie."""
    pairs = [pair for pair in zip(topics, answers, strict=False) if pair[1]][:CHECKED_COUNT]
    vectors = [answer.vector or topic["vector"] for topic, answer in pairs]
    nearest = find_nearest_rows([rows], convert_to_stored(vectors, "cosine"), K, 4)
    return len(pairs), sum(
        [hit.distance for hit in answer.results] != [square / 2 for square in expected.values()]
        for (_, answer), expected in zip(pairs, nearest, strict=True)
    )


@click.command(help=__doc__)
@click.argument("texts_path", type=Path)
@click.argument("vectors_path", type=Path)
@click.option("--model", default="sentence-transformers/all-MiniLM-L6-v2")
@click.option("--rows", "row_count", default=1_000_000)
@click.option("--peers", "peer_count", default=20)
@click.option("--vector-rate", default=300.0)
@click.option("--text-rate", default=50.0)
@click.option("--duration", default=20.0)
@click.option("--repeats", "repeat_count", default=3)
def main(
    texts_path,
    vectors_path,
    model,
    row_count,
    peer_count,
    vector_rate,
    text_rate,
    duration,
    repeat_count,
):
    texts = texts_path.read_text().rstrip("\n").split("\n")
    if not vectors_path.exists():
        np.save(vectors_path, create_encoder(model).embed_texts(texts))
    vectors = np.load(vectors_path, mmap_mode="r")
    if not row_count + SAMPLE_COUNT + QUERY_COUNT <= len(texts) == len(vectors):
        raise click.UsageError(f"{len(texts):,} texts and {len(vectors):,} vectors do not suffice")
    rows = convert_to_stored(vectors[:row_count], "cosine")
    sample = np.array(vectors[-SAMPLE_COUNT - QUERY_COUNT : -QUERY_COUNT])
    workloads = {
        "vector": (vector_rate, [{"vector": row} for row in vectors[-QUERY_COUNT:].tolist()]),
        "text": (text_rate, [{"text": text} for text in texts[-QUERY_COUNT:]]),
    }
    with LocalCluster(peer_count, encoder=model, sample=sample) as cluster:
        with Client(cluster.urls, cluster.token) as client:
            client.topic_space = format_topic_space(client.get_exchange().encoder)
            start_time = time.monotonic()
            sources = (f"https://data.example/sets/{row}" for row in range(row_count))
            client.register_many(rows, sources, ({"title": text} for text in texts[:row_count]))
            print(f"loaded {row_count / (time.monotonic() - start_time):,.0f} rows/s")
            sizes = [entry.descriptor_count for entry in wait_until_settled(client)]
        processes = [psutil.Process(peer.pid) for peer in cluster.peers]
        memory = [process.memory_full_info().pss >> 20 for process in processes]
        print(f"rows of each range: {sizes}; MiB of a peer: {min(memory)} to {max(memory)}")

        def read_cpu_seconds():
            return sum(sum(process.cpu_times()[:2]) for process in processes)

        for name, (rate, topics) in list(workloads.items()) * repeat_count:
            topics = [topics[index] for index in np.random.default_rng().permutation(QUERY_COUNT)]
            asyncio.run(send_queries(cluster.urls, topics[::-1], rate, 2))
            cpu_seconds = read_cpu_seconds()
            results = asyncio.run(send_queries(cluster.urls, topics, rate, duration))
            cpu_ms = 1000 * (read_cpu_seconds() - cpu_seconds) / len(results)
            latencies, answers = zip(*results, strict=True)
            median, tail = 1000 * np.quantile(latencies, [0.5, 0.99])
            checked_count, wrong_count = count_wrong_answers(rows, topics, answers)
            print(
                f"{name} {rate:g}/s: p50 {median:.1f} ms, p99 {tail:.1f} ms, "
                f"{answers.count(None)} misses, {cpu_ms:.1f} ms of CPU a query, "
                f"{wrong_count} of {checked_count} checked answers wrong"
            )


if __name__ == "__main__":
    main()
