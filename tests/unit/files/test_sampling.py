import numpy as np
import pytest
from click.testing import CliRunner

from topicring.cli.main import main
from topicring.cluster.manifest import build_manifest
from topicring.files.sampling import read_sample
from topicring.model.api import describe_exchange
from topicring.model.errors import InvalidRequestError
from topicring.model.manifest import Manifest


def test_sample_covers_a_sorted_file_evenly(tmp_path):
    path = tmp_path / "sample.jsonl"
    path.write_text("".join(f'{{"source": "s", "vector": [{row}, 0]}}\n' for row in range(4000)))
    sample = read_sample(path, describe_exchange(Manifest(exchange_id="test", dimensions=2)), 400)
    assert len(np.unique(sample, axis=0)) == len(sample) == 400
    assert np.histogram(sample[:, 0], bins=4, range=(0, 4000))[0].min() > 70


def test_init_reads_sample_in_its_dialect(tmp_path):
    path = tmp_path / "sample.tsv"
    vectors = np.random.default_rng(0).random((1_000, 2))
    path.write_text(
        "source\ttitle\tv0\tv1\n" + "".join(f's\t"Big" survey\t{x}\t{y}\n' for x, y in vectors)
    )
    arguments = ["init", "--exchange-dir", str(tmp_path / "exchange"), "--dimensions", "2"]
    arguments += ["--sample", str(path), "--expected-peers", "5"]
    assert "--dialect text" in CliRunner().invoke(main, arguments).stderr
    assert CliRunner().invoke(main, [*arguments, "--dialect", "text"]).exit_code == 0


def test_dialect_requires_sample_file_and_known_name(tmp_path):
    with pytest.raises(InvalidRequestError, match="dialect requires a sample"):
        build_manifest({"dialect": "csv"})
    path = tmp_path / "sample.csv"
    path.write_text("source,vector\n")
    with pytest.raises(InvalidRequestError, match="dialect must be one of csv, "):
        build_manifest({"sample": path, "dialect": "excel"})
