/* Python bindings of comparison.h and bit_shares.h. Included by module.c. */

/* The plane counts of a level's operands. */
typedef struct {
    npy_intp size_sum, leaf_dealt, group_dealt, group_wires;
} PlaneCounts;

static int convert_level(PyObject *object, TreeLevel *level) {
    if (PyBytes_AsStringAndSize(object, (char **)&level->sizes, &level->node_count) < 0) return 0;
    for (ptrdiff_t node = 0; node < level->node_count; node++)
        if (!check_range("each size", level->sizes[node], 1, MAX_NODE_SIZE)) return 0;
    return 1;
}

/* Converts server_index to that server's share of a plane of ones. */
static int convert_server_index(PyObject *object, word *one) {
    Py_ssize_t server_index = PyLong_AsSsize_t(object);
    *one = server_index - 1;
    return !PyErr_Occurred() && check_range("server_index", server_index, 0, 1);
}

static PlaneCounts count_planes(TreeLevel level) {
    PlaneCounts counts = {0};
    for (ptrdiff_t node = 0; node < level.node_count; node++) {
        int size = level.sizes[node], has_equal = node > 0 && size > 1;
        counts.size_sum += size;
        counts.leaf_dealt += (1 << size) - 1;
        counts.group_dealt += (2 + has_equal) * ((1 << (size - 1)) - 1) - (size - 1);
        counts.group_wires += 2 * (size - 1) + has_equal;
    }
    return counts;
}

/* The first operand, for which level->plane_size is negative, sets the size of all planes. */
static bool check_planes(const char *name, PyArrayObject *planes, npy_intp plane_count,
                         TreeLevel *level) {
    if (!check_matrix(name, planes)) return false;
    if (level->plane_size < 0) level->plane_size = PyArray_DIM(planes, 1);
    if (PyArray_DIM(planes, 0) == plane_count && PyArray_DIM(planes, 1) == level->plane_size)
        return true;
    PyErr_Format(PyExc_ValueError, "%s must have the shape (%zd, %zd)", name, plane_count,
                 level->plane_size);
    return false;
}

static PyObject *compute_tables(PyObject *arguments, bool is_leaf_level) {
    SCOPED_ARRAY *masks = NULL;
    TreeLevel level = {.plane_size = -1};
    if (!PyArg_ParseTuple(arguments, "O&O&", convert_level, &level, convert_words, &masks))
        return NULL;
    PlaneCounts counts = count_planes(level);
    npy_intp dealt_count = is_leaf_level ? counts.leaf_dealt : counts.group_dealt;
    if (!check_planes("masks", masks, is_leaf_level ? counts.size_sum : counts.group_wires, &level))
        return NULL;
    PyObject *result = create_matrix(dealt_count, level.plane_size, NPY_INT64);
    if (!result) return NULL;
    RUN_KERNEL(dealt_count * level.plane_size,
               (is_leaf_level ? kernels->compute_leaf_tables : kernels->compute_group_tables)(
                   level, PyArray_DATA(masks), get_data(result)));
    return result;
}

static PyObject *compute_leaf_tables(PyObject *Py_UNUSED(module), PyObject *arguments) {
    return compute_tables(arguments, true);
}

static PyObject *compute_group_tables(PyObject *Py_UNUSED(module), PyObject *arguments) {
    return compute_tables(arguments, false);
}

static PyObject *evaluate_leaves(PyObject *Py_UNUSED(module), PyObject *arguments) {
    SCOPED_ARRAY *public_planes = NULL, *dealt = NULL;
    TreeLevel level = {.plane_size = -1};
    word one;
    if (!PyArg_ParseTuple(arguments, "O&O&O&O&:evaluate_leaves", convert_level, &level,
                          convert_words, &public_planes, convert_words, &dealt,
                          convert_server_index, &one))
        return NULL;
    PlaneCounts counts = count_planes(level);
    if (!check_planes("public", public_planes, counts.size_sum, &level) ||
        !check_planes("dealt", dealt, counts.leaf_dealt, &level))
        return NULL;
    PyObject *result = create_matrix(2 * level.node_count, level.plane_size, NPY_INT64);
    if (!result) return NULL;
    RUN_KERNEL(PyArray_SIZE(dealt),
               kernels->evaluate_leaves(level, PyArray_DATA(public_planes), PyArray_DATA(dealt),
                                        one, get_data(result)));
    return result;
}

static PyObject *merge_groups(PyObject *Py_UNUSED(module), PyObject *arguments) {
    SCOPED_ARRAY *nodes = NULL, *opened = NULL, *masks = NULL, *dealt = NULL;
    TreeLevel level = {.plane_size = -1};
    word one;
    if (!PyArg_ParseTuple(arguments, "O&O&O&O&O&O&:merge_groups", convert_level, &level,
                          convert_words, &nodes, convert_words, &opened, convert_words, &masks,
                          convert_words, &dealt, convert_server_index, &one))
        return NULL;
    PlaneCounts counts = count_planes(level);
    if (!check_planes("nodes", nodes, 2 * counts.size_sum, &level) ||
        !check_planes("opened", opened, counts.group_wires, &level) ||
        !check_planes("masks", masks, counts.group_wires, &level) ||
        !check_planes("dealt", dealt, counts.group_dealt, &level))
        return NULL;
    PyObject *result = create_matrix(2 * level.node_count, level.plane_size, NPY_INT64);
    if (!result) return NULL;
    RUN_KERNEL(PyArray_SIZE(dealt),
               kernels->merge_groups(level, PyArray_DATA(nodes), PyArray_DATA(opened),
                                     PyArray_DATA(masks), PyArray_DATA(dealt), one,
                                     get_data(result)));
    return result;
}

