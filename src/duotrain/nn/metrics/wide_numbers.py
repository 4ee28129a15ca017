"""Integers of several words on any engine.

A *wide number* is a matrix with a column per integer, and a row per signed limb of LIMB_BITS, least
significant first.
"""

from duotrain.mpc.engine import Engine, T
from duotrain.nn.metrics.summary import LIMB_BITS


async def normalize_limbs(engine: Engine[T], limbs: T) -> T:
    """Return two more limbs. Each one's magnitude is at most 2**(LIMB_BITS - 1) + 8."""
    for _ in range(2):
        limbs = await engine.absorb_offset(limbs)
        carries = await engine.truncate(limbs, LIMB_BITS)
        limbs = limbs - carries * 2**LIMB_BITS
        limbs = engine.concatenate([limbs[:1], limbs[1:] + carries[:-1], carries[-1:]])
    return limbs


async def multiply_wide(engine: Engine[T], left: T, right: T) -> T:
    """The products that make up each limb of the result must sum to less than 2**62."""
    left, right = await engine.gather(engine.mask(left), engine.mask(right))
    total = engine.multiply(left, right[:1])
    for index in range(1, right.shape[0]):
        products = engine.multiply(left, right[index : index + 1])
        total = engine.concatenate([total[:index], total[index:] + products[:-1], products[-1:]])
    return await normalize_limbs(engine, total)
