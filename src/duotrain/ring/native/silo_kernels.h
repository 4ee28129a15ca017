/* Declarations of the kernels for a silo's plaintext work. Included by kernels.h.
 *
 * ../_native.pyi documents the functions.
 */

#define MAX_LIMB_COUNT 6
#define MAX_SLOT_COUNT 4

/* One step of the rule in nn/optimizers/rule.py. A decay or a rate of 0 omits its term. */
typedef struct {
    double gradient_unit, gradient_decay, momentum, square_momentum;
    double velocity_rate, gradient_rate, weight_rate, epsilon;
    double flush_threshold, weight_scale;
    double min_divisor, square_scale, clip_value; /* All are 0 unless the rule is ADOPT. */
} UpdateCoefficients;

/* `state` and `next_state` have `slot_count` rows of `count` elements, and may be the same array.
 * `gradient_sum` holds words or, with `has_float_gradient`, doubles. `weights` may be NULL. */
typedef struct {
    const double *state;
    const void *gradient_sum;
    double *next_state;
    word *weights;
    ptrdiff_t slot_count, count;
    bool has_float_gradient;
} UpdateArrays;

/* The records of data/preparation/cache.py: `width` int32 each. `factors` has one word per int32. */
typedef struct {
    const int32_t *data;
    const word *factors;
    ptrdiff_t width;
} Records;

typedef struct {
    /* `bias` and `is_positive` may be NULL. */
    void (*finish_linear)(word *products, ptrdiff_t row_count, ptrdiff_t width, const word *bias,
                          int bias_shift, int shift, uint8_t *is_positive);
    void (*zero_inactive)(word *values, const uint8_t *is_active, ptrdiff_t count);
    void (*scale_rows)(const word *input, const word *factors, ptrdiff_t row_count, ptrdiff_t width,
                       int shift, word *output);
    void (*decode_rows)(Matrix input, const double *first_factors, const double *second_factors,
                        double *output);
    /* Returns the largest magnitude of a scaled weight, or NaN if one is NaN. */
    double (*update_weights)(UpdateArrays arrays, UpdateCoefficients coefficients);
    void (*sum_limb_products)(const word *input, ptrdiff_t count, int shift, int limb_bits,
                              int limb_count, word *sums);
    void (*evaluate_polynomial)(const double *coefficients, ptrdiff_t coefficient_count,
                                const double *input, ptrdiff_t count, double *output);
    void (*write_checksums)(Records records, ptrdiff_t count, word first_index, int32_t *output);
    /* Returns false if a checksum differs. */
    bool (*read_records)(Records records, const word *indexes, ptrdiff_t count,
                         ptrdiff_t numeric_count, word *numeric, word *categories, double *labels);
} SiloKernels;
