"""An exchange's encoder: the pinned model, and then the projection to its dimensions."""

import os
import threading
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TYPE_CHECKING

import msgspec
import numpy as np

from topicring.encoder.errors import EncoderError, require_text_extra
from topicring.model.encoder import EncoderSpec, compute_encoder_digest
from topicring.model.errors import InvalidRequestError

if TYPE_CHECKING:
    from topicring.encoder.model_files import ModelFiles
    from topicring.encoder.sentence_model import Embeddings, SentenceModel

_loaded: dict[bytes, "Encoder"] = {}  # By digest.
_loading_lock = threading.Lock()


class Encoder:
    """Thread-safe."""

    def __init__(self, spec: EncoderSpec, model: "SentenceModel") -> None:
        self.spec = spec
        self.dimensions = model.width
        self._model = model
        self._projection = None
        if spec.projection is not None:
            self._projection = np.frombuffer(spec.projection, "<f4").reshape(-1, model.width)
            self.dimensions = len(self._projection) - 1

    def embed_text(self, text: str) -> "Embeddings":
        """Return one vector, using only the calling thread."""
        vector: Embeddings = self.project_embeddings(self._model.embed_texts([text]))[0]
        return vector

    def embed_texts(self, texts: Sequence[str]) -> "Embeddings":
        """Return a vector for each text, using every core."""
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as threads:
            return self.project_embeddings(self._model.embed_texts(texts, threads.map))

    def project_embeddings(self, embeddings: "Embeddings") -> "Embeddings":
        if self._projection is None:
            return embeddings
        # Unlike BLAS, `einsum` rounds a row alike in any batch, and starts no thread.
        mean, components = self._projection[0], self._projection[1:]
        return np.asarray(np.einsum("ij,kj->ik", embeddings - mean, components), np.float32)

    def fit_projection(self, sample: "Embeddings", dimensions: int) -> "Encoder":
        """Return an encoder that keeps the leading principal components of `sample`."""
        if not 0 < dimensions < min(self._model.width, len(sample)):
            raise InvalidRequestError(
                f"dimensions must be at most the encoder's {self._model.width}, and below the "
                f"sample's {len(sample)} texts, got {dimensions}"
            )
        axes = np.linalg.eigh(np.cov(sample, rowvar=False)).eigenvectors.T[::-1]
        projection = np.vstack([sample.mean(axis=0), axes[:dimensions]]).astype("<f4").tobytes()
        return Encoder(msgspec.structs.replace(self.spec, projection=projection), self._model)


def create_encoder(model: str | os.PathLike[str]) -> Encoder:
    """Return an encoder that pins the current files of a directory or a Hugging Face model."""
    with require_text_extra():
        from topicring.encoder.model_files import pin_model
    spec, files = pin_model(os.fspath(model))
    return Encoder(spec, _build_model(spec, files))


def load_encoder(spec: EncoderSpec) -> Encoder:
    """Return the encoder of an exchange. A process loads it once, which may download it."""
    digest = compute_encoder_digest(spec)
    with _loading_lock:
        if digest not in _loaded:
            with require_text_extra():
                from topicring.encoder.model_files import read_pinned_files
            _loaded[digest] = Encoder(spec, _build_model(spec, read_pinned_files(spec)))
        return _loaded[digest]


def unload_encoder(spec: EncoderSpec) -> None:
    """Free the model's memory, once no caller holds the encoder."""
    with _loading_lock:
        _loaded.pop(compute_encoder_digest(spec), None)


def _build_model(spec: EncoderSpec, files: "ModelFiles") -> "SentenceModel":
    with require_text_extra():
        from topicring.encoder.sentence_model import SentenceModel

        try:
            return SentenceModel(files)
        except (ImportError, MemoryError):
            raise
        except Exception as error:  # onnxruntime and tokenizers have no common base class.
            raise EncoderError(f"cannot load the encoder {spec.model}: {error}") from None
