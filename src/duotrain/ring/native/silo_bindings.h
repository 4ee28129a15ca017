/* The bindings of the kernels in silo_kernels.h. Included by module.c. */

/* A record is copied to the stack. */
#define MAX_RECORD_WIDTH 65536

static int convert_float_output(PyObject *object, PyArrayObject **array) {
    return convert_output(object, NPY_FLOAT64, array);
}

static int convert_optional_word_output(PyObject *object, PyArrayObject **array) {
    return object == Py_None || convert_word_output(object, array);
}

static int convert_optional_words(PyObject *object, PyArrayObject **array) {
    return object == Py_None || convert_words(object, array);
}

static int convert_words_or_floats(PyObject *object, PyArrayObject **array) {
    bool is_float = PyArray_Check(object) && PyArray_ISFLOAT((PyArrayObject *)object);
    return is_float ? convert_floats(object, array) : convert_words(object, array);
}

static int convert_flags(PyObject *object, PyArrayObject **array) {
    return convert_array(object, NPY_BOOL, NPY_ARRAY_IN_ARRAY, array);
}

static int convert_records(PyObject *object, PyArrayObject **array) {
    return convert_array(object, NPY_INT32, NPY_ARRAY_IN_ARRAY, array);
}

static void *get_optional_data(PyArrayObject *array) { return array ? PyArray_DATA(array) : NULL; }

static PyObject *finish_linear(PyObject *Py_UNUSED(module), PyObject *arguments) {
    SCOPED_ARRAY *products = NULL, *bias = NULL;
    int bias_shift, shift, has_relu;
    if (!PyArg_ParseTuple(arguments, "O&O&iip:finish_linear", convert_word_output, &products,
                          convert_optional_words, &bias, &bias_shift, &shift, &has_relu) ||
        !check_matrix("products", products) ||
        !check_element_count("bias", bias, PyArray_DIM(products, 1)) ||
        !check_range("bias_shift", bias_shift, 0, 63) || !check_range("shift", shift, 1, 63))
        return NULL;
    npy_intp row_count = PyArray_DIM(products, 0), width = PyArray_DIM(products, 1);
    PyObject *result = has_relu ? create_matrix(row_count, width, NPY_BOOL) : Py_NewRef(Py_None);
    if (!result) return NULL;
    RUN_KERNEL(row_count * width,
               kernels->silo.finish_linear(PyArray_DATA(products), row_count, width,
                                           get_optional_data(bias), bias_shift, shift,
                                           has_relu ? get_data(result) : NULL));
    return result;
}

static PyObject *zero_inactive(PyObject *Py_UNUSED(module), PyObject *arguments) {
    SCOPED_ARRAY *values = NULL, *is_active = NULL;
    if (!PyArg_ParseTuple(arguments, "O&O&:zero_inactive", convert_word_output, &values,
                          convert_flags, &is_active) ||
        !check_element_count("is_active", is_active, PyArray_SIZE(values)))
        return NULL;
    npy_intp count = PyArray_SIZE(values);
    RUN_KERNEL(count,
               kernels->silo.zero_inactive(PyArray_DATA(values), PyArray_DATA(is_active), count));
    Py_RETURN_NONE;
}

static PyObject *scale_rows(PyObject *Py_UNUSED(module), PyObject *arguments) {
    SCOPED_ARRAY *a = NULL, *factors = NULL;
    int shift;
    if (!PyArg_ParseTuple(arguments, "O&O&i:scale_rows", convert_words, &a, convert_words, &factors,
                          &shift) ||
        !check_matrix("a", a) || !check_element_count("factors", factors, PyArray_DIM(a, 0)) ||
        !check_range("shift", shift, 1, 63))
        return NULL;
    npy_intp row_count = PyArray_DIM(a, 0), width = PyArray_DIM(a, 1);
    PyObject *result = create_words_like(a);
    if (!result) return NULL;
    RUN_KERNEL(row_count * width,
               kernels->silo.scale_rows(PyArray_DATA(a), PyArray_DATA(factors), row_count, width,
                                        shift, get_data(result)));
    return result;
}

