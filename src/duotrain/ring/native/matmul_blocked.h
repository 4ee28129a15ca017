/* The cache-blocked matrix product. Included by matmul.h.
 *
 * A block of each operand stays in the L2 cache, a few columns of b in L1 and one output tile in
 * registers. There are four tile kernels:
 *   - Any words: Winograd's inner product, which halves the number of 64-bit multiplications:
 *       a0*b0 + a1*b1 = (a0 + b1) * (a1 + b0) - a0*a1 - b0*b1.
 *     The last two terms depend on one operand each, so they are summed once per strip.
 *   - Small words: float64 multiply-add, if no partial sum can exceed 2**FLOAT_EXACT_BITS.
 *   - Any words, if only the result's low bits are needed: see matmul_narrow.h.
 *   - The same with a small left operand: see matmul_split.h.
 * The choice depends on the magnitudes of whole operands. Shares and masked values are uniform,
 * so they are never small and the running time does not depend on a secret.
 */
#include "matmul_packing.h"

#define TILE_ROWS (LANE_COUNT < 4 ? 4 : LANE_COUNT)
#define TILE_VECTORS 2
/* A float64 tile needs no temporary registers, so with 16 registers it can be wider. */
#define FLOAT_TILE_VECTORS (LANE_COUNT == 4 ? 3 : TILE_VECTORS)
/* Where a ProductSum takes two registers, one pass of the word kernel covers half of the tile. */
#define WORD_PASS_VECTORS (int)(TILE_VECTORS * sizeof(Vector) / sizeof(ProductSum))
#define BLOCK_ROWS 32
#define BLOCK_DEPTH 128
#define BLOCK_COLUMNS 528 /* A multiple of every tile's width. */

/* Adding FLOAT_BIAS to an integer of magnitude at most 2**FLOAT_EXACT_BITS places it in the low
 * mantissa bits. This converts in both directions on instruction sets without 64-bit conversions.
 */
#define FLOAT_EXACT_BITS 51
#define FLOAT_BIAS 0x1.8p52
#define FLOAT_BIAS_WORD 0x4338000000000000u
/* Shallower blocks would update the output too often. */
#define MINIMUM_FLOAT_DEPTH 64

typedef double AliasedFloat __attribute__((may_alias));
typedef Vector Tile[TILE_ROWS][FLOAT_TILE_VECTORS];

typedef enum { WORD_KERNEL, FLOAT_KERNEL, NARROW_KERNEL, SPLIT_KERNEL } TileKernel;

/* One range of the inner dimension. */
typedef struct {
    ptrdiff_t start, depth;
    ptrdiff_t strip_size;
    TileKernel kernel;
} DepthBlock;

/* Returns the vectors per strip: `depth` rounded up to an even number, then Winograd's correction.
 * The split kernel has 5 vectors per 4 columns. The count is odd to spread the cache sets. */
INLINE ptrdiff_t get_strip_size(ptrdiff_t depth, TileKernel kernel) {
    return (kernel == SPLIT_KERNEL ? divide_rounding_up(depth, 4) * 5 : depth + depth % 2) | 1;
}

INLINE int count_tile_columns(TileKernel kernel) {
    bool is_float = kernel == FLOAT_KERNEL || kernel == SPLIT_KERNEL;
    return (is_float ? FLOAT_TILE_VECTORS : TILE_VECTORS) * LANE_COUNT;
}

INLINE ptrdiff_t count_strips(ptrdiff_t row_count, int tile_size) {
    return divide_rounding_up(row_count, tile_size) * tile_size / LANE_COUNT;
}

/* Returns the smallest n with -2**n <= element < 2**n for all elements, or any value above
 * `limit` as soon as one element shows that n exceeds it. */
KERNEL int count_magnitude_bits(Matrix matrix, int limit) {
    if (!has_contiguous_rows(matrix)) matrix = transpose(matrix);
    if (!has_contiguous_rows(matrix)) return 64;
    /* Bit i is set if bits i and i - 1 of an element differ. */
    word changes = 1;
    for (ptrdiff_t row = 0; row < matrix.row_count && changes >> limit <= 1; row += 8) {
        for (ptrdiff_t index = row; index < get_minimum(row + 8, matrix.row_count); index++) {
            const word *values = get_element(matrix, index, 0);
            for (ptrdiff_t column = 0; column < matrix.column_count; column++)
                changes |= values[column] ^ (values[column] << 1);
        }
    }
    return 63 - __builtin_clzll(changes);
}

