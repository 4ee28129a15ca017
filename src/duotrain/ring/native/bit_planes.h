/* Conversion between words and bit planes. Included by kernel_table.h. */

#define GROUP_SIZE (64 * LANE_COUNT)
/* Planes are written in runs of this many words. Planes are often a power of two apart, so writing
 * one vector to each in turn would evict them from the same cache set. */
#define RUN_WORDS 64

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

/* Converts one group of elements. Fewer than GROUP_SIZE elements are padded with zeros. */
INLINE void convert_group(const word *input, ptrdiff_t count, Vector planes[64]) {
    word padded[GROUP_SIZE];
    if (count < GROUP_SIZE) {
        memset(padded, 0, sizeof padded);
        input = memcpy(padded, input, count * sizeof(word));
    }
    for (int row = 0; row < 64; row += LANE_COUNT) transpose_square(input + row, 64, planes + row);
    transpose_bits(planes);
}

KERNEL void to_bit_planes(const word *input, ptrdiff_t count, int bit_count, word *output) {
    ptrdiff_t plane_size = divide_rounding_up(count, 64);
    for (ptrdiff_t start = 0; start < plane_size; start += RUN_WORDS) {
        /* The 65th vector keeps the groups in different cache sets too. */
        Vector groups[RUN_WORDS / LANE_COUNT][65] __attribute__((aligned(64)));
        ptrdiff_t word_count = get_minimum(plane_size - start, RUN_WORDS);
        for (ptrdiff_t index = 0; index < word_count; index += LANE_COUNT) {
            ptrdiff_t offset = (start + index) * 64;
            convert_group(input + offset, count - offset, groups[index / LANE_COUNT]);
        }
        for (int bit = 0; bit < bit_count; bit++) {
            word *run = output + bit * plane_size + start;
            ptrdiff_t index = 0;
            for (; index + LANE_COUNT <= word_count; index += LANE_COUNT)
                *(Vector *)(run + index) = groups[index / LANE_COUNT][bit];
            for (; index < word_count; index++)
                run[index] = groups[index / LANE_COUNT][bit][index % LANE_COUNT];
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
