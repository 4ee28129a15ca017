/* The gates and table sums of mpc/circuit_compiler.py and mpc/lookup.py.
 * Included by kernel_table.h. */

KERNEL void run_gates(const int64_t *gates, ptrdiff_t gate_count, word *const *rows,
                      ptrdiff_t word_count) {
    for (const int64_t *gate = gates; gate < gates + 4 * gate_count; gate += 4) {
        word *target = rows[gate[0]];
        const word *addend = rows[gate[1]], *left = rows[gate[2]], *right = rows[gate[3]];
        ptrdiff_t index = 0;
        for (; index + LANE_COUNT <= word_count; index += LANE_COUNT) {
            Vector product = *(const Vector *)(left + index) & *(const Vector *)(right + index);
            *(Vector *)(target + index) = *(const Vector *)(addend + index) ^ product;
        }
        for (; index < word_count; index++)
            target[index] = addend[index] ^ (left[index] & right[index]);
    }
}

KERNEL void permute_rows(word *rows, int bit_count, ptrdiff_t row_size, const word *planes,
                         ptrdiff_t plane_size) {
    for (int bit = 0; bit < bit_count; bit++) {
        const word *restrict plane = planes + bit * plane_size;
        for (ptrdiff_t row = 0; row < (ptrdiff_t)1 << bit_count; row++) {
            if (row >> bit & 1) continue;
            for (ptrdiff_t start = 0; start < row_size; start += plane_size) {
                word *restrict low = rows + row * row_size + start;
                word *restrict high = low + (row_size << bit);
                for (ptrdiff_t index = 0; index < plane_size; index++) {
                    word difference = (low[index] ^ high[index]) & plane[index];
                    low[index] ^= difference;
                    high[index] ^= difference;
                }
            }
        }
    }
}

/* One entry of a table, in up to SUM_COLUMN_COUNT columns. */
typedef word TableEntry __attribute__((vector_size(8 * SUM_COLUMN_COUNT)));

#define SUBSET_BITS 4

/* Tabulates the sum of every subset of each run of SUBSET_BITS rows, from first_row on. */
INLINE void sum_subsets(Matrix table, ptrdiff_t first_row,
                        TableEntry sums[64 / SUBSET_BITS][1 << SUBSET_BITS]) {
    for (int offset = 0; offset < 64; offset++) {
        TableEntry entry = {0}, *run = sums[offset / SUBSET_BITS];
        for (int column = 0; column < table.column_count; column++)
            if (first_row + offset < table.row_count)
                entry[column] = *get_element(table, first_row + offset, column);
        int size = 1 << offset % SUBSET_BITS;
        run[0] = (TableEntry){0};
        for (int subset = 0; subset < size; subset++) run[size + subset] = run[subset] + entry;
    }
}

/* Transposes 64 planes at a time, so that each element's bits index the subset sums. */
KERNEL void sum_selected_rows(const word *planes, Matrix table, ptrdiff_t count, word *output) {
    ptrdiff_t plane_size = divide_rounding_up(count, 64);
    memset(output, 0, table.column_count * count * sizeof(word));
    for (ptrdiff_t first_row = 0; first_row < table.row_count; first_row += 64) {
        TableEntry sums[64 / SUBSET_BITS][1 << SUBSET_BITS];
        sum_subsets(table, first_row, sums);
        FOR_EACH_PLANE_VECTOR(start, word_count, plane_size) {
            Vector selectors[64] = {0};
            const word *cursor = planes + first_row * plane_size + start;
            for (int row = 0; row < get_minimum(table.row_count - first_row, 64); row++)
                selectors[row] = read_plane(&cursor, word_count, plane_size);
            transpose_bits(selectors);
            for (int offset = 0; offset < get_minimum(count - 64 * start, GROUP_SIZE); offset++) {
                word selector = selectors[offset % 64][offset / 64];
                TableEntry sum = {0};
#pragma GCC unroll 16
                for (int run = 0; run < 64 / SUBSET_BITS; run++)
                    sum += sums[run][selector >> SUBSET_BITS * run & ((1 << SUBSET_BITS) - 1)];
                for (int column = 0; column < SUM_COLUMN_COUNT; column++)
                    if (column < table.column_count)
                        output[column * count + 64 * start + offset] += sum[column];
            }
        }
    }
}
