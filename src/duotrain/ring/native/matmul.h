/* The matrix product modulo 2**64. Included by kernel_table.h. */

KERNEL bool matmul(Matrix a, Matrix b, word *output) {
    for (ptrdiff_t row = 0; row < a.row_count; row++) {
        word *restrict sums = output + row * b.column_count;
        memset(sums, 0, b.column_count * sizeof(word));
        for (ptrdiff_t depth = 0; depth < a.column_count; depth++) {
            word factor = a.data[row * a.row_stride + depth * a.column_stride];
            for (ptrdiff_t column = 0; column < b.column_count; column++)
                sums[column] += factor * b.data[depth * b.row_stride + column * b.column_stride];
        }
    }
    return true;
}
