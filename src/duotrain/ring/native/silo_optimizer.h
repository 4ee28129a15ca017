/* The silo's float64 optimizer and its part of the gradient norm. Included by kernel_table.h.
 *
 * Each floating-point operation is rounded by itself, and their order determines the model digest.
 */

#define LIMB_BLOCK_SIZE 256

INLINE FloatVector compute_roots(FloatVector values) {
    for (int lane = 0; lane < LANE_COUNT; lane++) values[lane] = sqrt(values[lane]);
    return values;
}

INLINE FloatVector get_maxima(FloatVector values, double lower_bound) {
    Vector is_below = (Vector)(values < lower_bound);
    Vector bounds = (Vector)((FloatVector){0} + lower_bound);
    return (FloatVector)(((Vector)values & ~is_below) | (bounds & is_below));
}

/* Returns ADOPT's normalized gradient, and updates the slots of its squares and its divisor. */
INLINE FloatVector normalize_gradient(FloatVector gradient, FloatVector *slots,
                                      UpdateCoefficients rule) {
    if (rule.square_scale)
        slots[3] = get_maxima(compute_roots(slots[2] * rule.square_scale), rule.min_divisor);
    slots[2] = slots[2] * rule.square_momentum + gradient * gradient;
    return -get_maxima(-get_maxima(gradient / slots[3], -rule.clip_value), -rule.clip_value);
}

/* Updates LANE_COUNT elements from `index` on. Returns the bits of their scaled magnitudes. */
INLINE SignedVector update_vector(UpdateArrays arrays, UpdateCoefficients rule, ptrdiff_t index) {
    FloatVector slots[MAX_SLOT_COUNT] = {0}, gradient;
    for (int slot = 0; slot < MAX_SLOT_COUNT; slot++)
        if (slot < arrays.slot_count)
            slots[slot] = *(const FloatVector *)(arrays.state + slot * arrays.count + index);
    SignedVector sums = *(const SignedVector *)((const word *)arrays.gradient_sum + index);
    gradient = arrays.has_float_gradient ? (FloatVector)sums : convert_to_floats(sums);
    gradient *= rule.gradient_unit;
    if (rule.gradient_decay) gradient += slots[0] * rule.gradient_decay;
    if (rule.min_divisor) gradient = normalize_gradient(gradient, slots, rule);
    if (arrays.slot_count > 1)
        slots[1] = slots[1] * rule.momentum + gradient;
    else
        slots[1] = gradient;
    FloatVector change = slots[1] * rule.velocity_rate;
    if (rule.gradient_rate) change += gradient * rule.gradient_rate;
    if (arrays.slot_count > 2 && !rule.min_divisor) {
        slots[2] = slots[2] * rule.square_momentum + gradient * gradient;
        change /= compute_roots(slots[2]) + rule.epsilon;
    }
    if (rule.weight_rate) slots[0] *= 1 - rule.weight_rate;
    slots[0] -= change;
    for (int slot = 0; slot < MAX_SLOT_COUNT; slot++) {
        Vector is_flushed = (Vector)(get_magnitudes(slots[slot]) < rule.flush_threshold);
        slots[slot] = (FloatVector)((Vector)slots[slot] & ~is_flushed);
        if (slot < arrays.slot_count)
            *(FloatVector *)(arrays.next_state + slot * arrays.count + index) = slots[slot];
    }
    FloatVector scaled = slots[0] * rule.weight_scale;
    if (arrays.weights) *(Vector *)(arrays.weights + index) = round_half_up(scaled);
    return (SignedVector)get_magnitudes(scaled);
}

/* Updates the last elements, fewer than LANE_COUNT, in a copy that zeros pad. */
INLINE SignedVector update_tail(UpdateArrays arrays, UpdateCoefficients rule, ptrdiff_t start) {
    double state[MAX_SLOT_COUNT][LANE_COUNT] = {0};
    word sums[LANE_COUNT] = {0}, weights[LANE_COUNT];
    ptrdiff_t count = arrays.count - start, size = count * sizeof(word);
    for (int slot = 0; slot < arrays.slot_count; slot++)
        memcpy(state[slot], arrays.state + slot * arrays.count + start, size);
    memcpy(sums, (const word *)arrays.gradient_sum + start, size);
    UpdateArrays copy = {(double *)state,   sums,       (double *)state,          weights,
                         arrays.slot_count, LANE_COUNT, arrays.has_float_gradient};
    SignedVector magnitudes = update_vector(copy, rule, 0);
    for (int slot = 0; slot < arrays.slot_count; slot++)
        memcpy(arrays.next_state + slot * arrays.count + start, state[slot], size);
    if (arrays.weights) memcpy(arrays.weights + start, weights, size);
    for (int lane = 0; lane < LANE_COUNT; lane++)
        if (lane >= count) magnitudes[lane] = 0;
    return magnitudes;
}

/* As integers, the bits of magnitudes have the order of their values, and NaN is the largest. */
INLINE SignedVector get_larger(SignedVector left, SignedVector right) {
    SignedVector is_left = left > right;
    return (left & is_left) | (right & ~is_left);
}

KERNEL double update_weights(UpdateArrays arrays, UpdateCoefficients rule) {
    SignedVector largest = {0};
    ptrdiff_t index = 0;
    for (; index + LANE_COUNT <= arrays.count; index += LANE_COUNT)
        largest = get_larger(largest, update_vector(arrays, rule, index));
    if (index < arrays.count) largest = get_larger(largest, update_tail(arrays, rule, index));
    /* Indexing `largest` itself would keep it in memory during the loop above. */
    double lanes[LANE_COUNT], result = 0;
    memcpy(lanes, &largest, sizeof lanes);
    for (int lane = 0; lane < LANE_COUNT; lane++)
        if (lanes[lane] > result || isnan(lanes[lane])) result = lanes[lane];
    return result;
}

/* Divides by 2**shift and rounds. A negative shift multiplies, modulo 2**64. */
INLINE void shift_words(const word *input, ptrdiff_t count, int shift, word *restrict output) {
    if (shift > 0) {
        round_shift(input, count, shift, output);
    } else {
        word factor = shift > -63 ? (word)1 << -shift : 0;
        for (ptrdiff_t index = 0; index < count; index++) output[index] = input[index] * factor;
    }
}

KERNEL void sum_limb_products(const word *input, ptrdiff_t count, int shift, int limb_bits,
                              int limb_count, word *sums) {
    word limbs[MAX_LIMB_COUNT][LIMB_BLOCK_SIZE] __attribute__((aligned(64)));
    memset(sums, 0, (2 * limb_count - 1) * sizeof(word));
    for (ptrdiff_t start = 0; start < count; start += LIMB_BLOCK_SIZE) {
        ptrdiff_t size = get_minimum(count - start, LIMB_BLOCK_SIZE);
        for (int limb = 0; limb < limb_count; limb++) {
            int total_shift = shift + limb * limb_bits;
            if (limb > 0 && total_shift > limb_bits)
                shift_words(limbs[limb - 1], size, limb_bits, limbs[limb]);
            else
                shift_words(input + start, size, total_shift, limbs[limb]);
            for (ptrdiff_t index = 0; limb > 0 && index < size; index++)
                limbs[limb - 1][index] -= limbs[limb][index] << limb_bits;
        }
        for (int low = 0; low < limb_count; low++) {
            for (int high = low; high < limb_count; high++) {
                word sum = 0;
                for (ptrdiff_t index = 0; index < size; index++)
                    sum += limbs[low][index] * limbs[high][index];
                sums[low + high] += low == high ? sum : 2 * sum;
            }
        }
    }
}
