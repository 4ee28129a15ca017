/* Copies between rectangles of a flat vector and their concatenation. Included by kernel_table.h. */

/* A rectangle's rows are often a few words long, so a call to memcpy would dominate. */
INLINE void copy_words(const word *restrict source, ptrdiff_t count, word *restrict target) {
    if (count < LANE_COUNT) {
        for (int index = 0; index < LANE_COUNT; index++)
            if (index < count) target[index] = source[index];
        return;
    }
    for (ptrdiff_t index = 0; index < count; index += LANE_COUNT) {
        ptrdiff_t start = get_minimum(index, count - LANE_COUNT);
        *(Vector *)(target + start) = *(const Vector *)(source + start);
    }
}

/* Rows that are this many ahead are prefetched, because the processor does not follow the stride. */
#define PREFETCH_ROW_COUNT 8

KERNEL void copy_rectangles(const Rectangle *rectangles, ptrdiff_t rectangle_count, word *flat,
                            word *joined, bool writes_flat) {
    for (const Rectangle *end = rectangles + rectangle_count; rectangles < end; rectangles++) {
        Rectangle rectangle = *rectangles;
        word *row = flat + rectangle.start;
        for (ptrdiff_t index = 0; index < rectangle.row_count; index++) {
            const word *later_row = row + PREFETCH_ROW_COUNT * rectangle.row_stride;
            __builtin_prefetch(later_row);
            __builtin_prefetch(later_row + rectangle.column_count / 2);
            __builtin_prefetch(later_row + rectangle.column_count - 1);
            if (writes_flat)
                copy_words(joined, rectangle.column_count, row);
            else
                copy_words(row, rectangle.column_count, joined);
            row += rectangle.row_stride;
            joined += rectangle.column_count;
        }
    }
}
