/* The matrix product modulo 2**64. Included by kernel_table.h.
 *
 * This file selects the algorithm from the operands' shapes and strides. Every algorithm is exact,
 * so the selection changes only the running time. See journal/matrix-product.md.
 */
#include "matmul_blocked.h"

/* Up to this many rows, packing b costs more than the blocked product saves. */
#define THIN_ROW_LIMIT 4
/* Up to this depth, the product is bound by its stores, which are fastest in row order. */
#define THIN_DEPTH_LIMIT 2

/* Computes `vector_count` vectors of one output row, starting at `column`. */
INLINE void combine_row_segment(Matrix a, Matrix b, ptrdiff_t row, ptrdiff_t column,
                                int vector_count, word *output_row) {
    Vector sums[4] = {0};
    for (ptrdiff_t depth = 0; depth < a.column_count; depth++) {
        word factor = *get_element(a, row, depth);
        const Vector *segment = (const Vector *)(b.data + depth * b.row_stride + column);
        for (int index = 0; index < vector_count; index++) sums[index] += factor * segment[index];
    }
    for (int index = 0; index < vector_count; index++)
        ((Vector *)(output_row + column))[index] = sums[index];
}

INLINE word compute_dot_product(const word *left, ptrdiff_t left_stride, const word *right,
                                ptrdiff_t right_stride, ptrdiff_t count) {
    word sum = 0;
    for (ptrdiff_t index = 0; index < count; index++)
        sum += left[index * left_stride] * right[index * right_stride];
    return sum;
}

/* Computes each output row as a linear combination of the rows of b, which must be contiguous. */
KERNEL void multiply_by_row_combinations(Matrix a, Matrix b, word *output) {
    for (ptrdiff_t row = 0; row < a.row_count; row++, output += b.column_count) {
        ptrdiff_t column = 0;
        for (; column + 4 * LANE_COUNT <= b.column_count; column += 4 * LANE_COUNT)
            combine_row_segment(a, b, row, column, 4, output);
        for (; column + LANE_COUNT <= b.column_count; column += LANE_COUNT)
            combine_row_segment(a, b, row, column, 1, output);
        for (; column < b.column_count; column++)
            output[column] = compute_dot_product(get_element(a, row, 0), a.column_stride,
                                                 b.data + column, b.row_stride, a.column_count);
    }
}

/* The rows of a and the columns of b must be contiguous. */
KERNEL void multiply_by_dot_products(Matrix a, Matrix b, word *output) {
    for (ptrdiff_t row = 0; row < a.row_count; row++)
        for (ptrdiff_t column = 0; column < b.column_count; column++)
            *output++ = compute_dot_product(get_element(a, row, 0), 1, get_element(b, 0, column), 1,
                                            a.column_count);
}

KERNEL bool matmul(Matrix a, Matrix b, word *output) {
    ptrdiff_t depth = a.column_count;
    if (a.row_count == 0 || b.column_count == 0 || depth == 0) {
        memset(output, 0, a.row_count * b.column_count * sizeof(word));
        return true;
    }
    bool has_few_rows = a.row_count <= THIN_ROW_LIMIT;
    bool has_few_columns = b.column_count <= THIN_ROW_LIMIT;
    if ((has_few_rows || has_few_columns) && depth > THIN_DEPTH_LIMIT && has_contiguous_rows(a) &&
        has_contiguous_rows(transpose(b)))
        multiply_by_dot_products(a, b, output);
    else if (b.column_count == 1 && has_contiguous_rows(transpose(a)))
        /* A single column has the same memory layout as its transpose. */
        multiply_by_row_combinations(transpose(b), transpose(a), output);
    else if ((has_few_rows || depth <= THIN_DEPTH_LIMIT) && has_contiguous_rows(b))
        multiply_by_row_combinations(a, b, output);
    else
        return multiply_blocked(a, b, output);
    return true;
}
