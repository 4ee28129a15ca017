/* Argument conversion and result allocation for all bindings. Included by module.c. */
#define PY_SSIZE_T_CLEAN
#define NPY_NO_DEPRECATED_API NPY_2_0_API_VERSION
#include <Python.h>
#include <numpy/arrayobject.h>

#include "kernels.h"

/* Below this many word operations, a kernel takes less time than reacquiring the GIL can. */
#define GIL_RELEASE_THRESHOLD 32768

#define RUN_KERNEL(operation_count, statement)                                       \
    do {                                                                             \
        PyThreadState *thread_state =                                                \
            (operation_count) >= GIL_RELEASE_THRESHOLD ? PyEval_SaveThread() : NULL; \
        statement;                                                                   \
        if (thread_state) PyEval_RestoreThread(thread_state);                        \
    } while (0)

/* An array reference that is released when its variable goes out of scope. */
#define SCOPED_ARRAY __attribute__((cleanup(release_array))) PyArrayObject

static const KernelTable *kernels;

static void release_array(PyArrayObject **array) { Py_XDECREF(*array); }

/* Copies `object` only if its type or layout differs. Lossy casts raise TypeError. */
static int convert_array(PyObject *object, int type, int layout, PyArrayObject **array) {
    PyArrayObject *candidate = (PyArrayObject *)object;
    if (PyArray_CheckExact(object) && PyArray_TYPE(candidate) == type &&
        PyArray_ISNOTSWAPPED(candidate) && PyArray_CHKFLAGS(candidate, layout))
        *array = (PyArrayObject *)Py_NewRef(object);
    else
        *array = (PyArrayObject *)PyArray_FROM_OTF(object, type, layout);
    return *array != NULL;
}

static int convert_words(PyObject *object, PyArrayObject **array) {
    return convert_array(object, NPY_INT64, NPY_ARRAY_IN_ARRAY, array);
}

static int convert_strided_words(PyObject *object, PyArrayObject **array) {
    return convert_array(object, NPY_INT64, NPY_ARRAY_ALIGNED, array);
}

static int convert_floats(PyObject *object, PyArrayObject **array) {
    return convert_array(object, NPY_FLOAT64, NPY_ARRAY_IN_ARRAY, array);
}

/* An array that a kernel writes to is never converted, because the copy would take the result. */
static int convert_output(PyObject *object, int type, PyArrayObject **array) {
    PyArrayObject *candidate = (PyArrayObject *)object;
    if (PyArray_Check(object) && PyArray_TYPE(candidate) == type && PyArray_ISCARRAY(candidate)) {
        *array = (PyArrayObject *)Py_NewRef(object);
        return 1;
    }
    PyErr_Format(PyExc_TypeError, "an output must be a writable C-contiguous array of %s",
                 type == NPY_INT64 ? "int64" : "float64");
    return 0;
}

static int convert_word_output(PyObject *object, PyArrayObject **array) {
    return convert_output(object, NPY_INT64, array);
}

/* Keys are reduced modulo 2**64. */
static int convert_key(PyObject *object, word *key) {
    *key = PyLong_AsUnsignedLongLongMask(object);
    return !PyErr_Occurred();
}

static bool check_range(const char *name, Py_ssize_t value, Py_ssize_t low, Py_ssize_t high) {
    if (low <= value && value <= high) return true;
    PyErr_Format(PyExc_ValueError, "%s must be in %zd..%zd, got %zd", name, low, high, value);
    return false;
}

static bool check_matrix(const char *name, PyArrayObject *array) {
    if (PyArray_NDIM(array) == 2) return true;
    PyErr_Format(PyExc_ValueError, "%s must have 2 dimensions, got %d", name, PyArray_NDIM(array));
    return false;
}

/* An omitted array passes. */
static bool check_element_count(const char *name, PyArrayObject *array, npy_intp count) {
    if (!array || PyArray_SIZE(array) == count) return true;
    PyErr_Format(PyExc_ValueError, "%s must have %zd elements, got %zd", name, count,
                 PyArray_SIZE(array));
    return false;
}

static void *get_data(PyObject *array) { return PyArray_DATA((PyArrayObject *)array); }

static PyObject *create_vector(npy_intp count) { return PyArray_SimpleNew(1, &count, NPY_INT64); }

static PyObject *create_matrix(npy_intp row_count, npy_intp column_count, int type) {
    npy_intp shape[] = {row_count, column_count};
    return PyArray_SimpleNew(2, shape, type);
}

static PyObject *create_words_like(PyArrayObject *array) {
    return PyArray_SimpleNew(PyArray_NDIM(array), PyArray_DIMS(array), NPY_INT64);
}

static Matrix view_matrix(PyArrayObject *array) {
    return (Matrix){
        .data = PyArray_DATA(array),
        .row_count = PyArray_DIM(array, 0),
        .column_count = PyArray_DIM(array, 1),
        .row_stride = PyArray_STRIDE(array, 0) / (npy_intp)sizeof(word),
        .column_stride = PyArray_STRIDE(array, 1) / (npy_intp)sizeof(word),
    };
}
