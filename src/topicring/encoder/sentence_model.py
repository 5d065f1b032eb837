"""A sentence model on onnxruntime: tokenization, inference and pooling."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

import msgspec
import numpy as np
import onnxruntime
from numpy.typing import NDArray
from tokenizers import Tokenizer, Truncation

from topicring.encoder import model_files
from topicring.encoder.bert import build_bert_graph
from topicring.encoder.errors import EncoderError
from topicring.encoder.model_files import ModelFiles
from topicring.encoder.onnx_graph import Tensors

Embeddings = NDArray[np.float32]
# Like `map`, which an executor's may replace.
Mapper = Callable[[Callable[[Any], Embeddings], Iterable[Any]], Iterable[Embeddings]]

MAX_TOKENS = 512
MAX_TEXT_CHARACTERS = 32_768  # Bounds the time of tokenization.
_BATCH_TOKENS = 256  # The activations of a larger batch leave the L2 cache.
_SUPPORTED_MODULES = {"Transformer", "Pooling", "Normalize"}


class SentenceModel:
    """Thread-safe. An inference uses only the calling thread."""

    def __init__(self, files: ModelFiles) -> None:
        """Removes the weights from `files`, so that they are in memory at most twice."""

        def read_config(name: str) -> Any:
            return msgspec.json.decode(files.get(name, b"{}"))

        modules = {module["type"].rpartition(".")[2] for module in read_config(model_files.MODULES)}
        if unsupported := modules - _SUPPORTED_MODULES:
            raise EncoderError(f"the model has unsupported modules: {sorted(unsupported)}")
        self._uses_first_token = _parse_pooling(read_config(model_files.POOLING_CONFIG)) == "cls"
        sentence_config = read_config(model_files.SENTENCE_CONFIG)
        self._lowers_case = bool(sentence_config.get("do_lower_case"))
        limits = (
            sentence_config.get("max_seq_length"),
            read_config(model_files.TOKENIZER_CONFIG).get("model_max_length"),
            read_config(model_files.CONFIG).get("max_position_embeddings"),
        )
        self.max_tokens = int(min([MAX_TOKENS, *filter(None, limits)]))
        self._tokenizer = Tokenizer.from_str(files[model_files.TOKENIZER].decode()).compile()
        options = onnxruntime.SessionOptions()
        options.intra_op_num_threads = 1
        options.enable_cpu_mem_arena = False  # It would keep the memory of the longest batch.
        graph, constants = _read_graph(files)
        values = list(map(onnxruntime.OrtValue.ortvalue_from_numpy, constants.values()))
        options.add_external_initializers(list(constants), values)  # The session copies them.
        self._session = onnxruntime.InferenceSession(graph, options, ["CPUExecutionProvider"])
        self._input_names = [item.name for item in self._session.get_inputs()]
        self._output_names = [self._session.get_outputs()[0].name]
        self.width: int = self._embed_batch([self._tokenize_text("width")]).shape[1]

    def embed_texts(self, texts: Sequence[str], map_batches: Mapper = map) -> Embeddings:
        """Return the unit vectors of the first `max_tokens` tokens of each text."""
        tokens = list(map(self._tokenize_text, texts))
        batches = list(_group_by_length(tokens))
        inputs = ([tokens[index] for index in batch] for batch in batches)
        embeddings = np.empty((len(texts), self.width), np.float32)
        for batch, result in zip(batches, map_batches(self._embed_batch, inputs), strict=True):
            embeddings[batch] = result
        return embeddings

    def _tokenize_text(self, text: str) -> Sequence[int]:
        text = text[:MAX_TEXT_CHARACTERS].strip()
        return self._tokenizer.encode(
            text.lower() if self._lowers_case else text,
            encode_special_tokens=True,  # "[SEP]" in a text is text.
            padding=None,
            truncation=Truncation(self.max_tokens),
        ).ids

    def _embed_batch(self, tokens: list[Sequence[int]]) -> Embeddings:
        ids = np.array(tokens, np.int64)
        inputs = {
            "input_ids": ids,
            "attention_mask": np.ones_like(ids),
            "token_type_ids": np.zeros_like(ids),
        }
        feed = {name: inputs[name] for name in self._input_names}
        [states] = self._session.run(self._output_names, feed)
        if states.shape[:-1] != ids.shape:
            raise EncoderError(f"the model must return a vector for each token, got {states.shape}")
        pooled = states[:, 0] if self._uses_first_token else states.mean(axis=1)
        return np.asarray(pooled / np.linalg.norm(pooled, axis=1, keepdims=True), np.float32)


def _group_by_length(tokens: list[Sequence[int]]) -> Iterator[list[int]]:
    """Yield the indexes of batches. Without padding, no text costs or changes another."""
    groups = defaultdict(list)
    for index, ids in enumerate(tokens):
        groups[len(ids)].append(index)
    for length, indexes in sorted(groups.items(), reverse=True):
        step = max(1, _BATCH_TOKENS // max(length, 1))
        for start in range(0, len(indexes), step):
            yield indexes[start : start + step]


def _parse_pooling(config: dict[str, Any]) -> str:
    """A model without the file has mean pooling, as in sentence-transformers."""
    modes = [
        name.removeprefix("pooling_mode_").removesuffix("s").removesuffix("_token")
        for name, value in config.items()
        if name.startswith("pooling_mode_") and value
    ] or [config.get("pooling_mode", "mean")]
    if modes not in (["mean"], ["cls"]):
        raise EncoderError(f"the model's pooling must be mean or cls, got {modes}")
    return modes[0]


def _read_graph(files: ModelFiles) -> tuple[bytes, Tensors]:
    """Return the ONNX graph, and the constants that it leaves out."""
    for name in model_files.ONNX_MODELS:
        if name in files:
            return files[name], {}
    return build_bert_graph(files[model_files.CONFIG], files.pop(model_files.SAFETENSORS_MODEL))
