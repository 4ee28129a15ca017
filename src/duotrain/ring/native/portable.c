/* The kernels for any 64-bit processor. */
#define TABLE portable_kernels
#define TABLE_NAME "portable"
#define TARGET
#define LANE_COUNT 1
#include "kernel_table.h"
