"""Checks that a warm start continues its file's model, and that the run keeps that file."""

import dataclasses
from collections.abc import Iterable, Mapping
from itertools import compress, zip_longest
from pathlib import Path

import msgspec
from msgspec.structs import replace

from duotrain.compatibility.unchanged_weights import (
    find_unchanged_columns,
    warn_about_undetected_columns,
)
from duotrain.config.job import (
    DropoutSpec,
    GeluSpec,
    Job,
    LayerSpec,
    MseSpec,
    ReluSpec,
    ResidualSpec,
    TorchSpec,
)
from duotrain.data.statistics import Statistics
from duotrain.errors import ConfigError
from duotrain.model_file import (
    CONTINUATION_FILE_NAME,
    MODEL_FILE_NAME,
    Model,
    find_trial_refusal,
    read_model,
)
from duotrain.nn.added_categories import extend_tensors, find_category_refusal
from duotrain.nn.optimizers.rule import UpdateRule
from duotrain.nn.pytorch.module_fingerprint import (
    compute_module_fingerprint,
    matches_module_fingerprint,
)
from duotrain.ring.types import Floats


def check_output_directories(job: Job, output_directories: Iterable[Path]) -> None:
    """Raise ConfigError if a model in one of the directories would replace the warm-start file."""
    if job.model.warm_start is None:
        return
    for directory in output_directories:
        paths = {(directory / name).resolve() for name in (MODEL_FILE_NAME, CONTINUATION_FILE_NAME)}
        if Path(job.model.warm_start).resolve() in paths:
            raise ConfigError(
                f"model.warm_start: the run would replace {job.model.warm_start}, which it needs "
                f"to resume; copy the file out of {directory} and name the copy in the job, or "
                "give the run another directory"
            )


def read_warm_start(job: Job, shapes: Mapping[str, tuple[int, ...]]) -> dict[str, Floats]:
    """Return the warm-start file's tensors, which must have exactly `shapes`; {} without a file."""
    if job.model.warm_start is None:
        return {}
    path = Path(job.model.warm_start)
    model = read_model(path)
    for key in ("numeric", "log1p", "standardize", "bins", "categorical"):
        attribute = "input_names" if key == "categorical" else key
        if getattr(model.job.data, attribute) != getattr(job.data, attribute):
            raise ConfigError(
                f"model.warm_start: {path} was trained with a different data.{key}; "
                "declare the same input columns in the same order"
            )
    trained_loss, loss = model.job.model.loss, job.model.loss
    if isinstance(trained_loss, MseSpec) and isinstance(loss, MseSpec) and loss != trained_loss:
        raise ConfigError(
            f"model.warm_start: {path} predicts on another scale; in model.loss, set "
            f"target_mean = {trained_loss.target_mean} and target_std = {trained_loss.target_std}"
        )
    tensors = rename_tensors(job, model)
    if unused_names := sorted(tensors.keys() - shapes.keys()):
        raise ConfigError(
            f"model.warm_start: the job has no layer for {unused_names[0]} of {path}; "
            "declare the same layers"
        )
    if tensors.keys() == shapes.keys():
        tensors = extend_tensors(model.job, job, tensors)
    for name, shape in shapes.items():
        found = tensors[name].shape if name in tensors else "no such tensor"
        if (found or (1,)) != shape:  # A scalar has either shape.
            raise ConfigError(
                f"model.warm_start: the job needs {name} with shape {shape}, but {path} has "
                f"{found}; declare the same layers"
            )
    return tensors


def find_model_difference(job: Job, model: Model) -> str | None:
    """Return a refusal if `job` computes another function than `model` from the same tensors.

    Only the factories of `job` are called.
    """
    if refusal := find_trial_refusal(model, job.model.warm_start):
        return f"model.warm_start: {refusal}"
    prefix = f"model.warm_start: {job.model.warm_start} was trained with"
    layers = (_list_layers(each, not model.module_fingerprint) for each in (model.job, job))
    for trained_layer, layer in zip_longest(*layers, fillvalue="no further layer"):
        if trained_layer != layer:
            return f"{prefix} {trained_layer} where the job has {layer}; declare the same layers"
    trained_loss = model.job.model.loss
    if isinstance(trained_loss, MseSpec) != isinstance(job.model.loss, MseSpec):
        loss_type = trained_loss.__struct_config__.tag
        return (
            f"{prefix} model.loss {loss_type!r}, whose scores have another meaning; use that loss"
        )
    if refusal := find_category_refusal(model.job, job) or _find_eps_refusal(job, model):
        return refusal
    job = job.replace_rules(model.job.get_rules())  # They select how a fingerprint is computed.
    expected = model.module_fingerprint or _compute_fingerprint(job, model, model.job.seed)
    if matches_module_fingerprint(job, model.tensors, expected):
        return None
    if matches_module_fingerprint(replace(job, seed=model.job.seed), model.tensors, expected):
        return f"{prefix} a module whose constants depend on the seed; set seed = {model.job.seed}"
    return f"{prefix} a module that computes other values; install the code that its run used"


def _find_eps_refusal(job: Job, model: Model) -> str | None:
    """Between two roots, ADOPT's state has a divisor to which the earlier `eps` was applied."""
    rule, earlier_eps = UpdateRule(job.training), UpdateRule(model.job.training).eps
    if not (job.training.is_continuation and rule.root_interval) or rule.eps == earlier_eps:
        return None
    first_step = rule.get_total_step(1)
    if rule.find_root(first_step).step == first_step - 1:
        return None
    return (
        f"training.step_offset: the optimizer state in {job.model.warm_start} depends on "
        f"training.optimizer.eps until ADOPT's next root; set it to {earlier_eps} as before"
    )


