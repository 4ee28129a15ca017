/* Conversion between words and bit planes. Included by kernel_table.h. */
#include <string.h>

/* Transposes the 64x64 bit matrix in each lane by swapping blocks of 32, 16, ..., 1 bits. */
INLINE void transpose_bits(Vector rows[64]) {
    word mask = 0xffffffff;
#pragma GCC unroll 6
    for (int width = 32; width > 0; width /= 2) {
#pragma GCC unroll 32
        for (int pair = 0; pair < 32; pair++) {
            int low = pair / width * 2 * width + pair % width;
            Vector difference = ((rows[low] >> width) ^ rows[low + width]) & mask;
            rows[low + width] ^= difference;
            rows[low] ^= difference << width;
        }
        mask ^= mask << (width / 2);
    }
}

KERNEL void to_bit_planes(const word *input, ptrdiff_t count, int bit_count, word *output) {
    enum { GROUP_SIZE = 64 * LANE_COUNT };
    ptrdiff_t plane_size = divide_rounding_up(count, 64);
    for (ptrdiff_t start = 0; start < count; start += GROUP_SIZE) {
        const word *group = input + start;
        word padded[GROUP_SIZE];
        if (count - start < GROUP_SIZE) {
            memset(padded, 0, sizeof padded);
            group = memcpy(padded, group, (count - start) * sizeof(word));
        }
        Vector rows[64] __attribute__((aligned(64)));
        for (int row = 0; row < 64; row++)
            for (int lane = 0; lane < LANE_COUNT; lane++)
                ((word *)rows)[row * LANE_COUNT + lane] = group[lane * 64 + row];
        transpose_bits(rows);
        ptrdiff_t remaining_words = plane_size - start / 64;
        for (int bit = 0; bit < bit_count; bit++) {
            word *destination = output + bit * plane_size + start / 64;
            if (remaining_words >= LANE_COUNT)
                *(Vector *)destination = rows[bit];
            else
                memcpy(destination, &rows[bit], remaining_words * sizeof(word));
        }
    }
}

KERNEL void from_bit_plane(const word *plane, ptrdiff_t count, word *output) {
    Vector lane_indexes;
    for (int lane = 0; lane < LANE_COUNT; lane++) lane_indexes[lane] = lane;
    ptrdiff_t index = 0;
    for (; index + 64 <= count; index += 64) {
        Vector bits = plane[index / 64] >> lane_indexes;
        for (int bit = 0; bit < 64; bit += LANE_COUNT)
            *(Vector *)(output + index + bit) = (bits >> bit) & 1;
    }
    for (; index < count; index++) output[index] = (plane[index / 64] >> (index % 64)) & 1;
}
