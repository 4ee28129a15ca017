"""A lack of memory in a PyTorch module is retried, unlike the module's other exceptions."""

from types import SimpleNamespace

import numpy as np
import pytest
import torch

from duotrain.errors import RangeError
from duotrain.nn.pytorch.layer import TorchLayer
from duotrain.protocol.failures import describe_failure
from duotrain.protocol.messages import FailureKind


@pytest.mark.parametrize("allocate", [torch.empty, np.empty])
def test_failed_allocation_in_a_module_is_transient(allocate):
    module = SimpleNamespace(
        name="silo.0", indexes=slice(0), forward=lambda *_, **__: allocate(2**58)
    )
    tape = SimpleNamespace(weights=np.zeros(0, np.int64), step=1)
    with pytest.raises((MemoryError, RangeError)) as failure:
        TorchLayer(module).forward(tape, np.zeros((1, 1), np.int64))
    assert describe_failure(b"", failure.value).kind is FailureKind.TRANSIENT
