"""The sentence model of the tests, in its two published forms."""

import functools
import os
from pathlib import Path

import huggingface_hub
import pytest

MODEL = "sentence-transformers/all-MiniLM-L6-v2"
ONNX_MODEL = "Xenova/all-MiniLM-L6-v2"

_COMMON_FILES = ("config.json", "tokenizer.json", "tokenizer_config.json")
_REVISIONS_AND_FILES = {
    MODEL: (
        "1110a243fdf4706b3f48f1d95db1a4f5529b4d41",
        "modules.json",
        "1_Pooling/config.json",
        "sentence_bert_config.json",
        "model.safetensors",
    ),
    ONNX_MODEL: ("751bff37182d3f1213fa05d7196b954e230abad9", "onnx/model.onnx"),
}


def require_hub():
    """Skip the test without access to Hugging Face, or fail it in CI."""
    try:
        huggingface_hub.model_info(MODEL)
    except Exception as error:
        _reject_test(error)


@functools.cache
def get_model_directory(model=MODEL):
    """Return the model's directory in the cache. Only the first call on a machine downloads."""
    revision, *names = _REVISIONS_AND_FILES[model]
    try:
        for name in (*names, *_COMMON_FILES):
            path = huggingface_hub.hf_hub_download(model, name, revision=revision)
    except Exception as error:
        _reject_test(error)
    return Path(path).parent


def link_model(directory, model=MODEL):
    """Fill `directory` with links to the model's files, which a test may replace."""
    original = get_model_directory(model)
    for name in (*_REVISIONS_AND_FILES[model][1:], *_COMMON_FILES):
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).symlink_to(original / name)
    return directory


def _reject_test(error):
    (pytest.fail if os.environ.get("CI") else pytest.skip)(f"cannot download the model: {error}")
