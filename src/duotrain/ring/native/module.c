/* Python bindings: argument checks, result allocation and instruction set selection.
 * ../_native.pyi documents the functions.
 */
#include "bindings.h"

#include "apportionment.h"
#include "comparison_bindings.h"
#include "lookup_bindings.h"
#include "rectangle_bindings.h"
#include "silo_bindings.h"

static const KernelTable *supported_tables[4];
static int supported_count;

static PyObject *matmul(PyObject *Py_UNUSED(module), PyObject *arguments) {
    SCOPED_ARRAY *a = NULL, *b = NULL;
    int bit_count = 64;
    if (!PyArg_ParseTuple(arguments, "O&O&|i:matmul", convert_strided_words, &a,
                          convert_strided_words, &b, &bit_count) ||
        !check_matrix("a", a) || !check_matrix("b", b) ||
        !check_range("bit_count", bit_count, 1, 64))
        return NULL;
    Matrix left = view_matrix(a), right = view_matrix(b);
    if (left.column_count != right.row_count)
        return PyErr_Format(PyExc_ValueError, "a has %zd columns but b has %zd rows",
                            left.column_count, right.row_count);
    PyObject *result = create_matrix(left.row_count, right.column_count, NPY_INT64);
    if (!result) return NULL;
    bool succeeded;
    RUN_KERNEL((double)PyArray_SIZE(a) * right.column_count,
               succeeded = kernels->matmul(left, right, bit_count, get_data(result)));
    if (succeeded) return result;
    Py_DECREF(result);
    return PyErr_NoMemory();
}

static PyObject *round_shift(PyObject *Py_UNUSED(module), PyObject *arguments) {
    SCOPED_ARRAY *a = NULL;
    int shift;
    if (!PyArg_ParseTuple(arguments, "O&i:round_shift", convert_words, &a, &shift) ||
        !check_range("shift", shift, 1, 63))
        return NULL;
    npy_intp count = PyArray_SIZE(a);
    PyObject *result = create_words_like(a);
    if (!result) return NULL;
    RUN_KERNEL(count, kernels->round_shift(PyArray_DATA(a), count, shift, get_data(result)));
    return result;
}

static PyObject *to_bit_planes(PyObject *Py_UNUSED(module), PyObject *arguments) {
    SCOPED_ARRAY *a = NULL;
    int bit_count;
    if (!PyArg_ParseTuple(arguments, "O&i:to_bit_planes", convert_words, &a, &bit_count) ||
        !check_range("bit_count", bit_count, 0, 64))
        return NULL;
    npy_intp count = PyArray_SIZE(a);
    PyObject *result = create_matrix(bit_count, divide_rounding_up(count, 64), NPY_INT64);
    if (!result) return NULL;
    RUN_KERNEL(count, kernels->to_bit_planes(PyArray_DATA(a), count, bit_count, get_data(result)));
    return result;
}

static PyObject *from_bit_plane(PyObject *Py_UNUSED(module), PyObject *arguments) {
    SCOPED_ARRAY *plane = NULL;
    Py_ssize_t count;
    if (!PyArg_ParseTuple(arguments, "O&n:from_bit_plane", convert_words, &plane, &count) ||
        !check_range("count", count, 0, 64 * PyArray_SIZE(plane)))
        return NULL;
    PyObject *result = create_vector(count);
    if (!result) return NULL;
    RUN_KERNEL(count, kernels->from_bit_plane(PyArray_DATA(plane), count, get_data(result)));
    return result;
}

static npy_intp get_packed_count(npy_intp count, int bit_count) {
    return count / PACKING_BLOCK_SIZE * bit_count * PACKING_LANE_COUNT + count % PACKING_BLOCK_SIZE;
}

/* Returns the address of the words after the last whole block, which end the array. */
static word *get_tail(PyArrayObject *array, npy_intp count) {
    return (word *)PyArray_DATA(array) + PyArray_SIZE(array) - count % PACKING_BLOCK_SIZE;
}

