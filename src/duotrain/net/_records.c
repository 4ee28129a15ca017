/* Moves bytes between Python buffers and an OpenSSL session. _records.pyi documents the functions.
 *
 * This file parses nothing and links to no OpenSSL. tls.py passes it the addresses of the functions
 * inside `cryptography`. No function releases the GIL, which serializes the use of a session.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdbool.h>

#define RECORD_BYTES 16384
#define SSL_ERROR_WANT_READ 2

/* In the order of _NATIVE_FUNCTION_NAMES in tls.py. */
static struct {
    void *(*BIO_new_mem_buf)(const void *, int);
    long (*BIO_set_mem_eof_return)(void *, int);
    int (*BIO_read)(void *, void *, int);
    void (*ERR_clear_error)(void);
    int (*SSL_get_error)(const void *, int);
    int (*SSL_read)(void *, void *, int);
    void (*SSL_set_bio)(void *, void *, void *);
    int (*SSL_write)(void *, const void *, int);
} openssl;

#define SCOPED_BUFFER __attribute__((cleanup(PyBuffer_Release))) Py_buffer

static int convert_address(PyObject *object, void **address) {
    *address = PyLong_AsVoidPtr(object);
    return !PyErr_Occurred();
}

static PyObject *set_functions(PyObject *Py_UNUSED(module), PyObject *addresses) {
    if (!PyBytes_Check(addresses) || PyBytes_GET_SIZE(addresses) != sizeof openssl)
        return PyErr_Format(PyExc_ValueError, "addresses must be %zu bytes", sizeof openssl);
    memcpy(&openssl, PyBytes_AS_STRING(addresses), sizeof openssl);
    Py_RETURN_NONE;
}

static PyObject *set_input(PyObject *Py_UNUSED(module), PyObject *arguments) {
    void *session, *sink, *input;
    int byte_count;
    if (!PyArg_ParseTuple(arguments, "O&O&O&i:set_input", convert_address, &session,
                          convert_address, &sink, convert_address, &input, &byte_count))
        return NULL;
    void *source = openssl.BIO_new_mem_buf(input, byte_count);
    if (!source) return PyErr_NoMemory();
    openssl.BIO_set_mem_eof_return(source, -1);
    openssl.SSL_set_bio(session, source, sink);
    /* SSL_get_error would mistake another caller's queued error for this session's. */
    openssl.ERR_clear_error();
    Py_RETURN_NONE;
}

static PyObject *decrypt_into(PyObject *Py_UNUSED(module), PyObject *arguments) {
    void *session;
    PyObject *parts;
    Py_ssize_t offset, part_start = 0;
    if (!PyArg_ParseTuple(arguments, "O&O!n:decrypt_into", convert_address, &session, &PyList_Type,
                          &parts, &offset))
        return NULL;
    if (offset < 0) return PyErr_Format(PyExc_ValueError, "offset is negative: %zd", offset);
    for (Py_ssize_t index = 0; index < PyList_GET_SIZE(parts); index++) {
        SCOPED_BUFFER part = {0};
        if (PyObject_GetBuffer(PyList_GET_ITEM(parts, index), &part, PyBUF_WRITABLE)) return NULL;
        while (offset < part_start + part.len) {
            int result = openssl.SSL_read(session, (char *)part.buf + (offset - part_start),
                                          Py_MIN(part_start + part.len - offset, RECORD_BYTES));
            if (result <= 0) {
                bool needs_input = openssl.SSL_get_error(session, result) == SSL_ERROR_WANT_READ;
                return PyLong_FromSsize_t(needs_input ? offset : -1);
            }
            offset += result;
        }
        part_start += part.len;
    }
    return PyLong_FromSsize_t(offset);
}

static PyObject *encrypt_parts(PyObject *Py_UNUSED(module), PyObject *arguments) {
    void *session;
    PyObject *parts;
    Py_ssize_t offset, stop, part_start = 0, joined_count = 0;
    if (!PyArg_ParseTuple(arguments, "O&O!nn:encrypt_parts", convert_address, &session,
                          &PyList_Type, &parts, &offset, &stop))
        return NULL;
    if (offset < 0) return PyErr_Format(PyExc_ValueError, "offset is negative: %zd", offset);
    char joined[RECORD_BYTES]; /* A record that is short, or that spans several parts. */
    for (Py_ssize_t index = 0; index < PyList_GET_SIZE(parts) && offset < stop; index++) {
        SCOPED_BUFFER part = {0};
        if (PyObject_GetBuffer(PyList_GET_ITEM(parts, index), &part, PyBUF_SIMPLE)) return NULL;
        for (Py_ssize_t end = Py_MIN(part_start + part.len, stop); offset < end;) {
            const char *record = (char *)part.buf + (offset - part_start);
            Py_ssize_t count = Py_MIN(end - offset, RECORD_BYTES - joined_count);
            offset += count;
            if (count < RECORD_BYTES) {
                memcpy(joined + joined_count, record, count);
                record = joined;
                joined_count = (joined_count + count) % RECORD_BYTES;
            }
            if (!joined_count && openssl.SSL_write(session, record, RECORD_BYTES) <= 0)
                return PyLong_FromLong(-1);
        }
        part_start += part.len;
    }
    if (joined_count && openssl.SSL_write(session, joined, joined_count) <= 0) offset = -1;
    return PyLong_FromSsize_t(offset);
}

static PyObject *read_output(PyObject *Py_UNUSED(module), PyObject *arguments) {
    void *sink, *output;
    int byte_count;
    if (!PyArg_ParseTuple(arguments, "O&O&i:read_output", convert_address, &sink, convert_address,
                          &output, &byte_count))
        return NULL;
    byte_count = openssl.BIO_read(sink, output, byte_count);
    return PyLong_FromLong(Py_MAX(byte_count, 0));
}

static PyMethodDef methods[] = {
    {"set_functions", set_functions, METH_O, NULL},
    {"set_input", set_input, METH_VARARGS, NULL},
    {"decrypt_into", decrypt_into, METH_VARARGS, NULL},
    {"encrypt_parts", encrypt_parts, METH_VARARGS, NULL},
    {"read_output", read_output, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef module_definition = {
    PyModuleDef_HEAD_INIT,
    .m_name = "duotrain.net._records",
    .m_size = -1,
    .m_methods = methods,
};

PyMODINIT_FUNC PyInit__records(void) { return PyModule_Create(&module_definition); }
