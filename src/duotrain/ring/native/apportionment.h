/* The Sainte-Laguë method, by which a plan divides rows among silos. Included by module.c.
 *
 * Row `rank` of a silo has the priority (rank + 0.5) / capacity, and the lowest priorities are
 * taken. Stored runs replay these plans, so no change here may change a result.
 */

/* The last row that a silo has taken. */
typedef struct {
    double priority;
    npy_intp silo_index;
} LastRow;

static bool is_later_row(LastRow row, LastRow other) {
    return row.priority == other.priority ? row.silo_index > other.silo_index
                                          : row.priority > other.priority;
}

/* Stores `row` at or below `index` of a heap whose root is the latest row. */
static void sift_row(LastRow *heap, npy_intp size, npy_intp index, LastRow row) {
    for (npy_intp child; (child = 2 * index + 1) < size; index = child) {
        child += child + 1 < size && is_later_row(heap[child + 1], heap[child]);
        if (!is_later_row(heap[child], row)) break;
        heap[index] = heap[child];
    }
    heap[index] = row;
}

static LastRow get_last_row(const int64_t *capacities, const int64_t *counts, npy_intp index) {
    return (LastRow){counts[index] ? (counts[index] - 0.5) / capacities[index] : -1.0, index};
}

/* Takes somewhat more than `row_count` rows, and then returns the latest ones. */
static void divide_rows(const int64_t *capacities, npy_intp silo_count, int64_t capacity_sum,
                        int64_t row_count, LastRow *heap, int64_t *counts) {
    npy_intp size = 0;
    for (npy_intp index = 0; index < silo_count; index++)
        if (capacities[index]) heap[size++].silo_index = index;
    /* At least row_count priorities are below this, because each silo rounds off at most 0.5. */
    double max_priority = (row_count + 1 + size / 2.0) / capacity_sum;
    int64_t excess_count = -row_count;
    for (npy_intp index = 0; index < silo_count; index++) {
        counts[index] = get_minimum(capacities[index], capacities[index] * max_priority + 0.5);
        excess_count += counts[index];
    }
    for (npy_intp index = size - 1; index >= 0; index--)
        sift_row(heap, size, index, get_last_row(capacities, counts, heap[index].silo_index));
    for (; excess_count > 0; excess_count--) {
        counts[heap[0].silo_index]--;
        sift_row(heap, size, 0, get_last_row(capacities, counts, heap[0].silo_index));
    }
}

static PyObject *apportion_rows(PyObject *Py_UNUSED(module), PyObject *arguments) {
    SCOPED_ARRAY *array = NULL;
    Py_ssize_t row_count;
    if (!PyArg_ParseTuple(arguments, "O&n:apportion_rows", convert_words, &array, &row_count))
        return NULL;
    const int64_t *capacities = PyArray_DATA(array);
    npy_intp silo_count = PyArray_SIZE(array);
    int64_t capacity_sum = 0;
    for (npy_intp index = 0; index < silo_count; index++) {
        if (!check_range("a capacity", capacities[index], 0, INT32_MAX)) return NULL;
        capacity_sum += capacities[index];
    }
    if (!check_range("row_count", row_count, 1, capacity_sum)) return NULL;
    LastRow *heap = PyMem_New(LastRow, silo_count);
    if (!heap) return PyErr_NoMemory();
    PyObject *result = create_vector(silo_count);
    if (result)
        divide_rows(capacities, silo_count, capacity_sum, row_count, heap, get_data(result));
    PyMem_Free(heap);
    return result;
}
