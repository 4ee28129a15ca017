/* The matrix product on 8-bit limbs, for x86-64 processors with AMX. See journal/matrix-product.md.
 *
 * A word is the sum of limb[i] * 256**i with signed limbs. Diagonal d of a product is the sum of
 * a's limb i times b's limb d - i, and a ring of n bytes needs only the diagonals below n.
 */
#include "kernels.h"

#ifdef HAS_AMX_KERNELS
#define LANE_COUNT 8
#define TARGET \
    __attribute__((target("avx512f,avx512dq,avx512vl,avx512bw,avx512vbmi,fma,amx-tile,amx-int8")))
#define KERNEL TARGET static
#define INLINE TARGET static inline __attribute__((always_inline))

#include <cpuid.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "vector.h"

#include "amx_packing.h"

/* The tile registers hold two tiles of each operand and four of the output. */
#define PANEL_SIZE (2 * TILE_SIZE)
/* A diagonal's sum is at most 8 * BLOCK_DEPTH * 128**2, which fits 32 bits. */
#define BLOCK_DEPTH 512
#define BLOCK_COLUMNS 512
/* Measured costs, in products of two limbs: a multiplication in the float64 or narrow vector
 * kernels, and one in the vector kernel for words. */
#define VECTOR_COST 24
#define WORD_VECTOR_COST 48
#define VECTOR_LIMB_COUNT 6
/* Storing and adding up the diagonals costs as much as this many more inner indexes. */
#define DIAGONAL_DEPTH 32
/* Ordinary activations and weights fit this many limbs, and a misclassified row's gradient fits
 * one more. No product gets fewer, so its running time does not show a bank's positive labels. */
#define MINIMUM_LIMB_COUNT 3

/* The tile intrinsics of GCC 12 do not declare their memory accesses. */
#define ORDER_MEMORY_ACCESSES() __asm__ volatile("" ::: "memory")

typedef struct {
    int32_t sums[PANEL_SIZE][PANEL_SIZE];
} __attribute__((aligned(64))) Diagonal;

/* Returns the number of limbs up to the highest nonzero one, and at most `limit`. */
KERNEL int count_limbs(Matrix matrix, int limit) {
    if (limit <= MINIMUM_LIMB_COUNT) return limit;
    if (matrix.column_stride != 1) matrix = transpose(matrix);
    word limbs = (word)1 << 8 * (MINIMUM_LIMB_COUNT - 1);
    for (ptrdiff_t row = 0; row < matrix.row_count && !(limbs >> 8 * (limit - 1)); row++) {
        const word *values = get_element(matrix, row, 0);
        for (ptrdiff_t column = 0; column < matrix.column_count; column++)
            limbs |= TO_SIGNED_LIMBS(values[column]);
    }
    return get_minimum(8 - __builtin_clzll(limbs) / 8, limit);
}

INLINE void compute_diagonal(Panel a, Panel b, int index, Diagonal *diagonal) {
    _tile_zero(0);
    _tile_zero(1);
    _tile_zero(2);
    _tile_zero(3);
    int first_limb = index < b.limb_count ? 0 : index - b.limb_count + 1;
    for (int limb = first_limb; limb <= index && limb < a.limb_count; limb++) {
        const Tile *left = get_tile(a, limb, 0), *right = get_tile(b, index - limb, 0);
        for (ptrdiff_t step = 0; step < a.step_count; step++, left += 2, right += 2) {
            _tile_loadd(4, left, 64);
            _tile_stream_loadd(6, right, 64);
            _tile_dpbssd(0, 4, 6);
            _tile_stream_loadd(7, right + 1, 64);
            _tile_dpbssd(1, 4, 7);
            _tile_loadd(5, left + 1, 64);
            _tile_dpbssd(2, 5, 6);
            _tile_dpbssd(3, 5, 7);
        }
    }
    _tile_stored(0, &diagonal->sums[0][0], sizeof diagonal->sums[0]);
    _tile_stored(1, &diagonal->sums[0][TILE_SIZE], sizeof diagonal->sums[0]);
    _tile_stored(2, &diagonal->sums[TILE_SIZE][0], sizeof diagonal->sums[0]);
    _tile_stored(3, &diagonal->sums[TILE_SIZE][TILE_SIZE], sizeof diagonal->sums[0]);
}

/* Stores the product of two panels in `output`, or adds it. */
KERNEL void multiply_panels(Panel a, Panel b, int diagonal_count, bool accumulates, word *output,
                            ptrdiff_t output_stride, ptrdiff_t row_count, ptrdiff_t column_count) {
    Diagonal diagonals[8];
    ORDER_MEMORY_ACCESSES();
    for (int index = 0; index < diagonal_count; index++)
        compute_diagonal(a, b, index, &diagonals[index]);
    ORDER_MEMORY_ACCESSES();
    for (ptrdiff_t row = 0; row < get_minimum(row_count, PANEL_SIZE); row++) {
        Vector totals[PANEL_SIZE / 8] = {0};
        for (int index = diagonal_count - 1; index >= 0; index--) {
            const __m256i *sums = (const __m256i *)diagonals[index].sums[row];
            for (int vector = 0; vector < PANEL_SIZE / 8; vector++)
                totals[vector] =
                    (totals[vector] << 8) + (Vector)_mm512_cvtepi32_epi64(sums[vector]);
        }
        for (int vector = 0; vector < PANEL_SIZE / 8; vector++) {
            word *target = output + row * output_stride + 8 * vector;
            __mmask8 mask = get_lane_mask(column_count - 8 * vector);
            if (accumulates) totals[vector] += (Vector)_mm512_maskz_loadu_epi64(mask, target);
            _mm512_mask_storeu_epi64(target, mask, (__m512i)totals[vector]);
        }
    }
}

