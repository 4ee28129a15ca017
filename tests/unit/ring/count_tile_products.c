/* Runs the AMX matrix product, and counts its tile multiplications instead of executing them. */
#include <immintrin.h>

static long tile_product_count;
#undef _tile_dpbssd
#define _tile_dpbssd(output, left, right) tile_product_count++

#include "amx.c"

static bool reject_product(Matrix a, Matrix b, int bit_count, word *output) { return false; }

const KernelTable avx512_kernels = {.matmul = reject_product};

/* All matrices are contiguous. Returns -1 if the product does not run on tiles. */
long count_tile_products(const word *a, const word *b, word *output, long row_count, long depth,
                         long column_count) {
    const KernelTable *table = enable_amx_kernels();
    Matrix left = {a, row_count, depth, depth, 1}, right = {b, depth, column_count, column_count, 1};
    tile_product_count = 0;
    return table && table->matmul(left, right, 64, output) ? tile_product_count : -1;
}
