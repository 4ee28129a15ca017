/* The kernels for x86-64 processors with AVX-512 F, DQ and VL. */
#ifdef __x86_64__
#define TABLE avx512_kernels
#define TABLE_NAME "avx512"
#define TARGET __attribute__((target("avx512f,avx512dq,avx512vl,fma")))
#define LANE_COUNT 8
#include "kernel_table.h"
#endif
