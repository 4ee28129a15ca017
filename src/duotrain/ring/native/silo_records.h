/* The prepared records of data/preparation/cache.py. Included by kernel_table.h.
 *
 * A record is the features, the category indexes, the label's two halves and the checksum.
 */

/* Rows are read at random from a file that exceeds the caches. */
#define PREFETCH_ROW_COUNT 8

/* Multiply-shift hashing: a change goes unnoticed with probability about 2**-32. The record's
 * 1-based index takes the checksum's own position in the sum. */
INLINE int32_t compute_checksum(Records records, const int32_t *record, word index) {
    word sum = (index + 1) * records.factors[records.width - 1];
    for (ptrdiff_t column = 0; column < records.width - 1; column++)
        sum += (word)record[column] * records.factors[column];
    return (int64_t)sum >> 32;
}

KERNEL void write_checksums(Records records, ptrdiff_t count, word first_index, int32_t *output) {
    for (ptrdiff_t row = 0; row < count; row++)
        output[row] =
            compute_checksum(records, records.data + row * records.width, first_index + row);
}

KERNEL bool read_records(Records records, const word *indexes, ptrdiff_t count,
                         ptrdiff_t numeric_count, word *restrict numeric, word *restrict categories,
                         double *restrict labels) {
    ptrdiff_t width = records.width, category_count = width - 3 - numeric_count;
    int32_t record[width];
    for (ptrdiff_t row = 0; row < count; row++) {
        if (row + PREFETCH_ROW_COUNT < count)
            for (ptrdiff_t column = 0; column < width + 15; column += 16)
                __builtin_prefetch(records.data + indexes[row + PREFETCH_ROW_COUNT] * width +
                                   get_minimum(column, width - 1));
        /* The file may change at any time, so one copy is both checked and used. */
        memcpy(record, records.data + indexes[row] * width, sizeof record);
        if (record[width - 1] != compute_checksum(records, record, indexes[row])) return false;
        for (ptrdiff_t column = 0; column < numeric_count; column++) *numeric++ = record[column];
        for (ptrdiff_t column = 0; column < category_count; column++)
            *categories++ = record[numeric_count + column];
        memcpy(labels + row, record + width - 3, sizeof(double));
    }
    return true;
}
