import numpy as np

from topicring.client.files.sampling import read_sample
from topicring.model.api import describe_exchange
from topicring.model.manifest import Manifest


def test_sample_covers_a_sorted_file_evenly(tmp_path):
    path = tmp_path / "sample.jsonl"
    path.write_text("".join(f'{{"source": "s", "vector": [{row}, 0]}}\n' for row in range(4000)))
    sample = read_sample(path, describe_exchange(Manifest(exchange_id="test", dimensions=2)), 400)
    assert len(np.unique(sample, axis=0)) == len(sample) == 400
    assert np.histogram(sample[:, 0], bins=4, range=(0, 4000))[0].min() > 70
