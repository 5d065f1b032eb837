import hashlib

import numpy as np
import pytest

from topicring.curve.rotation import MIXED_AXES, decode_rotation, fit_rotation


def generate_encoding(dimensions):
    codes = np.arange(dimensions * (dimensions + 1) // 2) ** 2 % 251
    return bytes(4 * dimensions) + codes.astype(np.uint8).tobytes()


@pytest.mark.parametrize("dimensions", [33, 200, 1024])
def test_any_encoding_is_orthogonal_within_its_error(dimensions):
    rotation = decode_rotation(generate_encoding(dimensions), dimensions)
    vectors = np.random.default_rng(0).normal(size=(50, dimensions)).astype(np.float32)
    lengths = np.linalg.norm(np.float64(vectors @ rotation.matrix.T), axis=1)
    assert np.abs(lengths / np.linalg.norm(np.float64(vectors), axis=1) - 1).max() < rotation.error
    assert np.allclose(rotation.matrix @ rotation.matrix.T, np.eye(dimensions), atol=1e-5)


def test_decoding_is_the_same_on_every_machine():
    matrix = decode_rotation(generate_encoding(100), 100).matrix
    assert hashlib.sha256(matrix.tobytes()).hexdigest()[:16] == "64f196b94bd43002"


def test_leading_axes_have_the_variance_of_the_principal_axes():
    rng = np.random.default_rng(0)
    mixing = np.linalg.qr(rng.normal(size=(150, 150))).Q * 0.97 ** np.arange(150)
    sample = np.float32(5 + rng.normal(size=(3000, 150)) @ mixing.T)
    rotation = decode_rotation(fit_rotation(sample), 150)
    rotated = (sample - rotation.mean) @ rotation.matrix.T
    principal = np.linalg.eigvalsh(np.cov(sample.T))[-MIXED_AXES:]
    assert np.square(rotated[:, :MIXED_AXES]).mean() == pytest.approx(principal.mean(), rel=0.01)


@pytest.mark.parametrize("data", [b"", b"\xff" * (4 * 40 + 820)], ids=["short", "nan"])
def test_invalid_encoding_is_refused(data):
    with pytest.raises(ValueError, match="rotation must"):
        decode_rotation(data, 40)
