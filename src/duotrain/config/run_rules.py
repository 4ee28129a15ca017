"""The rules that a run keeps from its start, whichever release continues it or scores its model.

Only this module interprets a version number; other code tests a named rule. docs/compatibility.md
lists the setup versions and the category versions.
"""

from typing import Annotated

import msgspec

SETUP_VERSION = 7
CATEGORY_VERSION = 4
_CATEGORY_VERSION_BY_SETUP_VERSION = {1: 1, 2: 2, 3: 3, 4: 3, 5: 3, 6: 4, 7: CATEGORY_VERSION}

SetupVersionNumber = Annotated[int, msgspec.Meta(ge=1, le=SETUP_VERSION)]
CategoryVersionNumber = Annotated[int, msgspec.Meta(ge=1, le=CATEGORY_VERSION)]


class RunRules(msgspec.Struct, frozen=True):
    """The defaults are those of a new run without a warm start."""

    setup_version: SetupVersionNumber = SETUP_VERSION
    category_version: CategoryVersionNumber = CATEGORY_VERSION
    """Selects the mapping of cells to category indexes. A warm start keeps that of its file."""
    reader_version: SetupVersionNumber | msgspec.UnsetType = msgspec.UNSET
    """The setup version whose reading of cells a warm start inherits, if it is an earlier one."""

    @classmethod
    def from_setup_version(cls, setup_version: int) -> "RunRules":
        """Return the rules of a run without a warm start."""
        return cls(setup_version, _CATEGORY_VERSION_BY_SETUP_VERSION[setup_version])

    def inherit_cell_rules(self, model_rules: "RunRules") -> "RunRules":
        """Return the rules of a warm start from a model with `model_rules`."""
        if not self.inherits_from_warm_start:
            return self
        is_inherited = self.checks_tables_strictly and not model_rules.reads_cells_strictly
        reader_version = model_rules.get_reader_version() if is_inherited else msgspec.UNSET
        return RunRules(self.setup_version, model_rules.category_version, reader_version)

    def get_reader_version(self) -> int:
        return self.setup_version if self.reader_version is msgspec.UNSET else self.reader_version

    @property
    def hashes_stored_notation(self) -> bool:
        """Whether a category keeps the quotes of `="007"`, and nine digits of an INT96 time.

        Release 0.1.0 hashed them. Warm starts from its models in the next three releases did not.
        """
        return not self.uses_canonical_text and not 2 <= self.get_reader_version() <= 6

    @property
    def reads_cells_strictly(self) -> bool:
        """Whether date formats follow the header and `min_years`, and doubtful inputs are refused.

        It also covers the options file of a table in S3, and the nanoseconds of INT96 times.
        """
        return self.get_reader_version() >= 7

    @property
    def uses_canonical_text(self) -> bool:
        """Whether a typed cell and its text, such as a date, are the same category."""
        return self.category_version >= 2

    @property
    def normalizes_cell_forms(self) -> bool:
        """Whether padding, quotes, durations and extension types leave a category unchanged."""
        return self.category_version >= 3

    @property
    def folds_categories(self) -> bool:
        """Whether letter case, typography and a writer's notation leave a category unchanged."""
        return self.category_version >= 4

    @property
    def has_tagged_setup(self) -> bool:
        """Whether the attempt ID of the setup record ends with its position tag."""
        return self.setup_version >= 2

    @property
    def marks_null_statistics(self) -> bool:
        """Whether the model file has ALL_NULL_STD, and not 1, for an all-null numeric column."""
        return self.setup_version >= 2

    @property
    def has_complete_module_gradients(self) -> bool:
        """Whether a module's gradients include checkpointing, hooks and parameters in a list."""
        return self.setup_version >= 3

    @property
    def checks_single_rows(self) -> bool:
        """Whether each row's term of a module's weight gradient has a range check."""
        return self.setup_version >= 3

    @property
    def checks_resolution(self) -> bool:
        """Whether small gradients get more fraction bits, and too coarse ones are refused."""
        return self.setup_version >= 3

    @property
    def flags_untrained_columns(self) -> bool:
        """Whether the setup releases which columns have no value at any silo."""
        return self.setup_version >= 3

    @property
    def has_row_fingerprint(self) -> bool:
        """Whether the setup of a job with `validation_fraction` releases a hash of its rows."""
        return self.setup_version >= 3

    @property
    def inherits_from_warm_start(self) -> bool:
        """Whether a warm start keeps its file's category version, and renamed silos' holdouts."""
        return self.setup_version >= 3

    @property
    def fills_partition_nulls(self) -> bool:
        """Whether a directory `name=value` supplies the nulls of the Parquet column `name`."""
        return self.setup_version >= 3

    @property
    def has_fine_histograms(self) -> bool:
        """Whether histograms have full resolution, and are omitted for too many classes."""
        return self.setup_version >= 3

    @property
    def validates_on_shares(self) -> bool:
        """Whether every validation of a private job is certain to have been computed on shares."""
        return self.setup_version >= 3

    @property
    def has_sub_bins(self) -> bool:
        """Whether a validation refines its histograms into sub-bins."""
        return self.setup_version >= 4

    @property
    def has_reliable_split_history(self) -> bool:
        """Whether a new silo loses its holdout if it may have the rows of a departed one."""
        return self.setup_version >= 5

    @property
    def refuses_boolean_synonyms(self) -> bool:
        """Whether `true` counts as a misspelling of a listed `1`, and the reverse."""
        return self.setup_version >= 5

    @property
    def averages_module_gradient(self) -> bool:
        """Whether a module's backward pass gets the gradient of the mean loss, not of the sum."""
        return self.setup_version >= 5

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
    def marks_omitted_validation(self) -> bool:
        """Whether every release that can end the run stores `may_reopen` after an absent bank."""
        return self.setup_version >= 6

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

    @property
    def checks_tables_strictly(self) -> bool:
        """Whether copied rows and doubtful split keys are refused."""
        return self.setup_version >= 7

    @property
    def pins_best_weights(self) -> bool:
        """Whether a step's first export decides `release_best` in every job, not only on shares."""
        return self.setup_version >= 7

    @property
    def stops_by_lower_bounds(self) -> bool:
        """Whether early stopping compares lower bounds, and ignores an undecided validation."""
        return self.setup_version < 7

    @property
    def compares_class_counts(self) -> bool:
        """Whether the setup of a private job compares each class's row count with its minimum."""
        return self.setup_version >= 7

    @property
    def skips_unused_parameters(self) -> bool:
        """Whether weight decay spares a parameter to which a module passes no gradient."""
        return self.setup_version >= 7

    @property
    def fingerprints_input_range(self) -> bool:
        """Whether a module's fingerprint covers zeros, and inputs up to the activations' limit."""
        return self.setup_version >= 7

    @property
    def matches_added_values(self) -> bool:
        """Whether an added listed value starts as the category that the earlier model gave it."""
        return self.setup_version >= 7

    @property
    def has_unordered_fingerprint(self) -> bool:
        """Whether the setup also releases a hash of all rows that ignores their order."""
        return self.setup_version >= 7

    @property
    def compares_code_spellings(self) -> bool:
        """Whether the setup refuses a column in which two banks' codes would become one."""
        return self.setup_version >= 7

    @property
    def hashes_key_formats(self) -> bool:
        """Whether the setup releases a hash of the banks' date formats for `data.split_key`."""
        return self.setup_version >= 7

    @property
    def has_tagged_plans(self) -> bool:
        """Whether every deferred plan that the run has stored includes its setup record's hash."""
        return self.setup_version >= 7

    @property
    def keeps_frozen_columns_untrained(self) -> bool:
        """Whether a column whose first weights are frozen stays in `untrained_columns`."""
        return self.setup_version >= 7
