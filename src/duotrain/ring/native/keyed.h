/* Stateless pseudorandom functions for public values. Included by kernel_table.h.
 *
 * Their outputs determine the row order, so any change here changes every model digest.
 */

#define GOLDEN_RATIO_INCREMENT 0x9e3779b97f4a7c15u
#define FEISTEL_ROUND_COUNT 8
/* Feistel networks on fewer bits give visibly non-uniform permutations. */
#define MINIMUM_FEISTEL_BITS 6
#define WALK_BLOCK_SIZE 1024

/* The SplitMix64 output function, which is a bijection. */
INLINE word mix_word(word value) {
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9u;
    value = (value ^ (value >> 27)) * 0x94d049bb133111ebu;
    return value ^ (value >> 31);
}

/* Returns output `index` of the SplitMix64 sequence that starts from `state`. */
INLINE word get_sequence_word(word state, word index) {
    return mix_word(state + (index + 1) * GOLDEN_RATIO_INCREMENT);
}

/* The key enters twice, so that two keys do not give shifted copies of one sequence. */
INLINE word hash_word(word key, word value) {
    return mix_word(get_sequence_word(get_sequence_word(key, 0), value) ^ key);
}

KERNEL void hash_words(word key, const word *input, ptrdiff_t count, word *restrict output) {
    for (ptrdiff_t index = 0; index < count; index++) output[index] = hash_word(key, input[index]);
}

KERNEL void draw_row_uniforms(word key, const word *row_indexes, ptrdiff_t row_count,
                              ptrdiff_t width, double *restrict output) {
    for (ptrdiff_t row = 0; row < row_count; row++) {
        word state = hash_word(key, row_indexes[row]);
        for (ptrdiff_t column = 0; column < width; column++) {
            int64_t mantissa = get_sequence_word(state, column) >> 11;
            output[row * width + column] = mantissa * 0x1p-53;
        }
    }
}

/* A bijection on `bit_count` bits. The two halves alternate and may differ in width by one. */
INLINE word apply_feistel(const word *round_keys, int bit_count, word value) {
    int low_bits = bit_count / 2, high_bits = bit_count - low_bits;
    word low = value & (((word)1 << low_bits) - 1), high = value >> low_bits;
    for (int round = 0; round < FEISTEL_ROUND_COUNT; round += 2) {
        high ^= mix_word(round_keys[round] + low) >> (64 - high_bits);
        low ^= mix_word(round_keys[round + 1] + high) >> (64 - low_bits);
    }
    return high << low_bits | low;
}

/* Applies the network to each position until its image is below `size`. That terminates, because
 * each cycle contains its position. The unfinished values are kept contiguous, to vectorize. */
INLINE void walk_cycles(const word *round_keys, int bit_count, word size, const word *positions,
                        ptrdiff_t count, word *restrict output) {
    word values[WALK_BLOCK_SIZE];
    uint16_t targets[WALK_BLOCK_SIZE];
    for (ptrdiff_t index = 0; index < count; index++) {
        values[index] = positions[index];
        targets[index] = index;
    }
    while (count > 0) {
        for (ptrdiff_t index = 0; index < count; index++)
            values[index] = apply_feistel(round_keys, bit_count, values[index]);
        ptrdiff_t unfinished_count = 0;
        for (ptrdiff_t index = 0; index < count; index++) {
            word value = output[targets[index]] = values[index];
            values[unfinished_count] = value;
            targets[unfinished_count] = targets[index];
            unfinished_count += value >= size;
        }
        count = unfinished_count;
    }
}

KERNEL bool permute_indexes(word key, const word *positions, ptrdiff_t count, word size,
                            word *restrict output) {
    for (ptrdiff_t index = 0; index < count; index++)
        if (positions[index] >= size) return false;
    word round_keys[FEISTEL_ROUND_COUNT];
    for (int round = 0; round < FEISTEL_ROUND_COUNT; round++)
        round_keys[round] = hash_word(key, round);
    int bit_count = MINIMUM_FEISTEL_BITS;
    while (((word)1 << bit_count) < size) bit_count++;

    for (ptrdiff_t start = 0; start < count; start += WALK_BLOCK_SIZE)
        walk_cycles(round_keys, bit_count, size, positions + start,
                    get_minimum(count - start, WALK_BLOCK_SIZE), output + start);
    return true;
}
