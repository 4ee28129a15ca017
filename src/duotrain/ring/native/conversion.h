/* Conversions between vectors of words and of floats. Included by elementwise.h.
 *
 * AVX2 has no instruction for either, so the compiler would convert lane by lane.
 */

/* Adding this to a magnitude below 2**51 rounds it to an integer in the low mantissa bits. */
#define ROUNDING_BIAS 0x1.8p52

INLINE FloatVector get_magnitudes(FloatVector values) {
    return (FloatVector)((Vector)values & INT64_MAX);
}

/* Returns floor(values + 0.5) for magnitudes below 2**51. */
INLINE Vector round_half_up(FloatVector values) {
    FloatVector biased = values + ROUNDING_BIAS, bias = (FloatVector){0} + ROUNDING_BIAS;
    /* The addition rounds ties to even. A true comparison is -1. */
    return (Vector)biased - (Vector)bias - (Vector)(values - (biased - bias) == 0.5);
}

/* Rounds to the nearest float64, as a cast does. */
INLINE FloatVector convert_to_floats(SignedVector values) {
#if LANE_COUNT == 4
    /* Each half becomes the mantissa of a float. Only the last addition rounds. */
    FloatVector low = (FloatVector)(((Vector)values & UINT32_MAX) | 0x4330000000000000u);
    FloatVector high = (FloatVector)(((Vector)values >> 32) ^ 0x4530000080000000u);
    return (high - (0x1p84 + 0x1p63 + 0x1p52)) + low;
#else
    return __builtin_convertvector(values, FloatVector);
#endif
}
