"""The job that every party approves: its types, limits and defaults.

Annotations hold the range of each value. `__post_init__` holds the rules that relate several
values; msgspec adds the key's path to the ValueError that it raises.
"""

import math
import re
from collections import Counter
from collections.abc import Iterable, Iterator
from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from duotrain.config.category_folding import fold_text
from duotrain.config.category_text import normalize_category as normalize_category
from duotrain.config.category_text import normalize_code
from duotrain.config.category_values import CategoryError, CategoryType, normalize_value
from duotrain.config.run_rules import RunRules
from duotrain.config.sketch_size import MAX_SKETCH_COUNT, count_sketch_words

MAX_WIDTH = 4096
MAX_CATEGORY_COUNT = 2**20
MAX_BIN_COUNT = 256
MAX_LAYER_COUNT = 64
MAX_PARAMETER_COUNT = 2**24
MAX_SPARSE_PARAMETER_COUNT = 2**26
MAX_BATCH_SIZE = 65536
MAX_STEP_COUNT = 10**8
MAX_ROOT_INTERVAL = 16
MAX_VALIDATION_FRACTION = 0.9
MAX_CLASS_WEIGHT = 10_000
DEFAULT_MAX_ROW_WEIGHT, MAX_ROW_WEIGHT = 16.0, 256
CHECKPOINT_RETAINED_WORD_COUNT = 2**21
MIN_DEFAULT_CHECKPOINT_INTERVAL, MAX_DEFAULT_CHECKPOINT_INTERVAL = 8, 50

Name = Annotated[str, Meta(min_length=1, max_length=256)]
Width = Annotated[int, Meta(ge=1, le=MAX_WIDTH)]
StepCount = Annotated[int, Meta(ge=1, le=MAX_STEP_COUNT)]
Fraction = Annotated[float, Meta(ge=0, lt=1)]
UnitInterval = Annotated[float, Meta(ge=0, le=1)]
Epsilon = Annotated[float, Meta(ge=1e-12, le=1)]
LearningRate = Annotated[float, Meta(gt=0, le=10)]
ClassWeight = Annotated[float, Meta(gt=0, le=MAX_CLASS_WEIGHT)]
PowerOfTwo = Annotated[int, Meta(ge=1, le=2**16)]


def _require_true(condition: bool, message: str) -> None:
    if not condition:
        raise ValueError(message)


def _require_distinct(values: Iterable[str], description: str) -> None:
    for value, count in Counter(values).items():
        _require_true(count == 1, f"{description} {value!r} is listed {count} times; list it once")


