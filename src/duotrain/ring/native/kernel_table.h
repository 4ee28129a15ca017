/* Compiles every kernel for one instruction set.
 *
 * The including file defines:
 *   TABLE, TABLE_NAME  the KernelTable's identifier and its name in Python
 *   TARGET             the function attribute that enables the instruction set
 *   LANE_COUNT         words per vector register
 */
#include <math.h>
#include <stdlib.h>
#include <string.h>

#include "kernels.h"

#define KERNEL TARGET static
#define INLINE TARGET static inline __attribute__((always_inline))

#include "vector.h"

#include "bit_planes.h"
#include "bit_shares.h"
#include "comparison.h"
#include "elementwise.h"
#include "keyed.h"
#include "lookup.h"
#include "matmul.h"
#include "narrowing.h"
#include "rectangles.h"
#include "silo_layers.h"
#include "silo_optimizer.h"
#include "silo_records.h"

const KernelTable TABLE = {
    .name = TABLE_NAME,
    .matmul = matmul,
    .round_shift = round_shift,
    .to_bit_planes = to_bit_planes,
    .from_bit_plane = from_bit_plane,
    .pack_blocks = pack_blocks,
    .unpack_blocks = unpack_blocks,
    .get_row_maxima = get_row_maxima,
    .get_row_norms = get_row_norms,
    .select_share = select_share,
    .encode_scaled = encode_scaled,
    .hash_words = hash_words,
    .draw_row_uniforms = draw_row_uniforms,
    .permute_indexes = permute_indexes,
    .compute_leaf_tables = compute_leaf_tables,
    .compute_group_tables = compute_group_tables,
    .evaluate_leaves = evaluate_leaves,
    .merge_groups = merge_groups,
    .get_bit_plane = get_bit_plane,
    .convert_bits = convert_bits,
    .shift_share = shift_share,
    .widen_share = widen_share,
    .get_carry_plane = get_carry_plane,
    .run_gates = run_gates,
    .permute_rows = permute_rows,
    .sum_selected_rows = sum_selected_rows,
    .copy_rectangles = copy_rectangles,
    .silo.finish_linear = finish_linear,
    .silo.zero_inactive = zero_inactive,
    .silo.scale_rows = scale_rows,
    .silo.decode_rows = decode_rows,
    .silo.update_weights = update_weights,
    .silo.sum_limb_products = sum_limb_products,
    .silo.evaluate_polynomial = evaluate_polynomial,
    .silo.write_checksums = write_checksums,
    .silo.read_records = read_records,
};
