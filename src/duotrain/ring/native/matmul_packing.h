/* Copies operands into the layout of the blocked product. Included by matmul_blocked.h.
 *
 * A strip holds LANE_COUNT rows of a matrix, as one vector per column. Consecutive strips start
 * `strip_size` vectors apart.
 */

/* Packs the columns from `first_column` on, for any strides. Rows past the end are zero. */
INLINE void pack_elementwise(Matrix matrix, ptrdiff_t first_row, ptrdiff_t first_column,
                             Vector *strip) {
    ptrdiff_t row_count = get_minimum(matrix.row_count - first_row, LANE_COUNT);
    for (ptrdiff_t column = first_column; column < matrix.column_count; column++) {
        strip[column] = (Vector){0};
        for (ptrdiff_t row = 0; row < row_count; row++)
            ((word *)(strip + column))[row] = *get_element(matrix, first_row + row, column);
    }
}

/* Packs `matrix` into `strip_count` strips. Full strips are read in the matrix's memory order. */
KERNEL void pack_strips(Matrix matrix, ptrdiff_t strip_count, ptrdiff_t strip_size,
                        Vector *restrict strips) {
    ptrdiff_t full_count = matrix.row_count / LANE_COUNT, packed_columns = 0;
    if (matrix.row_stride == 1) {
        packed_columns = matrix.column_count;
        for (ptrdiff_t column = 0; column < packed_columns; column++)
            for (ptrdiff_t index = 0; index < full_count; index++)
                strips[index * strip_size + column] =
                    ((const Vector *)get_element(matrix, 0, column))[index];
    } else if (matrix.column_stride == 1) {
        packed_columns = matrix.column_count / LANE_COUNT * LANE_COUNT;
        for (ptrdiff_t index = 0; index < full_count; index++)
            for (ptrdiff_t column = 0; column < packed_columns; column += LANE_COUNT)
                transpose_square(get_element(matrix, index * LANE_COUNT, column), matrix.row_stride,
                                 strips + index * strip_size + column);
    }
    for (ptrdiff_t index = 0; index < strip_count; index++)
        pack_elementwise(matrix, index * LANE_COUNT, index < full_count ? packed_columns : 0,
                         strips + index * strip_size);
}
