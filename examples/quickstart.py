"""Start a local exchange, publish sources, and find those nearest to a topic."""

import numpy as np

from topicring import Client, LocalCluster

vectors = np.random.default_rng(0).random((10_000, 16))
sources = [f"https://data.example/dataset/{row}" for row in range(len(vectors))]
topic = np.full(16, 0.5)

with LocalCluster(peers=5) as cluster, Client(cluster.urls, token=cluster.token) as client:
    client.register_many(vectors, sources)
    descriptor_id = client.register(topic, "https://data.example/sea-ice", {"title": "Sea ice"})

    for hit in client.query(topic, k=3).results:
        print(f"{hit.distance:.3f}  {hit.source}  {hit.metadata.get('title', '')}")

    client.delete(descriptor_id)
    print("Nearest after the deletion:", client.query(topic, k=1).results[0].source)