static PyObject *decode_rows(PyObject *Py_UNUSED(module), PyObject *arguments) {
    SCOPED_ARRAY *a = NULL, *first = NULL, *second = NULL;
    if (!PyArg_ParseTuple(arguments, "O&O&O&:decode_rows", convert_strided_words, &a,
                          convert_floats, &first, convert_floats, &second) ||
        !check_matrix("a", a) || !check_element_count("first_factors", first, PyArray_DIM(a, 0)) ||
        !check_element_count("second_factors", second, PyArray_DIM(a, 0)))
        return NULL;
    PyObject *result = create_matrix(PyArray_DIM(a, 0), PyArray_DIM(a, 1), NPY_FLOAT64);
    if (!result) return NULL;
    Matrix input = view_matrix(a);
    RUN_KERNEL(input.row_count * input.column_count,
               kernels->silo.decode_rows(input, PyArray_DATA(first), PyArray_DATA(second),
                                         get_data(result)));
    return result;
}

static PyObject *update_weights(PyObject *Py_UNUSED(module), PyObject *arguments) {
    SCOPED_ARRAY *state = NULL, *gradient_sum = NULL, *next_state = NULL, *weights = NULL;
    UpdateCoefficients rule = {0};
    if (!PyArg_ParseTuple(arguments, "O&O&(dddd)(dddd)dO&O&d|(ddd):update_weights", convert_floats,
                          &state, convert_words_or_floats, &gradient_sum, &rule.gradient_unit,
                          &rule.gradient_decay, &rule.momentum, &rule.square_momentum,
                          &rule.velocity_rate, &rule.gradient_rate, &rule.weight_rate,
                          &rule.epsilon, &rule.flush_threshold, convert_float_output, &next_state,
                          convert_optional_word_output, &weights, &rule.weight_scale,
                          &rule.min_divisor, &rule.square_scale, &rule.clip_value) ||
        !check_matrix("state", state) ||
        !check_range("the row count of state", PyArray_DIM(state, 0), 1, MAX_SLOT_COUNT) ||
        !check_element_count("gradient_sum", gradient_sum, PyArray_DIM(state, 1)) ||
        !check_element_count("next_state", next_state, PyArray_SIZE(state)) ||
        !check_element_count("weights", weights, PyArray_DIM(state, 1)))
        return NULL;
    UpdateArrays arrays = {
        .state = PyArray_DATA(state),
        .gradient_sum = PyArray_DATA(gradient_sum),
        .next_state = PyArray_DATA(next_state),
        .weights = get_optional_data(weights),
        .slot_count = PyArray_DIM(state, 0),
        .count = PyArray_DIM(state, 1),
        .has_float_gradient = PyArray_ISFLOAT(gradient_sum),
    };
    double largest;
    RUN_KERNEL(arrays.count, largest = kernels->silo.update_weights(arrays, rule));
    return PyFloat_FromDouble(largest);
}

static PyObject *sum_limb_products(PyObject *Py_UNUSED(module), PyObject *arguments) {
    SCOPED_ARRAY *a = NULL;
    int shift, limb_bits, limb_count;
    if (!PyArg_ParseTuple(arguments, "O&iii:sum_limb_products", convert_words, &a, &shift,
                          &limb_bits, &limb_count) ||
        !check_range("shift", shift, -1024, 63) || !check_range("limb_bits", limb_bits, 1, 63) ||
        !check_range("limb_count", limb_count, 1, MAX_LIMB_COUNT))
        return NULL;
    npy_intp count = PyArray_SIZE(a);
    PyObject *result = create_vector(2 * limb_count - 1);
    if (!result) return NULL;
    RUN_KERNEL(count, kernels->silo.sum_limb_products(PyArray_DATA(a), count, shift, limb_bits,
                                                      limb_count, get_data(result)));
    return result;
}

static PyObject *evaluate_polynomial(PyObject *Py_UNUSED(module), PyObject *arguments) {
    SCOPED_ARRAY *coefficients = NULL, *x = NULL;
    if (!PyArg_ParseTuple(arguments, "O&O&:evaluate_polynomial", convert_floats, &coefficients,
                          convert_floats, &x) ||
        !check_range("the coefficient count", PyArray_SIZE(coefficients), 1, PY_SSIZE_T_MAX))
        return NULL;
    npy_intp count = PyArray_SIZE(x), coefficient_count = PyArray_SIZE(coefficients);
    PyObject *result = PyArray_SimpleNew(PyArray_NDIM(x), PyArray_DIMS(x), NPY_FLOAT64);
    if (!result) return NULL;
    RUN_KERNEL(count,
               kernels->silo.evaluate_polynomial(PyArray_DATA(coefficients), coefficient_count,
                                                 PyArray_DATA(x), count, get_data(result)));
    return result;
}

