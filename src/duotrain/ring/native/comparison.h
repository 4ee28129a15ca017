/* The comparison tree of mpc/comparison.py on bit planes. Included by kernel_table.h.
 *
 * A table has one entry for each subset of some masked bits, in binary order. If the entries are
 * XOR shares of a term times the AND of the subset's masks, then `fold_table` multiplies that term
 * with one of the masked bits. Every kernel computes a vector of each plane at a time.
 */

#define TABLE_SIZE (1 << MAX_NODE_SIZE)

#define FOR_EACH_PLANE_VECTOR(start, count, plane_size)                                \
    for (ptrdiff_t start = 0, count; (count = get_minimum((plane_size) - start, LANE_COUNT)) > 0; \
         start += LANE_COUNT)

/* Reads `count` words at `*cursor`, and advances it to the next plane. */
INLINE Vector read_plane(const word **cursor, ptrdiff_t count, ptrdiff_t plane_size) {
    Vector value = {0};
    if (count == LANE_COUNT)
        value = *(const Vector *)*cursor;
    else
        for (int lane = 0; lane < LANE_COUNT; lane++)
            value[lane] = lane < count ? (*cursor)[lane] : 0;
    *cursor += plane_size;
    return value;
}

INLINE void write_plane(word **cursor, ptrdiff_t count, ptrdiff_t plane_size, Vector value) {
    if (count == LANE_COUNT)
        *(Vector *)*cursor = value;
    else
        for (int lane = 0; lane < LANE_COUNT; lane++)
            if (lane < count) (*cursor)[lane] = value[lane];
    *cursor += plane_size;
}

/* Multiplies by bit `index`, the table's last, whose value is `opened` XOR its mask. */
INLINE void fold_table(Vector *table, int index, Vector opened) {
    for (int subset = 0; subset < 1 << index; subset++)
        table[subset] = (table[subset] & opened) ^ table[subset + (1 << index)];
}

/* Adds the subsets that contain bit `index` to the dealer's table. */
INLINE void extend_table(Vector *table, int index, Vector mask) {
    for (int subset = 0; subset < 1 << index; subset++)
        table[subset + (1 << index)] = table[subset] & mask;
}

INLINE bool has_several_members(int subset) { return subset & (subset - 1); }

#define READ(cursor) read_plane(&(cursor), count, plane_size)
#define WRITE(cursor, value) write_plane(&(cursor), count, plane_size, value)

KERNEL void compute_leaf_tables(TreeLevel leaves, const word *mask_planes, word *output) {
    ptrdiff_t plane_size = leaves.plane_size;
    FOR_EACH_PLANE_VECTOR(start, count, plane_size) {
        const word *masks = mask_planes + start;
        word *dealt = output + start;
        for (ptrdiff_t leaf = 0; leaf < leaves.node_count; leaf++) {
            Vector table[TABLE_SIZE];
            table[0] = ~(Vector){0};
            for (int bit = 0; bit < leaves.sizes[leaf]; bit++)
                extend_table(table, bit, READ(masks));
            for (int subset = 1; subset < 1 << leaves.sizes[leaf]; subset++)
                WRITE(dealt, table[subset]);
        }
    }
}

KERNEL void evaluate_leaves(TreeLevel leaves, const word *public_planes, const word *dealt_planes,
                            word one, word *output) {
    ptrdiff_t plane_size = leaves.plane_size;
    FOR_EACH_PLANE_VECTOR(start, count, plane_size) {
        const word *public_bits = public_planes + start, *dealt = dealt_planes + start;
        word *nodes = output + start;
        for (ptrdiff_t leaf = 0; leaf < leaves.node_count; leaf++) {
            int size = leaves.sizes[leaf];
            Vector table[TABLE_SIZE], inverted[MAX_NODE_SIZE], less = {0};
            table[0] = (Vector){0} + one;
            for (int subset = 1; subset < 1 << size; subset++) table[subset] = READ(dealt);
            for (int bit = 0; bit < size; bit++) inverted[bit] = ~READ(public_bits);
            /* table[0] says that all bits folded so far are equal. */
            for (int bit = size - 1; bit >= 0; bit--) {
                Vector higher_equal = table[0];
                fold_table(table, bit, inverted[bit]);
                less ^= inverted[bit] & (higher_equal ^ table[0]);
            }
            WRITE(nodes, less);
            WRITE(nodes, table[0]);
        }
    }
}

