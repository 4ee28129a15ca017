"""A silo whose split key is refused tries earlier setup versions, which accept that key."""

from unittest import mock

import pytest

from duotrain.config.run_rules import SETUP_VERSION, RunRules
from duotrain.silo.process import Silo
from support.data_fixtures import create_job


@pytest.mark.parametrize("setup_version", range(1, SETUP_VERSION + 1))
def test_hello_has_the_held_out_count_only_for_a_new_run(setup_version):
    silo, inputs = mock.MagicMock(), mock.MagicMock()
    job = create_job(data={"validation_fraction": 0.5})
    silo._node.options.job = job.replace_rules(RunRules(setup_version))
    inputs.summary.held_out_count = 961
    expected = 961 if setup_version == SETUP_VERSION else 0
    assert Silo._create_hello(silo, 0, inputs).held_out_count == expected
