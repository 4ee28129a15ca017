/* Copies operands into the layout of the blocked product. Included by matmul_blocked.h.
 *
 * A strip holds LANE_COUNT rows of a matrix, as one vector per column.
 */

/* Transposes a square block of LANE_COUNT contiguous rows that are `row_stride` words apart. */
INLINE void transpose_square(const word *source, ptrdiff_t row_stride, Vector *columns) {
#if LANE_COUNT == 8
    __m512i rows[8], interleaved[8];
    const __m512i low_lanes = _mm512_setr_epi64(0, 8, 1, 9, 2, 10, 3, 11);
    const __m512i high_lanes = _mm512_setr_epi64(4, 12, 5, 13, 6, 14, 7, 15);
    for (int row = 0; row < 8; row++) rows[row] = _mm512_loadu_si512(source + row * row_stride);
    /* Each perfect shuffle rotates the 6-bit element index by one bit, so three transpose. */
    for (int round = 0; round < 3; round++) {
        for (int row = 0; row < 4; row++) {
            interleaved[2 * row] = _mm512_permutex2var_epi64(rows[row], low_lanes, rows[row + 4]);
            interleaved[2 * row + 1] =
                _mm512_permutex2var_epi64(rows[row], high_lanes, rows[row + 4]);
        }
        for (int row = 0; row < 8; row++) rows[row] = interleaved[row];
    }
    for (int column = 0; column < 8; column++) columns[column] = (Vector)rows[column];
#else
    for (int column = 0; column < LANE_COUNT; column++) {
        Vector values;
        for (int row = 0; row < LANE_COUNT; row++) values[row] = source[row * row_stride + column];
        columns[column] = values;
    }
#endif
}

/* Packs `depth` columns of the rows from `first_row` on. Rows past the matrix's end are zero. */
KERNEL void pack_strip(Matrix matrix, ptrdiff_t first_row, ptrdiff_t depth,
                       Vector *restrict strip) {
    ptrdiff_t row_count = get_minimum(matrix.row_count - first_row, LANE_COUNT);
    ptrdiff_t column = 0;
    if (row_count == LANE_COUNT && matrix.row_stride == 1) {
        for (; column < depth; column++)
            strip[column] = *(const Vector *)get_element(matrix, first_row, column);
    } else if (row_count == LANE_COUNT && matrix.column_stride == 1) {
        for (; column + LANE_COUNT <= depth; column += LANE_COUNT)
            transpose_square(get_element(matrix, first_row, column), matrix.row_stride,
                             strip + column);
    }
    if (column == depth) return;
    memset(strip + column, 0, (depth - column) * sizeof(Vector));
    for (; column < depth; column++)
        for (ptrdiff_t row = 0; row < row_count; row++)
            ((word *)(strip + column))[row] = *get_element(matrix, first_row + row, column);
}
