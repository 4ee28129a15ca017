"""A coordinator's memory of the releases that silos have presented and its chain lacks.

A bank has the model that any of its replicas has, also while that replica is disconnected.
"""

import asyncio
from contextlib import suppress
from pathlib import Path

import msgspec

from duotrain.atomic_file import open_replacement
from duotrain.commit.errors import DiskFullError
from duotrain.commit.files import add_checksum, read_checked_file, translate_os_errors
from duotrain.commit.ledger import Ledger
from duotrain.protocol.messages import ModelRelease

REWOUND_RELEASES_FILE_NAME = "rewound-releases.v1"
MAX_RELEASE_COUNT = 16
"""Per bank, so that its hellos cannot fill the disk."""


class _Content(msgspec.Struct, array_like=True):
    """releases is keyed by silo name. Every bank has consented to the model of the step record
    consented_step_hash as a second one, and this server has sent it to recipient_names."""

    releases: dict[str, list[ModelRelease]] = {}
    consented_step_hash: bytes = b""
    recipient_names: frozenset[str] = frozenset()


class RewoundReleases:
    """A release with another first record than the chain's lasts only for the session, because it
    may be of another run.

    A change on a full disk clears `is_durable`. The coordinator then retries `write_file`, and
    neither exits nor begins another session until that has succeeded.
    """

    def __init__(self, state_directory: Path, ledger: Ledger) -> None:
        self._path = state_directory / REWOUND_RELEASES_FILE_NAME
        self._ledger = ledger
        self._stored = _Content()
        self.is_durable = asyncio.Event()
        self.is_durable.set()
        with translate_os_errors(self._path), suppress(FileNotFoundError, msgspec.DecodeError):
            self._stored = msgspec.msgpack.decode(read_checked_file(self._path), type=_Content)
        self._content = self._select_own_run(self._stored)

    def get_releases(self, silo_name: str) -> list[ModelRelease]:
        return self._content.releases.get(silo_name, [])

    def add_release(self, silo_name: str, release: ModelRelease) -> None:
        """The chain's newest export replaces the others, because the bank already has it."""
        releases = self._content.releases.setdefault(silo_name, [])
        if not self._ledger.has_record(release.index, release.record_hash):
            if release not in releases and len(releases) < MAX_RELEASE_COUNT:
                releases.append(release)
        elif (export := self._ledger.get_latest("export")) and export.index == release.index:
            releases.clear()
        self._write_changes()

    def has_consent(self, step_hash: bytes) -> bool:
        return bool(step_hash) and step_hash == self._content.consented_step_hash

    def is_recipient(self, silo_name: str, step_hash: bytes) -> bool:
        return self.has_consent(step_hash) and silo_name in self._content.recipient_names

    def store_consent(self, step_hash: bytes, recipient_names: list[str]) -> None:
        if not self.has_consent(step_hash):
            self._content = _Content(self._content.releases, step_hash)
        self._content.recipient_names |= frozenset(recipient_names)
        self._write_changes()

    def _select_own_run(self, content: _Content) -> _Content:
        ledger, selected = self._ledger, msgspec.structs.replace(content, releases={})
        for name, releases in content.releases.items():
            for release in releases:
                if ledger.record_count and release.setup_attempt == ledger.get_record(0).attempt:
                    selected.releases.setdefault(name, []).append(release)
        return selected

    def _write_changes(self) -> None:
        if (content := self._select_own_run(self._content)) != self._stored:
            self._stored = content
            self.is_durable.clear()
        with suppress(DiskFullError):
            self.write_file()

    def write_file(self) -> None:
        """Make the content durable, unless it already is."""
        if not self.is_durable.is_set():
            with translate_os_errors(self._path), open_replacement(self._path) as file:
                file.write(add_checksum(msgspec.msgpack.encode(self._stored)))
            self.is_durable.set()
