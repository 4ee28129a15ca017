"""A private job is below the minimums at every step, and its parties ask for an early release."""

import pytest

from support.release_harness import (
    CONSENT_FLAG,
    REFUSING_NAME,
    create_private_run,
    expect_halt,
    train_until_step,
)

pytestmark = pytest.mark.cluster


@pytest.mark.parametrize("trained_step", [0, 2])
def test_refusal_names_the_release_step(tmp_path, trained_step):
    with create_private_run(tmp_path, steps=1000) as run:
        run.control.set_release_minimums(row_count=400)
        if trained_step:
            run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = True
            train_until_step(run, trained_step)
            run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = None
        run.set_run_table(release_step=42)
        assert "a model of 42 step(s)" in expect_halt(run, None, "orchestrator")
