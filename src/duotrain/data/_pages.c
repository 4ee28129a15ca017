/* Asks the kernel for the pages of a mapped file's records. _pages.pyi documents the function.
 *
 * That takes one system call per record. Python's mmap.madvise would hold the GIL while the disk's
 * queue is full, and os.posix_fadvise would wait for the GIL after each record.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <sys/mman.h>
#include <unistd.h>

/* A disk transfers about this much in the time of one request. */
#define MAX_GAP_BYTES (32 << 10)
/* Linux truncates MADV_WILLNEED at the device's readahead size, which defaults to this. */
#define MAX_REQUEST_BYTES (128 << 10)

#define SCOPED_BUFFER __attribute__((cleanup(PyBuffer_Release))) Py_buffer

static Py_ssize_t advise_pages(uintptr_t base, size_t record_bytes, const uint64_t *indexes,
                               Py_ssize_t count, Py_ssize_t max_pending_count) {
    uintptr_t page_mask = ~(uintptr_t)(sysconf(_SC_PAGESIZE) - 1);
    Py_ssize_t request_count = 0, arrived_count = 0;
    for (Py_ssize_t position = 0; position < count; request_count++) {
        while (position - arrived_count >= max_pending_count) /* The fault waits for the page. */
            (void)*(volatile const char *)(base + indexes[arrived_count++] * record_bytes);
        uintptr_t first = base + indexes[position] * record_bytes;
        uintptr_t start = first & page_mask, end = first + record_bytes;
        while (++position < count) {
            uintptr_t next = base + indexes[position] * record_bytes;
            if (next < end || next > end + MAX_GAP_BYTES ||
                next + record_bytes > start + MAX_REQUEST_BYTES)
                break;
            end = next + record_bytes;
        }
        madvise((void *)start, end - start, MADV_WILLNEED); /* After an error, a read faults. */
    }
    return request_count;
}

static PyObject *request_records(PyObject *Py_UNUSED(module), PyObject *arguments) {
    SCOPED_BUFFER records = {0}, index_buffer = {0};
    Py_ssize_t record_bytes, max_pending_count, request_count;
    if (!PyArg_ParseTuple(arguments, "y*ny*n:request_records", &records, &record_bytes,
                          &index_buffer, &max_pending_count))
        return NULL;
    const uint64_t *indexes = index_buffer.buf;
    Py_ssize_t count = index_buffer.len / sizeof *indexes;
    Py_ssize_t row_count = record_bytes > 0 ? records.len / record_bytes : 0;
    for (Py_ssize_t position = 0; position < count; position++)
        if (indexes[position] >= (uint64_t)row_count)
            return PyErr_Format(PyExc_IndexError, "row index %zd is not in range(%zd)",
                                (Py_ssize_t)indexes[position], row_count);
    Py_BEGIN_ALLOW_THREADS;
    request_count = advise_pages((uintptr_t)records.buf, record_bytes, indexes, count,
                                 Py_MAX(max_pending_count, 1));
    Py_END_ALLOW_THREADS;
    return PyLong_FromSsize_t(request_count);
}

static PyMethodDef methods[] = {
    {"request_records", request_records, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef module_definition = {
    PyModuleDef_HEAD_INIT,
    .m_name = "duotrain.data._pages",
    .m_size = -1,
    .m_methods = methods,
};

PyMODINIT_FUNC PyInit__pages(void) { return PyModule_Create(&module_definition); }
