/* Between single bit planes and additive shares. Included by kernel_table.h. */

#define FOR_EACH_PLANE_BIT(index, bit, plane, count)                                  \
    for (ptrdiff_t start = 0; start < (count); start += 64)                           \
        for (word bits = (plane)[start / 64], size = get_minimum((count) - start, 64), \
                  offset = 0, index, bit;                                             \
             index = start + offset, bit = bits >> (offset & 63) & 1, offset < size; offset++)

KERNEL void get_bit_plane(const word *input, ptrdiff_t count, int bit_index,
                          word *restrict output) {
    for (ptrdiff_t start = 0; start < count; start += 64) {
        word bits = 0, size = get_minimum(count - start, 64);
        for (word offset = 0; offset < size; offset++)
            bits |= (input[start + offset] >> bit_index & 1) << offset;
        output[start / 64] = bits;
    }
}

/* Returns a share of mask XOR opened, which is opened + (1 - 2 * opened) * mask. */
INLINE word convert_bit(word opened, word mask_share, word one) {
    return (mask_share ^ -opened) + opened + (opened & one);
}

KERNEL void convert_bits(const word *plane, const word *mask_share, ptrdiff_t count, word one,
                         word *restrict output) {
    FOR_EACH_PLANE_BIT(index, opened, plane, count) {
        output[index] = convert_bit(opened, mask_share[index], one);
    }
}

KERNEL void shift_share(const word *share, int shift, const word *plane, const word *mask_share,
                        ptrdiff_t count, word one, word *restrict output) {
    word bias = ((word)1 << (62 - shift)) & one;
    FOR_EACH_PLANE_BIT(index, opened, plane, count) {
        /* Both servers' terms add up to -2 if both shares are negative, and to 0 otherwise. */
        word wrap = convert_bit(opened, mask_share[index], one) - (share[index] >> 63);
        output[index] = (word)((int64_t)share[index] >> shift) - (wrap << (63 - shift)) - bias;
    }
}
