/* Packs the low bits of words densely. Included by kernel_table.h.
 *
 * A block is 64 groups of PACKING_LANE_COUNT words and becomes bit_count groups. Each lane is
 * packed by itself, so the layout is the same for every vector width.
 */

#define GROUP_VECTORS (PACKING_LANE_COUNT / LANE_COUNT)
#define FOR_EACH_GROUP_VECTOR(vector) \
    _Pragma("GCC unroll 8") for (int vector = 0; vector < GROUP_VECTORS; vector++)
/* Payloads are rarely in a near cache, and the processor's prefetch stops at page boundaries. */
#define PREFETCH_WORD_COUNT 256

KERNEL void pack_blocks(const word *input, const word *subtrahend, ptrdiff_t block_count,
                        int bit_count, word *restrict output) {
    const word low_mask = ((word)1 << bit_count) - 1;
    Vector *target = (Vector *)output, pending[GROUP_VECTORS] = {0};
    int used = 0;
    ptrdiff_t count = block_count * PACKING_BLOCK_SIZE;
    for (ptrdiff_t index = 0; index < count; index += PACKING_LANE_COUNT) {
        Vector values[GROUP_VECTORS];
        __builtin_prefetch(input + index + PREFETCH_WORD_COUNT);
        __builtin_prefetch((word *)target + PREFETCH_WORD_COUNT);
        FOR_EACH_GROUP_VECTOR(vector) {
            values[vector] = ((const Vector *)(input + index))[vector];
            if (subtrahend) values[vector] -= ((const Vector *)(subtrahend + index))[vector];
            values[vector] &= low_mask;
            pending[vector] |= values[vector] << used;
        }
        used += bit_count;
        if (used < 64) continue;
        used -= 64;
        FOR_EACH_GROUP_VECTOR(vector) {
            *target++ = pending[vector];
            pending[vector] = values[vector] >> (bit_count - used);
        }
    }
}

KERNEL void unpack_blocks(const word *input, const word *addend, ptrdiff_t block_count,
                          int bit_count, word *restrict output) {
    const word low_mask = ((word)1 << bit_count) - 1;
    const Vector *source = (const Vector *)input;
    int used = 0;
    ptrdiff_t count = block_count * PACKING_BLOCK_SIZE;
    for (ptrdiff_t index = 0; index < count; index += PACKING_LANE_COUNT) {
        __builtin_prefetch((const word *)source + PREFETCH_WORD_COUNT);
        __builtin_prefetch(output + index + PREFETCH_WORD_COUNT);
        FOR_EACH_GROUP_VECTOR(vector) {
            Vector value = source[vector] >> used;
            if (used + bit_count > 64) value |= source[GROUP_VECTORS + vector] << (64 - used);
            value &= low_mask;
            if (addend) value += ((const Vector *)(addend + index))[vector];
            ((Vector *)(output + index))[vector] = value;
        }
        used += bit_count;
        source += used / 64 * GROUP_VECTORS;
        used %= 64;
    }
}
