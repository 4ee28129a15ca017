/* The tile kernel for a small left operand and any right one, if only the result's low bits are
 * needed. Included by matmul_blocked.h.
 *
 * Modulo 2**(n + 16), a word of b is low + 2**n * high, with a signed low limb of n bits. Then
 * a * low is exact in float64, and a * high needs only 16 bits. So 16 multiplications take 6 AVX2
 * instructions, where the narrow kernel takes 12.
 *
 * A strip has one vector of float64 per column, then one vector of 16-bit limbs per four columns.
 */

#if LANE_COUNT == 4
/* A dealer's rows have a norm of at most 2**15, so the choice of this kernel shows no secret. */
#define SMALL_OPERAND_BITS 16
#define SPLIT_BIT_COUNT (FLOAT_EXACT_BITS - SMALL_OPERAND_BITS - __builtin_ctz(BLOCK_DEPTH) + 1)

INLINE bool can_split(Matrix a, int bit_count) {
    return bit_count <= SPLIT_BIT_COUNT + 16 &&
           count_magnitude_bits(a, SMALL_OPERAND_BITS) <= SMALL_OPERAND_BITS;
}

/* Returns 16 bits of each of four vectors' words, from bit `shift` on, as four limbs per word. */
INLINE Vector join_four_limbs(const Vector *words, int shift) {
    __m256i even = _mm256_blend_epi32((__m256i)(words[0] >> shift),
                                      (__m256i)(words[1] << (32 - shift)), 0xaa);
    __m256i odd = _mm256_blend_epi32((__m256i)(words[2] >> shift),
                                     (__m256i)(words[3] << (32 - shift)), 0xaa);
    return (Vector)_mm256_blend_epi16(even, _mm256_slli_epi32(odd, 16), 0xaa);
}

INLINE void prepare_split_strip(Vector *strip, DepthBlock block, bool is_left) {
    const word bias = (word)1 << (SPLIT_BIT_COUNT - 1);
    ptrdiff_t group_count = divide_rounding_up(block.depth, 4);
    Vector *limbs = strip + 4 * group_count;
    for (Vector *padding = strip + block.depth; padding < limbs; padding++) *padding = (Vector){0};
    for (ptrdiff_t group = 0; group < group_count; group++, strip += 4) {
        Vector words[4];
        for (int index = 0; index < 4; index++) {
            words[index] = strip[index] + bias;
            strip[index] = convert_small_words((words[index] & (2 * bias - 1)) - bias);
        }
        limbs[group] = join_four_limbs(words, is_left ? 0 : SPLIT_BIT_COUNT);
    }
}

INLINE void multiply_split_tile(const Vector *a, const Vector *b, DepthBlock block, Tile tile) {
    multiply_float_tile(a, b, block, tile);
    ptrdiff_t group_count = divide_rounding_up(block.depth, 4);
    add_short_products(a, b, block, 4 * group_count, 5 * group_count, 1, SPLIT_BIT_COUNT,
                       FLOAT_TILE_VECTORS, tile);
}

#else
/* With IFMA or scalar words, the narrow kernel takes fewer instructions. */
#define can_split(a, bit_count) false
#define prepare_split_strip(strip, block, is_left) (void)0
#define multiply_split_tile multiply_float_tile
#endif
