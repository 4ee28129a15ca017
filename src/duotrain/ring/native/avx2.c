/* The kernels for x86-64 processors with AVX2 and FMA. */
#ifdef __x86_64__
#define TABLE avx2_kernels
#define TABLE_NAME "avx2"
#define TARGET __attribute__((target("avx2,fma")))
#define LANE_COUNT 4
#include "kernel_table.h"
#endif
