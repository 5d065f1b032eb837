"""A writer of ONNX graphs, by the field numbers of onnx.proto.

The package onnx does the same, but importing it holds the GIL for 0.9 s, which stalls a peer.
"""

import itertools
import struct
from typing import Any

import numpy as np
from numpy.typing import NDArray

Tensors = dict[str, NDArray[Any]]

FUSED_DOMAIN = "com.microsoft"  # The transformer operators of onnxruntime.
FLOAT, INT32, INT64 = 1, 6, 7  # TensorProto.DataType
_FLOAT_ATTRIBUTE, _INT_ATTRIBUTE = 1, 2
_EXTERNAL_LOCATION = 1
_IR_VERSION = 8
_OPSETS = {"": 17, FUSED_DOMAIN: 1}


class GraphWriter:
    def __init__(self) -> None:
        self.constants: Tensors = {}  # The graph only declares them, which saves two copies.
        self._names = map("t{}".format, itertools.count())
        self._nodes: list[bytes] = []

    def add_node(
        self,
        operator: str,
        *inputs: str | NDArray[Any],
        domain: str = "",
        output_count: int = 1,
        **attributes: float,
    ) -> str:
        """Return the name of the first output. An input is an earlier output, or a constant."""
        names = [item if isinstance(item, str) else self._add_constant(item) for item in inputs]
        outputs = list(itertools.islice(self._names, output_count))
        encoded = list(itertools.starmap(_encode_attribute, attributes.items()))
        self._nodes.append(_encode({1: names, 2: outputs, 4: operator, 5: encoded, 7: domain}))
        return outputs[0]

    def encode_model(self, input_name: str, output_name: str) -> bytes:
        """The input is a matrix of int64, and the output is float32."""
        shape = _encode({1: [_encode({2: "rows"}), _encode({2: "columns"})]})
        graph = {
            1: self._nodes,
            2: "graph",
            5: list(itertools.starmap(_declare_constant, self.constants.items())),
            11: _encode({1: input_name, 2: _encode({1: _encode({1: INT64, 2: shape})})}),
            12: _encode({1: output_name, 2: _encode({1: _encode({1: FLOAT})})}),
        }
        opsets = [_encode({1: domain, 2: version}) for domain, version in _OPSETS.items()]
        return _encode({1: _IR_VERSION, 7: _encode(graph), 8: opsets})

    def _add_constant(self, array: NDArray[Any]) -> str:
        name = next(self._names)
        self.constants[name] = np.ascontiguousarray(array, np.float32)
        return name


def _encode_attribute(name: str, value: float) -> bytes:
    if isinstance(value, int):
        return _encode({1: name, 3: value, 20: _INT_ATTRIBUTE})
    return _encode({1: name, 2: value, 20: _FLOAT_ATTRIBUTE})


def _declare_constant(name: str, array: NDArray[Any]) -> bytes:
    location = _encode({1: "location", 2: name})  # Required, and never opened.
    return _encode({1: list(array.shape), 2: FLOAT, 8: name, 13: location, 14: _EXTERNAL_LOCATION})


def _encode(fields: dict[int, Any]) -> bytes:
    """Return a protocol buffer. A list is a repeated field, and bytes are a nested message."""
    parts: list[bytes] = []
    for number, values in fields.items():
        for value in values if isinstance(values, list) else [values]:
            if isinstance(value, int):
                parts += _encode_varint(number << 3), _encode_varint(value)
            elif isinstance(value, float):
                parts += _encode_varint(number << 3 | 5), struct.pack("<f", value)
            else:
                data = value.encode() if isinstance(value, str) else value
                parts += _encode_varint(number << 3 | 2), _encode_varint(len(data)), data
    return b"".join(parts)


def _encode_varint(value: int) -> bytes:
    if value < 0x80:
        return bytes([value])
    return bytes([value & 0x7F | 0x80]) + _encode_varint(value >> 7)