class _Spec(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    pass


class CategoricalSpec(_Spec, frozen=True):
    """A hashed (`buckets`) or listed (`values`) column; one-hot unless `embedding_dim` is set."""

    buckets: Annotated[int, Meta(ge=2, le=MAX_SPARSE_PARAMETER_COUNT)] | None = None
    values: Annotated[tuple[str | int, ...], Meta(min_length=1)] | None = None
    embedding_dim: Width | None = None
    # UNSET keeps a default out of the job hash.
    type: CategoryType | msgspec.UnsetType = msgspec.UNSET
    case_sensitive: bool | msgspec.UnsetType = msgspec.UNSET
    sparse: bool | msgspec.UnsetType = msgspec.UNSET

    def __post_init__(self) -> None:
        _require_true(
            (self.buckets is None) != (self.values is None), "set exactly one of buckets and values"
        )
        if self.sparse is False:
            msgspec.structs.force_setattr(self, "sparse", msgspec.UNSET)
        _require_true(
            not self.sparse or self.embedding_dim is not None,
            "sparse selects the lazy update of an embedding; set embedding_dim or remove sparse",
        )
        _require_true(
            bool(self.sparse) or (self.buckets or 0) <= MAX_CATEGORY_COUNT,
            f"buckets is {self.buckets}; use at most {MAX_CATEGORY_COUNT}, or set sparse = true",
        )
        if self.case_sensitive is False:
            msgspec.structs.force_setattr(self, "case_sensitive", msgspec.UNSET)
        values = [str(value).strip() for value in self.values or ()]
        for value in values if self.type else ():
            try:
                normalize_value(fold_text(value), self.type or None)
            except CategoryError:
                raise ValueError(f"{value!r} is not of type {self.type}; correct values") from None
        if self.type != "text":
            values = [normalize_code(value) for value in values]
        _require_true("" not in values, "values contains empty text, which is null; remove it")
        _require_distinct(values, "without leading zeros and spaces, the value")

    @property
    def category_count(self) -> int:
        """A listed column has one more category, the last, for null and unlisted values."""
        return self.buckets or len(self.values or ()) + 1

    @property
    def width(self) -> int:
        """The number of model inputs that the column becomes."""
        return self.embedding_dim or self.category_count

    def count_updated_rows(self, batch_size: int) -> int:
        """Return the most rows of the embedding table that one step changes."""
        return min(batch_size, self.category_count) if self.sparse else self.category_count


class DataSpec(_Spec, frozen=True):
    label: Name
    numeric: tuple[Name, ...] = ()
    log1p: tuple[Name, ...] = ()
    standardize: bool = True
    validation_fraction: UnitInterval = 0.0
    categorical: dict[Name, CategoricalSpec] = {}
    split_key: Name | msgspec.UnsetType = msgspec.UNSET
    stable_inputs: bool | msgspec.UnsetType = msgspec.UNSET
    bins: Annotated[int, Meta(ge=0, le=MAX_BIN_COUNT)] | msgspec.UnsetType = msgspec.UNSET
    weight: Name | msgspec.UnsetType = msgspec.UNSET
    max_weight: Annotated[float, Meta(ge=1, le=MAX_ROW_WEIGHT)] | msgspec.UnsetType = msgspec.UNSET

    def __post_init__(self) -> None:
        if self.max_weight == DEFAULT_MAX_ROW_WEIGHT:
            msgspec.structs.force_setattr(self, "max_weight", msgspec.UNSET)
        _require_true(
            bool(self.weight) or not self.max_weight,
            "max_weight has no effect without a column of row weights; set weight",
        )
        if self.stable_inputs is False:
            msgspec.structs.force_setattr(self, "stable_inputs", msgspec.UNSET)
        if self.bins == 0:
            msgspec.structs.force_setattr(self, "bins", msgspec.UNSET)
        _require_true(
            bool(self.numeric) or not self.bins,
            "bins has no effect without a numeric column; set numeric or remove bins",
        )
        _require_true(
            (self.split_key or "").strip().casefold() != self.label.strip().casefold()
            or not self.split_key,
            "split_key names the label, which would hold out whole classes; name an identifier",
        )
        # Surrounding spaces do not count when a name is matched to a file's column.
        _require_distinct(
            map(str.strip, self.column_names),
            "among label, weight, numeric and categorical, the column",
        )
        _require_distinct(self.log1p, "in log1p, the column")
        for name in self.log1p:
            _require_true(name in self.numeric, f"log1p names {name!r}; add it to numeric")
        _require_true(
            self.input_width > 0, "no input column is declared; set numeric or categorical"
        )
        _require_true(
            self.input_width <= MAX_WIDTH,
            f"the columns make {self.input_width} model inputs and the limit is {MAX_WIDTH}; "
            f"{'lower bins, ' if self.bins else ''}"
            "set embedding_dim on large categoricals or declare fewer columns",
        )

    @property
    def column_names(self) -> tuple[str, ...]:
        """Every declared column: the inputs, then any row weight, then the label."""
        return (*self.input_names, *([self.weight] if self.weight else []), self.label)

    @property
    def input_names(self) -> tuple[str, ...]:
        """The columns that the model reads: numeric, then categorical in sorted order."""
        return (*self.numeric, *sorted(self.categorical))

    @property
    def max_row_weight(self) -> float:
        return (self.max_weight or DEFAULT_MAX_ROW_WEIGHT) if self.weight else 1.0

    @property
    def bin_count(self) -> int:
        """The number of bins of each numeric column."""
        return self.bins or 0

    @property
    def numeric_width(self) -> int:
        """The number of model inputs that the numeric columns become."""
        return len(self.numeric) * (1 + self.bin_count)

    @property
    def sparse_parameter_count(self) -> int:
        specs = self.categorical.values()
        return sum(spec.category_count * spec.width for spec in specs if spec.sparse)

    @property
    def input_width(self) -> int:
        return self.numeric_width + sum(spec.width for spec in self.categorical.values())


class LinearSpec(_Spec, frozen=True, tag="linear"):
    out_features: Width
    bias: bool = True


class ReluSpec(_Spec, frozen=True, tag="relu"):
    pass


class GeluSpec(_Spec, frozen=True, tag="gelu"):
    pass


class DropoutSpec(_Spec, frozen=True, tag="dropout"):
    p: Annotated[float, Meta(ge=0, le=0.95)] = 0.5


class LayerNormSpec(_Spec, frozen=True, tag="layer_norm"):
    eps: Epsilon = 1e-5


class TorchSpec(_Spec, frozen=True, tag="torch"):
    factory: str
    out_features: Width

    def __post_init__(self) -> None:
        _require_true(
            re.fullmatch(r"\w+(\.\w+)*:\w+", self.factory) is not None,
            f"factory is {self.factory!r}; write it as 'package.module:function'",
        )


BranchLayerSpec = LinearSpec | ReluSpec | GeluSpec | DropoutSpec | LayerNormSpec


class ResidualSpec(_Spec, frozen=True, tag="residual"):
    """Adds the output of `layers` to their input."""

    layers: Annotated[tuple[BranchLayerSpec, ...], Meta(min_length=1, max_length=MAX_LAYER_COUNT)]


LayerSpec = BranchLayerSpec | ResidualSpec | TorchSpec
Layers = Annotated[tuple[LayerSpec, ...], Meta(max_length=MAX_LAYER_COUNT)]


class BceSpec(_Spec, frozen=True, tag="bce"):
    pos_weight: ClassWeight = 1.0


class FocalSpec(_Spec, frozen=True, tag="focal"):
    alpha: UnitInterval = 0.25
    gamma: Annotated[float, Meta(ge=0, le=8)] = 2.0


class CrossEntropySpec(_Spec, frozen=True, tag="cross_entropy"):
    weight: tuple[ClassWeight, ...] | None = None


class MseSpec(_Spec, frozen=True, tag="mse", omit_defaults=True):
    """The model fits (label - target_mean) / target_std. Defaults stay out of the job hash."""

    target_mean: Annotated[float, Meta(ge=-1e12, le=1e12)] = 0.0
    target_std: Annotated[float, Meta(ge=1e-12, le=1e12)] = 1.0

    def __post_init__(self) -> None:
        # `omit_defaults` compares floats by identity, so it would keep an explicit default.
        for name, default in zip(self.__struct_fields__, self.__struct_defaults__, strict=True):
            if getattr(self, name) == default:
                msgspec.structs.force_setattr(self, name, default)


LossSpec = BceSpec | FocalSpec | CrossEntropySpec | MseSpec


class ModelSpec(_Spec, frozen=True):
    silo: Layers = ()
    server: Layers = ()
    loss: LossSpec = BceSpec()
    warm_start: Annotated[str, Meta(min_length=1)] | None = None
    freeze_silo: bool | msgspec.UnsetType = msgspec.UNSET

    def __post_init__(self) -> None:
        if not self.freeze_silo:
            msgspec.structs.force_setattr(self, "freeze_silo", msgspec.UNSET)
        _require_true(
            not self.freeze_silo or get_output_width(self.server, 0) > 0,
            "freeze_silo leaves no weight to train; add a linear layer to server",
        )
        for index, layer in enumerate(self.server):
            _require_true(
                isinstance(layer, LinearSpec | ReluSpec),
                f"server[{index}] is {layer.__struct_config__.tag}, but only linear and relu "
                "run on shares; move it to silo",
            )
        width = get_output_width(self.silo + self.server, 0)
        _require_true(width > 0, "silo and server have no linear layer; add one")
        if isinstance(self.loss, CrossEntropySpec):
            _require_true(
                width >= 2, "cross_entropy needs one output per class; use bce for 1 output"
            )
            _require_true(
                self.loss.weight is None or len(self.loss.weight) == width,
                f"the last layer has {width} outputs; give loss.weight {width} entries",
            )
        else:
            _require_true(
                width == 1,
                f"the last layer has {width} outputs, but {self.loss.__struct_config__.tag} "
                "takes 1; set its out_features to 1",
            )


def get_output_width(layers: Iterable[LayerSpec], input_width: int) -> int:
    widths = [layer.out_features for layer in layers if isinstance(layer, LinearSpec | TorchSpec)]
    return widths[-1] if widths else input_width


def iterate_layer_list(
    prefix: str, layers: Iterable[LayerSpec], width: int
) -> Iterator[tuple[str, LayerSpec, int]]:
    """Yield each layer's name, specification and input width. The first has `width` inputs."""
    for index, layer in enumerate(layers):
        yield f"{prefix}.{index}", layer, width
        width = get_output_width([layer], width)


def iterate_branch(
    name: str, block: ResidualSpec, width: int
) -> Iterator[tuple[str, LayerSpec, int]]:
    """Like `iterate_layer_list`, for the layers of the residual block `name`."""
    return iterate_layer_list(f"{name}.layers", block.layers, width)


def _count_layer_parameters(layers: Iterable[tuple[str, LayerSpec, int]]) -> int:
    count = 0
    for _, layer, width in layers:
        if isinstance(layer, LinearSpec):
            count += (width + layer.bias) * layer.out_features
        elif isinstance(layer, LayerNormSpec):
            count += 2 * width
    return count


class SgdSpec(_Spec, frozen=True, tag="sgd"):
    lr: LearningRate = 1e-3
    momentum: Fraction = 0.0
    nesterov: bool = False
    weight_decay: UnitInterval = 0.0

    def __post_init__(self) -> None:
        _require_true(self.momentum > 0 or not self.nesterov, "nesterov needs a momentum above 0")


class AdamSpec(_Spec, frozen=True, tag="adam"):
    lr: LearningRate = 1e-3
    betas: tuple[Fraction, Fraction] = (0.9, 0.999)
    eps: Epsilon = 1e-8
    weight_decay: UnitInterval = 0.0


class AdamWSpec(_Spec, frozen=True, tag="adamw"):
    lr: LearningRate = 1e-3
    betas: tuple[Fraction, Fraction] = (0.9, 0.999)
    eps: Epsilon = 1e-8
    weight_decay: UnitInterval = 0.01


class AdoptSpec(_Spec, frozen=True, tag="adopt"):
    lr: LearningRate = 1e-3
    betas: tuple[Fraction, Fraction] = (0.9, 0.9999)
    eps: Epsilon = 1e-6
    weight_decay: UnitInterval = 0.0
    root_interval: Annotated[int, Meta(ge=1, le=MAX_ROOT_INTERVAL)] = 16


OptimizerSpec = SgdSpec | AdamSpec | AdamWSpec | AdoptSpec


class ScheduleSpec(_Spec, frozen=True):
    """A linear warm-up, then a decay from `lr` to `end_factor * lr` unless `type` is constant."""

    type: Literal["constant", "linear", "cosine"] = "constant"
    warmup_steps: Annotated[int, Meta(ge=0, le=MAX_STEP_COUNT)] = 0
    end_factor: UnitInterval = 0.0

    def __post_init__(self) -> None:
        _require_true(
            self.type != "constant" or self.end_factor == 0,
            "end_factor has no effect on a constant schedule; set type to linear or cosine",
        )


class TrainingSpec(_Spec, frozen=True):
    batch_size: Annotated[int, Meta(ge=1, le=MAX_BATCH_SIZE)]
    steps: Annotated[int, Meta(ge=0, le=MAX_STEP_COUNT)]
    optimizer: OptimizerSpec = SgdSpec()
    schedule: ScheduleSpec = ScheduleSpec()
    max_grad_norm: Annotated[float, Meta(ge=1e-4, le=1e4)] | None = None
    straggler_policy: Literal["wait", "defer"] = "wait"
    max_deferred_steps: Annotated[int, Meta(ge=1, le=1000)] = 200
    min_contributing_silos: Annotated[int, Meta(ge=1, le=10_000)] = 3
    checkpoint_interval: StepCount | None = None
    export_interval: StepCount | None = None
    step_offset: Annotated[int, Meta(ge=0, le=MAX_STEP_COUNT)] | msgspec.UnsetType = msgspec.UNSET
    trial: bool | msgspec.UnsetType = msgspec.UNSET

    def __post_init__(self) -> None:
        if self.trial is False:
            msgspec.structs.force_setattr(self, "trial", msgspec.UNSET)
        _require_true(
            not (self.trial and self.export_interval),
            "a trial run releases no model; remove export_interval",
        )
        if self.step_offset == 0:
            msgspec.structs.force_setattr(self, "step_offset", msgspec.UNSET)
        step_count = self.get_total_step(self.steps)
        _require_true(
            step_count <= MAX_STEP_COUNT, f"step_offset plus steps exceeds {MAX_STEP_COUNT}"
        )
        _require_true(
            self.schedule.warmup_steps <= step_count or self.is_evaluation,
            f"schedule.warmup_steps is {self.schedule.warmup_steps}; it must be at most "
            f"{'step_offset plus ' if self.step_offset else ''}steps ({step_count})",
        )

    @property
    def is_evaluation(self) -> bool:
        return self.steps == 0

    @property
    def is_continuation(self) -> bool:
        """An evaluation needs no optimizer state, so it ignores `step_offset`."""
        return bool(self.step_offset) and not self.is_evaluation

    def get_total_step(self, step: int) -> int:
        """Return the step that selects the batch, the keyed randomness and the rates."""
        return (self.step_offset or 0) + step


MetricName = Literal["loss", "average_precision", "roc_auc", "recall", "accuracy"]


class EarlyStoppingSpec(_Spec, frozen=True):
    """Stop after `patience` validations in a row that improve `metric` by at most `min_delta`."""

    metric: MetricName = "loss"
    patience: StepCount = 5
    min_delta: Annotated[float, Meta(ge=0, le=1e6)] = 0.0


class ValidationSpec(_Spec, frozen=True):
    interval: StepCount | None = None
    false_positive_rate: Annotated[float, Meta(gt=0, lt=1)] = 0.01
    early_stopping: EarlyStoppingSpec | None = None
    release_best: MetricName | msgspec.UnsetType = msgspec.UNSET
    incumbent_score: Name | msgspec.UnsetType = msgspec.UNSET
    """A column that only this bank reads. The job hash and the model file omit it."""

    def __post_init__(self) -> None:
        _require_true(
            not self.release_best or self.interval is not None,
            "release_best needs validation during training; set interval",
        )
        _require_true(
            self.early_stopping is None or self.interval is not None,
            "early_stopping needs validation during training; set interval",
        )

    def is_interval_step(self, step: int) -> bool:
        return self.interval is not None and step > 0 and step % self.interval == 0


class PrecisionSpec(_Spec, frozen=True):
    weight_limit: PowerOfTwo | None = None
    gradient_scale: PowerOfTwo | None = None

    def __post_init__(self) -> None:
        for key, value in msgspec.structs.asdict(self).items():
            _require_true((value or 1).bit_count() == 1, f"{key} is {value}; use a power of two")


class Job(_Spec, frozen=True, kw_only=True):
    name: Name = "job"
    mode: Literal["secure", "plaintext"] = "secure"
    seed: Annotated[int, Meta(ge=0, le=2**63 - 1)] = 0
    data: DataSpec
    model: ModelSpec
    training: TrainingSpec
    validation: ValidationSpec = ValidationSpec()
    precision: PrecisionSpec = PrecisionSpec()
    rules: RunRules | msgspec.UnsetType = msgspec.UNSET
    """Set from a run's log or a model file. It is no key of the job file, and is not hashed."""

    def __post_init__(self) -> None:
        for name, spec in self.data.categorical.items():
            _require_true(
                bool(self.model.silo or self.model.freeze_silo) or spec.embedding_dim is None,
                f"data.categorical.{name} sets embedding_dim, but an embedding is a silo weight "
                "and model.silo = [] keeps every weight on shares; remove embedding_dim "
                "to make the column one-hot, or set model.freeze_silo = true",
            )
        for name, layer, width in self.iterate_silo_layers():
            if isinstance(layer, ResidualSpec):
                _require_true(
                    get_output_width(layer.layers, width) == width,
                    f"model.{name} adds the output of its layers to {width} inputs; "
                    f"set out_features = {width} in its last linear layer",
                )
        server_layers = iterate_layer_list("server", self.model.server, self.get_cut_width())
        parameter_count = self.count_updated_silo_parameters() + _count_layer_parameters(
            server_layers
        )
        _require_true(
            parameter_count <= MAX_PARAMETER_COUNT,
            f"the model has {parameter_count} parameters and the limit is {MAX_PARAMETER_COUNT}; "
            "reduce out_features, buckets or embedding_dim, or set sparse = true",
        )
        self._check_sparse_tables()
        _require_true(
            self._get_max_class_weight() * self.data.max_row_weight <= MAX_CLASS_WEIGHT,
            f"data.max_weight ({self.data.max_row_weight:g}) times the largest class weight "
            f"exceeds {MAX_CLASS_WEIGHT}; lower one of them",
        )
        self._check_validation()
        for key, is_set in (
            ("steps = 0", self.training.is_evaluation),
            ("step_offset", self.training.is_continuation),
        ):
            _require_true(
                not is_set or self.model.warm_start is not None,
                f"training.{key} needs the model of an earlier run; set model.warm_start",
            )

    def _check_sparse_tables(self) -> None:
        count, optimizer = self.data.sparse_parameter_count, self.training.optimizer
        _require_true(
            count <= MAX_SPARSE_PARAMETER_COUNT,
            f"the sparse embeddings have {count} parameters and the limit is "
            f"{MAX_SPARSE_PARAMETER_COUNT}; reduce buckets or embedding_dim",
        )
        if not count or self.model.freeze_silo or self.training.is_evaluation:
            return
        column_count = sum(bool(spec.sparse) for spec in self.data.categorical.values())
        _require_true(
            column_count <= MAX_SKETCH_COUNT,
            f"{column_count} columns set sparse = true and the limit is {MAX_SKETCH_COUNT}; "
            "remove sparse from those with the fewest categories",
        )
        _require_true(
            (word_count := self._count_silo_sum_words()) <= MAX_PARAMETER_COUNT,
            f"with its sketches, a step's silo gradient has {word_count} words and the limit is "
            f"{MAX_PARAMETER_COUNT}; reduce batch_size, embedding_dim or the sparse columns",
        )
        has_momentum = isinstance(optimizer, SgdSpec) and optimizer.momentum > 0
        _require_true(
            not has_momentum and not isinstance(optimizer, AdoptSpec),
            "a column sets sparse = true, but PyTorch has no lazy update for adopt or for sgd with "
            "momentum; use adam, adamw or momentum = 0, or remove sparse",
        )
        _require_true(
            self.training.straggler_policy == "wait",
            "a column sets sparse = true, so the banks must decode each sum before its commit, "
            'which "defer" forbids; set training.straggler_policy = "wait", or remove sparse',
        )

    def _check_validation(self) -> None:
        stopping = self.validation.early_stopping
        metrics = _STOPPING_METRICS.get(type(self.model.loss), _BINARY_METRICS)
        for key, metric in (
            ("early_stopping.metric", stopping.metric if stopping else None),
            ("release_best", self.validation.release_best),
        ):
            _require_true(
                not metric or metric in metrics,
                f"validation.{key} is {metric}, which this loss does not report; "
                f"use {' or '.join(metrics)}",
            )
        fraction = self.data.validation_fraction
        _require_true(
            fraction <= MAX_VALIDATION_FRACTION or (fraction == 1 and self.training.is_evaluation),
            f"data.validation_fraction is {fraction}; use at most {MAX_VALIDATION_FRACTION}, "
            "or 1 with training.steps = 0",
        )
        _require_true(
            not self.validation.incumbent_score or self.get_output_width() == 1,
            "validation.incumbent_score is one score, and cross_entropy has one per class; "
            "remove it",
        )
        _require_true(
            (self.validation.incumbent_score or "").strip() != self.data.label.strip(),
            "validation.incumbent_score names the label; name the column of an existing score",
        )

    def remove_local_keys(self) -> "Job":
        """Return the job without the values that may differ between the parties."""
        replace = msgspec.structs.replace
        return replace(
            self,
            model=replace(self.model, warm_start=self.model.warm_start and "set"),
            validation=replace(self.validation, incumbent_score=msgspec.UNSET),
        )

    @property
    def setup_version(self) -> int:
        return self.get_rules().setup_version

    @property
    def category_version(self) -> int:
        return self.get_rules().category_version

    def get_rules(self) -> RunRules:
        return RunRules() if self.rules is msgspec.UNSET else self.rules

    def replace_rules(self, rules: RunRules) -> "Job":
        """With the default rules, the result equals the parsed job file and has its encoding."""
        return msgspec.structs.replace(self, rules=msgspec.UNSET if rules == RunRules() else rules)

    def get_checkpoint_interval(self) -> int:
        """The default bounds the summed silo gradients that an empty server has to copy."""
        trained_count = 0 if self.model.freeze_silo else self.count_updated_silo_parameters()
        step_count = CHECKPOINT_RETAINED_WORD_COUNT // max(1, trained_count)
        default = min(
            max(step_count, MIN_DEFAULT_CHECKPOINT_INTERVAL), MAX_DEFAULT_CHECKPOINT_INTERVAL
        )
        return self.training.checkpoint_interval or default

    def iterate_silo_layers(self) -> Iterator[tuple[str, LayerSpec, int]]:
        """Like `iterate_layer_list`, with the layers of each residual block after that block."""
        silo_layers = iterate_layer_list("silo", self.model.silo, self.data.input_width)
        for name, layer, width in silo_layers:
            yield name, layer, width
            if isinstance(layer, ResidualSpec):
                yield from iterate_branch(name, layer, width)

    def count_updated_silo_parameters(self) -> int:
        """Return the most that one step changes, without those of `torch` layers."""
        count = sum(
            spec.count_updated_rows(self.training.batch_size) * (spec.embedding_dim or 0)
            for spec in self.data.categorical.values()
        )
        return count + _count_layer_parameters(self.iterate_silo_layers())

    def _count_silo_sum_words(self) -> int:
        """Like `count_updated_silo_parameters`, with a sketch instead of a sparse table's rows."""
        count = self.count_updated_silo_parameters()
        for spec in self.data.categorical.values():
            if spec.sparse:
                row_count = spec.count_updated_rows(self.training.batch_size)
                count += count_sketch_words(row_count, spec.width) - row_count * spec.width
        return count

    def get_cut_width(self) -> int:
        """Return the width of the activations that a silo shares with the servers."""
        return get_output_width(self.model.silo, self.data.input_width)

    def get_output_width(self) -> int:
        return get_output_width(self.model.server, self.get_cut_width())

    def get_weight_limit(self) -> int:
        """Return the limit on the L2 norm of one server unit's weights."""
        default = 16 if isinstance(self.training.optimizer, SgdSpec) else 32
        return self.precision.weight_limit or default

    def get_gradient_scale(self) -> int:
        """Return the power of two that multiplies gradient limits and divides their resolution."""
        if self.precision.gradient_scale is not None:
            return self.precision.gradient_scale
        if isinstance(self.model.loss, MseSpec):
            bit_count = _MSE_BITS
        elif isinstance(self.training.optimizer, SgdSpec):
            bit_count = max(0, self._get_class_weight_bits() - _SGD_RESOLUTION_BITS)
        else:
            bit_count = self._get_class_weight_bits() - self.get_headroom_bits()
        # Unlike a class weight, the largest row weight may apply to most rows of a batch.
        return 1 << (bit_count + self.get_row_weight_bits())

    def get_row_weight_bits(self) -> int:
        return _count_weight_bits(self.data.max_row_weight)

    def get_loss_weight_bits(self) -> int:
        """Return the bits by which one row's loss gradient can exceed that of unweighted `bce`."""
        is_mse = isinstance(self.model.loss, MseSpec)
        return (_MSE_BITS if is_mse else self._get_class_weight_bits()) + self.get_row_weight_bits()

    def get_headroom_bits(self) -> int:
        """Return the bits by which the limits on one row's gradient exceed `gradient_scale`.

        Adam's activations keep growing, so a weighted row needs the whole class weight as range.
        Headroom adds range without lowering the resolution. See journal/gradient-range.md.
        """
        if isinstance(self.training.optimizer, SgdSpec):
            return 0
        return min(max(0, self._get_class_weight_bits() - _SCALE_ONLY_BITS), _MAX_HEADROOM_BITS)

    def _get_class_weight_bits(self) -> int:
        return _count_weight_bits(self._get_max_class_weight())

    def _get_max_class_weight(self) -> float:
        match self.model.loss:
            case BceSpec(pos_weight=largest_weight):
                pass
            case CrossEntropySpec(weight=weight):
                largest_weight = max(weight or (1.0,))
            case _:
                largest_weight = 1.0
        return largest_weight


def _count_weight_bits(weight: float) -> int:
    """Return the least n >= 0 for which `weight` is at most 2**n."""
    return (math.ceil(weight) - 1).bit_length()


_MSE_BITS = 4
_SGD_RESOLUTION_BITS = 4  # SGD trades this much of the class weight's range for resolution.
_MAX_HEADROOM_BITS = 4
_SCALE_ONLY_BITS = 4  # Up to a gradient_scale of 16, gradients are finer than the forward pass.
_BINARY_METRICS = ("loss", "average_precision", "roc_auc", "recall")
_STOPPING_METRICS = {CrossEntropySpec: ("loss", "accuracy"), MseSpec: ("loss",)}
