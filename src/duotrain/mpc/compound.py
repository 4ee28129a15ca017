"""The operations that the dealer and the servers run with the same code. See `Engine`."""

from duotrain.mpc import decomposition, extension, lookup, rounding


class CompoundOperations:
    """The base of an engine that is a `Party`. Each function takes that party first."""

    decompose = decomposition.decompose
    look_up = lookup.look_up
    look_up_products = lookup.look_up_products
    multiply_saturated = rounding.multiply_saturated
    multiply_signed = lookup.multiply_signed
    mask_high_bits = extension.mask_high_bits
    multiply_extended = extension.multiply_extended
    truncate_each = rounding.truncate_each
    square_truncations = rounding.square_truncations
    truncate_twice = rounding.truncate_twice
