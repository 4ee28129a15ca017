"""The rules that a run keeps from its start, whichever release continues it or scores its model.

docs/storage.md lists the setup versions, and docs/data-files.md the category versions.
"""

from typing import Annotated

import msgspec

SETUP_VERSION = 6
CATEGORY_VERSION = 4

SetupVersionNumber = Annotated[int, msgspec.Meta(ge=1, le=SETUP_VERSION)]
CategoryVersionNumber = Annotated[int, msgspec.Meta(ge=1, le=CATEGORY_VERSION)]


class RunRules(msgspec.Struct, frozen=True):
    """The defaults are those of a new run without a warm start."""

    setup_version: SetupVersionNumber = SETUP_VERSION
    category_version: CategoryVersionNumber = CATEGORY_VERSION
    """Selects the mapping of cells to category indexes. A warm start keeps that of its file."""

    @property
    def captures_modules(self) -> bool:
        """Whether a PyTorch module runs as its captured graph, and not as the user's code."""
        return self.setup_version >= 6

    @property
    def hashes_holdout(self) -> bool:
        """Whether a row is held out by the hash of its split key, instead of by its index."""
        return self.setup_version >= 6

    @property
    def requires_release_step(self) -> bool:
        """Whether a private job's early release needs `run.release_step`, also without a table."""
        return self.setup_version >= 6

    @property
    def folds_categories(self) -> bool:
        """Whether letter case, typography and a writer's notation leave a category unchanged."""
        return self.category_version >= 4

    @property
    def compares_cell_forms(self) -> bool:
        """Whether the setup refuses a column that mixes dates or durations with numbers."""
        return self.setup_version >= 6

    @property
    def has_integer_loss(self) -> bool:
        """Whether a job without trained silo weights has its loss on shares, not at the banks."""
        return self.setup_version >= 6

    @property
    def has_metric_bounds(self) -> bool:
        """Whether ranking metrics have bounds, and banks score their rows with a released model."""
        return self.setup_version >= 6

    @property
    def exports_optimizer_state(self) -> bool:
        """Whether an export has the server optimizer's sealed slots after the weights."""
        return self.setup_version >= 6

    @property
    def fuses_large_batches(self) -> bool:
        """Whether batches above 16,384 rows keep fused layers, instead of truncating each row."""
        return self.setup_version >= 6