static const struct {
    uint8_t palette, start_row, reserved[14];
    uint16_t row_bytes[16];
    uint8_t row_counts[16];
} tile_configuration = {
    .palette = 1,
    .row_bytes = {64, 64, 64, 64, 64, 64, 64, 64},
    .row_counts = {16, 16, 16, 16, 16, 16, 16, 16},
};

/* Only the limb counts of `left` and `right` are set. */
KERNEL bool multiply_limbs(Matrix a, Matrix b, Panel left, Panel right, int diagonal_count,
                           word *output) {
    ptrdiff_t step_count = divide_rounding_up(get_minimum(a.column_count, BLOCK_DEPTH), TILE_DEPTH);
    ptrdiff_t left_size = 2 * step_count * left.limb_count;
    ptrdiff_t right_size = 2 * step_count * right.limb_count;
    ptrdiff_t panel_count =
        divide_rounding_up(get_minimum(b.column_count, BLOCK_COLUMNS), PANEL_SIZE);
    void *buffer = malloc((left_size + panel_count * right_size + 1) * sizeof(Tile));
    if (!buffer) return false;
    left.tiles = (Tile *)(((uintptr_t)buffer + 63) & -64);

    _tile_loadconfig(&tile_configuration);
    for (ptrdiff_t first = 0; first < b.column_count; first += BLOCK_COLUMNS) {
        ptrdiff_t last = get_minimum(first + BLOCK_COLUMNS, b.column_count);
        for (ptrdiff_t start = 0; start < a.column_count; start += BLOCK_DEPTH) {
            ptrdiff_t depth = get_minimum(a.column_count - start, BLOCK_DEPTH);
            left.step_count = right.step_count = divide_rounding_up(depth, TILE_DEPTH);
            for (ptrdiff_t row = 0; row < a.row_count; row += PANEL_SIZE) {
                pack_panel(a, row, start, true, left);
                right.tiles = left.tiles + left_size;
                for (ptrdiff_t column = first; column < last; column += PANEL_SIZE) {
                    if (row == 0) pack_panel(transpose(b), column, start, false, right);
                    multiply_panels(left, right, diagonal_count, start > 0,
                                    output + row * b.column_count + column, b.column_count,
                                    a.row_count - row, last - column);
                    right.tiles += right_size;
                }
            }
        }
    }
    _tile_release(); /* Otherwise each context switch saves 8 KiB of tiles. */
    free(buffer);
    return true;
}

static bool has_unit_stride(Matrix matrix) {
    return matrix.row_stride == 1 || matrix.column_stride == 1;
}

static double round_up(ptrdiff_t size, ptrdiff_t unit) {
    return divide_rounding_up(size, unit) * unit;
}

/* Uses the vector kernels unless the tiles are faster in spite of their zero padding. */
static bool matmul(Matrix a, Matrix b, int bit_count, word *output) {
    double volume = (double)a.row_count * b.column_count * a.column_count;
    double padded_volume = round_up(a.row_count, PANEL_SIZE) *
                           round_up(b.column_count, PANEL_SIZE) *
                           (round_up(a.column_count, TILE_DEPTH) + DIAGONAL_DEPTH);
    int least_product_count = MINIMUM_LIMB_COUNT * MINIMUM_LIMB_COUNT;
    if (padded_volume * least_product_count < volume * VECTOR_COST && has_unit_stride(a) &&
        has_unit_stride(b)) {
        int ring_limb_count = divide_rounding_up(bit_count, 8), product_count = 0;
        Panel left = {.limb_count = count_limbs(a, ring_limb_count)};
        Panel right = {.limb_count = count_limbs(b, ring_limb_count)};
        if (left.limb_count == MINIMUM_LIMB_COUNT && right.limb_count == MINIMUM_LIMB_COUNT)
            right.limb_count = get_minimum(MINIMUM_LIMB_COUNT + 1, ring_limb_count);
        int diagonal_count = get_minimum(left.limb_count + right.limb_count - 1, ring_limb_count);
        for (int limb = 0; limb < left.limb_count; limb++)
            product_count += get_minimum(right.limb_count, diagonal_count - limb);
        int vector_cost = diagonal_count <= VECTOR_LIMB_COUNT ? VECTOR_COST : WORD_VECTOR_COST;
        if (padded_volume * product_count < volume * vector_cost)
            return multiply_limbs(a, b, left, right, diagonal_count, output);
    }
    return avx512_kernels.matmul(a, b, bit_count, output);
}

/* Linux enables the tile registers for a process on request: Documentation/arch/x86/xstate.rst. */
#define ARCH_REQ_XCOMP_PERM 0x1023
#define XFEATURE_XTILEDATA 18
#define CPUID_AMX_TILE_AND_INT8 (3u << 24)

const KernelTable *enable_amx_kernels(void) {
    static KernelTable table;
    unsigned eax, ebx, ecx, edx;
    if (!__get_cpuid_count(7, 0, &eax, &ebx, &ecx, &edx) || (~edx & CPUID_AMX_TILE_AND_INT8) ||
        !__builtin_cpu_supports("avx512bw") || !__builtin_cpu_supports("avx512vbmi") ||
        syscall(SYS_arch_prctl, ARCH_REQ_XCOMP_PERM, XFEATURE_XTILEDATA) != 0)
        return NULL;
    table = avx512_kernels;
    table.name = "amx";
    table.matmul = matmul;
    return &table;
}
#endif
