/* The matrix product modulo 2**bit_count. Included by kernel_table.h.
 *
 * This file selects the algorithm from the operands' shapes and strides. Every algorithm is exact,
 * so the selection changes only the running time. See journal/matrix-product.md.
 */
#include "matmul_blocked.h"

/* Up to this many rows, packing b costs more than the blocked product saves. */
#define THIN_ROW_LIMIT 4

/* Adds `term_count` rows of b from `start` on, weighted by a, to each output row. */
INLINE void add_weighted_rows(Matrix a, Matrix b, ptrdiff_t start, int term_count,
                              word *restrict output) {
    for (ptrdiff_t row = 0; row < a.row_count; row++, output += b.column_count) {
        for (ptrdiff_t column = 0; column < b.column_count; column++) {
            word sum = start > 0 ? output[column] : 0;
            for (ptrdiff_t term = 0; term < term_count; term++)
                sum += *get_element(a, row, start + term) *
                       get_element(b, start + term, 0)[column];
            output[column] = sum;
        }
    }
}

/* Computes each output row as a linear combination of the rows of b, which must be contiguous. */
KERNEL void multiply_by_row_combinations(Matrix a, Matrix b, word *restrict output) {
    ptrdiff_t start = 0;
    for (; start + 4 <= a.column_count; start += 4) add_weighted_rows(a, b, start, 4, output);
    for (; start < a.column_count; start++) add_weighted_rows(a, b, start, 1, output);
}

INLINE word compute_dot_product(const word *left, const word *right, ptrdiff_t count) {
    word sum = 0;
    for (ptrdiff_t index = 0; index < count; index++) sum += left[index] * right[index];
    return sum;
}

/* The rows of a and the columns of b must be contiguous. */
KERNEL void multiply_by_dot_products(Matrix a, Matrix b, word *output) {
    for (ptrdiff_t row = 0; row < a.row_count; row++)
        for (ptrdiff_t column = 0; column < b.column_count; column++)
            *output++ = compute_dot_product(get_element(a, row, 0), get_element(b, 0, column),
                                            a.column_count);
}

KERNEL bool matmul(Matrix a, Matrix b, int bit_count, word *output) {
    ptrdiff_t depth = a.column_count;
    if (a.row_count == 0 || b.column_count == 0 || depth == 0) {
        memset(output, 0, a.row_count * b.column_count * sizeof(word));
        return true;
    }
    bool has_few_rows = a.row_count <= THIN_ROW_LIMIT;
    bool has_few_columns = b.column_count <= THIN_ROW_LIMIT;
    if ((has_few_rows || has_few_columns) && depth > 1 && has_contiguous_rows(a) &&
        has_contiguous_rows(transpose(b)))
        multiply_by_dot_products(a, b, output);
    else if (b.column_count == 1 && has_contiguous_rows(transpose(a)))
        /* A single column has the same memory layout as its transpose. */
        multiply_by_row_combinations(transpose(b), transpose(a), output);
    else if ((has_few_rows || depth == 1) && has_contiguous_rows(b))
        multiply_by_row_combinations(a, b, output);
    else
        return multiply_blocked(a, b, bit_count, output);
    return true;
}