def find_holdout_refusal(job: Job, model: Model) -> str | None:
    """Return a refusal unless every row that `job` holds out was held out from `model` too.

    Each run of a chain of warm starts has passed this test, so the newest file decides.
    """
    spec, trained_spec = job.data, model.job.data
    if spec.validation_fraction in (0, 1) or not job.get_rules().hashes_holdout:
        return None  # With 1, the setup compares the rows' fingerprint with those of training.
    remedy = "set data.validation_fraction = 0 and give the silos validation files of new rows"
    if job.training.is_evaluation:
        remedy = "give the silos only new rows and set data.validation_fraction = 1"
    if not model.job.get_rules().hashes_holdout:
        reason = "the file's run began before release 0.3.0 and did not hold out rows by their hash"
    elif not trained_spec.validation_fraction:
        reason = "the file's run held out no rows"
    elif trained_spec.validation_fraction == 1:
        reason = "the file is the output of an evaluation"
        remedy = f"name the file that it evaluated, or {remedy}"
    elif spec.categorical != trained_spec.categorical and not spec.split_key:
        reason = "a row's key has its category indexes, which the changed values alter"
    elif spec.split_key != trained_spec.split_key:
        key = trained_spec.split_key
        reason = f"the file's run held out rows by {repr(key) if key else 'their inputs'}"
        correction = f"set data.split_key = {key!r}" if key else "remove data.split_key"
        remedy = f"{correction}, or {remedy}"
    elif spec.validation_fraction > trained_spec.validation_fraction:
        reason = f"data.validation_fraction exceeds the file's {trained_spec.validation_fraction}"
        remedy = f"lower it, or {remedy}"
    else:
        return None
    return f"model.warm_start: validation could use rows of training, as {reason}; {remedy}"


def complete_statistics(job: Job, model: Model) -> Statistics:
    """Return the file's statistics with `untrained_columns`, which earlier releases did not store.

    `job` must have the layers of `model`.
    """
    if model.statistics.untrained_columns is not None:
        return model.statistics
    warn_about_undetected_columns(model.job)
    layers = job.model.silo
    if _find_moved_layers(job, model):  # Initial weights depend on the index. No module has moved.
        modules = {index: spec for index, spec in enumerate(layers) if isinstance(spec, TorchSpec)}
        layers = tuple(modules.get(index, spec) for index, spec in enumerate(model.job.model.silo))
    trained_job = replace(model.job, model=replace(job.model, silo=layers))
    names = find_unchanged_columns(trained_job, model.tensors)
    return dataclasses.replace(model.statistics, untrained_columns=names)


def _find_moved_layers(job: Job, model: Model) -> dict[str, str]:
    """Map the name of each of the file's silo layers with weights to the job's, if one has moved.

    Raise ConfigError if the `torch` layers then have other indexes.
    """
    old_layers, new_layers = (
        {
            name: isinstance(spec, TorchSpec)
            for name, spec, _ in each.iterate_silo_layers()
            if not isinstance(spec, DropoutSpec | GeluSpec | ReluSpec | ResidualSpec)
        }
        for each in (model.job, job)
    )
    moved_prefixes = tuple(f"{name}." for name in old_layers.keys() - new_layers.keys())
    if not any(name.startswith(moved_prefixes) for name in model.tensors):
        return {}
    old_modules, new_modules = (set(compress(x, x.values())) for x in (old_layers, new_layers))
    if old_modules != new_modules:
        raise ConfigError(
            f"model.warm_start: {job.model.warm_start} has its torch layers at other indexes than "
            "model.silo, and a layer's index seeds its factory; declare the same layers, and "
            "keep the number of dropout layers before it"
        )
    return dict(zip(old_layers, new_layers, strict=False))


def rename_tensors(job: Job, model: Model) -> dict[str, Floats]:
    """A tensor's name has its layer's index, which an added or removed dropout layer changes."""
    prefixes = _find_moved_layers(job, model)

    def rename_tensor(name: str) -> str:
        prefix, separator, suffix = name.rpartition(".")
        return prefixes.get(prefix, prefix) + separator + suffix

    return {rename_tensor(name): tensor for name, tensor in model.tensors.items()}


def _compute_fingerprint(job: Job, model: Model, seed: int) -> str:
    return compute_module_fingerprint(replace(job, seed=seed), model.tensors)


def _list_layers(job: Job, includes_factories: bool) -> list[str]:
    """Omit dropout, which changes no score. A fingerprint identifies a module under any name."""

    def describe_layer(spec: LayerSpec) -> str:
        fields = msgspec.to_builtins(spec)
        if isinstance(spec, TorchSpec) and not includes_factories:
            del fields["factory"]
        if isinstance(spec, ResidualSpec):
            fields["layers"] = _remove_dropout(spec.layers)
        return f"the layer {msgspec.json.encode(fields).decode()}"

    return list(map(describe_layer, _remove_dropout(job.model.silo + job.model.server)))


def _remove_dropout(specs: Iterable[LayerSpec]) -> list[LayerSpec]:
    return [spec for spec in specs if not isinstance(spec, DropoutSpec)]
