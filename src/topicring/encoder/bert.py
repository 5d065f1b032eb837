"""An ONNX graph for a BERT model that is published only as safetensors weights."""

import functools
from typing import Any

import msgspec
import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from topicring.encoder.errors import EncoderError
from topicring.encoder.onnx_graph import FUSED_DOMAIN, INT32, GraphWriter, Tensors


class _Config(msgspec.Struct):
    model_type: str = ""
    hidden_act: str = "gelu"
    position_embedding_type: str = "absolute"
    num_hidden_layers: int = 12
    num_attention_heads: int = 12
    layer_norm_eps: float = 1e-12


def build_bert_graph(config_json: bytes, weights: bytes) -> tuple[bytes, Tensors]:
    """Return a graph from unpadded `input_ids` to the last hidden state, and its constants."""
    config = msgspec.json.decode(config_json, type=_Config)
    kind = config.model_type, config.hidden_act, config.position_embedding_type
    if kind != ("bert", "gelu", "absolute"):
        raise EncoderError(
            "a model without onnx/model.onnx must be BERT with gelu and absolute positions, "
            f"got {kind}; export it to ONNX"
        )
    graph = GraphWriter()
    layers = _Layers(graph, config, safetensors.numpy.load(weights))
    state = layers.add_embeddings("input_ids")
    for index in range(config.num_hidden_layers):
        state = layers.add_layer(state, f"encoder.layer.{index}")
    return graph.encode_model("input_ids", state), graph.constants


class _Layers:
    def __init__(self, graph: GraphWriter, config: _Config, tensors: Tensors) -> None:
        self._graph = graph
        self._add_fused_node = functools.partial(graph.add_node, domain=FUSED_DOMAIN)
        self._config = config
        self._tensors = {name.removeprefix("bert."): value for name, value in tensors.items()}

    def add_embeddings(self, token_ids: str) -> str:
        words, positions, token_types = (
            self._tensors[f"embeddings.{kind}_embeddings.weight"]
            for kind in ("word", "position", "token_type")
        )
        return self._add_fused_node(
            "EmbedLayerNormalization",
            self._graph.add_node("Cast", token_ids, to=INT32),
            "",
            words,
            positions.astype(np.float32) + token_types[0],  # Every token is of type 0.
            "",
            *self._get_parameters("embeddings.LayerNorm"),
            output_count=2,
            epsilon=self._config.layer_norm_eps,
        )

    def add_layer(self, state: str, layer: str) -> str:
        parts = (f"{layer}.attention.self.{part}" for part in ("query", "key", "value"))
        weight, bias = map(np.concatenate, zip(*map(self._get_parameters, parts), strict=True))
        heads = self._config.num_attention_heads
        attention = self._add_fused_node("Attention", state, weight.T, bias, num_heads=heads)
        state = self._add_residual(attention, state, f"{layer}.attention.output")
        hidden = self._add_fused_node("BiasGelu", *self._add_dense(state, f"{layer}.intermediate"))
        return self._add_residual(hidden, state, f"{layer}.output")

    def _add_residual(self, value: str, residual: str, module: str) -> str:
        product, bias = self._add_dense(value, module)
        return self._add_fused_node(
            "SkipLayerNormalization",
            product,
            residual,
            *self._get_parameters(f"{module}.LayerNorm"),
            bias,
            epsilon=self._config.layer_norm_eps,
        )

    def _add_dense(self, value: str, module: str) -> tuple[str, NDArray[Any]]:
        """Return the product, and the bias that the next operator adds."""
        weight, bias = self._get_parameters(f"{module}.dense")
        return self._graph.add_node("MatMul", value, weight.T), bias

    def _get_parameters(self, module: str) -> tuple[NDArray[Any], NDArray[Any]]:
        return self._tensors[f"{module}.weight"], self._tensors[f"{module}.bias"]
