"""The interface that a module and its captured graph share."""

from collections.abc import Callable
from typing import Protocol

from duotrain.ring.types import Floats
from duotrain.system.exit_status import is_transient_error

Backward = Callable[[Floats], tuple[Floats, Floats]]
"""Maps an output gradient to the input gradient and the flat parameter gradient."""


class Function(Protocol):
    def forward(
        self, weights: Floats, inputs: Floats, is_training: bool
    ) -> tuple[Floats, Backward]: ...


def raise_resource_error(error: Exception) -> None:
    """Raise if `error` is a lack of a resource, such as memory, and so no fault of the module."""
    if is_transient_error(error):
        raise error
    markers = "DefaultCPUAllocator", "std::bad_alloc"  # PyTorch raises a plain RuntimeError.
    if isinstance(error, RuntimeError) and any(marker in str(error) for marker in markers):
        raise MemoryError from None
