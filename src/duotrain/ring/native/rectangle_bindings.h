/* The bindings of rectangles.h. Included by module.c. */

/* Returns the words of all rectangles, or -1 unless each lies within `flat_size` words. */
static npy_intp count_rectangle_words(PyArrayObject *table, npy_intp flat_size) {
    if (!check_matrix("rectangles", table) ||
        !check_range("the width of rectangles", PyArray_DIM(table, 1), 4, 4))
        return -1;
    const Rectangle *rectangles = PyArray_DATA(table);
    npy_intp word_count = 0;
    for (npy_intp index = 0; index < PyArray_DIM(table, 0); index++) {
        Rectangle rectangle = rectangles[index];
        if (!check_range("start", rectangle.start, 0, flat_size) ||
            !check_range("column_count", rectangle.column_count, 1, flat_size - rectangle.start) ||
            !check_range("row_stride", rectangle.row_stride, rectangle.column_count, flat_size))
            return -1;
        npy_intp spare_count = flat_size - rectangle.start - rectangle.column_count;
        if (!check_range("row_count", rectangle.row_count, 0,
                         spare_count / rectangle.row_stride + 1))
            return -1;
        word_count += rectangle.row_count * rectangle.column_count;
    }
    return word_count;
}

static npy_intp get_last_size(PyArrayObject *array) {
    return PyArray_NDIM(array) ? PyArray_DIM(array, PyArray_NDIM(array) - 1) : 0;
}

static void copy_all_rectangles(PyArrayObject *table, PyArrayObject *flat, PyArrayObject *joined,
                                npy_intp word_count, bool writes_flat) {
    word *flat_words = PyArray_DATA(flat), *joined_words = PyArray_DATA(joined);
    for (npy_intp row = 0; word_count && row < PyArray_SIZE(joined) / word_count; row++)
        RUN_KERNEL(word_count,
                   kernels->copy_rectangles(PyArray_DATA(table), PyArray_DIM(table, 0),
                                            flat_words + row * get_last_size(flat),
                                            joined_words + row * word_count, writes_flat));
}

static PyObject *take_rectangles(PyObject *Py_UNUSED(module), PyObject *arguments) {
    SCOPED_ARRAY *flat = NULL, *table = NULL;
    if (!PyArg_ParseTuple(arguments, "O&O&:take_rectangles", convert_words, &flat, convert_words,
                          &table) ||
        !check_range("the dimensions of flat", PyArray_NDIM(flat), 1, 2))
        return NULL;
    npy_intp word_count = count_rectangle_words(table, get_last_size(flat));
    if (word_count < 0) return NULL;
    PyObject *result = PyArray_NDIM(flat) == 1
                           ? create_vector(word_count)
                           : create_matrix(PyArray_DIM(flat, 0), word_count, NPY_INT64);
    if (result) copy_all_rectangles(table, flat, (PyArrayObject *)result, word_count, false);
    return result;
}

static PyObject *put_rectangles(PyObject *Py_UNUSED(module), PyObject *arguments) {
    SCOPED_ARRAY *flat = NULL, *table = NULL, *joined = NULL;
    if (!PyArg_ParseTuple(arguments, "O&O&O&:put_rectangles", convert_word_output, &flat,
                          convert_words, &table, convert_words, &joined) ||
        !check_range("the dimensions of flat", PyArray_NDIM(flat), 1, 2))
        return NULL;
    npy_intp word_count = count_rectangle_words(table, get_last_size(flat));
    npy_intp row_count = PyArray_NDIM(flat) == 1 ? 1 : PyArray_DIM(flat, 0);
    if (word_count < 0 || !check_element_count("joined", joined, row_count * word_count))
        return NULL;
    copy_all_rectangles(table, flat, joined, word_count, true);
    Py_RETURN_NONE;
}

static PyMethodDef rectangle_methods[] = {
    {"take_rectangles", take_rectangles, METH_VARARGS, NULL},
    {"put_rectangles", put_rectangles, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};
