"""A private job's banks get no second model after both servers lose a release, with mutants."""

import pytest
from msgspec.structs import replace

from duotrain.errors import ConfigError, HaltError
from duotrain.runtime.options import NodeOptions
from simulation import world as world_module
from simulation.disk_image import DiskImage
from simulation.scripted import ViolationError, start_run
from simulation.test_rewinds import settle_commits
from support.mutation import Edit, apply_edits
from support.release_harness import remove_minimums

STEP_COUNT = 12


class PrivateRun:
    """No bank consents. Each node stays down after a refusal, until `restart_nodes`."""

    def __init__(self, run):
        self.run, self.world, self.refusals = run, run.world, []
        self.world._handle_exit = self._record_refusal

    def _record_refusal(self, node, error):
        self.world.checker.require(isinstance(error, ConfigError | HaltError), repr(error))
        self.refusals.append(str(error))
        self.run.stop_node(node.name)

    def restart_nodes(self, table=None):
        if table:
            self.world.run_tables = dict.fromkeys(self.world.run_tables, table)
        self.refusals.clear()
        for name in self.run.nodes:
            self.run.restart_node(name)

    def copy_images(self, nodes):
        settle_commits(self.run)
        return {node: node.get_image().copy() for node in nodes}

    def restore_images(self, images, restored_hashes):
        for name, node in self.run.nodes.items():
            self.run.stop_node(name)
            node.image = images.get(node, DiskImage()).copy()
        self.world.checker.rewind_to(set(restored_hashes))

    def wait_for_release(self):
        self.run.wait_until(lambda: self.has_export() or self.refusals)
        assert self.has_export(), self.refusals

    def has_export(self):
        return any(record.kind == "export" for record in self.world.checker.reported_records)

    def require_refusal(self, text):
        self.run.wait_until(lambda: self.has_export() or self.refusals)
        if self.has_export():
            raise ViolationError("P6: a model is released that the [run] table does not approve")
        assert text in self.refusals[0]


def lose_release(private_run, statements):
    """Both servers and the replicas that saw the release are lost, and spares cause the halt.

    `statements` has the --lost-release of each rewind. Only the last one follows a release.
    """
    run, world = private_run.run, private_run.world
    table = world.approved_table
    for count, statement in enumerate(statements, 1):
        run.advance_by(1)
        images = private_run.copy_images(world.coordinators)
        restored_hashes = list(world.checker.reported_hashes)
        run.advance_by(1)
        images |= private_run.copy_images(world.silos)
        if count == len(statements):
            private_run.wait_for_release()
        private_run.restore_images(images, restored_hashes)
        table = table.add_rewind(count, restored_hashes[-1].hex(), statement)
        private_run.restart_nodes(table)


def rewind_without_a_statement(private_run):
    lose_release(private_run, [None])
    private_run.require_refusal("--lost-release 0 if none")


def rewind_after_an_outdated_statement(private_run):
    lose_release(private_run, [0, None])
    private_run.require_refusal("--lost-release 0 if none")


def rewind_with_the_lost_step(private_run):
    lose_release(private_run, [STEP_COUNT])
    private_run.require_refusal(f"run.lost_release_step is {STEP_COUNT}")


def end_early_without_a_table(private_run):
    """A restore of every node would leave no trace of this release."""
    private_run.world.stop_step = 3
    private_run.restart_nodes(replace(private_run.world.approved_table, id=None))
    private_run.require_refusal("--release-step 3")


MUTANT_BY_SCHEDULE = {
    rewind_without_a_statement: Edit(
        "protocol.release_policy:may_have_lost_release", "run.rewind_count", "0"
    ),
    rewind_after_an_outdated_statement: Edit(
        "config.run_table:RunTable.add_rewind", "or is_repeated", "is not None"
    ),
    rewind_with_the_lost_step: Edit(
        "protocol.release_policy:check_lost_release", "not can_differ and ", ""
    ),
    end_early_without_a_table: Edit(
        "protocol.release_policy:is_release_step",
        " and not job.get_rules().requires_release_step",
        "",
    ),
}


def run_script(schedule):
    with start_run(model="private", straggler_policy="defer", step_count=STEP_COUNT) as run:
        schedule(PrivateRun(run))


@pytest.mark.parametrize("schedule", MUTANT_BY_SCHEDULE)
def test_only_the_mutant_releases_an_unapproved_model(monkeypatch, schedule):
    def create_options(*arguments, **options):
        return NodeOptions(*arguments, **options | {"allows_gradient_sharing": False})

    monkeypatch.setattr(world_module, "NodeOptions", create_options)
    remove_minimums(monkeypatch)
    run_script(schedule)
    with apply_edits([MUTANT_BY_SCHEDULE[schedule]]), pytest.raises(ViolationError, match="P6"):
        run_script(schedule)
