"""Makes a model ignore the columns that were null throughout training."""

import dataclasses
import logging

from duotrain.data.statistics import mark_untrained_columns
from duotrain.model_file import Model
from duotrain.nn.float_model import FloatModel
from duotrain.training.continued_runs.warm_start import complete_statistics


def neutralize_untrained_columns(model: Model) -> Model:
    """Return `model` with statistics that score every value of an untrained column like null."""
    FloatModel(model.job).layout.from_tensors(model.tensors)  # Refuses a missing or wrong tensor.
    statistics = complete_statistics(model.job, model)
    names = statistics.untrained_columns or ()
    for name in names:
        logging.getLogger(__name__).warning(
            "column %r had no value in training, so the scores treat it as null", name
        )
    return dataclasses.replace(
        model, statistics=mark_untrained_columns(model.job, statistics, names)
    )