static PyObject *get_bit_plane(PyObject *Py_UNUSED(module), PyObject *arguments) {
    SCOPED_ARRAY *a = NULL;
    int bit_index;
    if (!PyArg_ParseTuple(arguments, "O&i:get_bit_plane", convert_words, &a, &bit_index) ||
        !check_range("bit_index", bit_index, 0, 63))
        return NULL;
    npy_intp count = PyArray_SIZE(a);
    PyObject *result = create_vector(divide_rounding_up(count, 64));
    if (!result) return NULL;
    RUN_KERNEL(count, kernels->get_bit_plane(PyArray_DATA(a), count, bit_index, get_data(result)));
    return result;
}

static bool check_opened_plane(PyArrayObject *plane, PyArrayObject *mask_share) {
    return check_range("the size of mask_share", PyArray_SIZE(mask_share), 0,
                       64 * PyArray_SIZE(plane));
}

static PyObject *convert_bits(PyObject *Py_UNUSED(module), PyObject *arguments) {
    SCOPED_ARRAY *plane = NULL, *mask_share = NULL;
    word one;
    if (!PyArg_ParseTuple(arguments, "O&O&O&:convert_bits", convert_words, &plane, convert_words,
                          &mask_share, convert_server_index, &one) ||
        !check_opened_plane(plane, mask_share))
        return NULL;
    npy_intp count = PyArray_SIZE(mask_share);
    PyObject *result = create_words_like(mask_share);
    if (!result) return NULL;
    RUN_KERNEL(count, kernels->convert_bits(PyArray_DATA(plane), PyArray_DATA(mask_share), count,
                                            one, get_data(result)));
    return result;
}

static PyObject *shift_share(PyObject *Py_UNUSED(module), PyObject *arguments) {
    SCOPED_ARRAY *share = NULL, *plane = NULL, *mask_share = NULL;
    int shift;
    word one;
    if (!PyArg_ParseTuple(arguments, "O&iO&O&O&:shift_share", convert_words, &share, &shift,
                          convert_words, &plane, convert_words, &mask_share, convert_server_index,
                          &one) ||
        !check_range("shift", shift, 0, 62) || !check_opened_plane(plane, mask_share))
        return NULL;
    npy_intp count = PyArray_SIZE(share);
    if (!check_range("the size of mask_share", PyArray_SIZE(mask_share), count, count)) return NULL;
    PyObject *result = create_words_like(share);
    if (!result) return NULL;
    RUN_KERNEL(count, kernels->shift_share(PyArray_DATA(share), shift, PyArray_DATA(plane),
                                           PyArray_DATA(mask_share), count, one, get_data(result)));
    return result;
}

static PyObject *widen_share(PyObject *Py_UNUSED(module), PyObject *arguments) {
    SCOPED_ARRAY *share = NULL, *plane = NULL, *mask_share = NULL;
    int bit_count;
    word bias, one;
    if (!PyArg_ParseTuple(arguments, "O&iO&O&O&O&:widen_share", convert_word_output, &share,
                          &bit_count, convert_key, &bias, convert_words, &plane, convert_words,
                          &mask_share, convert_server_index, &one) ||
        !check_range("bit_count", bit_count, 1, 63) || !check_opened_plane(plane, mask_share) ||
        !check_element_count("share", share, PyArray_SIZE(mask_share)))
        return NULL;
    npy_intp count = PyArray_SIZE(share);
    RUN_KERNEL(count, kernels->widen_share(PyArray_DATA(share), bit_count, bias, PyArray_DATA(plane),
                                           PyArray_DATA(mask_share), count, one));
    Py_RETURN_NONE;
}

static PyObject *get_carry_plane(PyObject *Py_UNUSED(module), PyObject *arguments) {
    SCOPED_ARRAY *value = NULL, *pad = NULL;
    int bit_count;
    if (!PyArg_ParseTuple(arguments, "O&O&i:get_carry_plane", convert_words, &value, convert_words,
                          &pad, &bit_count) ||
        !check_range("bit_count", bit_count, 1, 63) ||
        !check_element_count("pad", pad, PyArray_SIZE(value)))
        return NULL;
    npy_intp count = PyArray_SIZE(value);
    PyObject *result = create_vector(divide_rounding_up(count, 64));
    if (!result) return NULL;
    RUN_KERNEL(count, kernels->get_carry_plane(PyArray_DATA(value), PyArray_DATA(pad), bit_count,
                                               count, get_data(result)));
    return result;
}

static PyMethodDef comparison_methods[] = {
    {"compute_leaf_tables", compute_leaf_tables, METH_VARARGS, NULL},
    {"compute_group_tables", compute_group_tables, METH_VARARGS, NULL},
    {"evaluate_leaves", evaluate_leaves, METH_VARARGS, NULL},
    {"merge_groups", merge_groups, METH_VARARGS, NULL},
    {"get_bit_plane", get_bit_plane, METH_VARARGS, NULL},
    {"convert_bits", convert_bits, METH_VARARGS, NULL},
    {"shift_share", shift_share, METH_VARARGS, NULL},
    {"widen_share", widen_share, METH_VARARGS, NULL},
    {"get_carry_plane", get_carry_plane, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};
