"""Promise P6: what a bank must allow, and at which steps the model may be released."""

from duotrain.errors import ConfigError
from duotrain.training.model import SplitModel

SHARING_OPTION = "--allow-gradient-sharing"


def trains_silo_weights(model: SplitModel) -> bool:
    """Return whether every bank receives the summed silo gradient of each step."""
    return model.silo.layout.size > 0


def check_gradient_sharing(model: SplitModel, is_allowed: bool) -> None:
    """Raise ConfigError if the job needs a consent that this bank has not given."""
    disclosures, changes = [], []
    if trains_silo_weights(model):
        disclosures.append("the summed gradient of the silo layers in every step")
        changes.append("set model.silo = []")
    if (interval := model.job.training.export_interval) is not None:
        disclosures.append(f"the model every {interval} step(s)")
        changes.append("remove training.export_interval")
    if disclosures and not is_allowed:
        raise ConfigError(
            f"this job gives the other banks {' and '.join(disclosures)}, from which they can "
            f"recover this bank's rare rows, such as its fraud rows; {' and '.join(changes)} in "
            f"every party's job file, or pass {SHARING_OPTION} to accept this"
        )
