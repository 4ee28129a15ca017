"""Opens a data file for Arrow."""

from pathlib import Path

import pyarrow as pa

from duotrain.data.sources.files import TableSignature, check_opened_file


def open_data_file(path: Path, signature: TableSignature | None, part_index: int = 0) -> pa.OSFile:
    """With a `signature`, the opened file must be the one that its entry `part_index` describes."""
    with path.open("rb") as file:
        check_opened_file(path, file.fileno(), signature, part_index)
        # `OSFile.fileno` fails in older PyArrow versions, so Arrow reopens the checked descriptor.
        return pa.OSFile(f"/dev/fd/{file.fileno()}")