/* Returns the largest block depth at which float64 is exact, or 0 if that is too shallow. */
KERNEL ptrdiff_t get_float_block_depth(Matrix a, Matrix b) {
    if (LANE_COUNT == 1) return 0; /* Scalar float64 is no faster than scalar words. */
    int spare_bits = FLOAT_EXACT_BITS;
    spare_bits -= count_magnitude_bits(b, spare_bits);
    if (spare_bits < 0) return 0;
    spare_bits -= count_magnitude_bits(a, spare_bits);
    if (spare_bits < 0) return 0;
    ptrdiff_t depth = get_minimum((ptrdiff_t)1 << spare_bits, BLOCK_DEPTH);
    return depth >= get_minimum(a.column_count, MINIMUM_FLOAT_DEPTH) ? depth : 0;
}

INLINE const word *get_packed_element(const Vector *strips, DepthBlock block, int row,
                                      ptrdiff_t index) {
    return (const word *)(strips + row / LANE_COUNT * block.strip_size + index) + row % LANE_COUNT;
}

INLINE void add_correction(Vector *strip, DepthBlock block) {
    Vector correction = {0};
    for (ptrdiff_t index = 0; index < block.depth; index += 2)
        correction += strip[index] * strip[index + 1];
    strip[block.strip_size - 1] = correction;
}

/* Returns both operands' Winograd corrections for one vector of the tile. */
INLINE Vector get_correction(const Vector *a, const Vector *b, DepthBlock block, int row,
                             int vector) {
    ptrdiff_t index = block.strip_size - 1;
    return *get_packed_element(a, block, row, index) + b[vector * block.strip_size + index];
}

#define FOR_EACH_TILE_VECTOR(row, vector, vector_count)               \
    _Pragma("GCC unroll 8") for (int row = 0; row < TILE_ROWS; row++) \
        _Pragma("GCC unroll 3") for (int vector = 0; vector < (vector_count); vector++)

/* Computes `vector_count` vectors of each tile row, starting at `first_vector`. */
INLINE void multiply_word_pass(const Vector *a, const Vector *b, DepthBlock block, int first_vector,
                               int vector_count, Tile tile) {
    b += first_vector * block.strip_size;
    ProductSum sums[TILE_ROWS][TILE_VECTORS] = {0};
    for (ptrdiff_t index = 0; index < block.depth; index += 2) {
        FOR_EACH_TILE_VECTOR(row, vector, vector_count) {
            const Vector *b_pair = b + vector * block.strip_size + index;
            add_product(&sums[row][vector], *get_packed_element(a, block, row, index) + b_pair[1],
                        *get_packed_element(a, block, row, index + 1) + b_pair[0]);
        }
    }
    FOR_EACH_TILE_VECTOR(row, vector, vector_count) {
        tile[row][first_vector + vector] =
            get_total(sums[row][vector]) - get_correction(a, b, block, row, vector);
    }
}

INLINE void multiply_word_tile(const Vector *a, const Vector *b, DepthBlock block, Tile tile) {
    for (int vector = 0; vector < TILE_VECTORS; vector += WORD_PASS_VECTORS)
        multiply_word_pass(a, b, block, vector, WORD_PASS_VECTORS, tile);
}

