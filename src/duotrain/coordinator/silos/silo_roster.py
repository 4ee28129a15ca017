"""The silos that a session has heard from, and those that it still requires."""

import msgspec

from duotrain.commit.ledger import Ledger
from duotrain.commit.record import RosterEntry, bind_table_digest, is_in_roster
from duotrain.coordinator.silos.record_stream import SiloLink
from duotrain.errors import HaltError
from duotrain.protocol import messages
from duotrain.protocol.attempts import get_chain_head
from duotrain.protocol.release_policy import requires_consent
from duotrain.runtime.failed_checks import read_cleared_index
from duotrain.runtime.options import NodeOptions


class SiloRoster:
    """Until `require_every_silo`, a silo that the newest step deferred is not required."""

    def __init__(self, options: NodeOptions, ledger: Ledger) -> None:
        self.names = [silo.name for silo in options.consortium.silos]
        self._options = options
        self._ledger = ledger
        self.setup = ledger.get_record(0) if ledger.record_count else None
        """The setup record, if the session began with one."""
        if self.setup and [entry.name for entry in self.setup.roster] != self.names:
            raise HaltError(
                "the consortium file lists other silos than this run began with; restore it. "
                "To continue with other banks, first release the model with the restored file "
                f"and --steps {get_chain_head(ledger.head).step} for both servers, "
                "which needs no absent bank, and then warm-start a new run"
            )
        self.hellos: dict[int, messages.SiloHello] = {}
        self.optional_indexes = self._find_deferred_indexes() if self.setup else set()
        self.has_required_hellos = False

    def _find_deferred_indexes(self) -> set[int]:
        record = self._ledger.get_latest("step", "validation", "export")
        if record and record.kind == "export" and self._is_interval_export(record.step):
            record = self._ledger.get_latest("step", "validation")
        if record is None or record.kind != "step":
            return set()
        if record.rewind_count < self._ledger.run.rewind_count:
            return set()  # A silo approves the rewind by connecting with its table.
        if record.index < read_cleared_index(self._options.state_directory):
            return set()  # Only its hello shows that a silo has cleared the failed check too.
        parent = self._ledger.get_record(record.index - 1)
        while parent.kind not in ("setup", "step"):
            parent = self._ledger.get_record(parent.index - 1)
        debts, old_debts = (item.debts or [0] * len(self.names) for item in (record, parent))
        return {  # A silo that was ahead may have no debt yet.
            index
            for index, row_count in enumerate(record.row_counts)
            if not row_count and debts[index] > min(0, old_debts[index])
        }

    def _is_interval_export(self, step: int) -> bool:
        """Return whether training continues after the export of step, with every bank's consent."""
        options, training = self._options, self._options.job.training
        is_due = training.export_interval is not None and step % training.export_interval == 0
        is_last = step in (training.steps, options.stop_step)
        return is_due and not is_last and requires_consent(options.create_model())

    def require_every_silo(self) -> None:
        self.optional_indexes.clear()

    def create_entries(self, setup_attempt: bytes) -> list[RosterEntry]:
        return [
            RosterEntry(
                self.names[index],
                bind_table_digest(hello.table_digest, setup_attempt),
                hello.held_out_count,
            )
            for index, hello in sorted(self.hellos.items())
        ]

    def has_changed_data(self, link: SiloLink) -> bool:
        index, digest = link.silo_index, link.hello.table_digest
        if self.setup:
            return not is_in_roster(self.setup, link.name, digest)
        return digest != self.hellos.get(index, link.hello).table_digest

    @property
    def is_complete(self) -> bool:
        return len(self.hellos) == len(self.names)

    def list_unseen_names(self) -> list[str]:
        known_indexes = self.optional_indexes.union(self.hellos)
        return [name for index, name in enumerate(self.names) if index not in known_indexes]

    def add_hello(self, silo_index: int, hello: messages.SiloHello) -> None:
        self.hellos[silo_index] = hello
        self.optional_indexes.discard(silo_index)
        self.has_required_hellos |= len(self.hellos) + len(self.optional_indexes) == len(self.names)

    def remove_link(self, link: SiloLink, remaining_links: list[SiloLink]) -> None:
        """Once all silos were seen, a hello stays. Its consent follows the silo's other replicas.

        A remaining link with the same replica_index may be that of a process that has exited.
        """
        index, replica_index = link.silo_index, link.hello.replica_index
        hellos = [x.hello for x in remaining_links if x.hello.replica_index != replica_index]
        if hellos:
            has_consent = all(hello.allows_gradient_sharing for hello in hellos)
            self.hellos[index] = msgspec.structs.replace(
                self.hellos[index], allows_gradient_sharing=has_consent
            )
        elif not (remaining_links or self.has_required_hellos):
            del self.hellos[index]
