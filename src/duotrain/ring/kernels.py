"""Native kernels on words. `_native.pyi` documents each function.

The functions are exported without Python wrappers, because a silo with a few rows per step pays
mostly for call overhead. The instruction set is selected at import: the best that the processor
supports, or the one that the environment variable DUOTRAIN_KERNELS names. All instruction sets
return identical bits.
"""

import os

from duotrain.errors import ConfigError
from duotrain.ring._native import (
    apportion_rows,
    compute_group_tables,
    compute_leaf_tables,
    convert_bits,
    evaluate_leaves,
    from_bit_plane,
    get_bit_plane,
    get_carry_plane,
    get_instruction_set,
    get_row_maxima,
    get_row_norms,
    list_instruction_sets,
    matmul,
    merge_groups,
    pack_low_bits,
    permute_rows,
    put_rectangles,
    round_shift,
    run_gates,
    select_share,
    set_instruction_set,
    shift_share,
    sum_selected_rows,
    take_rectangles,
    to_bit_planes,
    unpack_low_bits,
    widen_share,
)

__all__ = [
    "apportion_rows",
    "compute_group_tables",
    "compute_leaf_tables",
    "convert_bits",
    "evaluate_leaves",
    "from_bit_plane",
    "get_bit_plane",
    "get_carry_plane",
    "get_instruction_set",
    "get_row_maxima",
    "get_row_norms",
    "list_instruction_sets",
    "matmul",
    "merge_groups",
    "pack_low_bits",
    "permute_rows",
    "put_rectangles",
    "round_shift",
    "run_gates",
    "select_share",
    "set_instruction_set",
    "shift_share",
    "sum_selected_rows",
    "take_rectangles",
    "to_bit_planes",
    "unpack_low_bits",
    "widen_share",
]


def _apply_environment_override() -> None:
    name = os.environ.get("DUOTRAIN_KERNELS")
    if not name:
        return
    if name not in list_instruction_sets():
        raise ConfigError(
            f"DUOTRAIN_KERNELS={name} is not available on this processor; "
            f"unset it or use one of: {', '.join(list_instruction_sets())}"
        )
    set_instruction_set(name)


_apply_environment_override()