INLINE void multiply_float_tile(const Vector *a, const Vector *b, DepthBlock block, Tile tile) {
    /* The sums start at the bias and stay within 2**52..2**53, where integers are exact. */
    FloatVector sums[TILE_ROWS][FLOAT_TILE_VECTORS];
    FOR_EACH_TILE_VECTOR(row, vector, FLOAT_TILE_VECTORS) {
        sums[row][vector] = (FloatVector){0} + FLOAT_BIAS;
    }
    for (ptrdiff_t index = 0; index < block.depth; index++) {
        FOR_EACH_TILE_VECTOR(row, vector, FLOAT_TILE_VECTORS) {
            sums[row][vector] = multiply_add(
                *(const AliasedFloat *)get_packed_element(a, block, row, index),
                (FloatVector)b[vector * block.strip_size + index], sums[row][vector]);
        }
    }
    FOR_EACH_TILE_VECTOR(row, vector, FLOAT_TILE_VECTORS) {
        tile[row][vector] = (Vector)sums[row][vector] - FLOAT_BIAS_WORD;
    }
}

INLINE Vector convert_small_words(Vector values) {
    return (Vector)((FloatVector)(values + FLOAT_BIAS_WORD) - FLOAT_BIAS);
}

#include "matmul_narrow.h"
#include "matmul_split.h"

/* Packs the block's columns of `row_count` rows from `first_row` on, for its tile kernel. Zero rows
 * pad the strips to whole tiles. `matrix` is a, or else the transpose of b. */
KERNEL void prepare_strips(Matrix matrix, bool is_left, ptrdiff_t first_row, ptrdiff_t row_count,
                           DepthBlock block, Vector *restrict strip) {
    Matrix slice = {get_element(matrix, first_row, block.start), row_count, block.depth,
                    matrix.row_stride, matrix.column_stride};
    int tile_size = is_left ? TILE_ROWS : count_tile_columns(block.kernel);
    ptrdiff_t strip_count = count_strips(row_count, tile_size);
    pack_strips(slice, strip_count, block.strip_size, strip);
    for (; strip_count > 0; strip_count--, strip += block.strip_size) {
        strip[block.depth] = (Vector){0};
        if (block.kernel == FLOAT_KERNEL)
            for (ptrdiff_t index = 0; index < block.depth; index++)
                strip[index] = convert_small_words(strip[index]);
        else if (block.kernel == NARROW_KERNEL)
            prepare_narrow_strip(strip, block, is_left);
        else if (block.kernel == SPLIT_KERNEL)
            prepare_split_strip(strip, block, is_left);
        else
            add_correction(strip, block);
    }
}

/* Stores the tile in `output`, or adds it after the first depth block. */
INLINE void store_tile(Tile tile, int vector_count, DepthBlock block, word *output,
                       ptrdiff_t output_stride) {
    FOR_EACH_TILE_VECTOR(row, vector, vector_count) {
        Vector *destination = (Vector *)(output + row * output_stride) + vector;
        if (block.start > 0) tile[row][vector] += *destination;
        *destination = tile[row][vector];
    }
}

/* Each kernel has its own function, because GCC copies accumulators in a larger one. */
#define DEFINE_TILE_UPDATE(name, multiply_tile, vector_count)                                 \
    KERNEL void name(const Vector *a, const Vector *b, const DepthBlock *block, word *output, \
                     ptrdiff_t output_stride) {                                               \
        Tile tile;                                                                            \
        multiply_tile(a, b, *block, tile);                                                    \
        store_tile(tile, vector_count, *block, output, output_stride);                        \
    }

DEFINE_TILE_UPDATE(update_word_tile, multiply_word_tile, TILE_VECTORS)
DEFINE_TILE_UPDATE(update_float_tile, multiply_float_tile, FLOAT_TILE_VECTORS)
DEFINE_TILE_UPDATE(update_narrow_tile, multiply_narrow_tile, TILE_VECTORS)
DEFINE_TILE_UPDATE(update_split_tile, multiply_split_tile, FLOAT_TILE_VECTORS)

static __typeof__(update_word_tile) *const tile_updates[] = {
    [WORD_KERNEL] = update_word_tile,
    [FLOAT_KERNEL] = update_float_tile,
    [NARROW_KERNEL] = update_narrow_tile,
    [SPLIT_KERNEL] = update_split_tile,
};

