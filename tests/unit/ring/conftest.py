from collections.abc import Iterator

import pytest

from duotrain.ring import kernels


@pytest.fixture(scope="module", params=kernels.list_instruction_sets())
def instruction_set(request: pytest.FixtureRequest) -> Iterator[None]:
    """Run the tests once for each instruction set that this processor supports."""
    previous = kernels.get_instruction_set()
    kernels.set_instruction_set(request.param)
    yield
    kernels.set_instruction_set(previous)
