"""What the servers' logs hold at the start of a silo's session."""

import dataclasses
from collections.abc import Sequence
from typing import Self

from duotrain.protocol.messages import ModelExport, SessionConfig


@dataclasses.dataclass
class ReplayPlan:
    """Each session has its own. The defaults apply before the first."""

    checkpoint_index: int = 0
    """The replay skips to this checkpoint if the silo's state is older."""
    export_index: int = 0
    """That of the newest export at either server."""
    logged_export_hash: bytes | None = None
    """The hash of the newest export that both servers are known to hold."""
    logged_release_hash: bytes = b""
    """The hash of the record of the silo's released model, if both servers hold it."""
    has_lost_validation: bool = False
    """Both servers lack the silo's newest validation, and its log is yet to be replaced."""

    @classmethod
    def from_configs(cls, configs: Sequence[SessionConfig], release: ModelExport | None) -> Self:
        """If the servers name different exports, the newer one is among the next records."""
        export_hash = configs[0].export_hash
        has_same_export = export_hash and export_hash == configs[1].export_hash
        has_release = all(config.has_release for config in configs)
        return cls(
            configs[0].checkpoint_index,
            max(config.export_index for config in configs),
            export_hash if has_same_export else None,
            release.record_hash if release and has_release else b"",
            all(config.lacks_validation for config in configs),
        )
