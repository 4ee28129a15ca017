"""The global gradient norm and the clip factor, on any engine.

The squared norm needs more than one word. So each element is split into limbs, whose products
cannot overflow when summed over the whole model. The summary holds one sum per power of the
limbs' base.
"""

import numpy as np

from duotrain.config.job import Job
from duotrain.mpc.engine import Engine, T
from duotrain.nn.optimizers.gradient import (
    MAX_GRADIENT_SUM,
    create_budget_error,
    get_bit_count,
    shift_right,
)

MAX_LIMB_COUNT = 4
NORM_PRECISION_BITS = 12
NORM_EPSILON = 1e-6  # As in torch.nn.utils.clip_grad_norm_.


class GradientClipper:
    summary_size = 2 * MAX_LIMB_COUNT - 1

    def __init__(self, job: Job, parameter_count: int) -> None:
        if job.training.max_grad_norm is None:
            raise ValueError("GradientClipper needs a job that sets max_grad_norm")
        self._max_norm = job.training.max_grad_norm
        self._batch_size = job.training.batch_size
        count_bits = parameter_count.bit_length()
        # MAX_LIMB_COUNT * parameter_count products of limbs within 2**(limb_bits - 1) fit 2**61.
        self._limb_bits = min((61 - count_bits) // 2, 24)
        # Rounding to this many fraction bits changes the norm by under 2**-13 * max_grad_norm.
        self._fraction_bits = (
            NORM_PRECISION_BITS
            + (count_bits + 1) // 2
            + 1
            - get_bit_count(self._max_norm * self._batch_size)
        )

    async def sum_squares(
        self, engine: Engine[T], gradient_slice: T, gradient_fraction_bits: int
    ) -> T:
        """Return this slice's term of the summary. Each element is rounded by itself."""
        shift = gradient_fraction_bits - self._fraction_bits
        limb_count = max(1, -(-(MAX_GRADIENT_SUM.bit_length() - shift) // self._limb_bits))
        if limb_count > MAX_LIMB_COUNT:
            raise create_budget_error("raise max_grad_norm or lower precision.gradient_scale")
        # prefixes[i] is the value without its i lowest limbs. It may wrap, but a limb cannot.
        prefixes, value, dropped_bits = [], gradient_slice, 0
        for index in range(limb_count):
            target = shift + index * self._limb_bits
            prefixes.append(await shift_right(engine, value, target - dropped_bits))
            if target > 0:
                value = prefixes[-1] = await engine.mask(prefixes[-1])
                dropped_bits = target
        limbs = [
            low - high * 2**self._limb_bits
            for low, high in zip(prefixes, prefixes[1:], strict=False)
        ]
        matrix = engine.concatenate([*limbs, prefixes[-1]]).reshape((limb_count, -1))
        matrix = await engine.mask(matrix)
        powers = np.add.outer(np.arange(limb_count), np.arange(limb_count)).ravel()
        selector = (np.arange(self.summary_size)[:, None] == powers).astype(np.int64)
        summary: T = (engine.matmul(matrix, matrix.T).reshape((1, -1)) * selector).sum(1)
        return summary
