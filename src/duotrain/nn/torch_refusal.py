"""Refuses a new run whose PyTorch modules would train differently than in PyTorch."""

from duotrain.config.job import AdamSpec, Job, TorchSpec
from duotrain.nn.float_model import iterate_layers
from duotrain.nn.parameters import ParameterLayout
from duotrain.nn.torch_model import TorchModule
from duotrain.nn.torch_probe import COUNTER_PROBLEM

_CONSTRAINT_PROBLEM = (
    "changes a parameter in place, but only the optimizer's updates persist; compute with a "
    "constrained copy, such as weight.clamp(min=0), or weight.renorm(2, 0, max_norm)[indexes] "
    "instead of an Embedding's max_norm"
)
_ADDITIVITY_PROBLEM = (
    "has a backward pass that is not a sum over rows, so its result would depend on which silo "
    "holds a row; replace gradient hooks with training.optimizer.weight_decay or "
    "training.max_grad_norm"
)
_POST_ACCUMULATE_PROBLEM = (
    "changes a gradient or parameter through register_post_accumulate_grad_hook, but training "
    "never calls such a hook; use training.optimizer.weight_decay or training.max_grad_norm"
)


def find_module_refusal(job: Job) -> str | None:
    """This calls the factories, so that no module in use runs with the probe's large weights."""
    if job.setup_version < 5:
        return None
    optimizer = job.training.optimizer
    is_update_nonlinear = isinstance(optimizer, AdamSpec) and optimizer.weight_decay > 0
    for name, spec, width in iterate_layers(job):
        if isinstance(spec, TorchSpec):
            probe = TorchModule(name, spec, width, job.seed, ParameterLayout()).training_probe
            subject = f"{name}: the module from {spec.factory}"
            if probe.has_weight_constraint(is_update_nonlinear):
                return f"{subject} {_CONSTRAINT_PROBLEM}"
            if probe.has_nonadditive_gradients(job.training.batch_size):
                return f"{subject} {_ADDITIVITY_PROBLEM}"
            if probe.has_mutating_post_accumulate_hook():
                return f"{subject} {_POST_ACCUMULATE_PROBLEM}"
            if probe.has_counter_dependent_gradients():
                return f"{subject} {COUNTER_PROBLEM}"
    return None
