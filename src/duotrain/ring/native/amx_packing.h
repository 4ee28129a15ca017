/* Splits operands into tiles of 8-bit limbs. Included by amx.c.
 *
 * A line is a row of the left operand or a column of the right one. A tile holds one limb of
 * TILE_SIZE lines and TILE_DEPTH inner indexes, as a square of groups of 4 inner indexes. A left
 * tile has one line per tile row, and a right tile is the transpose of that square.
 */

#define TILE_SIZE 16
#define TILE_DEPTH 64

/* Each byte of the result, read as a signed number, is a limb of `value` modulo 2**64. */
#define LIMB_BIAS 0x8080808080808080u
#define TO_SIGNED_LIMBS(value) (((value) + LIMB_BIAS) ^ LIMB_BIAS)

typedef struct {
    __m512i rows[TILE_SIZE];
} Tile;

/* 2 * TILE_SIZE lines. A step is TILE_DEPTH inner indexes, and has two tiles per limb. */
typedef struct {
    Tile *tiles;
    int limb_count;
    ptrdiff_t step_count;
} Panel;

INLINE Tile *get_tile(Panel panel, int limb, ptrdiff_t step) {
    return panel.tiles + 2 * (limb * panel.step_count + step);
}

INLINE __mmask8 get_lane_mask(ptrdiff_t count) {
    return count >= 8 ? 0xff : count > 0 ? (1 << count) - 1 : 0;
}

/* Returns 8 words of a contiguous row. Those outside the matrix are zero, and are not read. */
INLINE __m512i load_words(Matrix matrix, ptrdiff_t row, ptrdiff_t column, bool is_inside) {
    const word *source = matrix.data + row * matrix.row_stride + column;
    if (is_inside) return _mm512_loadu_si512(source);
    __mmask8 mask = row < matrix.row_count ? get_lane_mask(matrix.column_count - column) : 0;
    return mask ? _mm512_maskz_loadu_epi64(mask, source) : _mm512_setzero_si512();
}

#define FOR_8_BYTES(first, stride)                                                         \
    first, first + stride, first + 2 * stride, first + 3 * stride, first + 4 * stride, \
        first + 5 * stride, first + 6 * stride, first + 7 * stride
#define FOR_4_GROUPS(first)                                                                        \
    first, first + 16, first + 32, first + 48, first + 1, first + 17, first + 33, first + 49,      \
        first + 2, first + 18, first + 34, first + 50, first + 3, first + 19, first + 35, first + 51

/* Byte permutations: the transposes of 8 x 8 bytes and of 4 x 16 bytes. */
static const uint8_t limb_order[64] = {
    FOR_8_BYTES(0, 8), FOR_8_BYTES(1, 8), FOR_8_BYTES(2, 8), FOR_8_BYTES(3, 8),
    FOR_8_BYTES(4, 8), FOR_8_BYTES(5, 8), FOR_8_BYTES(6, 8), FOR_8_BYTES(7, 8),
};
static const uint8_t group_order[64] = {FOR_4_GROUPS(0), FOR_4_GROUPS(4), FOR_4_GROUPS(8),
                                        FOR_4_GROUPS(12)};

/* Writes one tile per limb, `tile_stride` tiles apart, from a matrix with contiguous rows. They
 * are left tiles if those rows are lines, and right tiles if the columns are. */
INLINE void split_limbs(Matrix matrix, bool rows_are_lines, bool is_inside, int limb_count,
                        Tile *tiles, ptrdiff_t tile_stride) {
    for (int row = 0; row < TILE_SIZE; row++) {
        Vector limbs_by_vector[8], limbs[8];
        _Pragma("GCC unroll 8") for (int index = 0; index < 8; index++) {
            __m512i words = rows_are_lines
                                ? load_words(matrix, row, 8 * index, is_inside)
                                : load_words(matrix, 4 * row + index / 2, index % 2 * 8, is_inside);
            limbs_by_vector[index] = (Vector)_mm512_permutexvar_epi8(
                _mm512_loadu_si512(limb_order), (__m512i)TO_SIGNED_LIMBS((Vector)words));
        }
        transpose_square((const word *)limbs_by_vector, 8, limbs);
        _Pragma("GCC unroll 8") for (int limb = 0; limb < 8; limb++) {
            if (limb == limb_count) break;
            __m512i bytes = (__m512i)limbs[limb];
            if (!rows_are_lines)
                bytes = _mm512_permutexvar_epi8(_mm512_loadu_si512(group_order), bytes);
            tiles[limb * tile_stride].rows[row] = bytes;
        }
    }
}

/* Turns a left tile into a right tile, or the reverse, by four perfect shuffles. */
INLINE void transpose_groups(Tile *tile) {
    const __m512i low = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    const __m512i high = _mm512_add_epi32(low, _mm512_set1_epi32(8));
    Tile source = *tile, target;
    _Pragma("GCC unroll 4") for (int round = 0; round < 4; round++) {
        _Pragma("GCC unroll 8") for (int row = 0; row < 8; row++) {
            __m512i first = source.rows[row], second = source.rows[row + 8];
            target.rows[2 * row] = _mm512_permutex2var_epi32(first, low, second);
            target.rows[2 * row + 1] = _mm512_permutex2var_epi32(first, high, second);
        }
        source = target;
    }
    *tile = source;
}

/* Packs the rows of `lines` from `first_line` on, and its columns from `start` on. */
KERNEL void pack_panel(Matrix lines, ptrdiff_t first_line, ptrdiff_t start, bool is_left,
                       Panel panel) {
    bool rows_are_lines = lines.column_stride == 1;
    ptrdiff_t tile_stride = 2 * panel.step_count;
    for (ptrdiff_t index = 0; index < tile_stride; index++) {
        /* This order reads the source sequentially. */
        ptrdiff_t half = rows_are_lines ? index / panel.step_count : index % 2;
        ptrdiff_t step = rows_are_lines ? index % panel.step_count : index / 2;
        ptrdiff_t line = first_line + half * TILE_SIZE, inner = start + step * TILE_DEPTH;
        Matrix rest = {get_element(lines, line, inner), lines.row_count - line,
                       lines.column_count - inner, lines.row_stride, lines.column_stride};
        bool is_inside = rest.row_count >= TILE_SIZE && rest.column_count >= TILE_DEPTH;
        Tile *tiles = get_tile(panel, 0, step) + half;
        if (!is_inside)
            split_limbs(rows_are_lines ? rest : transpose(rest), rows_are_lines, false,
                        panel.limb_count, tiles, tile_stride);
        else if (rows_are_lines)
            split_limbs(rest, true, true, panel.limb_count, tiles, tile_stride);
        else
            split_limbs(transpose(rest), false, true, panel.limb_count, tiles, tile_stride);
        for (int limb = 0; limb < panel.limb_count && rows_are_lines != is_left; limb++)
            transpose_groups(tiles + limb * tile_stride);
    }
}
