"""The simulation detects each deliberate bug in the production code."""

import pytest

from simulation.mutants import MUTANTS, Edit, Mutant, apply_mutant
from simulation.schedule import run_schedule
from simulation.scripted import ViolationError, start_run

MAX_SCHEDULE_COUNT = 300


@pytest.mark.parametrize("name", [name for name in MUTANTS if MUTANTS[name].run_script])
def test_scripted_schedule_fails_only_with_the_mutant(name):
    mutant = MUTANTS[name]
    mutant.run_script()
    with apply_mutant(mutant), pytest.raises(ViolationError, match=mutant.expected_violation):
        mutant.run_script()


@pytest.mark.parametrize("name", [name for name in MUTANTS if not MUTANTS[name].run_script])
def test_mutant_is_detected(name):
    mutant = MUTANTS[name]
    with apply_mutant(mutant):
        assert any(
            mutant.expected_violation in violation
            for seed in range(MAX_SCHEDULE_COUNT)
            for violation in run_schedule(seed, **mutant.focus).violations
        )


def test_mutant_whose_text_is_missing_fails():
    mutant = Mutant("", [Edit("ring.prg:Seed.generate", "missing text", "")])
    with pytest.raises(AssertionError, match="update the mutant"), apply_mutant(mutant):
        pass


@pytest.mark.parametrize("has_mutant", [False, True])
def test_worker_repeats_a_lost_acknowledgement_of_the_end(has_mutant):
    """The mutant exits right after sending it. Few random schedules lose exactly that message."""
    function_name = "worker.process:Worker._acknowledge_ends"
    edit = Edit(function_name, "connection.send(message)", "connection.send(message); return")
    with apply_mutant(Mutant("", [edit] * has_mutant)), start_run(step_count=2) as run:

        def drop_acknowledgement(process, point):
            if (process.node.name, point) == ("helper/worker-0", "send RunEnded"):
                run.world.on_point = lambda process, point: None
                for connection in list(process.connections):
                    connection.abort(is_silent=False)

        run.world.on_point = drop_acknowledgement
        run.advance_by(2)
        assert run.run_for(8, lambda: run.nodes["helper"].has_finished) != has_mutant
        assert run.world.on_point is not drop_acknowledgement
