"""What follows from the silos' row counts, which are fixed once in each session."""

from duotrain.commit.ledger import Ledger
from duotrain.commit.record import compute_record_hash
from duotrain.compatibility.positional_split import resolve_split
from duotrain.protocol import messages
from duotrain.protocol.attempts import AttemptRules
from duotrain.protocol.plan_compression import PlanDeriver
from duotrain.ring.prg import Seed
from duotrain.runtime.options import NodeOptions
from duotrain.training.placement.run_layout import RunLayout


class SessionLayout:
    def __init__(
        self,
        options: NodeOptions,
        sizes: list[int],
        held_out_counts: list[int],
        hello: messages.SiloHello,
    ) -> None:
        """hello is that of any silo, and supplies the split of an earlier run."""
        job, consortium = options.job, options.consortium
        row_counts = {silo.name: size for silo, size in zip(consortium.silos, sizes, strict=True)}
        split = resolve_split(job, row_counts, hello.split_history)
        self.layout = RunLayout(job, sizes, split.segments, held_out_counts)
        self._model = options.create_model()
        self.rules = AttemptRules(self._model, self.layout)
        self.plan_deriver = PlanDeriver(self.layout)
        self.largest_first = sorted(range(len(sizes)), key=sizes.__getitem__, reverse=True)

    def create_config(
        self, hello: messages.SiloHello, ledger: Ledger, silo_key: Seed
    ) -> messages.SessionConfig:
        """Return the answer to hello."""
        rotation = self._model.create_rotation()
        rotation.add_checkpoints(ledger.list_checkpoints())
        checkpoint_index = rotation.get_start_index()
        settings = self.layout.table_sizes, self._model.worker_count, checkpoint_index, silo_key.key
        export = ledger.get_latest("export")
        export_fields = (export.index, compute_record_hash(export)) if export else (0, b"")
        attempt = hello.validation_attempt
        lacks_validation = bool(attempt) and attempt not in ledger.list_validation_attempts()
        release = hello.release
        has_release = bool(release and ledger.has_record(release.index, release.record_hash))
        return messages.SessionConfig(
            *settings,
            *export_fields,
            lacks_validation,
            has_release,
            held_out_counts=self.layout.held_out_counts,
        )
