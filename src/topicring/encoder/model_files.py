"""Finding a model's files on Hugging Face or in a directory, and checking their pinned digests."""

import contextlib
import hashlib
import os
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import Any

import huggingface_hub
import msgspec
from huggingface_hub.utils import disable_progress_bars  # type: ignore[attr-defined]

from topicring.encoder.errors import DIRECTORY_VARIABLE, EncoderError
from topicring.encoder.prompts import MODEL_CARD, PROMPT_CONFIG, check_needs_no_prompt
from topicring.model.encoder import EncoderSpec
from topicring.runtime.files import is_directory, is_regular_file

CONFIG = "config.json"
TOKENIZER = "tokenizer.json"
TOKENIZER_CONFIG = "tokenizer_config.json"
MODULES = "modules.json"
POOLING_CONFIG = "1_Pooling/config.json"
SENTENCE_CONFIG = "sentence_bert_config.json"
ONNX_MODELS = ("onnx/model.onnx", "model.onnx")
SAFETENSORS_MODEL = "model.safetensors"

_REQUIRED = (CONFIG, TOKENIZER)
_OPTIONAL = (TOKENIZER_CONFIG, MODULES, POOLING_CONFIG, SENTENCE_CONFIG)
_WEIGHTS = (*ONNX_MODELS, SAFETENSORS_MODEL)  # In order of preference.
_ALL_NAMES = (*_REQUIRED, *_OPTIONAL, *_WEIGHTS, PROMPT_CONFIG, MODEL_CARD)

ModelFiles = dict[str, bytes]  # By the path within the model.


def pin_model(model: str) -> tuple[EncoderSpec, ModelFiles]:
    """Return the current files of `model`, a directory or a name, and the record that pins them."""
    revision = None
    if is_directory(directory := Path(model).absolute()):
        model = os.path.normpath(directory)
        names = [name for name in _ALL_NAMES if is_regular_file(directory / name)]
    else:
        with _report_download_failure(f"encoder {model!r} is no directory, and"):
            listing = huggingface_hub.model_info(model)
        revision, names = listing.sha, [file.rfilename for file in listing.siblings or ()]
    pinned_names = _select_names(model, names)

    def read_optional_file(name: str) -> bytes:
        return _read_file(model, revision, name) if name in names else b"{}"

    def read_config(name: str) -> dict[str, Any]:
        try:
            return msgspec.json.decode(read_optional_file(name), type=dict[str, Any])
        except msgspec.DecodeError as error:
            raise EncoderError(f"{name} of the encoder {model} is invalid: {error}") from None

    check_needs_no_prompt(model, read_config(PROMPT_CONFIG), read_optional_file(MODEL_CARD))
    if b'.Pooling"' in read_optional_file(MODULES) and POOLING_CONFIG not in names:
        raise EncoderError(f"encoder {model} lacks {POOLING_CONFIG}, which its {MODULES} needs")
    # A model reads up to the lowest limit in its pinned files, on every release. But
    # sentence-transformers ignores the tokenizer's limit, which is all that is read of that file.
    limit = read_config(SENTENCE_CONFIG).get("max_seq_length")
    tokenizer_limit = read_config(TOKENIZER_CONFIG).get("model_max_length")
    if isinstance(limit, int) and isinstance(tokenizer_limit, int) and tokenizer_limit < limit:
        pinned_names.remove(TOKENIZER_CONFIG)
    files = {name: _read_file(model, revision, name) for name in pinned_names}
    digests = {name: hashlib.sha256(content).hexdigest() for name, content in files.items()}
    return EncoderSpec(model, digests, revision), files


def read_pinned_files(spec: EncoderSpec) -> ModelFiles:
    """Return the contents of the files that `spec` pins, or raise EncoderError."""
    model, revision = spec.model, spec.revision
    if directory := os.environ.get(DIRECTORY_VARIABLE):
        model, revision = directory, None
    if set(spec.files) != set(_select_names(model, spec.files)):
        raise EncoderError(f"the encoder has the files {list(spec.files)}; upgrade topicring")
    files = {name: _read_file(model, revision, name) for name in spec.files}
    for name, content in files.items():
        if (digest := hashlib.sha256(content).hexdigest()) != spec.files[name]:
            raise EncoderError(
                f"{name} of the encoder {model} has SHA-256 {digest}, but the exchange pins "
                f"{spec.files[name]}; restore that file, or set {DIRECTORY_VARIABLE} to a "
                "directory with the original model"
            )
    return files


def _select_names(model: str, available: Collection[str]) -> list[str]:
    weights = [name for name in _WEIGHTS if name in available]
    missing = [name for name in _REQUIRED if name not in available]
    if not weights:
        missing.append(" or ".join(_WEIGHTS))
    if missing:
        raise EncoderError(f"encoder {model} lacks {'; '.join(missing)}")
    return [*_REQUIRED, *(name for name in _OPTIONAL if name in available), weights[0]]


def _read_file(model: str, revision: str | None, name: str) -> bytes:
    path = Path(model, name)
    if revision is not None:
        # With a commit as the revision, a cached file needs no network.
        with _report_download_failure(f"{name} of the encoder {model}"), disable_progress_bars():
            path = Path(huggingface_hub.hf_hub_download(model, name, revision=revision))
    try:
        return path.read_bytes()
    except OSError as error:
        raise EncoderError(
            f"cannot read the encoder's file {path}: {error.strerror}; set {DIRECTORY_VARIABLE} "
            "to a directory with the model"
        ) from None


@contextlib.contextmanager
def _report_download_failure(subject: str) -> Iterator[None]:
    try:
        yield
    except (TypeError, AttributeError):  # An incompatible library, and no failed download.
        raise
    except Exception as error:  # The library passes on those of its HTTP client and the disk.
        reason = " ".join(str(error).split())[:300] or type(error).__name__
        raise EncoderError(
            f"{subject} cannot be downloaded from Hugging Face ({reason}). Without access to it, "
            "copy the model to a directory. Name that in --encoder when you create an exchange, "
            f"and otherwise in {DIRECTORY_VARIABLE}"
        ) from None
