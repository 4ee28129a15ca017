"""The message that asks for a cache file to be built."""

import msgspec

from duotrain.config.job import Job
from duotrain.data.sources.files import TableSignature


class BuildRequest(msgspec.Struct, frozen=True):
    """Build the prepared rows if `statistics` (mean, std) is set, and otherwise the scan.

    A scan must read files with `file_signature`, and the prepared rows must have `content_digest`.
    """

    job: Job
    data_path: str
    file_signature: TableSignature
    cache_path: str
    cache_key: bytes
    statistics: tuple[list[float], list[float]] | None = None
    content_digest: bytes = b""
    samples_rows: bool = False