/* Sets the tail of `target` to that of `source` plus `factor` times that of the optional `term`. */
static void copy_tail(PyArrayObject *source, PyArrayObject *term, word factor, PyObject *target,
                      npy_intp count) {
    const word *input = get_tail(source, count), *terms = term ? get_tail(term, count) : NULL;
    word *output = get_tail((PyArrayObject *)target, count);
    for (npy_intp index = 0; index < count % PACKING_BLOCK_SIZE; index++)
        output[index] = input[index] + (terms ? factor * terms[index] : 0);
}

static bool check_optional_size(const char *name, PyArrayObject *array, npy_intp count) {
    return !array || check_range(name, PyArray_SIZE(array), count, count);
}

static PyObject *pack_low_bits(PyObject *Py_UNUSED(module), PyObject *arguments) {
    SCOPED_ARRAY *a = NULL, *subtrahend = NULL;
    int bit_count;
    if (!PyArg_ParseTuple(arguments, "O&i|O&:pack_low_bits", convert_words, &a, &bit_count,
                          convert_words, &subtrahend) ||
        !check_range("bit_count", bit_count, 1, 63) ||
        !check_optional_size("the size of subtrahend", subtrahend, PyArray_SIZE(a)))
        return NULL;
    npy_intp count = PyArray_SIZE(a);
    PyObject *result = create_vector(get_packed_count(count, bit_count));
    if (!result) return NULL;
    RUN_KERNEL(count,
               kernels->pack_blocks(PyArray_DATA(a), subtrahend ? PyArray_DATA(subtrahend) : NULL,
                                    count / PACKING_BLOCK_SIZE, bit_count, get_data(result)));
    copy_tail(a, subtrahend, -1, result, count);
    return result;
}

static PyObject *unpack_low_bits(PyObject *Py_UNUSED(module), PyObject *arguments) {
    SCOPED_ARRAY *packed = NULL, *addend = NULL;
    Py_ssize_t count;
    int bit_count;
    if (!PyArg_ParseTuple(arguments, "O&ni|O&:unpack_low_bits", convert_words, &packed, &count,
                          &bit_count, convert_words, &addend) ||
        !check_range("bit_count", bit_count, 1, 63) ||
        !check_range("count", count, 0, PY_SSIZE_T_MAX) ||
        !check_optional_size("the size of addend", addend, count))
        return NULL;
    if (PyArray_SIZE(packed) != get_packed_count(count, bit_count))
        return PyErr_Format(PyExc_ValueError, "packed must have %zd words, got %zd",
                            get_packed_count(count, bit_count), PyArray_SIZE(packed));
    PyObject *result = addend ? create_words_like(addend) : create_vector(count);
    if (!result) return NULL;
    RUN_KERNEL(count,
               kernels->unpack_blocks(PyArray_DATA(packed), addend ? PyArray_DATA(addend) : NULL,
                                      count / PACKING_BLOCK_SIZE, bit_count, get_data(result)));
    copy_tail(packed, addend, 1, result, count);
    return result;
}

static PyObject *reduce_rows(PyObject *argument,
                             void (*kernel)(const word *, ptrdiff_t, ptrdiff_t, word *)) {
    SCOPED_ARRAY *a = NULL;
    if (!convert_words(argument, &a) || !check_matrix("a", a)) return NULL;
    npy_intp row_count = PyArray_DIM(a, 0), width = PyArray_DIM(a, 1);
    PyObject *result = create_vector(row_count);
    if (!result) return NULL;
    RUN_KERNEL(row_count * width, kernel(PyArray_DATA(a), row_count, width, get_data(result)));
    return result;
}

static PyObject *get_row_maxima(PyObject *Py_UNUSED(module), PyObject *argument) {
    return reduce_rows(argument, kernels->get_row_maxima);
}

static PyObject *get_row_norms(PyObject *Py_UNUSED(module), PyObject *argument) {
    return reduce_rows(argument, kernels->get_row_norms);
}

