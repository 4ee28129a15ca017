/* Declarations shared by the Python bindings and the kernels. */
#ifndef DUOTRAIN_KERNELS_H
#define DUOTRAIN_KERNELS_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

/* Unsigned, because overflow must wrap. Kernels cast to int64_t where the sign matters. */
typedef uint64_t word;

#define SUM_COLUMN_COUNT 4
#define PACKING_LANE_COUNT 8
#define PACKING_BLOCK_SIZE (64 * PACKING_LANE_COUNT)

/* Strides count words, and may be zero or negative. */
typedef struct {
    const word *data;
    ptrdiff_t row_count, column_count, row_stride, column_stride;
} Matrix;

#include "silo_kernels.h"

/* The leaves or the groups of a comparison. sizes has each one's count of bits or of nodes. */
typedef struct {
    const uint8_t *sizes;
    ptrdiff_t node_count, plane_size;
} TreeLevel;

#define MAX_NODE_SIZE 6

/* Some rows and columns of a row-major matrix inside a flat vector. All fields count words. */
typedef struct {
    int64_t start, row_count, column_count, row_stride;
} Rectangle;

/* The kernels compiled for one instruction set. Pointer arguments are C-contiguous arrays. */
typedef struct {
    const char *name;
    /* Returns false if it cannot allocate its packing buffer. */
    bool (*matmul)(Matrix a, Matrix b, int bit_count, word *output);
    void (*round_shift)(const word *input, ptrdiff_t count, int shift, word *output);
    void (*to_bit_planes)(const word *input, ptrdiff_t count, int bit_count, word *output);
    void (*from_bit_plane)(const word *plane, ptrdiff_t count, word *output);
    /* `subtrahend` and `addend` may be NULL. */
    void (*pack_blocks)(const word *input, const word *subtrahend, ptrdiff_t block_count,
                        int bit_count, word *output);
    void (*unpack_blocks)(const word *input, const word *addend, ptrdiff_t block_count,
                          int bit_count, word *output);
    void (*get_row_maxima)(const word *input, ptrdiff_t row_count, ptrdiff_t width, word *output);
    void (*get_row_norms)(const word *input, ptrdiff_t row_count, ptrdiff_t width, word *output);
    void (*select_share)(const word *opened, const word *bit_share, const word *public_value,
                         const word *mask_share, const word *product_share, ptrdiff_t count,
                         word *output);
    /* Returns false if an element is not finite or does not fit in 64 signed bits. */
    bool (*encode_scaled)(const double *input, ptrdiff_t count, double scale, word *output);
    void (*hash_words)(word key, const word *input, ptrdiff_t count, word *output);
    void (*draw_row_uniforms)(word key, const word *row_indexes, ptrdiff_t row_count,
                              ptrdiff_t width, double *output);
    /* Returns false if a position is outside range(size). */
    bool (*permute_indexes)(word key, const word *positions, ptrdiff_t count, word size,
                            word *output);
    SiloKernels silo;
    /* `one` is this server's XOR share of a word of ones. */
    void (*compute_leaf_tables)(TreeLevel leaves, const word *masks, word *output);
    void (*compute_group_tables)(TreeLevel groups, const word *masks, word *output);
    void (*evaluate_leaves)(TreeLevel leaves, const word *public_planes, const word *dealt,
                            word one, word *output);
    void (*merge_groups)(TreeLevel groups, const word *nodes, const word *opened, const word *masks,
                         const word *dealt, word one, word *output);
    void (*get_bit_plane)(const word *input, ptrdiff_t count, int bit_index, word *output);
    void (*convert_bits)(const word *plane, const word *mask_share, ptrdiff_t count, word one,
                         word *output);
    void (*shift_share)(const word *share, int shift, const word *plane, const word *mask_share,
                        ptrdiff_t count, word one, word *output);
    void (*widen_share)(word *share, int bit_count, word bias, const word *plane,
                        const word *mask_share, ptrdiff_t count, word one);
    void (*get_carry_plane)(const word *value, const word *pad, int bit_count, ptrdiff_t count,
                            word *output);
    /* Each gate is four indexes into rows. */
    void (*run_gates)(const int64_t *gates, ptrdiff_t gate_count, word *const *rows,
                      ptrdiff_t word_count);
    void (*permute_rows)(word *rows, int bit_count, ptrdiff_t row_size, const word *planes,
                         ptrdiff_t plane_size);
    void (*sum_selected_rows)(const word *planes, Matrix table, ptrdiff_t count, word *output);
    void (*copy_rectangles)(const Rectangle *rectangles, ptrdiff_t rectangle_count, word *flat,
                            word *joined, bool writes_flat);
} KernelTable;

extern const KernelTable portable_kernels;
#ifdef __x86_64__
extern const KernelTable avx2_kernels;
extern const KernelTable avx512_kernels;
#if defined(__linux__) && __has_include(<amxint8intrin.h>)
#define HAS_AMX_KERNELS
/* Needs avx512_kernels. Returns NULL if the processor or the operating system lacks AMX. */
const KernelTable *enable_amx_kernels(void);
#endif
#endif

static inline ptrdiff_t get_minimum(ptrdiff_t left, ptrdiff_t right) {
    return left < right ? left : right;
}

static inline ptrdiff_t divide_rounding_up(ptrdiff_t dividend, ptrdiff_t divisor) {
    return (dividend + divisor - 1) / divisor;
}

static inline const word *get_element(Matrix matrix, ptrdiff_t row, ptrdiff_t column) {
    return matrix.data + row * matrix.row_stride + column * matrix.column_stride;
}

static inline Matrix transpose(Matrix matrix) {
    return (Matrix){matrix.data, matrix.column_count, matrix.row_count, matrix.column_stride,
                    matrix.row_stride};
}

static inline bool has_contiguous_rows(Matrix matrix) {
    return matrix.column_stride == 1 || matrix.column_count == 1;
}

static inline word get_magnitude(word value) { return (int64_t)value < 0 ? -value : value; }

#endif
