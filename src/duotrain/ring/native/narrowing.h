/* Packs the low bits of words densely. Included by kernel_table.h.
 *
 * A block is 64 groups of PACKING_LANE_COUNT words and becomes bit_count groups. Each lane is
 * packed by itself, so the layout is the same for every vector width.
 */

KERNEL void pack_blocks(const word *input, const word *subtrahend, ptrdiff_t block_count,
                        int bit_count, word *restrict output) {
    const word low_mask = ((word)1 << bit_count) - 1;
    for (ptrdiff_t block = 0; block < block_count; block++) {
        for (int lane = 0; lane < PACKING_LANE_COUNT; lane += LANE_COUNT) {
            word *target = output + block * bit_count * PACKING_LANE_COUNT + lane;
            Vector pending = {0};
            for (int group = 0, used = 0; group < 64; group++) {
                ptrdiff_t index = block * PACKING_BLOCK_SIZE + group * PACKING_LANE_COUNT + lane;
                Vector value = *(const Vector *)(input + index);
                if (subtrahend) value -= *(const Vector *)(subtrahend + index);
                value &= low_mask;
                pending |= value << used;
                used += bit_count;
                if (used >= 64) {
                    *(Vector *)target = pending;
                    target += PACKING_LANE_COUNT;
                    used -= 64;
                    pending = value >> (bit_count - used);
                }
            }
        }
    }
}

KERNEL void unpack_blocks(const word *input, const word *addend, ptrdiff_t block_count,
                          int bit_count, word *restrict output) {
    const word low_mask = ((word)1 << bit_count) - 1;
    for (ptrdiff_t block = 0; block < block_count; block++) {
        for (int lane = 0; lane < PACKING_LANE_COUNT; lane += LANE_COUNT) {
            const word *source = input + block * bit_count * PACKING_LANE_COUNT + lane;
            for (int group = 0; group < 64; group++) {
                int used = group * bit_count % 64;
                const word *first = source + group * bit_count / 64 * PACKING_LANE_COUNT;
                Vector value = *(const Vector *)first >> used;
                if (used + bit_count > 64)
                    value |= *(const Vector *)(first + PACKING_LANE_COUNT) << (64 - used);
                value &= low_mask;
                ptrdiff_t index = block * PACKING_BLOCK_SIZE + group * PACKING_LANE_COUNT + lane;
                if (addend) value += *(const Vector *)(addend + index);
                *(Vector *)(output + index) = value;
            }
        }
    }
}