static PyObject *select_share(PyObject *Py_UNUSED(module), PyObject *arguments) {
    SCOPED_ARRAY *opened = NULL, *bit = NULL, *public_value = NULL, *mask = NULL, *product = NULL;
    if (!PyArg_ParseTuple(arguments, "O&O&O&O&O&:select_share", convert_words, &opened,
                          convert_words, &bit, convert_words, &public_value, convert_words, &mask,
                          convert_words, &product))
        return NULL;
    npy_intp count = PyArray_SIZE(public_value);
    if (PyArray_SIZE(opened) != count || PyArray_SIZE(bit) != count ||
        PyArray_SIZE(mask) != count || PyArray_SIZE(product) != count)
        return PyErr_Format(PyExc_ValueError, "all operands must have the size of public, %zd",
                            count);
    PyObject *result = create_words_like(public_value);
    if (!result) return NULL;
    RUN_KERNEL(count, kernels->select_share(PyArray_DATA(opened), PyArray_DATA(bit),
                                            PyArray_DATA(public_value), PyArray_DATA(mask),
                                            PyArray_DATA(product), count, get_data(result)));
    return result;
}

static PyObject *encode_scaled(PyObject *Py_UNUSED(module), PyObject *arguments) {
    SCOPED_ARRAY *floats = NULL;
    double scale;
    if (!PyArg_ParseTuple(arguments, "O&d:encode_scaled", convert_floats, &floats, &scale))
        return NULL;
    npy_intp count = PyArray_SIZE(floats);
    PyObject *result = create_words_like(floats);
    if (!result) return NULL;
    bool is_valid;
    RUN_KERNEL(count, is_valid = kernels->encode_scaled(PyArray_DATA(floats), count, scale,
                                                        get_data(result)));
    if (is_valid) return result;
    Py_DECREF(result);
    Py_RETURN_NONE;
}

static PyObject *hash_words(PyObject *Py_UNUSED(module), PyObject *arguments) {
    SCOPED_ARRAY *words = NULL;
    word key;
    if (!PyArg_ParseTuple(arguments, "O&O&:hash_words", convert_key, &key, convert_words, &words))
        return NULL;
    npy_intp count = PyArray_SIZE(words);
    PyObject *result = create_words_like(words);
    if (!result) return NULL;
    RUN_KERNEL(count, kernels->hash_words(key, PyArray_DATA(words), count, get_data(result)));
    return result;
}

static PyObject *draw_row_uniforms(PyObject *Py_UNUSED(module), PyObject *arguments) {
    SCOPED_ARRAY *row_indexes = NULL;
    word key;
    Py_ssize_t width;
    if (!PyArg_ParseTuple(arguments, "O&O&n:draw_row_uniforms", convert_key, &key, convert_words,
                          &row_indexes, &width))
        return NULL;
    npy_intp row_count = PyArray_SIZE(row_indexes);
    PyObject *result = create_matrix(row_count, width, NPY_FLOAT64);
    if (!result) return NULL;
    RUN_KERNEL(row_count * width, kernels->draw_row_uniforms(key, PyArray_DATA(row_indexes),
                                                             row_count, width, get_data(result)));
    return result;
}

static PyObject *permute_indexes(PyObject *Py_UNUSED(module), PyObject *arguments) {
    SCOPED_ARRAY *positions = NULL;
    word key;
    Py_ssize_t size;
    if (!PyArg_ParseTuple(arguments, "O&O&n:permute_indexes", convert_key, &key, convert_words,
                          &positions, &size) ||
        !check_range("size", size, 0, PY_SSIZE_T_MAX))
        return NULL;
    npy_intp count = PyArray_SIZE(positions);
    PyObject *result = create_words_like(positions);
    if (!result) return NULL;
    bool is_valid;
    RUN_KERNEL(count, is_valid = kernels->permute_indexes(key, PyArray_DATA(positions), count, size,
                                                          get_data(result)));
    if (is_valid) return result;
    Py_DECREF(result);
    return PyErr_Format(PyExc_ValueError, "positions must be in range(%zd)", size);
}