static bool view_records(PyArrayObject *array, PyArrayObject *factors, Records *records) {
    if (!check_matrix("records", array) ||
        !check_range("the record width", PyArray_DIM(array, 1), 3, MAX_RECORD_WIDTH) ||
        !check_element_count("factors", factors, PyArray_DIM(array, 1)))
        return false;
    *records = (Records){PyArray_DATA(array), PyArray_DATA(factors), PyArray_DIM(array, 1)};
    return true;
}

static PyObject *compute_checksums(PyObject *Py_UNUSED(module), PyObject *arguments) {
    SCOPED_ARRAY *array = NULL, *factors = NULL;
    Py_ssize_t first_index;
    Records records;
    if (!PyArg_ParseTuple(arguments, "O&O&n:compute_checksums", convert_records, &array,
                          convert_words, &factors, &first_index) ||
        !view_records(array, factors, &records))
        return NULL;
    npy_intp count = PyArray_DIM(array, 0);
    PyObject *result = PyArray_SimpleNew(1, &count, NPY_INT32);
    if (!result) return NULL;
    RUN_KERNEL(count * records.width,
               kernels->silo.write_checksums(records, count, first_index, get_data(result)));
    return result;
}

static PyObject *read_records(PyObject *Py_UNUSED(module), PyObject *arguments) {
    SCOPED_ARRAY *array = NULL, *factors = NULL, *indexes = NULL;
    Py_ssize_t numeric_count;
    Records records;
    if (!PyArg_ParseTuple(arguments, "O&O&O&n:read_records", convert_records, &array, convert_words,
                          &factors, convert_words, &indexes, &numeric_count) ||
        !view_records(array, factors, &records) ||
        !check_range("numeric_count", numeric_count, 0, records.width - 3))
        return NULL;
    npy_intp count = PyArray_SIZE(indexes), row_count = PyArray_DIM(array, 0);
    const word *rows = PyArray_DATA(indexes);
    for (npy_intp index = 0; index < count; index++)
        if (rows[index] >= (word)row_count)
            return PyErr_Format(PyExc_IndexError, "row index %zd is not in range(%zd)",
                                (Py_ssize_t)rows[index], row_count);
    SCOPED_ARRAY *numeric = NULL, *categories = NULL, *labels = NULL;
    if (!(numeric = (PyArrayObject *)create_matrix(count, numeric_count, NPY_INT64)) ||
        !(categories = (PyArrayObject *)create_matrix(count, records.width - 3 - numeric_count,
                                                      NPY_INT64)) ||
        !(labels = (PyArrayObject *)PyArray_SimpleNew(1, &count, NPY_FLOAT64)))
        return NULL;
    bool is_intact;
    /* Any row may wait for the disk, so this always releases the GIL. */
    RUN_KERNEL(GIL_RELEASE_THRESHOLD,
               is_intact = kernels->silo.read_records(
                   records, rows, count, numeric_count, PyArray_DATA(numeric),
                   PyArray_DATA(categories), PyArray_DATA(labels)));
    return is_intact ? PyTuple_Pack(3, numeric, categories, labels) : Py_NewRef(Py_None);
}

static PyMethodDef silo_methods[] = {
    {"finish_linear", finish_linear, METH_VARARGS, NULL},
    {"zero_inactive", zero_inactive, METH_VARARGS, NULL},
    {"scale_rows", scale_rows, METH_VARARGS, NULL},
    {"decode_rows", decode_rows, METH_VARARGS, NULL},
    {"update_weights", update_weights, METH_VARARGS, NULL},
    {"sum_limb_products", sum_limb_products, METH_VARARGS, NULL},
    {"evaluate_polynomial", evaluate_polynomial, METH_VARARGS, NULL},
    {"compute_checksums", compute_checksums, METH_VARARGS, NULL},
    {"read_records", read_records, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};
