"""Writes a safetensors file in parts. The library's writer needs every tensor in memory twice."""

import math
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec
import numpy as np

from duotrain.ring.lazy_words import iterate_spans
from duotrain.ring.types import WORD_BYTES, Floats
from duotrain.storage.output_file import open_output


class StoredTensor(NamedTuple):
    dtype: Literal["F64", "I64"]
    shape: tuple[int, ...]
    parts: Iterable[bytes]


def iterate_float_bytes(tensor: Floats) -> Iterator[bytes]:
    """Yield the little-endian float64 values in row-major order."""
    rows = np.atleast_1d(tensor)
    for span in iterate_spans(len(rows), math.prod(rows.shape[1:])):
        yield np.asarray(rows[span], "<f8").tobytes()


def write_tensor_file(
    path: Path, tensors: Mapping[str, StoredTensor], metadata: Mapping[str, str]
) -> None:
    """Write through `open_output`. With one dtype, the bytes are those of the library."""
    names = sorted(tensors)
    header: dict[str, object] = {"__metadata__": metadata}
    offset = 0
    for name in names:
        dtype, shape, _ = tensors[name]
        offsets = offset, (offset := offset + WORD_BYTES * math.prod(shape))
        header[name] = {"dtype": dtype, "shape": shape, "data_offsets": offsets}
    encoded_header = msgspec.json.encode(header)
    encoded_header += b" " * (-len(encoded_header) % 8)
    with open_output(path) as file:
        file.write(len(encoded_header).to_bytes(8, "little") + encoded_header)
        for name in names:
            for part in tensors[name].parts:
                file.write(part)
