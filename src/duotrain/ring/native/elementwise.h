/* Elementwise kernels and row reductions. Included by kernel_table.h. */
#include "conversion.h"

#define NORM_LIMIT ((word)1 << 62)

typedef unsigned __int128 DoubleWord;

INLINE word round_word(word value, int shift) {
    return (int64_t)(value + ((word)1 << (shift - 1))) >> shift;
}

KERNEL void round_shift(const word *input, ptrdiff_t count, int shift, word *restrict output) {
    for (ptrdiff_t index = 0; index < count; index++)
        output[index] = round_word(input[index], shift);
}

KERNEL void select_share(const word *opened, const word *bit_share, const word *public_value,
                         const word *mask_share, const word *product_share, ptrdiff_t count,
                         word *restrict output) {
    for (ptrdiff_t index = 0; index < count; index++) {
        word product = product_share[index];
        word correction = (mask_share[index] - 2 * product) & -(word)(opened[index] != 0);
        output[index] = bit_share[index] * public_value[index] - product - correction;
    }
}

INLINE bool encode_any_magnitude(const double *input, ptrdiff_t count, double scale,
                                 word *restrict output) {
    word invalid = 0;
    for (ptrdiff_t index = 0; index < count; index++)
        invalid |= fabs(input[index] * scale) < 0x1p63 ? 0 : 1; /* NaN compares false. */
    if (invalid) return false;
    for (ptrdiff_t index = 0; index < count; index++) {
        /* scaled + 0.5 could round, whereas the fractional part is exact. */
        double scaled = input[index] * scale;
        int64_t truncated = (int64_t)scaled;
        double fraction = scaled - (double)truncated;
        output[index] = truncated + (word)(fraction >= 0.5) - (word)(fraction < -0.5);
    }
    return true;
}

KERNEL bool encode_scaled(const double *input, ptrdiff_t count, double scale,
                          word *restrict output) {
    Vector is_small = ~(Vector){0};
    ptrdiff_t start = 0;
    for (; start + LANE_COUNT <= count; start += LANE_COUNT) {
        FloatVector scaled = *(const FloatVector *)(input + start) * scale;
        is_small &= (Vector)(get_magnitudes(scaled) < 0x1p51);
        *(Vector *)(output + start) = round_half_up(scaled);
    }
    word lanes[LANE_COUNT];
    memcpy(lanes, &is_small, sizeof lanes);
    for (int lane = 0; lane < LANE_COUNT; lane++)
        if (!lanes[lane]) start = 0;
    return encode_any_magnitude(input + start, count - start, scale, output + start);
}

INLINE word get_largest_magnitude(const word *row, ptrdiff_t width) {
    word largest = 0;
    for (ptrdiff_t index = 0; index < width; index++) {
        word magnitude = get_magnitude(row[index]);
        largest = magnitude > largest ? magnitude : largest;
    }
    return largest;
}

KERNEL void get_row_maxima(const word *input, ptrdiff_t row_count, ptrdiff_t width, word *output) {
    for (ptrdiff_t row = 0; row < row_count; row++) {
        word largest = get_largest_magnitude(input + row * width, width);
        output[row] = largest > INT64_MAX ? INT64_MAX : largest;
    }
}

/* Returns the sum of squares, saturating at NORM_LIMIT**2. */
INLINE DoubleWord sum_squares(const word *row, ptrdiff_t width) {
    word magnitude_bits = 0, narrow_sum = 0;
    for (ptrdiff_t index = 0; index < width; index++) {
        magnitude_bits |= get_magnitude(row[index]);
        narrow_sum += row[index] * row[index];
    }
    if (magnitude_bits <= UINT32_MAX &&
        (DoubleWord)(magnitude_bits * magnitude_bits) * width <= UINT64_MAX)
        return narrow_sum;

    const DoubleWord limit = (DoubleWord)NORM_LIMIT * NORM_LIMIT;
    DoubleWord sum = 0;
    for (ptrdiff_t index = 0; index < width; index++) {
        sum += (__int128)(int64_t)row[index] * (int64_t)row[index];
        if (sum >= limit) return limit;
    }
    return sum;
}

/* The float64 estimate is within 2**11 of the root, and integer comparisons correct it. */
INLINE word compute_ceiling_root(DoubleWord square) {
    word root = (word)sqrt((double)square);
    while ((DoubleWord)root * root > square) root--;
    while ((DoubleWord)root * root < square) root++;
    return root;
}

KERNEL void get_row_norms(const word *input, ptrdiff_t row_count, ptrdiff_t width, word *output) {
    for (ptrdiff_t row = 0; row < row_count; row++)
        output[row] = compute_ceiling_root(sum_squares(input + row * width, width));
}