/* Updates a tile that the output's edge cuts to `row_count` by `column_count` words. */
KERNEL void update_edge_tile(const Vector *a, const Vector *b, DepthBlock block, word *output,
                             ptrdiff_t output_stride, ptrdiff_t row_count, ptrdiff_t column_count) {
    word products[TILE_ROWS][FLOAT_TILE_VECTORS * LANE_COUNT];
    bool accumulates = block.start != 0;
    block.start = 0;
    tile_updates[block.kernel](a, b, &block, (word *)products, FLOAT_TILE_VECTORS * LANE_COUNT);
    for (ptrdiff_t row = 0; row < row_count; row++, output += output_stride)
        for (ptrdiff_t column = 0; column < column_count; column++)
            output[column] = products[row][column] + (accumulates ? output[column] : 0);
}

/* Multiplies `row_count` packed rows of a by `column_count` packed columns of b. */
KERNEL void multiply_strips(const Vector *a_strips, ptrdiff_t row_count, const Vector *b_strips,
                            ptrdiff_t column_count, DepthBlock block, word *output,
                            ptrdiff_t output_stride) {
    int tile_columns = count_tile_columns(block.kernel);
    for (ptrdiff_t column = 0; column < column_count; column += tile_columns) {
        for (ptrdiff_t row = 0; row < row_count; row += TILE_ROWS) {
            const Vector *a = a_strips + row / LANE_COUNT * block.strip_size;
            const Vector *b = b_strips + column / LANE_COUNT * block.strip_size;
            word *destination = output + row * output_stride + column;
            if (row + TILE_ROWS <= row_count && column + tile_columns <= column_count)
                tile_updates[block.kernel](a, b, &block, destination, output_stride);
            else
                update_edge_tile(a, b, block, destination, output_stride,
                                 get_minimum(row_count - row, TILE_ROWS),
                                 get_minimum(column_count - column, tile_columns));
        }
    }
}

/* Returns the kernel and the depth of a full block. */
KERNEL DepthBlock select_kernel(Matrix a, Matrix b, int bit_count) {
    DepthBlock block = {.depth = get_float_block_depth(a, b), .kernel = FLOAT_KERNEL};
    if (block.depth) return block;
    block.depth = BLOCK_DEPTH;
    if (can_split(a, bit_count))
        block.kernel = SPLIT_KERNEL;
    else
        block.kernel = bit_count <= get_narrow_bit_limit() ? NARROW_KERNEL : WORD_KERNEL;
    return block;
}

KERNEL bool multiply_blocked(Matrix a, Matrix b, int bit_count, word *output) {
    DepthBlock block = select_kernel(a, b, bit_count);
    ptrdiff_t block_depth = get_minimum(block.depth, a.column_count);
    ptrdiff_t strip_size = get_strip_size(block_depth, block.kernel);
    ptrdiff_t a_size = strip_size * count_strips(get_minimum(a.row_count, BLOCK_ROWS), TILE_ROWS);
    ptrdiff_t b_size = strip_size * count_strips(get_minimum(b.column_count, BLOCK_COLUMNS),
                                                 count_tile_columns(block.kernel));
    void *buffer = malloc((a_size + b_size + 1) * sizeof(Vector));
    if (!buffer) return false;
    Vector *a_strips = (Vector *)(((uintptr_t)buffer + sizeof(Vector) - 1) & -sizeof(Vector));
    Vector *b_strips = a_strips + a_size;

    for (ptrdiff_t column = 0; column < b.column_count; column += BLOCK_COLUMNS) {
        ptrdiff_t column_count = get_minimum(b.column_count - column, BLOCK_COLUMNS);
        for (block.start = 0; block.start < a.column_count; block.start += block_depth) {
            block.depth = get_minimum(a.column_count - block.start, block_depth);
            block.strip_size = get_strip_size(block.depth, block.kernel);
            prepare_strips(transpose(b), false, column, column_count, block, b_strips);
            for (ptrdiff_t row = 0; row < a.row_count; row += BLOCK_ROWS) {
                ptrdiff_t row_count = get_minimum(a.row_count - row, BLOCK_ROWS);
                prepare_strips(a, true, row, row_count, block, a_strips);
                multiply_strips(a_strips, row_count, b_strips, column_count, block,
                                output + row * b.column_count + column, b.column_count);
            }
        }
    }
    free(buffer);
    return true;
}