/* A group of top + 1 nodes opens `less` of nodes 0 to top - 1, `equal` of nodes 1 to top, and then
 * `equal` of node 0 unless it is the lowest group. Its three tables run over the `equal` masks of
 * nodes 1 to top, and multiply: 1; the `less` masks, summed by Horner's rule; node 0's `equal`
 * mask. Entries that are a single mask are not dealt. */
KERNEL void compute_group_tables(TreeLevel groups, const word *mask_planes, word *output) {
    ptrdiff_t plane_size = groups.plane_size;
    FOR_EACH_PLANE_VECTOR(start, count, plane_size) {
        const word *masks = mask_planes + start;
        word *dealt = output + start;
        for (ptrdiff_t group = 0; group < groups.node_count; group++) {
            int top = groups.sizes[group] - 1;
            if (top <= 0) continue;
            Vector less_masks[MAX_NODE_SIZE], products[TABLE_SIZE], less_terms[TABLE_SIZE];
            for (int node = 0; node < top; node++) less_masks[node] = READ(masks);
            products[0] = ~(Vector){0};
            less_terms[0] = less_masks[0];
            for (int index = 0; index < top; index++) {
                Vector mask = READ(masks);
                extend_table(products, index, mask);
                extend_table(less_terms, index, mask);
                if (index + 1 < top) less_terms[(2 << index) - 1] ^= less_masks[index + 1];
            }
            Vector lowest_mask = {0};
            if (group > 0) lowest_mask = READ(masks);
            for (int subset = 1; subset < 1 << top; subset++) {
                if (has_several_members(subset)) WRITE(dealt, products[subset]);
                WRITE(dealt, less_terms[subset]);
                if (group > 0) WRITE(dealt, products[subset] & lowest_mask);
            }
        }
    }
}

KERNEL void merge_groups(TreeLevel groups, const word *node_planes, const word *opened_planes,
                         const word *mask_planes, const word *dealt_planes, word one,
                         word *output) {
    ptrdiff_t plane_size = groups.plane_size;
    FOR_EACH_PLANE_VECTOR(start, count, plane_size) {
        const word *nodes = node_planes + start, *opened = opened_planes + start;
        const word *masks = mask_planes + start, *dealt = dealt_planes + start;
        word *merged = output + start;
        for (ptrdiff_t group = 0; group < groups.node_count; group++) {
            int top = groups.sizes[group] - 1;
            nodes += 2 * top * plane_size;
            Vector less = READ(nodes), equal = READ(nodes);
            if (top > 0) {
                Vector products[TABLE_SIZE], less_terms[TABLE_SIZE], equal_terms[TABLE_SIZE];
                Vector opened_less[MAX_NODE_SIZE], opened_equal[MAX_NODE_SIZE];
                for (int node = 0; node < top; node++) opened_less[node] = READ(opened);
                for (int index = 0; index < top; index++) opened_equal[index] = READ(opened);
                products[0] = (Vector){0} + one;
                less_terms[0] = READ(masks);
                masks += (top - 1) * plane_size;
                for (int index = 0; index < top; index++) products[1 << index] = READ(masks);
                if (group > 0) equal_terms[0] = READ(masks);
                for (int subset = 1; subset < 1 << top; subset++) {
                    if (has_several_members(subset)) products[subset] = READ(dealt);
                    less_terms[subset] = READ(dealt);
                    if (group > 0) equal_terms[subset] = READ(dealt);
                }
                for (int index = top - 1; index >= 0; index--) {
                    fold_table(products, index, opened_equal[index]);
                    fold_table(less_terms, index, opened_equal[index]);
                    if (group > 0) fold_table(equal_terms, index, opened_equal[index]);
                    less ^= opened_less[index] & products[0];
                }
                less ^= less_terms[0];
                if (group > 0) equal = (READ(opened) & products[0]) ^ equal_terms[0];
            }
            WRITE(merged, less);
            WRITE(merged, equal);
        }
    }
}

#undef READ
#undef WRITE
