"""Creates the `torch` layer of a job from a factory."""

from duotrain.config.job import TorchSpec
from duotrain.config.job_file import parse_job
from duotrain.config.run_rules import SETUP_VERSION, RunRules
from duotrain.nn.parameters import ParameterLayout
from duotrain.nn.pytorch.inspection import capture_module, create_module_source
from duotrain.nn.pytorch.layer import TorchModule

BATCH_SIZE = 50
JOB = f"""
    seed = 0
    model = {{ silo = [], server = [{{ type = "linear", out_features = 1 }}] }}
    training = {{ batch_size = {BATCH_SIZE}, steps = 1 }}
    data = {{ label = "y", numeric = ["x"] }}
"""


def get_factory_name(factory):
    return f"{factory.__module__}:{factory.__name__}"


def create_module(factory, in_features=4, out_features=8, setup_version=SETUP_VERSION):
    """Raise ConfigError if a run of `setup_version` refuses the module."""
    job = parse_job(JOB).replace_rules(RunRules(setup_version))
    layer = "silo.0", TorchSpec(get_factory_name(factory), out_features), in_features
    if job.get_rules().captures_modules:
        capture_module(create_module_source(*layer, job.seed))
    return TorchModule(job, *layer, ParameterLayout())
