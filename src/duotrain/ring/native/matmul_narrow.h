/* The tile kernel for products of which only the low bits are needed. Included by matmul_blocked.h.
 *
 * Each instruction set defines:
 *   get_narrow_bit_limit   how many low bits of the narrow kernel's results are valid
 *   prepare_narrow_strip   converts a strip whose depth is padded to an even number
 *   multiply_narrow_tile
 */

#if LANE_COUNT == 8
/* IFMA multiplies modulo 2**52 and adds in one instruction. Winograd's inner product halves the
 * multiplications but needs two additions for each. Using it for two thirds of the depth balances
 * the two kinds of instruction. */
INLINE int get_narrow_bit_limit(void) { return __builtin_cpu_supports("avx512ifma") ? 52 : 0; }

INLINE void prepare_narrow_strip(Vector *strip, DepthBlock block, bool is_left) {
    (void)is_left;
    block.depth = block.depth / 3 * 2;
    add_correction(strip, block);
}

#define ADD_LOW_PRODUCT(sum, left, right) \
    sum = _mm512_madd52lo_epu64(sum, (__m512i)(left), (__m512i)(right))

__attribute__((target("avx512f,avx512dq,avx512vl,avx512ifma,fma"), noinline)) static void
multiply_narrow_tile(const Vector *a, const Vector *b, DepthBlock block, Tile tile) {
    __m512i sums[TILE_ROWS][TILE_VECTORS] = {0};
    ptrdiff_t paired_depth = block.depth / 3 * 2, index = paired_depth;
    for (ptrdiff_t pair = 0; pair < paired_depth; pair += 2, index++) {
        FOR_EACH_TILE_VECTOR(row, vector, TILE_VECTORS) {
            const Vector *b_strip = b + vector * block.strip_size;
            ADD_LOW_PRODUCT(sums[row][vector],
                            *get_packed_element(a, block, row, pair) + b_strip[pair + 1],
                            *get_packed_element(a, block, row, pair + 1) + b_strip[pair]);
            ADD_LOW_PRODUCT(sums[row][vector], b_strip[index],
                            _mm512_set1_epi64(*get_packed_element(a, block, row, index)));
        }
    }
    for (; index < block.depth; index++) {
        FOR_EACH_TILE_VECTOR(row, vector, TILE_VECTORS) {
            ADD_LOW_PRODUCT(sums[row][vector], b[vector * block.strip_size + index],
                            _mm512_set1_epi64(*get_packed_element(a, block, row, index)));
        }
    }
    FOR_EACH_TILE_VECTOR(row, vector, TILE_VECTORS) {
        tile[row][vector] = (Vector)sums[row][vector] - get_correction(a, b, block, row, vector);
    }
}

#elif LANE_COUNT == 4
/* A word is low + 2**31 * high. The products of the low limbs use Winograd's inner product, whose
 * sums fit 32 bits. Modulo 2**47, the products of a low and a high limb need only 16 bits, so one
 * vpmaddwd computes 16 of them. Two consecutive vectors of a strip become one with both low limbs
 * and one with four 16-bit limbs. The right operand has its limbs in the opposite order. */
#define LOW_LIMB_BITS 31

typedef uint32_t HalfVector __attribute__((vector_size(32)));

INLINE int get_narrow_bit_limit(void) { return LOW_LIMB_BITS + 16; }

INLINE Vector join_short_limbs(Vector value, bool is_left) {
    Vector low = value & 0xffff, high = value >> LOW_LIMB_BITS & 0xffff;
    return is_left ? low | high << 16 : high | low << 16;
}

INLINE void prepare_narrow_strip(Vector *strip, DepthBlock block, bool is_left) {
    const word low_mask = ((word)1 << LOW_LIMB_BITS) - 1;
    Vector correction = {0};
    for (ptrdiff_t index = 0; index < block.depth; index += 2) {
        Vector first = strip[index], second = strip[index + 1];
        Vector first_low = first & low_mask, second_low = second & low_mask;
        correction += (Vector)_mm256_mul_epu32((__m256i)first_low, (__m256i)second_low);
        strip[index] = is_left ? first_low | second_low << 32 : second_low | first_low << 32;
        strip[index + 1] =
            join_short_limbs(first, is_left) | join_short_limbs(second, is_left) << 32;
    }
    strip[block.strip_size - 1] = correction;
}

/* Adds to the tile 2**shift times the sums of products of 16-bit limbs, modulo 2**(shift + 16).
 * Every `step`-th vector of the strips from `start` to `stop` has four limbs per word. */
INLINE void add_short_products(const Vector *a, const Vector *b, DepthBlock block, ptrdiff_t start,
                               ptrdiff_t stop, int step, int shift, int vector_count, Tile tile) {
    HalfVector sums[TILE_ROWS][FLOAT_TILE_VECTORS] = {0};
    for (ptrdiff_t index = start; index < stop; index += step) {
        FOR_EACH_TILE_VECTOR(row, vector, vector_count) {
            __m256i limbs = _mm256_set1_epi64x(*get_packed_element(a, block, row, index));
            sums[row][vector] +=
                (HalfVector)_mm256_madd_epi16(limbs, (__m256i)b[vector * block.strip_size + index]);
        }
    }
    FOR_EACH_TILE_VECTOR(row, vector, vector_count) {
        __asm__("" : "+x"(sums[row][vector])); /* GCC would keep a second copy for the cast. */
        Vector halves = (Vector)sums[row][vector];
        tile[row][vector] += (halves + (halves >> 32)) << shift;
    }
}

INLINE void multiply_narrow_tile(const Vector *a, const Vector *b, DepthBlock block, Tile tile) {
    Vector sums[TILE_ROWS][TILE_VECTORS] = {0};
    for (ptrdiff_t index = 0; index < block.depth; index += 2) {
        FOR_EACH_TILE_VECTOR(row, vector, TILE_VECTORS) {
            __m256i factors = (__m256i)(*get_packed_element(a, block, row, index) +
                                        b[vector * block.strip_size + index]);
            sums[row][vector] += (Vector)_mm256_mul_epu32(factors, _mm256_srli_epi64(factors, 32));
        }
    }
    FOR_EACH_TILE_VECTOR(row, vector, TILE_VECTORS) {
        tile[row][vector] = sums[row][vector] - get_correction(a, b, block, row, vector);
    }
    add_short_products(a, b, block, 1, block.depth + 1, 2, LOW_LIMB_BITS, TILE_VECTORS, tile);
}

#else
/* A scalar multiplication takes the same time at every width. */
INLINE int get_narrow_bit_limit(void) { return 0; }

INLINE void prepare_narrow_strip(Vector *strip, DepthBlock block, bool is_left) {
    (void)is_left;
    add_correction(strip, block);
}

INLINE void multiply_narrow_tile(const Vector *a, const Vector *b, DepthBlock block, Tile tile) {
    multiply_word_tile(a, b, block, tile);
}
#endif
