/* Python bindings of lookup.h. Included by module.c. */

/* `run_gates` takes this many words of each row at a time, so its scratch rows stay cached. */
#define GATE_BLOCK_WORDS 64
#define CONSTANT_ROW_COUNT 2
#define MAX_GATE_ROW_COUNT (1 << 20)
#define MAX_OPERAND_COUNT 64

/* The gates' rows are the constants, the operands' rows, the result's rows and the scratch rows. */
static bool run_gate_blocks(PyArrayObject *gates, PyArrayObject **arrays, int array_count,
                            npy_intp scratch_count, npy_intp row_count) {
    npy_intp row_size = PyArray_DIM(arrays[0], 1);
    word **rows = malloc(row_count * sizeof(word *));
    word(*scratch)[GATE_BLOCK_WORDS] = calloc(CONSTANT_ROW_COUNT + scratch_count, sizeof *scratch);
    bool succeeded = rows && scratch;
    if (succeeded) memset(scratch[1], -1, sizeof *scratch);
    for (npy_intp start = 0; succeeded && start < row_size; start += GATE_BLOCK_WORDS) {
        word **row = rows;
        for (int index = 0; index < CONSTANT_ROW_COUNT; index++) *row++ = scratch[index];
        for (int array = 0; array < array_count; array++)
            for (npy_intp index = 0; index < PyArray_DIM(arrays[array], 0); index++)
                *row++ = (word *)PyArray_DATA(arrays[array]) + index * row_size + start;
        for (npy_intp index = 0; index < scratch_count; index++)
            *row++ = scratch[CONSTANT_ROW_COUNT + index];
        kernels->run_gates(PyArray_DATA(gates), PyArray_DIM(gates, 0), rows,
                           get_minimum(row_size - start, GATE_BLOCK_WORDS));
    }
    free(rows);
    free(scratch);
    return succeeded;
}

static PyObject *run_gates(PyObject *Py_UNUSED(module), PyObject *arguments) {
    SCOPED_ARRAY *gates = NULL;
    PyObject *operands;
    Py_ssize_t result_count, scratch_count;
    if (!PyArg_ParseTuple(arguments, "O&nnO!:run_gates", convert_words, &gates, &result_count,
                          &scratch_count, &PyTuple_Type, &operands) ||
        !check_matrix("gates", gates) ||
        !check_range("the column count of gates", PyArray_DIM(gates, 1), 4, 4) ||
        !check_range("result_count", result_count, 0, MAX_GATE_ROW_COUNT) ||
        !check_range("scratch_count", scratch_count, 0, MAX_GATE_ROW_COUNT) ||
        !check_range("the operand count", PyTuple_GET_SIZE(operands), 1, MAX_OPERAND_COUNT))
        return NULL;
    PyArrayObject *arrays[MAX_OPERAND_COUNT + 1];
    npy_intp input_count = CONSTANT_ROW_COUNT;
    int operand_count = PyTuple_GET_SIZE(operands);
    for (int index = 0; index < operand_count; index++) {
        PyArrayObject *operand = arrays[index] = (PyArrayObject *)PyTuple_GET_ITEM(operands, index);
        if (!PyArray_Check(operand) || PyArray_TYPE(operand) != NPY_INT64 ||
            !PyArray_ISCARRAY_RO(operand))
            return PyErr_Format(PyExc_ValueError, "each operand must be a contiguous int64 array");
        if (!check_matrix("each operand", operand) ||
            !check_range("each operand's row size", PyArray_DIM(operand, 1),
                         PyArray_DIM(arrays[0], 1), PyArray_DIM(arrays[0], 1)))
            return NULL;
        input_count += PyArray_DIM(operand, 0);
    }
    npy_intp row_count = input_count + result_count + scratch_count;
    const int64_t *indexes = PyArray_DATA(gates);
    for (npy_intp index = 0; index < PyArray_SIZE(gates); index++)
        if (!check_range("each row index", indexes[index], index % 4 ? 0 : input_count,
                         row_count - 1))
            return NULL;
    npy_intp shape[] = {result_count, PyArray_DIM(arrays[0], 1)};
    PyObject *result = PyArray_ZEROS(2, shape, NPY_INT64, 0);
    if (!result) return NULL;
    arrays[operand_count] = (PyArrayObject *)result;
    bool succeeded;
    RUN_KERNEL(PyArray_DIM(gates, 0) * shape[1],
               succeeded = run_gate_blocks(gates, arrays, operand_count + 1, scratch_count,
                                           row_count));
    if (succeeded) return result;
    Py_DECREF(result);
    return PyErr_NoMemory();
}

static PyObject *permute_rows(PyObject *Py_UNUSED(module), PyObject *arguments) {
    SCOPED_ARRAY *rows = NULL, *planes = NULL;
    if (!PyArg_ParseTuple(arguments, "O&O&:permute_rows", convert_words, &rows, convert_words,
                          &planes) ||
        !check_matrix("planes", planes) ||
        !check_range("the plane count", PyArray_DIM(planes, 0), 0, 20) ||
        !check_range("the dimension count of rows", PyArray_NDIM(rows), 2, NPY_MAXDIMS))
        return NULL;
    int bit_count = PyArray_DIM(planes, 0);
    npy_intp row_count = 1 << bit_count, plane_size = PyArray_DIM(planes, 1);
    if (PyArray_DIM(rows, 0) != row_count ||
        PyArray_DIM(rows, PyArray_NDIM(rows) - 1) != plane_size)
        return PyErr_Format(PyExc_ValueError, "rows must have the shape (%zd, ..., %zd)", row_count,
                            plane_size);
    PyObject *result = PyArray_NewCopy(rows, NPY_CORDER);
    if (!result) return NULL;
    RUN_KERNEL(PyArray_SIZE(rows),
               kernels->permute_rows(get_data(result), bit_count, PyArray_SIZE(rows) / row_count,
                                     PyArray_DATA(planes), plane_size));
    return result;
}

static PyObject *sum_selected_rows(PyObject *Py_UNUSED(module), PyObject *arguments) {
    SCOPED_ARRAY *planes = NULL, *table = NULL;
    Py_ssize_t count;
    if (!PyArg_ParseTuple(arguments, "O&O&n:sum_selected_rows", convert_words, &planes,
                          convert_strided_words, &table, &count) ||
        !check_matrix("planes", planes) || !check_matrix("table", table))
        return NULL;
    npy_intp bit_count = 64 * PyArray_DIM(planes, 1);
    if (!check_range("count", count, bit_count ? bit_count - 63 : 0, bit_count) ||
        !check_range("the row count of table", PyArray_DIM(table, 0), 0, PyArray_DIM(planes, 0)) ||
        !check_range("the column count of table", PyArray_DIM(table, 1), 0, SUM_COLUMN_COUNT))
        return NULL;
    PyObject *result = create_matrix(PyArray_DIM(table, 1), count, NPY_INT64);
    if (!result) return NULL;
    RUN_KERNEL(PyArray_SIZE(planes),
               kernels->sum_selected_rows(PyArray_DATA(planes), view_matrix(table), count,
                                          get_data(result)));
    return result;
}

static PyMethodDef lookup_methods[] = {
    {"run_gates", run_gates, METH_VARARGS, NULL},
    {"permute_rows", permute_rows, METH_VARARGS, NULL},
    {"sum_selected_rows", sum_selected_rows, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};
