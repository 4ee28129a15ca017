/* Between single bit planes and additive shares. Included by kernel_table.h. */

/* Runs the statements for each index and its bit. GCC vectorizes the inner loop only if its
 * condition is a plain comparison. */
#define FOR_EACH_PLANE_BIT(index, bit, plane, count, statements)                  \
    for (ptrdiff_t start = 0; start < (count); start += 64) {                     \
        word bits = (plane)[start / 64], size = get_minimum((count) - start, 64); \
        for (word offset = 0; offset < size; offset++) {                          \
            word index = start + offset, bit = bits >> offset & 1;                \
            statements                                                            \
        }                                                                         \
    }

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
    FOR_EACH_PLANE_BIT(index, opened, plane, count, {
        output[index] = convert_bit(opened, mask_share[index], one);
    })
}

KERNEL void shift_share(const word *share, int shift, const word *plane, const word *mask_share,
                        ptrdiff_t count, word one, word *restrict output) {
    word bias = ((word)1 << (62 - shift)) & one;
    FOR_EACH_PLANE_BIT(index, opened, plane, count, {
        /* Both servers' terms add up to -2 if both shares are negative, and to 0 otherwise. */
        word wrap = convert_bit(opened, mask_share[index], one) - (share[index] >> 63);
        output[index] = (word)((int64_t)share[index] >> shift) - (wrap << (63 - shift)) - bias;
    })
}

KERNEL void widen_share(word *restrict share, int bit_count, word bias, const word *plane,
                        const word *mask_share, ptrdiff_t count, word one) {
    word low_mask = ((word)1 << bit_count) - 1;
    FOR_EACH_PLANE_BIT(index, opened, plane, count, {
        word carry = convert_bit(opened, mask_share[index], one);
        share[index] = (share[index] & low_mask) - bias - (carry << bit_count);
    })
}

KERNEL void get_carry_plane(const word *value, const word *pad, int bit_count, ptrdiff_t count,
                            word *restrict output) {
    word low_mask = ((word)1 << bit_count) - 1, bias = (word)1 << (bit_count - 1);
    for (ptrdiff_t start = 0; start < count; start += 64) {
        word bits = 0, size = get_minimum(count - start, 64);
        for (word offset = 0; offset < size; offset++) {
            word signed_pad = ((pad[start + offset] + bias) & low_mask) - bias;
            bits |= (value[start + offset] - signed_pad) >> 63 << offset;
        }
        output[start / 64] = bits;
    }
}
