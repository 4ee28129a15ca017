"""The resolution that a job's gradients need. docs/numerics.md states the resulting tolerance.

Each plan takes its cheapest arithmetic that has this resolution.
"""

import math

import msgspec

from duotrain.config.job import CrossEntropySpec, Job, MseSpec, PrecisionSpec, SgdSpec

MAX_LOST_BITS = 8
MAX_EXTRA_GRADIENT_BITS = 20  # The silo layers' gradient sum then has up to 60 fraction bits.
MAX_WEIGHT_LIMIT = 512  # Leaves the server weights 11 fraction bits in products.


def get_max_resolution(job: Job) -> float:
    """Return the largest unit to which the servers' optimizer may round a mean gradient."""
    spec, batch_size = job.training.optimizer, job.training.batch_size
    scale = 2.0 ** -get_extra_gradient_bits(job)
    if not isinstance(spec, SgdSpec):
        # Adam raises eps to the resolution. That matters less where one row is more of the mean.
        eps_ratio = 8 if batch_size <= 256 else 2
        return min(scale * 2.0**-12 / max(batch_size, 256), eps_ratio * spec.eps)
    if spec.momentum or isinstance(job.model.loss, MseSpec):
        return scale * 2.0**-10 / max(batch_size, 32)
    # Only a velocity is dithered. Rounding to nearest could erase a batch without the rare class.
    return scale * 2.0**-12 / max(batch_size, 256)


def get_loss_scale_bits(job: Job) -> int:
    """Return log2 of the gradient_scale that suits the loss; negative for small class weights."""
    loss = job.model.loss
    if isinstance(loss, CrossEntropySpec) and loss.weight and max(loss.weight) < 1:
        return math.frexp(max(loss.weight))[1]
    default_job = msgspec.structs.replace(job, precision=PrecisionSpec())
    # Row weights may be far below data.max_weight, so its bits count as lost.
    return default_job.get_gradient_scale().bit_length() - 1 - job.get_row_weight_bits()


def get_extra_gradient_bits(job: Job) -> int:
    """Return the fraction bits that gradients gain from class weights far below 1.

    Weights within MAX_LOST_BITS of 1 gain none, because stored runs depend on their scales.
    """
    weight_bits = -get_loss_scale_bits(job)
    is_scaled = (
        MAX_LOST_BITS < weight_bits <= MAX_EXTRA_GRADIENT_BITS and job.get_rules().checks_resolution
    )
    return weight_bits if is_scaled else 0


def count_lost_bits(job: Job) -> int:
    """Return the bits by which gradient_scale makes gradients coarser than suits the loss."""
    scale_bits = job.get_gradient_scale().bit_length() - 1 - get_extra_gradient_bits(job)
    return scale_bits - get_loss_scale_bits(job)


def find_scale_refusal(job: Job) -> str | None:
    """Return why the weights or the rows' gradients would be too coarse in every plan, or None."""
    if job.model.server and job.get_weight_limit() > MAX_WEIGHT_LIMIT:
        return (
            f"precision.weight_limit is {job.get_weight_limit()}, which rounds the server weights "
            f"too coarsely; set it to at most {MAX_WEIGHT_LIMIT}"
        )
    if count_lost_bits(job) <= MAX_LOST_BITS:
        return None
    if (loss_scale_bits := get_loss_scale_bits(job)) < 0:
        return (
            "model.loss.weight is too small for the resolution of the gradients; "
            "multiply all class weights by one factor, so that the largest is at least 1"
        )
    return (
        f"precision.gradient_scale is {job.get_gradient_scale()}, which rounds this loss's "
        f"gradients too coarsely; set it to at most {2 ** (loss_scale_bits + MAX_LOST_BITS)}"
    )