static PyObject *list_instruction_sets(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(unused)) {
    PyObject *names = PyList_New(supported_count);
    for (int index = 0; names && index < supported_count; index++) {
        PyObject *name = PyUnicode_FromString(supported_tables[index]->name);
        if (name)
            PyList_SET_ITEM(names, index, name);
        else
            Py_CLEAR(names);
    }
    return names;
}

static PyObject *get_instruction_set(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(unused)) {
    return PyUnicode_FromString(kernels->name);
}

static PyObject *set_instruction_set(PyObject *Py_UNUSED(module), PyObject *arguments) {
    const char *name;
    if (!PyArg_ParseTuple(arguments, "s:set_instruction_set", &name)) return NULL;
    for (int index = 0; index < supported_count; index++) {
        if (strcmp(name, supported_tables[index]->name) == 0) {
            kernels = supported_tables[index];
            Py_RETURN_NONE;
        }
    }
    return PyErr_Format(PyExc_ValueError, "instruction set %s is not supported", name);
}

static void detect_instruction_sets(void) {
    supported_count = 0;
#ifdef __x86_64__
    if (__builtin_cpu_supports("avx512f") && __builtin_cpu_supports("avx512dq") &&
        __builtin_cpu_supports("avx512vl")) {
#ifdef HAS_AMX_KERNELS
        const KernelTable *amx_kernels = enable_amx_kernels();
        if (amx_kernels) supported_tables[supported_count++] = amx_kernels;
#endif
        supported_tables[supported_count++] = &avx512_kernels;
    }
    if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma"))
        supported_tables[supported_count++] = &avx2_kernels;
#endif
    supported_tables[supported_count++] = &portable_kernels;
    kernels = supported_tables[0];
}

static PyMethodDef methods[] = {
    {"matmul", matmul, METH_VARARGS, NULL},
    {"round_shift", round_shift, METH_VARARGS, NULL},
    {"to_bit_planes", to_bit_planes, METH_VARARGS, NULL},
    {"from_bit_plane", from_bit_plane, METH_VARARGS, NULL},
    {"pack_low_bits", pack_low_bits, METH_VARARGS, NULL},
    {"unpack_low_bits", unpack_low_bits, METH_VARARGS, NULL},
    {"get_row_maxima", get_row_maxima, METH_O, NULL},
    {"get_row_norms", get_row_norms, METH_O, NULL},
    {"select_share", select_share, METH_VARARGS, NULL},
    {"encode_scaled", encode_scaled, METH_VARARGS, NULL},
    {"hash_words", hash_words, METH_VARARGS, NULL},
    {"draw_row_uniforms", draw_row_uniforms, METH_VARARGS, NULL},
    {"permute_indexes", permute_indexes, METH_VARARGS, NULL},
    {"apportion_rows", apportion_rows, METH_VARARGS, NULL},
    {"list_instruction_sets", list_instruction_sets, METH_NOARGS, NULL},
    {"get_instruction_set", get_instruction_set, METH_NOARGS, NULL},
    {"set_instruction_set", set_instruction_set, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef module_definition = {
    PyModuleDef_HEAD_INIT,
    .m_name = "duotrain.ring._native",
    .m_size = -1,
    .m_methods = methods,
};

PyMODINIT_FUNC PyInit__native(void) {
    import_array();
    detect_instruction_sets();
    PyObject *module = PyModule_Create(&module_definition);
    if (module && PyModule_AddFunctions(module, silo_methods) < 0) Py_CLEAR(module);
    if (module && PyModule_AddFunctions(module, lookup_methods) < 0) Py_CLEAR(module);
    if (module && PyModule_AddFunctions(module, comparison_methods) < 0) Py_CLEAR(module);
    if (module && PyModule_AddFunctions(module, rectangle_methods) < 0) Py_CLEAR(module);
    return module;
}
