"""Fit the mixture of the `embedding` profile to sentence embeddings of a file with one text a line.

    pip install onnxruntime 'tokenizers<0.23' huggingface_hub scikit-learn
    python benchmarks/fit_embedding_profile.py texts.txt src/topicring/bench/embedding.npy

The stored mixture comes from 400,000 one-line summaries of PyPI and npm packages, and from the
model sentence-transformers/all-MiniLM-L6-v2 (Apache License 2.0). It contains no text.
"""

import argparse
from pathlib import Path

import numpy as np
import onnxruntime
from huggingface_hub import hf_hub_download
from sklearn.cluster import KMeans
from sklearn.decomposition import PCA
from tokenizers import Tokenizer

MODEL = "Xenova/all-MiniLM-L6-v2"  # The ONNX export.
DIMENSIONS = 16
COMPONENT_COUNT = 512
BATCH_SIZE = 128
MAX_TOKEN_COUNT = 64
EM_STEP_COUNT = 8
MIN_VARIANCE = 1e-4


def embed_texts(texts):
    tokenizer = Tokenizer.from_file(hf_hub_download(MODEL, "tokenizer.json"))
    tokenizer.enable_truncation(MAX_TOKEN_COUNT)
    tokenizer.enable_padding()
    session = onnxruntime.InferenceSession(hf_hub_download(MODEL, "onnx/model.onnx"))
    texts, vectors = sorted(texts, key=len), []  # Similar lengths need little padding.
    for start in range(0, len(texts), BATCH_SIZE):
        encodings = tokenizer.encode_batch(texts[start : start + BATCH_SIZE])
        ids = np.array([encoding.ids for encoding in encodings])
        mask = np.array([encoding.attention_mask for encoding in encodings])
        inputs = {"input_ids": ids, "attention_mask": mask, "token_type_ids": np.zeros_like(ids)}
        vectors.append((session.run(None, inputs)[0] * mask[..., None]).sum(axis=1))
    return normalize_rows(np.vstack(vectors))


def normalize_rows(vectors):
    return (vectors / np.linalg.norm(vectors, axis=1, keepdims=True)).astype(np.float32)


def fit_components(vectors, labels):
    """Return the size, mean and Cholesky factor of each label's rows, largest first."""
    groups = sorted(
        (vectors[labels == label] for label in np.unique(labels)), key=len, reverse=True
    )
    return [
        (len(rows), rows.mean(axis=0), np.linalg.cholesky(covariance))
        for rows in groups
        if len(rows) > DIMENSIONS
        for covariance in [np.cov(rows.T) + MIN_VARIANCE * np.eye(DIMENSIONS)]
    ]


def find_likeliest(vectors, components):
    labels, best_scores = np.zeros(len(vectors), int), np.full(len(vectors), -np.inf)
    for label, (size, mean, factor) in enumerate(components):
        whitened = (vectors - mean) @ np.linalg.inv(factor).T.astype(np.float32)
        scores = (
            np.log(size / factor.diagonal().prod()) - np.einsum("ij,ij->i", *[whitened] * 2) / 2
        )
        labels[scores > best_scores] = label
        best_scores = np.maximum(best_scores, scores)
    return labels


def fit_mixture(vectors, component_count=COMPONENT_COUNT):
    """Run EM with hard assignments. Return a row for each component, as `workload` reads them."""
    labels = KMeans(
        component_count, max_iter=20, random_state=0, init="random", n_init=1
    ).fit_predict(vectors)
    for _ in range(EM_STEP_COUNT):
        labels = find_likeliest(vectors, fit_components(vectors, labels))
    lower = np.tril_indices(DIMENSIONS)
    components = fit_components(vectors, labels)
    return np.array([[size, *mean, *factor[lower]] for size, mean, factor in components], "<f2")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("texts", type=Path)
    parser.add_argument("output", type=Path)
    options = parser.parse_args()
    embeddings = embed_texts(options.texts.read_text().splitlines())
    np.save(options.output, fit_mixture(normalize_rows(PCA(DIMENSIONS).fit_transform(embeddings))))


if __name__ == "__main__":
    main()
